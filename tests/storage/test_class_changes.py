"""A label keeps its class through edits of the task's classes."""

import io
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import InputError, TaskDefinition
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store, open_store_reader
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.runtime.samples.batches import decode_samples, encode_export, validate_samples
from sheafmesh.runtime.samples.class_order import check_class_order, encode_class_order
from sheafmesh.runtime.samples.export import write_export
from sheafmesh.storage import sample_writer
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Commit, SampleSelection
from tests.runtime.support import NodeProcess, build_config
from tests.storage.old_formats import (
    convert_to_version_3,
    validate_old_samples,
    validate_repeated_samples,
)
from tests.storage.test_repeated_ingest import build_class_config, delete_rows

CLASSES, REORDERED_CLASSES = ["car", "bus", "van"], ["van", "car", "bus"]
ARRAYS = {"position": np.arange(6).reshape(3, 2), "kind": np.arange(3)}


def ingest_rows(config):
    with DiskStore(config) as store:
        return store.add_samples(*validate_samples(config, ARRAYS | {"id": np.arange(3)}))


def test_edit_that_keeps_the_indices_restores_nothing(tmp_path):
    config = build_class_config(tmp_path, CLASSES)
    tasks = {"kind": TaskDefinition(factory="classification", arguments={"class_count": 3})}
    ingest_rows(config := replace(config, fleet=replace(config.fleet, tasks=tasks)))
    with DiskStore(config) as store:
        delete_rows(store, slice(2))
    for classes in (CLASSES, ["car", "coach", "van", "truck"]):
        assert ingest_rows(build_class_config(tmp_path, classes)).previously_deleted_count == 2


def test_reader_follows_classes_that_the_store_has_not_adopted(tmp_path):
    ingest_rows(build_class_config(tmp_path, CLASSES))
    with open_reader(tmp_path, build_class_config(tmp_path, REORDERED_CLASSES)) as reader:
        assert [REORDERED_CLASSES[index] for index in reader.load_samples().labels["kind"].argmax(axis=1)] == CLASSES


def test_removed_class_does_not_become_an_added_one(tmp_path):
    ingest_rows(build_class_config(tmp_path, CLASSES))
    DiskStore(build_class_config(tmp_path, [*CLASSES, "truck"])).close()
    with DiskStore(build_class_config(tmp_path, ["car", "van", "truck"])) as store:
        np.testing.assert_array_equal(store.load_samples().labels["kind"], np.eye(3, 4))


def test_running_node_refuses_indices_of_another_class_order(tmp_path):
    config = build_config(tmp_path, fleet=build_class_config(tmp_path, CLASSES).fleet, tasks=("kind",))
    client = create_client(replace(config, fleet=build_class_config(tmp_path, REORDERED_CLASSES).fleet))
    with NodeProcess(config) as node:
        assert node.client.ingest(ARRAYS | {"id": np.arange(3)})["added_count"] == 3
        with pytest.raises(NodeRequestError, match="the node runs with the classes"):
            client.ingest(ARRAYS)
        with pytest.raises(NodeRequestError, match="the node runs with the classes"):
            client.relabel_samples(["0"], {"kind": [1]})
        assert client.relabel_samples(["0"], {"kind": ["bus"]}) == 1


@pytest.mark.parametrize("last_classes", [["car", "bus", "truck"], ["truck", "car", "bus"]])
def test_class_that_is_added_after_a_removal_inherits_no_label(tmp_path, last_classes):
    ingest_rows(build_class_config(tmp_path, CLASSES))
    DiskStore(build_class_config(tmp_path, CLASSES[:2])).close()
    with DiskStore(build_class_config(tmp_path, last_classes)) as store:
        np.testing.assert_array_equal(store.load_samples().labels["kind"], np.eye(3, 4))
    with DiskStore(build_class_config(tmp_path, ["truck", *CLASSES])) as store:
        np.testing.assert_array_equal(store.load_samples().labels["kind"], np.eye(3, 4, 1))


def test_indices_of_a_client_are_accepted_only_if_its_classes_start_those_of_the_node(tmp_path):
    def check_classes(client_classes, node_classes):
        query = encode_class_order(build_class_config(tmp_path, client_classes), ARRAYS)
        check_class_order(build_class_config(tmp_path, node_classes), **query)

    check_classes(CLASSES, [*CLASSES, "truck"])
    for class_lists in ((CLASSES, ["truck", *CLASSES]), (["truck", *CLASSES], CLASSES)):
        with pytest.raises(InputError, match="the node runs with the classes"):
            check_classes(*class_lists)


@pytest.mark.parametrize("classes", [REORDERED_CLASSES, ["truck", *CLASSES]])
def test_export_keeps_its_classes_after_a_reordering(tmp_path, classes):
    config, path = build_class_config(tmp_path, CLASSES), tmp_path / "export.npz"
    path.write_bytes(encode_export(config, *validate_samples(config, ARRAYS | {"id": np.arange(3)})))
    config = build_class_config(tmp_path, classes)
    for batch in (read_sample_files(config, [path])[0].batch, decode_samples(config, path.read_bytes())[1]):
        assert [classes[index] for index in batch.labels["kind"].argmax(axis=1)] == CLASSES
    with pytest.raises(InputError, match="kind: row 2: class 2 of the export"):
        read_sample_files(build_class_config(tmp_path, ["car", "bus", "truck"]), [path])


@pytest.mark.parametrize("ids", [{}, {"id": np.arange(3)}], ids=["derived ids", "given ids"])
@pytest.mark.parametrize("new_classes", [REORDERED_CLASSES, ["truck", *CLASSES]])
def test_tombstone_of_an_earlier_release_holds_after_a_reordering(tmp_path, ids, new_classes):
    sample_ids, batch = validate_old_samples(
        config := build_class_config(tmp_path, CLASSES), ARRAYS | ids | {"kind": np.array(CLASSES)}
    )
    with DiskStore(config) as store:
        store.add_samples(sample_ids[1:2], batch.select_rows([1]))
        convert_to_version_3(store, config, sample_ids[:1])
    for classes in (new_classes, new_classes, CLASSES):
        with open_store(config := build_class_config(tmp_path, classes)) as store:
            samples = validate_repeated_samples(config, ARRAYS | ids | {"kind": np.array(CLASSES)})
            assert store.add_samples(*samples).sample_count == 2


def test_interrupted_reordering_is_not_read_and_ends_at_the_next_start(tmp_path, monkeypatch):
    def permute_or_fail(sample, permutations, permute_labels=sample_writer.permute_labels):
        if sample.labels["kind"].decode_values()[2]:
            raise StorageError("interrupted")
        return permute_labels(sample, permutations)

    ingest_rows(config := build_class_config(tmp_path, CLASSES))
    with monkeypatch.context() as patch:
        patch.setattr(sample_writer, "DELETION_STEP_ROW_COUNT", 1)
        patch.setattr(sample_writer, "permute_labels", permute_or_fail)
        with (
            DiskStore(build_class_config(tmp_path, REORDERED_CLASSES)) as store,
            pytest.raises(StorageError, match="interrupted"),
        ):
            store.write_commit(Commit(1, {}, ()))
    with open_reader(tmp_path, config) as reader, pytest.raises(StorageError, match="start the node"):
        reader.load_samples()
    with DiskStore(config) as store:
        np.testing.assert_array_equal(store.load_samples().labels["kind"], np.eye(3))


def test_labels_of_an_earlier_release_have_the_classes_of_its_last_model(tmp_path):
    ingest_rows(config := build_class_config(tmp_path, CLASSES))
    with DiskStore(config) as store:
        convert_to_version_3(store, config)
    config = build_class_config(tmp_path, REORDERED_CLASSES)
    for open_database in (open_store_reader, open_store):
        with open_database(config) as store:
            assert [REORDERED_CLASSES[index] for index in store.load_samples().labels["kind"].argmax(axis=1)] == CLASSES


@pytest.mark.parametrize("classes", [[*CLASSES, "truck"], ["truck", *REORDERED_CLASSES]])
def test_ingest_after_an_added_class_converts_corrected_labels_too(tmp_path, classes):
    arrays = ARRAYS | {"id": np.arange(3), "kind": np.array(["car", "car", ""])}
    with DiskStore(config := build_class_config(tmp_path, CLASSES)) as store:
        store.add_samples(*validate_samples(config, arrays))
        store.relabel_samples(["1", "2"], {"kind": np.eye(3, dtype="f4")[1:]})
    with DiskStore(config := build_class_config(tmp_path, classes)) as store:
        assert [store.add_samples(*validate_samples(config, arrays)).extended_count for _ in range(2)] == [3, 0]
        assert [classes[index] for index in store.load_samples().labels["kind"].argmax(axis=1)] == CLASSES


def test_export_has_the_new_name_of_a_class_that_was_renamed_after_another_was_added(tmp_path):
    ingest_rows(build_class_config(tmp_path, CLASSES))
    for classes in ([*CLASSES, "tram"], ["car", "coach", "van", "tram"]):
        DiskStore(config := build_class_config(tmp_path, classes)).close()
    with (
        open_reader(tmp_path, config) as reader,
        reader.open_samples(SampleSelection(), ["position", "kind"]) as (manifest, read_samples),
    ):
        write_export(file := io.BytesIO(), config, read_samples, manifest.class_lists)
    assert decode_samples(config, file.getvalue())[1].labels["kind"].tolist() == np.eye(3, 4).tolist()


def test_export_records_the_classes_of_labels_from_before_an_added_one(tmp_path):
    ingest_rows(build_class_config(tmp_path / "data", CLASSES))
    classes = ["truck", *CLASSES]
    config = build_config(tmp_path, fleet=build_class_config(tmp_path, classes).fleet, tasks=("kind",))
    with NodeProcess(config) as node:
        batch = decode_samples(config, node.send_request("GET", "/v1/samples/export")[1])[1]
    assert [classes[index] for index in batch.labels["kind"].argmax(axis=1)] == CLASSES


@pytest.mark.parametrize("commit_count", range(6))
@pytest.mark.parametrize("classes", [CLASSES, REORDERED_CLASSES], ids=["reverted", "reordered"])
def test_labels_train_in_the_configured_order_while_a_reordering_fails(tmp_path, monkeypatch, commit_count, classes):
    def commit_or_fail(store, manifest, commit=DiskStore._commit_write):
        if next(commit_indices) >= commit_count:
            raise StorageError("the disk fails")
        commit(store, manifest)

    def load_names(store):
        return [classes[index] for index in load_training_samples(config, store).labels["kind"].argmax(axis=1)]

    ingest_rows(build_class_config(tmp_path, CLASSES))
    commit_indices = itertools.count()
    monkeypatch.setattr(sample_writer, "DELETION_STEP_ROW_COUNT", 1)
    monkeypatch.setattr(DiskStore, "_commit_write", commit_or_fail)
    DiskStore(build_class_config(tmp_path, REORDERED_CLASSES)).close()
    with DiskStore(config := build_class_config(tmp_path, classes)) as store:
        assert load_names(store) == CLASSES
        monkeypatch.undo()
        store.write_commit(Commit(1, {}, ()))
        assert load_names(store) == CLASSES
    with DiskStore(config) as store:
        assert load_names(store) == CLASSES


@pytest.mark.parametrize("is_adopted", [False, True])
def test_export_has_one_label_size_after_an_added_class(tmp_path, is_adopted):
    ingest_rows(build_class_config(tmp_path, CLASSES))
    with DiskStore(config := build_class_config(tmp_path, classes := ["truck", *CLASSES])) as store:
        store.add_samples(*validate_samples(config, {"id": np.r_[9], "position": np.full((1, 2), 9), "kind": np.r_[0]}))
    config = build_class_config(tmp_path, classes := classes if is_adopted else classes[::-1])
    with open_reader(tmp_path, config) as reader:
        with reader.open_samples(SampleSelection(), ["position", "kind"]) as (manifest, read_samples):
            write_export(file := io.BytesIO(), config, read_samples, manifest.class_lists)
        page = reader.export_samples(SampleSelection())[1]
    for batch in (page, decode_samples(config, file.getvalue())[1]):
        assert [classes[index] for index in batch.labels["kind"].argmax(axis=1)] == [*CLASSES, "truck"]
