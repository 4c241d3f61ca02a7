"""A file from before classes were inserted under format version 3 finds its samples, and undoes no correction."""

from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import SampleConflictError
from sheafmesh.storage.fingerprints import hash_bytes
from sheafmesh.storage.sample_encoding import encode_samples
from sheafmesh.storage.types import SampleSelection
from tests.storage.test_class_changes import CLASSES
from tests.storage.test_earlier_label_sizes import convert_to_version_3
from tests.storage.test_repeated_ingest import build_class_config

NEW_CLASSES = ["car", "tram", "bus", "van"]
id_modes = pytest.mark.parametrize("has_ids", [False, True])


def create_file(has_ids, start=0):
    rows = np.arange(start, start + 15)
    return {"position": np.c_[rows, rows] / 7, "kind": np.array(CLASSES * 5, "U4")} | ({"id": rows} if has_ids else {})


def create_store(directory, has_ids, classes, model_classes):
    """Of the first file, rows 0 to 2 are deleted, and row 4 is relabelled from bus to van. A second has `classes`."""
    sample_ids, batch = validate_samples(config := build_class_config(directory, CLASSES), create_file(has_ids))
    values = list(encode_samples(batch))
    batch.labels["kind"][4] = 0, 0, 1
    with DiskStore(config) as store:
        store.add_samples(sample_ids[3:], batch.select_rows(slice(3, None)))
        store._update_manifest(class_lists={})
    with DiskStore(config := build_class_config(directory, classes)) as store:
        store.add_samples(*validate_samples(config, create_file(has_ids, 15)))
        tombstones = [(sample_ids[row], hash_bytes(values[row])) for row in (0, 1, 2, 4)]
        convert_to_version_3(store, build_class_config(directory, model_classes), tombstones)
    return config


def count_outcomes(store, config, arrays):
    with suppress(SampleConflictError):
        receipt = store.add_samples(*validate_samples(config, arrays))
        return len(receipt.added), receipt.previously_deleted_count


@id_modes
@pytest.mark.parametrize("has_committed", [True, False])
@pytest.mark.parametrize("classes", [NEW_CLASSES, ["bike", "car", "bus", "tram", "van"]])
def test_files_from_before_and_after_an_inserted_class_add_nothing(tmp_path, has_ids, has_committed, classes):
    config = create_store(tmp_path, has_ids, classes, classes if has_committed else CLASSES)
    with DiskStore(config) as store:
        counts = [count_outcomes(store, config, create_file(has_ids, start)) for start in (0, 15, 0)]
        labels = [sample.labels["kind"] for sample in store.list_samples(SampleSelection())]
    assert counts == [(0, 3 + has_committed), (0, 0), (0, 4)]  # With known classes, row 4 is converted.
    names = [(CLASSES if len(label) == 3 else classes)[label.argmax()] for label in labels]
    assert names == ["car", "van", "van", *CLASSES * 8]


@id_modes
def test_deleted_row_is_stored_with_the_inserted_class(tmp_path, has_ids):
    config, arrays = create_store(tmp_path, has_ids, NEW_CLASSES, NEW_CLASSES), create_file(has_ids)
    with DiskStore(config) as store:
        count_outcomes(store, config, arrays)
        arrays["kind"][1] = "tram"
        assert count_outcomes(store, config, arrays) == (1, 3)
        assert [count_outcomes(store, config, file) for file in (create_file(has_ids), arrays)] == [(0, 4), (0, 3)]


@id_modes
@pytest.mark.parametrize(("rows", "expected_counts"), [(slice(2, 3), (1, 0)), (slice(3), (0, 3))])
def test_correction_to_an_appended_class_restores_no_wrong_label(tmp_path, has_ids, rows, expected_counts):
    config, arrays = create_store(tmp_path, has_ids, *[[*CLASSES, "tram"]] * 2), create_file(has_ids)
    arrays["kind"][2] = "tram"
    with DiskStore(config) as store:
        assert count_outcomes(store, config, {name: array[rows] for name, array in arrays.items()}) == expected_counts
        assert [count_outcomes(store, config, create_file(has_ids)) for _ in range(2)] == [(0, 4)] * 2


@id_modes
def test_sample_that_was_relabelled_to_the_inserted_class_keeps_it(tmp_path, has_ids):
    config = build_class_config(tmp_path, CLASSES)
    sample_ids, batch = validate_samples(config, create_file(has_ids))
    with DiskStore(config) as store:
        store.add_samples(sample_ids, batch)
        store.relabel_samples(sample_ids[2:3], {"kind": np.eye(4, dtype="f4")[1:2]})
        tombstones = [(sample_ids[2], hash_bytes(list(encode_samples(batch))[2]))]
        convert_to_version_3(store, config := build_class_config(tmp_path, NEW_CLASSES), tombstones)
    with DiskStore(config) as store:
        assert [count_outcomes(store, config, create_file(has_ids)) for _ in range(2)] == [(0, 1)] * 2


@id_modes
def test_classes_of_two_tasks_are_traced_together(tmp_path, has_ids):
    def build_config(classes):
        config = build_class_config(tmp_path, classes)
        tasks = dict.fromkeys(("kind", "other"), config.fleet.tasks["kind"])
        return replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=tuple(tasks))

    arrays = create_file(has_ids) | {"other": np.repeat(CLASSES[::-1], 5)}
    sample_ids, batch = validate_samples(config := build_config(CLASSES), arrays)
    with DiskStore(config) as store:
        store.add_samples(sample_ids[3:], batch.select_rows(slice(3, None)))
        tombstones = zip(sample_ids[:3], map(hash_bytes, encode_samples(batch)), strict=False)
        convert_to_version_3(store, config := build_config(NEW_CLASSES), tombstones)
    with DiskStore(config) as store:
        assert [count_outcomes(store, config, arrays) for _ in range(2)] == [(0, 3)] * 2


@id_modes
def test_correction_of_deleted_and_stored_rows_restores_no_wrong_label(tmp_path, has_ids):
    config, arrays = create_store(tmp_path, has_ids, *[[*CLASSES, "tram"]] * 2), create_file(has_ids)
    arrays["kind"][[2, 5]] = "tram"
    with DiskStore(config) as store:
        count_outcomes(store, config, {name: array[[2, 5]] for name, array in arrays.items()})
        assert [count_outcomes(store, config, create_file(has_ids)) for _ in range(2)] == [(0, 4)] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a correction to the next class equals a shifted index")
def test_deleted_row_of_a_whole_file_is_stored_with_the_appended_class(tmp_path):
    config, arrays = create_store(tmp_path, False, *[[*CLASSES, "tram"]] * 2), create_file(False)
    arrays["kind"][2::3] = "tram"
    with DiskStore(config) as store:
        assert count_outcomes(store, config, arrays)[0] >= 1


def test_corrections_to_two_appended_classes_restore_no_deleted_row(tmp_path):
    config, arrays = create_store(tmp_path, False, *[[*CLASSES, "tram", "bike"]] * 2), create_file(False)
    arrays["kind"][[1, 7, 2, 5]] = "tram", "tram", "bike", "bike"
    with DiskStore(config) as store:
        count_outcomes(store, config, {name: array[[1, 2, 5, 7]] for name, array in arrays.items()})
        assert count_outcomes(store, config, {name: array[:3] for name, array in create_file(False).items()}) == (0, 3)


@id_modes
def test_file_that_is_corrected_to_the_appended_class_twice_restores_no_wrong_label(tmp_path, has_ids):
    config, arrays = create_store(tmp_path, has_ids, *[[*CLASSES, "tram"]] * 2), create_file(has_ids)
    arrays["kind"][2::3] = "tram"
    with DiskStore(config) as store:
        for _ in range(2):
            count_outcomes(store, config, arrays)
        assert count_outcomes(store, config, create_file(has_ids))[0] == 0
