"""A timestamp id names one sample in any unit, whatever a row's content."""

import pytest

from sheafmesh.runtime.backup import write_backup
from sheafmesh.storage import row_lookup, sample_history
from sheafmesh.storage.errors import SampleConflictError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.storage.test_corrections import (
    NEW_LABEL,
    SAMPLES,
    add_rows,
    build_config,
    correct_samples,
    load_beams,
    restore_backup,
    wipe_store,
)

MILLISECOND_IDS = [f"2025-03-01 14:00:0{second}.250" for second in range(4)]
NANOSECOND_IDS = [sample_id + "000000" for sample_id in MILLISECOND_IDS]
EDITED_ROW = SampleBatch(SAMPLES.select_rows([0]).inputs, {"beam": NEW_LABEL})


@pytest.fixture
def store():
    (store := MemoryStore()).add_samples(MILLISECOND_IDS, SAMPLES.select_rows(slice(4)))
    return store


@pytest.fixture
def config(tmp_path):
    add_rows(config := build_config(tmp_path), MILLISECOND_IDS, slice(4))
    write_backup(config, tmp_path / "backup")
    return config


def test_edited_row_of_a_stored_sample_is_refused(store):
    with pytest.raises(SampleConflictError):
        store.add_samples(NANOSECOND_IDS[:1], EDITED_ROW)


def test_edited_row_of_a_deleted_sample_is_stored_only_on_request(store):
    store.delete_samples(SampleSelection(ids=MILLISECOND_IDS[:1]))
    assert store.add_samples(NANOSECOND_IDS[:1], EDITED_ROW).previously_deleted_count == 1
    store.add_samples(NANOSECOND_IDS[:1], EDITED_ROW, restores_deleted=True)
    assert store.load_sample_ids() == MILLISECOND_IDS


def test_selection_takes_another_unit(store):
    selection = SampleSelection(ids=NANOSECOND_IDS[:1])
    assert store.load_sample_ids(selection) == MILLISECOND_IDS[:1]
    assert [store.delete_samples(selection) for _ in range(2)] == [1, 0]


def test_corrections_reach_a_backup_with_another_unit(config):
    wipe_store(config)
    add_rows(config, NANOSECOND_IDS, slice(4))
    expected = correct_samples(config, deleted_rows=[1], relabelled_rows=[2])
    restore_backup(config)
    assert list(load_beams(config).values()) == expected


def test_deleted_duplicates_of_an_earlier_release_leave_the_backup_alone(config, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(sample_history, "list_spellings", lambda *_: [])
        patch.setattr(row_lookup, "list_spellings", lambda *_: [])
        assert add_rows(config, NANOSECOND_IDS, slice(4))["sample_count"] == 8
    correct_samples(config, deleted_rows=range(4, 8))
    restore_backup(config)
    assert list(load_beams(config)) == MILLISECOND_IDS
