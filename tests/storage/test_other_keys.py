"""Corrections after a wipe, when the same row has had two keys or one key has named two rows."""

from contextlib import suppress

import pytest

from sheafmesh.runtime.backup import write_backup
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import build_config
from tests.storage.old_formats import derive_old_ids
from tests.storage.test_corrections import SAMPLES, add_rows, correct_samples, load_beams, restore_backup, wipe_store

OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/corrections-miss-other-keys.md")


@pytest.fixture
def config(tmp_path):
    return build_config(tmp_path)


@pytest.mark.parametrize(
    ("backup_kind", "later_kind"),
    [
        ("moved file", "export"),
        ("export", "moved file"),
        pytest.param("digests", "moved file", marks=OPEN_BUG),
    ],
)
def test_corrections_reach_a_backup_that_has_their_rows_under_other_keys(config, tmp_path, backup_kind, later_kind):
    add_rows(config, Source("drive"))
    keys = {"export": list(load_beams(config)), "moved file": Source("moved"), "digests": derive_old_ids(SAMPLES)}
    wipe_store(config)
    add_rows(config, keys[backup_kind])
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    add_rows(config, keys[later_kind])
    expected = correct_samples(config, [1], [2])

    restore_backup(config)

    assert list(load_beams(config).values()) == expected


def test_export_restores_no_deleted_samples_of_a_copy_with_one_edited_row(config):
    add_rows(config, Source("old"))
    exported_ids = list(load_beams(config))
    wipe_store(config)
    edited_inputs = {name: readings.copy() for name, readings in SAMPLES.inputs.items()}
    for readings in edited_inputs.values():
        readings[-1] += 1
    add_rows(config, Source("moved"), batch=SampleBatch(edited_inputs, SAMPLES.labels))
    correct_samples(config, range(5))

    with pytest.raises(AmbiguousSampleError):
        add_rows(config, exported_ids)

    assert len(load_beams(config)) == len(exported_ids) - 5


@OPEN_BUG
def test_new_recording_keeps_a_row_with_the_key_and_readings_of_a_deleted_one(config):
    """A refusal loses nothing either."""
    add_rows(config, Source("drive"), slice(10))
    correct_samples(config, [0])
    wipe_store(config)

    with suppress(AmbiguousSampleError):
        assert add_rows(config, Source("drive"), [0, *range(11, 20)])["added_count"] == 10
