"""Rows of a discrete sensor that equal a stored file's by chance are no copies."""

import numpy as np
import pytest

from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import build_config
from tests.storage.test_corrections import SAMPLES, add_rows, correct_samples, load_beams, wipe_store


@pytest.mark.parametrize("second_rows", [[2, 1, 0, 1, 0, 2, 1, 0], [0, 1, 1, 2, 0, 0, 2, 2]])
def test_export_is_stored_if_most_of_its_rows_differ_from_a_stored_file(tmp_path, second_rows):
    first_day, second_day = np.array([0, 1, 2, 0, 1, 2, 0, 1]), np.array(second_rows)
    add_rows(config := build_config(tmp_path), Source("day-2", equal_rows="store", is_declared=True), second_day)
    exported_ids = list(load_beams(config))
    wipe_store(config)
    add_rows(config, Source("day-1", equal_rows="store", is_declared=True), first_day)

    add_rows(config, exported_ids, second_day)

    assert len(load_beams(config)) == len(first_day) + len(second_day)


def test_export_restores_no_deleted_samples_of_a_copy_with_one_edited_row(tmp_path):
    add_rows(config := build_config(tmp_path), Source("old"))
    exported_ids = list(load_beams(config))
    wipe_store(config)
    edited_inputs = {name: readings.copy() for name, readings in SAMPLES.inputs.items()}
    for readings in edited_inputs.values():
        readings[len(exported_ids) - 1] += 1
    add_rows(config, Source("moved"), batch=SampleBatch(edited_inputs, SAMPLES.labels))
    correct_samples(config, range(5))

    with pytest.raises(AmbiguousSampleError):
        add_rows(config, exported_ids)

    assert len(load_beams(config)) == len(exported_ids) - 5


@pytest.mark.xfail(strict=True, raises=AmbiguousSampleError, reason="journal/bug-discrete-export-is-refused.md")
def test_export_of_a_mostly_constant_sensor_is_stored(tmp_path):
    first_day, second_day = np.array([0, 1, 0, 0, 0, 0, 0, 2]), np.array([0, 1, 0, 0, 0, 2, 0, 0])
    add_rows(config := build_config(tmp_path), Source("day-2", equal_rows="store", is_declared=True), second_day)
    exported_ids = list(load_beams(config))
    wipe_store(config)
    add_rows(config, Source("day-1", equal_rows="store", is_declared=True), first_day)

    add_rows(config, exported_ids, second_day)

    assert len(load_beams(config)) == len(first_day) + len(second_day)
