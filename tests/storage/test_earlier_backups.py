"""Corrections apply between a store whose rows have the digest ids of an earlier release and one with sources."""

import numpy as np
import pytest

from sheafmesh.runtime.backup import write_backup
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import build_config
from tests.storage.old_formats import derive_old_ids
from tests.storage.test_corrections import SAMPLES, add_rows, correct_samples, load_beams, restore_backup, wipe_store
from tests.storage.test_earlier_files import store_under_version_3

POSITIONS = np.arange(40).reshape(20, 2) / 7
BATCH = SampleBatch({"position": POSITIONS}, {"beam": SAMPLES.labels["beam"]})


def ingest_file(config, kind):
    if kind == "digests":
        add_rows(config, derive_old_ids(BATCH), batch=BATCH)
    elif kind == "rounded digests":  # As release 0.1.0 stored them.
        store_under_version_3(config, {"position": POSITIONS.astype(np.float32), **BATCH.labels})
    else:
        add_rows(config, Source("drive"), batch=BATCH)


def correct_after_a_wipe(config, tmp_path, kind):
    """Restore a backup of the store after corrections of a new one, and return the labels of the new one."""
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    ingest_file(config, kind)
    labels = correct_samples(config, [1, 15], [2, 16])
    restore_backup(config)
    return labels


@pytest.fixture
def config(tmp_path):
    return build_config(tmp_path, sensors=("position",), tasks=("beam",))


@pytest.mark.parametrize(
    ("earlier", "later"), [("digests", "source"), ("rounded digests", "source"), ("source", "rounded digests")]
)
def test_backup_gets_the_corrections_of_its_rows_under_other_keys(config, tmp_path, earlier, later):
    ingest_file(config, earlier)
    expected = correct_after_a_wipe(config, tmp_path, later)
    assert list(load_beams(config).values()) == expected
    add_rows(config, Source("drive", equal_rows="resume"), batch=BATCH)
    assert list(load_beams(config).values()) == expected
    wipe_store(config)
    add_rows(config, Source("drive", equal_rows="skip"), batch=BATCH)
    assert list(load_beams(config).values()) == expected


@pytest.mark.parametrize("has_given_ids", [False, True])
def test_correction_leaves_a_sample_with_its_readings_and_another_label_or_a_given_id(config, tmp_path, has_given_ids):
    batch = BATCH if has_given_ids else SampleBatch(BATCH.inputs, {"beam": np.roll(BATCH.labels["beam"], 1, axis=1)})
    sample_ids = list(map(str, range(20))) if has_given_ids else derive_old_ids(batch)
    add_rows(config, sample_ids, batch=batch)
    correct_after_a_wipe(config, tmp_path, "source")
    assert list(load_beams(config).values()) == batch.labels["beam"].tolist()
