"""The count of withdrawn samples that a log reads continues over a wipe or a restore of the data directory."""

import shutil

import pytest

from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import build_config
from tests.support import create_samples

SAMPLE_IDS, SAMPLES = create_samples(20)


def count_withdrawals(config):
    with open_node(config), open_reader(config.data_directory) as reader:
        manifest = reader.load_manifest()
        return manifest.withdrawn_sample_count - manifest.count_unrelated_withdrawals(config.sensors[0])


@pytest.mark.parametrize("is_wiped", [True, False], ids=["wiped", "restored"])
def test_count_includes_the_deleted_samples_that_a_store_never_had(tmp_path, is_wiped):
    with open_node(config := build_config(tmp_path)) as node:
        node.add_samples(SAMPLE_IDS[:5], SAMPLES.select_rows(slice(5)))
    write_backup(config, tmp_path / "backup")
    with open_node(config) as node:
        node.add_samples(SAMPLE_IDS[5:10], SAMPLES.select_rows(slice(5, 10)))
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[2:9]))

    for expected_count in (7, 8):
        shutil.rmtree(config.data_directory)
        if not is_wiped:
            shutil.copytree(tmp_path / "backup", config.data_directory)
        assert count_withdrawals(config) == expected_count

        rows = slice(expected_count + 5, expected_count + 6)
        with open_node(config) as node:
            node.add_samples(SAMPLE_IDS[rows], SAMPLES.select_rows(rows))
            node.delete_samples(SampleSelection(ids=SAMPLE_IDS[rows]))
        assert count_withdrawals(config) == expected_count + 1
