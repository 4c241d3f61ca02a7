"""A file that is ingested again undoes no correction, whatever has changed in the node's configuration."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import StorageSettings, TaskDefinition
from sheafmesh.runtime.ingestion import StoppedNode
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import SampleConflictError, StorageFullError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sample_encoding import encode_samples
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.data.support import build_batch
from tests.storage.test_sample_identity import FULL_BATCH, GIVEN_IDS, add_batch, select_arrays
from tests.support import CONFIG, create_samples

__all__ = ["add_batch"]
OTHER_BEAM = np.full((1, 4), 0.5, np.float32)


def remove_values(batch, name, rows=slice(None)):
    parts = [{key: array.copy() for key, array in part.items()} for part in (batch.inputs, batch.labels)]
    (parts[0] | parts[1])[name][rows] = np.nan
    return SampleBatch(*parts)


def delete_rows(store, rows):
    return store.delete_samples(SampleSelection(ids=store.load_sample_ids()[rows]))


def build_class_config(directory, classes, **class_ids):
    arguments = {"classes": classes} | ({"class_ids": class_ids} if class_ids else {})
    tasks = {"kind": TaskDefinition(factory="classification", arguments=arguments)}
    return replace(CONFIG, fleet=replace(CONFIG.fleet, tasks=tasks), tasks=("kind",), data_directory=str(directory))


def describe_store(store):
    return store.load_sample_ids(), list(encode_samples(store.load_samples()))


def test_file_from_before_a_late_label_changes_nothing():
    store, first_batch = MemoryStore(), remove_values(FULL_BATCH, "blockage")
    for batch in (first_batch, FULL_BATCH):
        store.add_samples(GIVEN_IDS, batch)
    store.relabel_samples(GIVEN_IDS[2:4], {"beam": np.concatenate([OTHER_BEAM, OTHER_BEAM * np.nan])})
    delete_rows(store, slice(2))
    expected = describe_store(store)

    assert store.add_samples(GIVEN_IDS, first_batch).previously_deleted_count == 4
    assert describe_store(store) == expected


@pytest.mark.parametrize("names", [("position", "radar", "beam"), ("position", "beam", "blockage"), ("radar", "beam")])
def test_file_without_a_removed_array_changes_nothing(add_batch, names):
    store = MemoryStore()
    add_batch(store, FULL_BATCH)
    delete_rows(store, slice(2))
    store.relabel_samples(store.load_sample_ids()[:1], {"beam": OTHER_BEAM})
    expected = describe_store(store)

    assert add_batch(store, select_arrays(*names)).previously_deleted_count == 3
    assert describe_store(store) == expected


def test_removed_label_of_an_extension_does_not_return(add_batch):
    store = MemoryStore()
    add_batch(store, select_arrays("position", "beam"))
    sample_ids = store.load_sample_ids()[:1]
    store.relabel_samples(sample_ids, {"beam": OTHER_BEAM})
    add_batch(store, FULL_BATCH)
    store.relabel_samples(sample_ids, {"blockage": np.full((1, 8), np.nan, np.float32)})
    add_batch(store, FULL_BATCH)
    assert list(store.list_samples(SampleSelection(ids=sample_ids))[0].labels) == ["beam"]


@pytest.mark.parametrize("has_ids", [True, False])
@pytest.mark.parametrize("classes", [["bus", "car", "van"], ["van", "bus", "car"], ["van", "car", "bus"]])
def test_added_class_converts_the_stored_labels_and_accepts_corrected_rows(tmp_path, classes, has_ids):
    arrays = {"position": FULL_BATCH.inputs["position"], "kind": np.array(["bus", "car"] * 3)}
    arrays |= {"id": np.arange(6)} if has_ids else {}
    with DiskStore(config := build_class_config(tmp_path, ["bus", "car"])) as store:
        store.add_samples(*validate_samples(config, arrays))
        sample_ids = np.array(store.load_sample_ids())
        delete_rows(store, slice(2))
    with DiskStore(config := build_class_config(tmp_path, classes)) as store:
        receipt = store.add_samples(*validate_samples(config, arrays))
        assert (receipt.sample_count, receipt.previously_deleted_count) == (4, 2)
        assert [classes[index] for index in store.load_samples().labels["kind"].argmax(axis=1)] == ["bus", "car"] * 2
        arrays["kind"][0] = "van"
        samples = validate_samples(config, arrays | {"id": sample_ids})
        assert [store.add_samples(*samples, restores_deleted=flag).sample_count for flag in (False, True)] == [4, 6]


@pytest.mark.parametrize("has_ids", [True, False])
@pytest.mark.parametrize(
    ("classes", "car_name"),
    [(["van", "bus", "car"], "car"), (["bus", "auto", "van"], "auto"), (["auto", "bus", "van"], "auto")],
)
def test_labels_follow_classes_that_are_reordered_or_renamed(tmp_path, classes, car_name, has_ids):
    arrays = {"position": FULL_BATCH.inputs["position"]} | ({"id": np.arange(6)} if has_ids else {})
    with DiskStore(config := build_class_config(tmp_path, ["bus", "car", "van"])) as store:
        store.add_samples(*validate_samples(config, arrays | {"kind": np.array(["bus", "car", "van"] * 2)}))
        delete_rows(store, slice(3))
    names = ["bus", car_name, "van"]
    for _ in range(2):
        with DiskStore(config := build_class_config(tmp_path, classes, **{car_name: "car"})) as store:
            assert [classes[index] for index in store.load_samples().labels["kind"].argmax(axis=1)] == names
            receipt = store.add_samples(*validate_samples(config, arrays | {"kind": np.array(names * 2)}))
            assert (receipt.duplicate_count, receipt.previously_deleted_count) == (3, 3)


def test_row_without_a_reading_gains_a_sensor_and_loses_it(add_batch):
    batches = [remove_values(select_arrays("position", "beam", *names), "position", 3) for names in ([], ["radar"])]
    for ordered_batches in (batches, batches[::-1]):
        store = MemoryStore()
        assert [add_batch(store, batch).sample_count for batch in ordered_batches] == [6, 6]
        np.testing.assert_array_equal(store.load_samples().inputs["radar"], FULL_BATCH.inputs["radar"])


def test_restored_samples_keep_their_id_position_and_time_beside_a_relabelled_one(add_batch):
    store = MemoryStore()
    add_batch(store, select_arrays("position", "beam"), arrival_time=10)
    sample_ids = store.load_sample_ids()
    store.relabel_samples(sample_ids[5:], {"beam": OTHER_BEAM})
    delete_rows(store, slice(3))

    assert add_batch(store, FULL_BATCH, arrival_time=20, restores_deleted=True).needs_reload
    assert store.load_sample_ids(SampleSelection(until=15)) == sample_ids
    np.testing.assert_array_equal(store.load_samples().labels["beam"][5:], OTHER_BEAM)


def test_corrected_row_takes_the_position_of_its_deleted_sample():
    store = MemoryStore()
    store.add_samples(GIVEN_IDS, FULL_BATCH)
    delete_rows(store, slice(1))
    store.add_samples(
        GIVEN_IDS[:1], SampleBatch(FULL_BATCH.select_rows([0]).inputs, {"beam": OTHER_BEAM}), restores_deleted=True
    )
    store.add_samples(GIVEN_IDS, FULL_BATCH)

    assert store.load_sample_ids() == GIVEN_IDS
    np.testing.assert_array_equal(store.load_samples().labels["beam"][:1], OTHER_BEAM)


@pytest.mark.parametrize("name", ["radar", "beam"])
def test_value_that_a_deleted_sample_lacked_does_not_restore_it(name):
    store = MemoryStore()
    store.add_samples(GIVEN_IDS, remove_values(FULL_BATCH, name, 0))
    store.delete_samples(SampleSelection())
    store.add_samples(GIVEN_IDS, FULL_BATCH)
    assert store.load_sample_ids() == []


@pytest.mark.parametrize(("name", "expected_count"), [("drive", 6), (None, 12)])
def test_files_with_different_sensors_are_joined_only_under_one_source(name, expected_count):
    store = MemoryStore()
    for sensor in ("radar", "camera"):
        inputs = {"position": FULL_BATCH.inputs["position"], sensor: FULL_BATCH.inputs["radar"]}
        store.add_samples(Source(name or sensor, equal_rows="store"), SampleBatch(inputs, FULL_BATCH.labels))
    assert len(store.load_samples()) == expected_count
    assert len(store.list_labelled_sequences("camera")) == 6


def test_samples_that_are_restored_during_their_deletion_stay(add_batch, monkeypatch):
    monkeypatch.setattr("sheafmesh.storage.sample_writer.DELETION_STEP_ROW_COUNT", 2)
    store = MemoryStore()
    add_batch(store, FULL_BATCH)
    store.begin_deletion(SampleSelection())
    assert (store.load_sample_ids(), store.load_manifest().sample_count) == ([], 0)
    store.continue_deletion()
    assert len(add_batch(store, FULL_BATCH, restores_deleted=True).added) == 6
    assert not store.continue_deletion()
    assert len(store.load_samples()) == 6


def test_reused_id_with_another_sensor_and_an_equal_label_conflicts():
    store = MemoryStore()
    store.add_samples(GIVEN_IDS, select_arrays("position", "beam"))
    with pytest.raises(SampleConflictError):
        store.add_samples(GIVEN_IDS, select_arrays("radar", "beam"))


def test_deletion_by_id_can_be_repeated():
    store, selection = MemoryStore(), SampleSelection(ids=GIVEN_IDS[:2])
    store.add_samples(GIVEN_IDS, FULL_BATCH)
    deletions = (store.begin_deletion, store.delete_samples, store.delete_samples)
    assert [delete(selection) for delete in deletions] == [2, 0, 0]


def test_added_labels_are_no_withdrawal_and_count_against_the_limit():
    store = MemoryStore()
    store.add_samples(GIVEN_IDS, select_arrays("position", "beam"))
    assert store.relabel_samples(GIVEN_IDS[:3], FULL_BATCH.select_rows(slice(3)).labels) == 3
    manifest = store.load_manifest()
    assert manifest.withdrawn_sample_count == 0

    settings = StorageSettings(sample_limit_bytes=manifest.sample_bytes)
    with pytest.raises(StorageFullError, match="sample_limit_bytes"):
        store.relabel_samples(GIVEN_IDS, FULL_BATCH.labels, settings)
    assert store.load_manifest() == manifest
    store.relabel_samples(GIVEN_IDS, FULL_BATCH.labels, replace(settings, sample_overflow="evict_oldest"))
    assert store.load_sample_ids() == GIVEN_IDS[2:]


def test_stopped_node_evicts_the_first_rows_of_a_file_above_the_limit():
    storage = StorageSettings(sample_limit_bytes=2000, sample_overflow="evict_oldest")
    store, (sample_ids, batch) = MemoryStore(), create_samples(50)
    node = StoppedNode(replace(CONFIG, settings=replace(CONFIG.settings, storage=storage)), store)
    evicted_count = node.add_samples(sample_ids, batch)["evicted_count"]
    assert 0 < evicted_count < 40
    assert store.load_sample_ids() == sample_ids[evicted_count:]


def test_equal_rows_of_two_files_keep_their_frequency():
    store = MemoryStore()
    for readings in ([[1.0], [1.0], [2.0]], [[1.0], [3.0], [4.0]]):
        store.add_samples(Source(str(readings), equal_rows="store"), build_batch(readings))
    assert len(store.load_samples()) == 6
