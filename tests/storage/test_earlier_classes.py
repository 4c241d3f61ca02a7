"""A file from before classes were inserted under format version 3 is matched or refused, and undoes no correction."""

from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import SampleConflictError
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleSelection
from tests.storage.old_formats import (
    convert_to_version_3,
    validate_old_samples,
    validate_repeated_samples,
)
from tests.storage.test_class_changes import CLASSES
from tests.storage.test_repeated_ingest import build_class_config

NEW_CLASSES = ["car", "tram", "bus", "van"]
id_modes = pytest.mark.parametrize("has_ids", [False, True])


def create_file(has_ids, start=0):
    rows = np.arange(start, start + 15)
    return {"position": np.c_[rows, rows] / 7, "kind": np.array(CLASSES * 5, "U4")} | ({"id": rows} if has_ids else {})


def create_store(directory, has_ids, classes, model_classes):
    """Of the first file, rows 0 to 2 are deleted, and row 4 is relabelled from bus to van. A second has `classes`."""
    sample_ids, batch = validate_old_samples(config := build_class_config(directory, CLASSES), create_file(has_ids))
    batch.labels["kind"][4] = 0, 0, 1
    with DiskStore(config) as store:
        store.add_samples(sample_ids[3:], batch.select_rows(slice(3, None)))
        store._update_manifest(class_lists={})
    with DiskStore(config := build_class_config(directory, classes)) as store:
        store.add_samples(*validate_old_samples(config, create_file(has_ids, 15)))
        tombstones = [sample_ids[row] for row in (0, 1, 2, 4)]
        convert_to_version_3(store, build_class_config(directory, model_classes), tombstones)
    return config


def list_class_names(store, classes):
    labels = [sample.labels["kind"] for sample in store.list_samples(SampleSelection())]
    return [(CLASSES if len(label) == 3 else classes)[label.argmax()] for label in labels]


@id_modes
@pytest.mark.parametrize("has_committed", [True, False])
@pytest.mark.parametrize("classes", [NEW_CLASSES, ["bike", "car", "bus", "tram", "van"], [*CLASSES, "tram"]])
@pytest.mark.parametrize("rows", [[2], [0, 1, 2], [2, 5], [1, 2, 5, 7], list(range(15))])
def test_original_and_corrected_files_change_no_class(tmp_path, has_ids, has_committed, classes, rows):
    config = create_store(tmp_path, has_ids, classes, classes if has_committed else CLASSES)
    corrected = create_file(has_ids)
    corrected["kind"][2::3] = "tram"
    files = [{name: array[rows] for name, array in arrays.items()} for arrays in (corrected, create_file(has_ids))]
    with open_store(config) as store:
        for arrays in 2 * [*files, create_file(has_ids), create_file(has_ids, 15)]:
            with suppress(SampleConflictError):
                store.add_samples(*validate_repeated_samples(config, arrays))
            assert list_class_names(store, classes) == ["car", "van", "van", *CLASSES * 8]


@id_modes
@pytest.mark.parametrize(("classes", "model_classes"), [(NEW_CLASSES, CLASSES), 2 * ([*CLASSES, "tram"],)])
def test_file_converts_the_labels_whose_classes_are_known(tmp_path, has_ids, classes, model_classes):
    config = create_store(tmp_path, has_ids, classes, model_classes)
    with open_store(config) as store:
        receipt = store.add_samples(*validate_repeated_samples(config, create_file(has_ids)))
    assert (receipt.sample_count, receipt.extended_count) == (27, 11 + (model_classes == CLASSES))


@id_modes
def test_deleted_rows_are_recognised_after_insertions_in_two_tasks(tmp_path, has_ids):
    def build_config(classes):
        config = build_class_config(tmp_path, classes)
        tasks = dict.fromkeys(("kind", "other"), config.fleet.tasks["kind"])
        return replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=tuple(tasks))

    arrays = create_file(has_ids) | {"other": np.repeat(CLASSES[::-1], 5)}
    sample_ids, batch = validate_old_samples(config := build_config(CLASSES), arrays)
    with DiskStore(config) as store:
        store.add_samples(sample_ids[3:], batch.select_rows(slice(3, None)))
        convert_to_version_3(store, config := build_config(NEW_CLASSES), sample_ids[:3])
    with open_store(config) as store:
        samples = validate_repeated_samples(config, {name: array[:3] for name, array in arrays.items()})
        assert [store.add_samples(*samples).previously_deleted_count for _ in range(2)] == [3, 3]


@id_modes
def test_deleting_and_ingesting_again_converts_labels_of_unknown_classes(tmp_path, has_ids):
    config = create_store(tmp_path, has_ids, NEW_CLASSES, NEW_CLASSES)
    arrays = {name: array[3:] for name, array in create_file(has_ids).items()}
    with open_store(config) as store:
        store.delete_samples(SampleSelection(ids=store.load_sample_ids()[:12]))
        keys, batch = validate_samples(config, arrays, None if has_ids else Source("first", True, equal_rows="store"))
        store.add_samples(keys, batch, restores_deleted=has_ids)
        assert list_class_names(store, NEW_CLASSES) == CLASSES * 9
        assert {len(sample.labels["kind"]) for sample in store.list_samples(SampleSelection())} == {4}
