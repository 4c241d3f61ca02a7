"""The files of a store of format version 5 keep their keys and their corrections, also over a restore or a wipe."""

import json
import shutil
from collections import Counter
from pathlib import Path

import pytest

from tests.compatibility import create_sources
from tests.compatibility.create_sources import CONFIG_PATH, DATA_PATH, ROW_COUNT, list_samples, run_command
from tests.compatibility.test_random_upgrades import run_release
from tests.runtime.support import find_free_address

GROWTH_ROW_COUNT = 3


@pytest.fixture(scope="module")
def create_fleet(tmp_path_factory):
    """Return a function that gives the directory in which a release has run `create_sources.py`."""
    root, address = tmp_path_factory.mktemp("releases"), find_free_address()
    header = "id,address,http_address,sensors,tasks,neighbours,beam_count"
    (root / "inventory.csv").write_text(f"{header}\nroof,{address},{address},position,beam,,4\n")

    def create(version):
        directory, saved = root / str(version), root / f"saved-{version}"
        if not saved.exists():
            directory.mkdir(exist_ok=True)
            run_release(version, directory, "create_sources.py")
            shutil.copytree(directory, saved, ignore=lambda *_: ["release"])
        shutil.rmtree(directory)
        return shutil.copytree(saved, directory)  # The paths name the sources.

    return create


def ingest_grown_files(has_aliases=True):
    create_sources.write_files(ROW_COUNT + GROWTH_ROW_COUNT)
    for arguments in create_sources.REPEATED_FILES:
        if arguments == "moved.npz" and not has_aliases:
            arguments += f" --source={Path('original.npz').resolve().as_uri()}"
        run_command(f"ingest {CONFIG_PATH} {arguments}")
    return list_samples()


@pytest.mark.parametrize(("version", "store"), [(5, "own"), (6, "own"), (6, "backup"), (6, "wiped"), (6, "none")])
def test_grown_files_add_only_their_new_rows(create_fleet, monkeypatch, version, store):
    monkeypatch.chdir(create_fleet(version))
    expected = json.loads(Path("expected.json").read_text())
    labels = list(expected.values())
    # The overwritten drive cannot be ingested again.
    repeated_labels = Counter(labels[ROW_COUNT - 2 :] + [0] * len(create_sources.REPEATED_FILES) * GROWTH_ROW_COUNT)
    if store != "own":
        shutil.rmtree(DATA_PATH)
    if store in ("backup", "wiped"):
        shutil.copytree(store, DATA_PATH)
    if store in ("own", "backup"):
        assert list_samples() == expected

    samples = ingest_grown_files(has_aliases=store in ("own", "backup"))  # The earlier records had none.

    if store in ("own", "backup"):
        assert samples.items() > expected.items()
        assert len(samples) == len(expected) + len(create_sources.REPEATED_FILES) * GROWTH_ROW_COUNT
        shutil.rmtree(DATA_PATH)
        samples = ingest_grown_files()
    assert Counter(samples.values()) == repeated_labels + Counter([0] * ROW_COUNT * (store == "wiped"))
