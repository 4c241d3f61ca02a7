"""Clients, exports and earlier releases mean the same class as the node. `control/test_class_ids.py` has the store."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import InputError, TaskDefinition, validate_fleet
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store, open_store_reader
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.runtime.samples.batches import decode_samples, encode_export, validate_samples
from sheafmesh.runtime.samples.class_order import check_class_order, encode_class_order
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import SampleConflictError
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import NodeProcess, build_config
from tests.storage.old_formats import (
    convert_to_version_3,
    validate_old_samples,
    validate_repeated_samples,
)
from tests.storage.test_repeated_ingest import build_class_config

CLASSES, REORDERED_CLASSES = ["car", "bus", "van"], ["van", "car", "bus"]
ARRAYS = {"position": np.arange(6).reshape(3, 2), "kind": np.arange(3)}


def ingest_rows(config):
    with DiskStore(config) as store:
        return store.add_samples(*validate_samples(config, ARRAYS | {"id": np.arange(3)}))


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
    with pytest.raises(InputError, match="kind: row 2: column 2 of the export"):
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


def test_labels_of_an_earlier_release_have_the_classes_of_its_last_model(tmp_path):
    ingest_rows(config := build_class_config(tmp_path, CLASSES))
    with DiskStore(config) as store:
        convert_to_version_3(store, config)
    config = build_class_config(tmp_path, REORDERED_CLASSES)
    for open_database in (open_store_reader, open_store):
        with open_database(config) as store:
            assert [REORDERED_CLASSES[index] for index in store.load_samples().labels["kind"].argmax(axis=1)] == CLASSES


def test_export_records_the_classes_of_labels_from_before_an_added_one(tmp_path):
    ingest_rows(build_class_config(tmp_path / "data", CLASSES))
    classes = ["truck", *CLASSES]
    config = build_config(tmp_path, fleet=build_class_config(tmp_path, classes).fleet, tasks=("kind",))
    with NodeProcess(config) as node:
        batch = decode_samples(config, node.send_request("GET", "/v1/samples/export")[1])[1]
    assert [classes[index] for index in batch.labels["kind"].argmax(axis=1)] == CLASSES


def test_start_with_other_classes_writes_nothing(tmp_path):
    """A reordering once rewrote every label, which a full or failing disk refused."""
    ingest_rows(config := build_class_config(tmp_path, CLASSES))
    with DiskStore(config) as store:
        initial_count = store.manifest.transaction_count
    with DiskStore(config := build_class_config(tmp_path, REORDERED_CLASSES)) as store:
        assert load_training_samples(config, store).labels["kind"].argmax(axis=1).tolist() == [1, 2, 0]
        assert store.manifest.transaction_count == initial_count


def test_probabilities_train_only_while_all_their_classes_are_listed(tmp_path, caplog):
    arrays = ARRAYS | {"id": np.arange(3), "kind": np.array([[0.25, 0.75, 0], [0.5, 0.25, 0.25], [0, 0, 1]])}
    with DiskStore(config := build_class_config(tmp_path, CLASSES)) as store:
        store.add_samples(*validate_samples(config, arrays))
    for config, expected in (
        (build_class_config(tmp_path, ["bus", "car"]), [[0.75, 0.25]]),
        (build_class_config(tmp_path, ["big", "car"], big=["bus", "van"]), [[0.75, 0.25], [0.5, 0.5], [1, 0]]),
    ):
        with DiskStore(config) as store:
            assert load_training_samples(config, store).labels["kind"].tolist() == expected
    assert [record.getMessage()[:72] for record in caplog.records] == [
        '2 stored samples have labels of task kind with the class id "van", which'
    ]


def test_labels_of_another_kind_of_task_are_no_classes(tmp_path):
    classification = build_class_config(tmp_path, CLASSES)
    tasks = {"kind": TaskDefinition(factory="regression", arguments={"output_size": 3})}
    regression = replace(classification, fleet=replace(classification.fleet, tasks=tasks))
    ingest_rows(classification)
    with DiskStore(regression) as store:
        store.add_samples(*validate_samples(regression, ARRAYS | {"id": np.r_[3:6], "kind": np.eye(3)}))
    for config, expected_sequences in ((classification, [1, 2, 3]), (regression, [4, 5, 6])):
        with DiskStore(config) as store:
            assert load_training_samples(config, store).sequences.tolist() == expected_sequences


@pytest.mark.parametrize(
    ("class_ids", "message"),
    [
        ({"coach": "bus"}, "'coach' is not one of the classes"),
        ({"van": "Bus"}, "the classes 'bus' and 'van' both have the id \"bus\""),
        ({"van": "a", "VAN": "b"}, "'VAN' occurs twice"),
        ({"van": []}, "class_ids"),
        ({"van": -1}, "class_ids"),
        ({"van": ""}, "class_ids"),
    ],
)
def test_invalid_class_ids_are_refused(tmp_path, class_ids, message):
    with pytest.raises(InputError, match=message):
        validate_fleet(build_class_config(tmp_path, CLASSES, **class_ids).fleet)


def test_export_of_merged_classes_is_read_only_while_they_are_merged(tmp_path):
    ingest_rows(build_class_config(tmp_path, CLASSES))
    with DiskStore(config := build_class_config(tmp_path, ["car", "bus"], bus=["bus", "van"])) as store:
        body = encode_export(config, *store.export_samples(SampleSelection()))
    larger = build_class_config(tmp_path, ["large", "car"], large=["tram", "van", "bus"])

    assert decode_samples(larger, body)[1].labels["kind"].argmax(axis=1).tolist() == [1, 0, 0]
    with pytest.raises(InputError, match=r"row 1: column 1 of the export .* has split since"):
        decode_samples(build_class_config(tmp_path, CLASSES), body)


@pytest.mark.parametrize(
    ("classes", "class_ids", "expected"),
    [
        (["coach", "car", "van"], {"coach": "bus"}, [1, 0, 2, 0]),
        (["coach", "car"], {"coach": ["bus", "van"]}, [1, 0, 0, 0]),
    ],
)
def test_growing_log_may_keep_the_earlier_names_of_its_classes(tmp_path, classes, class_ids, expected):
    path, rows = tmp_path / "log.csv", "position_0,position_1,kind\n0,1,car\n2,3,Bus\n4,5,van\n"
    configs = build_class_config(tmp_path, CLASSES), build_class_config(tmp_path, classes, **class_ids)
    for config, text in zip(configs, (rows, rows + "6,7,coach\n"), strict=True):
        path.write_text(text)
        with DiskStore(config) as store:
            (file,) = read_sample_files(config, [path])
            store.add_samples(file.sample_ids, file.batch)
            indices = store.load_samples().labels["kind"].argmax(axis=1).tolist()
    assert indices == expected


@pytest.mark.parametrize("earlier_names", [("none", "bus"), ("no", "yes"), ("1", "2")])
def test_earlier_name_that_reads_as_a_number_or_as_no_label_is_its_class(tmp_path, earlier_names):
    config = build_class_config(tmp_path, ["second", "first"], first=earlier_names[0], second=earlier_names[1])
    path = tmp_path / "log.csv"
    path.write_text("position_0,position_1,kind\n0,1,{}\n2,3,{}\n".format(*earlier_names))

    assert read_sample_files(config, [path])[0].batch.labels["kind"].tolist() == [[0, 1], [1, 0]]


def test_file_narrows_the_labels_that_it_gave_to_merged_classes_once_those_are_split(tmp_path):
    arrays = ARRAYS | {"id": np.arange(3), "kind": np.array(CLASSES)}
    with DiskStore(config := build_class_config(tmp_path, ["car", "large"], large=["bus", "van"])) as store:
        store.add_samples(*validate_samples(config, arrays | {"kind": np.array(["car", "large", "large"])}))
    with DiskStore(config := build_class_config(tmp_path, CLASSES)) as store:
        with pytest.raises(SampleConflictError):
            store.add_samples(*validate_samples(config, arrays | {"kind": np.array(["car"] * 3)}))
        assert [store.add_samples(*validate_samples(config, arrays)).extended_count for _ in range(2)] == [2, 0]
        assert load_training_samples(config, store).labels["kind"].argmax(axis=1).tolist() == [0, 1, 2]
