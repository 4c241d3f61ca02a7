"""A row that was deleted under format version 3 is recognised after classes were inserted."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from sheafmesh.storage.disk import DiskStore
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
