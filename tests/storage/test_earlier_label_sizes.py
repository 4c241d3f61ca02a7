"""Samples of format version 3 keep their identity and their classes, whatever sizes their labels have."""

import zlib
from contextlib import suppress

import msgspec
import numpy as np
import pytest

from sheafmesh.node.checkpoint import encode_configuration
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import SampleConflictError
from sheafmesh.storage.fingerprints import hash_bytes
from sheafmesh.storage.sample_encoding import decode_sample, encode_samples, round_sample
from sheafmesh.storage.sample_ids import compute_digest
from sheafmesh.storage.types import Commit, SampleLayout, SampleSelection
from tests.storage.test_class_changes import CLASSES
from tests.storage.test_repeated_ingest import build_class_config

ARRAYS = {"position": np.arange(6).reshape(3, 2) / 7, "kind": np.array(CLASSES)}


def convert_to_version_3(store, config, tombstones=()):
    """`tombstones` has the id and the content hash of each removed sample."""
    store.write_commit(Commit(0, encode_configuration(config, dict.fromkeys(config.sensors, "")), ()))
    store._update_manifest(class_lists={}, sample_layouts=[SampleLayout(("kind", "position"))])
    for sample_id, content_hash in tombstones:
        query = "INSERT INTO tombstones VALUES (?, ?, NULL)"
        store._connection.execute(query, (hash_bytes(sample_id.encode()), content_hash))
    store._connection.executescript(
        "DROP TABLE histories; DROP TABLE reading_hashes; DROP INDEX tombstones_by_content; PRAGMA user_version = 3"
    )


@pytest.mark.parametrize("ids", [{}, {"id": np.arange(3)}], ids=["derived ids", "given ids"])
@pytest.mark.parametrize("classes", [[*CLASSES, "truck"], ["truck", *CLASSES]])
def test_file_from_before_an_appended_class_is_recognised_beside_a_later_one(tmp_path, ids, classes):
    sample_ids, batch = validate_samples(config := build_class_config(tmp_path, CLASSES), ARRAYS | ids)
    with DiskStore(config) as store:
        store.add_samples(sample_ids[1:], batch.select_rows(slice(1, None)))
    with DiskStore(config := build_class_config(tmp_path, classes)) as store:
        store.add_samples(*validate_samples(config, ARRAYS | {"position": ARRAYS["position"] + 9}))
        convert_to_version_3(store, config, [(sample_ids[0], hash_bytes(next(encode_samples(batch))))])
    counts = None
    with DiskStore(config) as store, suppress(SampleConflictError):
        receipt = store.add_samples(*validate_samples(config, ARRAYS | ids))
        counts = receipt.sample_count, receipt.extended_count, receipt.previously_deleted_count
    assert counts == (5, 2, 1)


@pytest.mark.parametrize("is_order_known", [True, False])
def test_late_labels_take_a_new_size_only_if_their_classes_are_known(tmp_path, is_order_known):
    configs = [build_class_config(tmp_path, classes) for classes in (CLASSES, ["truck", *CLASSES])]
    arrays = ARRAYS | {"id": np.arange(3)}
    with DiskStore(configs[0]) as store:
        store.add_samples(*validate_samples(configs[0], arrays))
        convert_to_version_3(store, configs[not is_order_known])
    with DiskStore(configs[1]) as store:
        store.add_samples(*validate_samples(configs[1], arrays | {"kind": np.array([""] * 3)}))
        labels = [sample.labels["kind"] for sample in store.list_samples(SampleSelection())]
    np.testing.assert_array_equal(labels, np.eye(3, 4, 1) if is_order_known else np.eye(3))


def test_corrected_label_of_unknown_classes_is_not_converted(tmp_path):
    configs = [build_class_config(tmp_path, classes) for classes in (CLASSES, ["car", "truck", "bus", "van"])]
    arrays = ARRAYS | {"id": np.arange(3), "kind": np.array(["car"] * 3)}
    values = list(encode_samples(validate_samples(configs[0], arrays)[1]))
    with DiskStore(configs[0]) as store:
        store.add_samples(*validate_samples(configs[0], arrays | ARRAYS))
        convert_to_version_3(store, configs[1], [(str(row), hash_bytes(values[row])) for row in (1, 2)])
    with DiskStore(configs[1]) as store:
        store.add_samples(*validate_samples(configs[1], arrays))
        assert store.list_samples(SampleSelection(ids=["2"]))[0].labels["kind"].tolist() == [0, 0, 1]


def test_rounded_sample_that_was_extended_and_deleted_stays_deleted(tmp_path):
    config, arrays = build_class_config(tmp_path, CLASSES), ARRAYS | {"radar": np.full((3, 2, 3), 0.1)}
    part, value = (round_sample(next(encode_samples(validate_samples(config, item)[1]))) for item in (ARRAYS, arrays))
    with DiskStore(config) as store:
        store._update_manifest(has_rounded_ids=True)
        hashes = zlib.crc32(value), hash_bytes(b"part" + msgspec.msgpack.encode(decode_sample(part)))
        convert_to_version_3(store, config, [(f"{compute_digest(part)}-1", item) for item in hashes])
    with DiskStore(config) as store:
        assert store.add_samples(*validate_samples(config, arrays)).sample_count == 2
