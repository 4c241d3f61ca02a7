"""A file from before classes were inserted under format version 3 is recognised, and undoes no correction."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from sheafmesh.storage.disk import DiskStore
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


def list_class_names(store):
    summaries = store.list_samples(SampleSelection())
    return [NEW_CLASSES[item.labels["kind"].argmax()] if item.labels else None for item in summaries]


@id_modes
@pytest.mark.parametrize("are_classes_known", [True, False])
def test_file_gives_its_classes_only_to_uncorrected_labels_without_any(tmp_path, has_ids, are_classes_known):
    """Rows 0 to 2 are deleted, and row 4 is relabelled from bus to van. The last model may have the inserted class."""
    sample_ids, batch = validate_old_samples(config := build_class_config(tmp_path, CLASSES), create_file(has_ids))
    batch.labels["kind"][4] = 0, 0, 1
    new_config = build_class_config(tmp_path, NEW_CLASSES)
    with DiskStore(config) as store:
        store.add_samples(sample_ids[3:], batch.select_rows(slice(3, None)))
        tombstone_ids = [sample_ids[row] for row in (0, 1, 2, 4)]
        convert_to_version_3(store, config if are_classes_known else new_config, tombstone_ids)
    expected = ["car", "van" if are_classes_known else None, "van", *CLASSES * 3]

    with open_store(new_config) as store:
        assert list_class_names(store) == (expected if are_classes_known else [None] * 12)
        for _ in range(2):
            store.add_samples(*validate_repeated_samples(new_config, create_file(has_ids)))
            assert list_class_names(store) == expected
