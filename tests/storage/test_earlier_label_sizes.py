"""Samples of format version 3 keep their identity and their classes, whatever sizes their labels have."""

import numpy as np
import pytest

from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.sample_encoding import encode_samples, round_sample
from sheafmesh.storage.types import SampleSelection
from tests.storage.old_formats import (
    compute_digest,
    convert_to_version_3,
    validate_repeated_samples,
)
from tests.storage.test_class_changes import CLASSES
from tests.storage.test_repeated_ingest import build_class_config

ARRAYS = {"position": np.arange(6).reshape(3, 2) / 7, "kind": np.array(CLASSES)}


@pytest.mark.parametrize("is_order_known", [True, False])
def test_late_labels_take_a_new_size_only_if_their_classes_are_known(tmp_path, is_order_known):
    configs = [build_class_config(tmp_path, classes) for classes in (CLASSES, ["truck", *CLASSES])]
    arrays = ARRAYS | {"id": np.arange(3)}
    with DiskStore(configs[0]) as store:
        store.add_samples(*validate_samples(configs[0], arrays))
        convert_to_version_3(store, configs[not is_order_known])
    with open_store(configs[1]) as store:
        store.add_samples(*validate_samples(configs[1], arrays | {"kind": np.array([""] * 3)}))
        summaries = store.list_samples(SampleSelection())
    if is_order_known:
        np.testing.assert_array_equal([sample.labels["kind"] for sample in summaries], np.eye(3, 4, 1))
    else:
        assert [sample.unlisted_labels["kind"] for sample in summaries] == [{f"#{index}/3": 1} for index in range(3)]


def test_rounded_sample_that_was_extended_and_deleted_stays_deleted(tmp_path):
    config, arrays = build_class_config(tmp_path, CLASSES), ARRAYS | {"radar": np.full((3, 2, 3), 0.1)}
    part = round_sample(next(encode_samples(validate_samples(config, ARRAYS)[1])))
    with DiskStore(config) as store:
        store._update_manifest(has_rounded_readings=True)
        convert_to_version_3(store, config, [f"{compute_digest(part)}-1"])
    with open_store(config) as store:
        assert store.add_samples(*validate_repeated_samples(config, arrays)).sample_count == 2
