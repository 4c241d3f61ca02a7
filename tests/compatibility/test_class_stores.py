"""Labels that release 0.5.1 has stored, reordered and renamed train as the same classes (`create_class_stores.py`)."""

import json
import os
import shutil
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import validate_samples

# Another archive, such as one of random cases, can take the place of the stored one.
ARCHIVE_PATH = Path(os.environ.get("CLASS_STORES_ARCHIVE", Path(__file__).with_name("class-stores-0.5.1.tar.xz")))
with tarfile.open(ARCHIVE_PATH) as _archive:
    CASES = sorted({name.partition("/")[0] for name in _archive.getnames()})


@pytest.fixture(params=CASES)
def directory(request, tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        members = [item for item in archive if item.name.startswith(f"{request.param}/")]
        archive.extractall(tmp_path, members, filter="data")
    return tmp_path / request.param


def describe_store(config):
    with open_store_reader(config) as reader:
        sample_ids, batch = sorted(reader.load_sample_ids()), load_training_samples(config, reader)
    rows = zip(batch.inputs.get("position", ()), batch.labels.get("kind", ()), strict=True)
    return {"ids": sample_ids, "indices": {str(int(reading[0])): int(label.argmax()) for reading, label in rows}}


def start_node(config):
    with open_node(config):
        return describe_store(config)


def read_values(config):
    with closing(sqlite3.connect(Path(config.data_directory, "node.sqlite"))) as connection:
        return connection.execute("SELECT id, value FROM samples").fetchall()


def test_store_opens_with_the_same_classes(directory):
    config, expected = (
        load_node_config(directory / "node/node.toml"),
        json.loads((directory / "expected.json").read_text()),
    )
    initial_values = read_values(config)

    assert [describe_store(config), start_node(config), start_node(config)] == [expected["stored"]] * 3
    assert (read_values(config) == initial_values) == (directory.name != "interrupted-reordering")


@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("outcome", ["restored", "wiped"])
def test_backup_and_corrections_have_the_same_classes(directory, outcome, has_started):
    config, expected = (
        load_node_config(directory / "node/node.toml"),
        json.loads((directory / "expected.json").read_text()),
    )
    if has_started:
        start_node(config)
    shutil.rmtree(config.data_directory)
    if outcome == "restored":
        shutil.copytree(directory / "backup", config.data_directory)
    else:
        with open_node(config) as node:
            node.add_samples(*validate_samples(config, build_arrays(expected["rows"])))

    assert start_node(config) == expected[outcome]


def build_arrays(rows):
    keys = list(map(int, rows))
    return {"id": np.array(keys), "position": np.c_[keys, keys], "kind": np.array(list(rows.values()))}
