"""Which rows count as a sample that is or was stored."""

import numpy as np
import pytest

from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.data.support import build_batch
from tests.support import CONFIG, create_samples

GIVEN_IDS, FULL_BATCH = create_samples(6)


def select_arrays(*names):
    parts = FULL_BATCH.inputs, FULL_BATCH.labels
    return SampleBatch(*({name: part[name] for name in names if name in part} for part in parts))


@pytest.fixture(params=[Source("file"), GIVEN_IDS], ids=["no ids", "given ids"])
def add_batch(request):
    return lambda store, batch, **options: store.add_samples(request.param, batch, **options)


def test_correction_below_the_resolution_of_float32_is_other_content():
    store, positions = MemoryStore(), np.array([[412345.10, 3712345.01]])
    store.add_samples(["a"], build_batch(positions))
    with pytest.raises(SampleConflictError):
        store.add_samples(["a"], build_batch(positions + 0.001))
    store.delete_samples(SampleSelection())
    assert store.add_samples(["a"], build_batch(positions)).previously_deleted_count == 1
    assert store.add_samples(["a"], build_batch(positions + 0.001)).previously_deleted_count == 1
    assert store.add_samples(["a"], build_batch(positions.astype(np.float32))).previously_deleted_count == 1
    assert store.add_samples(["a"], build_batch(positions + 0.001), restores_deleted=True).sample_count == 1
    assert store.add_samples(["a"], build_batch(positions + 0.001)).duplicate_count == 1


@pytest.mark.parametrize("is_deleted", [False, True])
def test_rows_that_a_client_of_the_first_release_has_rounded_are_not_stored_again(is_deleted):
    store, positions = MemoryStore(), np.random.default_rng(0).random((7, 2))
    digest_ids, rounded = [f"{index:032x}-1" for index in range(5)], build_batch(positions[:5].astype(np.float32))
    store.add_samples(digest_ids, rounded)
    assert store.add_samples(digest_ids, rounded).duplicate_count == 5
    if is_deleted:
        store.delete_samples(SampleSelection())

    with pytest.raises(AmbiguousSampleError):
        store.add_samples(Source("log"), build_batch(positions))
    for source in (Source("log", equal_rows="skip"), Source("log")):
        assert store.add_samples(source, build_batch(positions)).sample_count == (2 if is_deleted else 7)
    assert store.add_samples(digest_ids, rounded).sample_count == (2 if is_deleted else 7)


def test_float64_row_with_a_digest_id_keeps_its_precision():
    store, positions, sample_ids = MemoryStore(), np.array([[412345.10, 3712345.01]]), [f"{1:032x}-1"]
    store.add_samples(sample_ids, build_batch(positions))

    with pytest.raises(SampleConflictError):
        store.add_samples(sample_ids, build_batch(positions + 0.001))
    assert store.add_samples(Source("log"), build_batch(positions + 0.001)).sample_count == 2


@pytest.mark.parametrize("new_names", [["blockage"], ["radar"], ["blockage", "radar"]])
def test_rows_with_more_arrays_extend_their_samples(add_batch, new_names):
    store, old_batch = MemoryStore(), select_arrays("position", "beam")
    new_batch = select_arrays("position", "beam", *new_names)
    add_batch(store, old_batch)
    sample_ids, corrected_beam = store.load_sample_ids(), np.full((1, 4), 0.5, np.float32)
    store.delete_samples(SampleSelection(ids=sample_ids[:2]))
    store.relabel_samples(sample_ids[2:3], {"beam": corrected_beam})
    receipts = [add_batch(store, batch) for batch in (new_batch, new_batch, old_batch)]

    assert [(item.sample_count, item.extended_count) for item in receipts] == [(4, 4), (4, 0), (4, 0)]
    stored = store.load_samples()
    np.testing.assert_array_equal(stored.labels["beam"][:1], corrected_beam)
    for name in new_names:
        expected = (new_batch.inputs | new_batch.labels)[name][2:]
        np.testing.assert_array_equal((stored.inputs | stored.labels)[name], expected)
    store.delete_samples(SampleSelection())
    assert store.load_manifest().sample_bytes == 0
    assert [add_batch(store, batch).previously_deleted_count for batch in (new_batch, old_batch)] == [6, 6]
    assert add_batch(store, new_batch, restores_deleted=True).sample_count == 6


def test_corrected_label_of_the_new_task_needs_restores_deleted():
    store = MemoryStore()
    for batch in (select_arrays("position", "beam"), FULL_BATCH):
        store.add_samples(GIVEN_IDS, batch)
    store.delete_samples(SampleSelection())
    batch = SampleBatch(FULL_BATCH.inputs, {**FULL_BATCH.labels, "blockage": 1 - FULL_BATCH.labels["blockage"]})
    assert store.add_samples(GIVEN_IDS, batch).previously_deleted_count == 6
    store.add_samples(GIVEN_IDS, batch, restores_deleted=True)
    np.testing.assert_array_equal(store.load_samples().labels["blockage"], batch.labels["blockage"])


def test_removed_label_does_not_return(add_batch):
    store = MemoryStore()
    add_batch(store, FULL_BATCH)
    store.relabel_samples(store.load_sample_ids(), {"blockage": np.full((6, 8), np.nan, np.float32)})
    assert add_batch(store, FULL_BATCH).previously_deleted_count == 6
    assert list(store.load_samples().labels) == ["beam"]


@pytest.mark.parametrize(("stored_id", "other_id"), [("12.0", "12"), ("12", "12.00")])
def test_integer_id_is_the_same_with_a_decimal_point(stored_id, other_id):
    store, batch = MemoryStore(), FULL_BATCH.select_rows([0])
    store.add_samples([stored_id], batch)
    assert store.add_samples([other_id], batch).duplicate_count == 1
    assert store.relabel_samples([other_id], {"beam": np.full((1, 4), 0.5, np.float32)}) == 1
    with pytest.raises(SampleConflictError):
        store.add_samples([other_id], FULL_BATCH.select_rows([1]))


@pytest.mark.parametrize("zone", ["", "Z", "+0100"])
@pytest.mark.parametrize(("stored_digits", "other_digits"), [(".250", ".250000000"), (".000000", ""), ("", ".000")])
def test_timestamp_id_is_the_same_in_any_unit(stored_digits, other_digits, zone):
    stored_id, other_id, later_id = (f"2025-03-01 14:00:10{x}{zone}" for x in (stored_digits, other_digits, ".250001"))
    store, batch = MemoryStore(), FULL_BATCH.select_rows([0])
    store.add_samples([stored_id], batch)
    assert store.add_samples([other_id], batch).duplicate_count == 1
    assert store.relabel_samples([other_id], {"beam": np.full((1, 4), 0.5, np.float32)}) == 1
    store.delete_samples(SampleSelection())
    assert store.add_samples([other_id], batch).previously_deleted_count == 1
    assert store.add_samples([later_id], batch).sample_count == 1


def test_row_without_a_label_does_not_convert_an_index_of_an_earlier_codebook():
    store, batch = MemoryStore(), select_arrays("position", "beam")
    store.add_samples(GIVEN_IDS, batch)
    store.add_samples(GIVEN_IDS, SampleBatch(batch.inputs, {"beam": np.full((6, 8), np.nan, np.float32)}))
    np.testing.assert_array_equal(store.load_samples().labels["beam"], batch.labels["beam"])


def test_deleted_ids_do_not_return_in_another_precision():
    store, positions = MemoryStore(), np.random.default_rng(0).random((50, 2))
    arrays = {"id": np.arange(50), "position": positions, "beam": np.arange(50) % 4}
    store.add_samples(*validate_samples(CONFIG, arrays))
    store.delete_samples(SampleSelection())
    receipt = store.add_samples(*validate_samples(CONFIG, arrays | {"position": positions.astype(np.float32)}))
    assert (receipt.sample_count, receipt.previously_deleted_count) == (0, 50)
