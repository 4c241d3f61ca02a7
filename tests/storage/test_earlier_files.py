"""Files that an earlier release has stored lose no row and restore none."""

import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store, open_store_reader
from sheafmesh.runtime.ingestion import SampleFile, add_file_samples, open_node
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.runtime.samples.file_sources import list_fallback_sources
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError
from sheafmesh.storage.fingerprints import hash_values
from sheafmesh.storage.sample_ids import format_row_id
from sheafmesh.storage.sources import Source, slice_keys
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import build_config
from tests.storage.old_formats import convert_to_version_3, validate_old_samples, validate_repeated_samples
from tests.storage.test_class_changes import CLASSES
from tests.storage.test_repeated_ingest import build_class_config
from tests.support import CONFIG

POSITIONS = np.arange(24).reshape(12, 2) / 7
POWERS = -60.0 - np.random.default_rng(0).permuted(np.tile(np.arange(CONFIG.beam_count), (12, 1)), axis=1)


@pytest.fixture
def config(tmp_path):
    return replace(CONFIG, data_directory=str(tmp_path), sensors=("position",), tasks=("beam",))


def store_under_version_3(config, arrays, deleted_rows=()):
    sample_ids, batch = validate_old_samples(config, arrays)
    with DiskStore(config) as store:
        store.add_samples(sample_ids, batch)
        store.delete_samples(SampleSelection(ids=(deleted_ids := [sample_ids[row] for row in deleted_rows])))
        convert_to_version_3(store, config, deleted_ids)


@pytest.mark.parametrize("task", ["beam", "kind"])
def test_deleted_row_whose_label_had_a_nan_stays_deleted(config, tmp_path, task):
    if task == "kind":
        config = build_class_config(tmp_path, CLASSES)
    labels = POWERS.copy() if task == "beam" else np.eye(3)[np.arange(12) % 2]
    labels[::3, -1] = np.nan
    discarded = np.where(np.isnan(labels).any(axis=1, keepdims=True), np.nan, labels)
    store_under_version_3(config, {"position": POSITIONS, task: discarded}, range(6, 12))

    with open_store(config) as store:
        receipt = store.add_samples(*validate_repeated_samples(config, {"position": POSITIONS, task: labels}))

    assert (receipt.sample_count, receipt.extended_count, receipt.previously_deleted_count) == (6, 2, 6)


@pytest.mark.parametrize("is_label_removed", [False, True])
def test_partial_sweep_of_a_relabelled_sample_is_skipped(config, is_label_removed):
    arrays, partial = {"id": np.arange(12), "position": POSITIONS}, POWERS.copy()
    partial[:, -1] = np.nan
    corrections = [np.eye(1, config.beam_count, dtype="f4"), np.full((1, config.beam_count), np.nan, "f4")]
    with DiskStore(config) as store:
        store.add_samples(*validate_samples(config, arrays | {"beam": np.full_like(POWERS, np.nan)}))
        for label in corrections[: 1 + is_label_removed]:
            store.relabel_samples(["0"], {"beam": label})

        for extended_count in (11, 0):
            receipt = store.add_samples(*validate_samples(config, arrays | {"beam": partial}))
            assert (receipt.extended_count, receipt.previously_deleted_count) == (extended_count, 1)
        np.testing.assert_equal(store.load_samples().labels["beam"][0], corrections[is_label_removed][0])


def record_log(row_count, sensor):
    """Return the first rows of a log whose readings recur."""
    numbers, rng = np.arange(90), np.random.default_rng(1)
    readings = rng.integers(3, size=90) if sensor == "discrete" else np.where(numbers % 30 < 20, numbers, -1)
    return {"position": np.c_[readings, readings][:row_count] / 7, "beam": rng.integers(2, size=90)[:row_count]}


def ingest_in_parts(store, config, arrays, source):
    source, batch = validate_samples(config, arrays, source)
    source = store.check_rows(source, batch)
    for start in range(0, len(batch), 7):
        store.add_samples(slice_keys(source, start, start + 7), batch.select_rows(slice(start, start + 7)))


def list_rows(positions, beams):
    return sorted(zip(positions[:, 0].tolist(), beams.tolist(), strict=True))


@pytest.mark.parametrize("sensor", ["discrete", "parked"])
def test_growing_log_keeps_all_rows_but_the_deleted_ones(config, sensor):
    deleted_rows = [3, 25]
    store_under_version_3(config, record_log(30, sensor), deleted_rows)

    with open_store(config) as store:
        with pytest.raises(AmbiguousSampleError, match="--skip-rows=N"):
            ingest_in_parts(store, config, record_log(60, sensor), Source("log"))
        for row_count, skipped_row_count in ((60, 30), (90, 0), (90, 30)):
            source = Source("log", equal_rows="store", skipped_row_count=skipped_row_count)
            ingest_in_parts(store, config, record_log(row_count, sensor), source)
        stored = store.load_samples()

    expected = [np.delete(array, deleted_rows, axis=0) for array in record_log(90, sensor).values()]
    assert list_rows(stored.inputs["position"], stored.labels["beam"].argmax(axis=1)) == list_rows(*expected)


def test_log_pairs_full_sweeps_before_the_samples_whose_partial_sweep_was_discarded(config):
    sweeps = np.random.default_rng(0).uniform(-60, -30, (40, config.beam_count))
    sweeps[3::4, -1] = np.nan
    positions = np.r_[POSITIONS[:1], np.full((39, 2), 0.3)]
    discarded = np.where(np.isnan(sweeps).any(axis=1, keepdims=True), np.nan, sweeps)
    store_under_version_3(config, {"position": positions[:20], "beam": discarded[:20]}, [0])

    with open_store(config) as store:
        store._update_manifest(digest_layouts=[("beam", "position"), ("position",)])  # As from format version 2.
        source, batch = validate_samples(config, {"position": positions, "beam": sweeps}, Source("log", 0, "store", 20))
        store.add_samples(source, batch)

        np.testing.assert_equal(store.load_samples().labels["beam"], batch.labels["beam"][1:])


@pytest.mark.parametrize("sensor", ["discrete", "parked"])
@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("is_in_parts", [False, True])
def test_skipping_loses_no_new_row_of_a_growing_log(config, sensor, is_linked, is_in_parts):
    def add_samples(source, batch, _):
        ingest_in_parts(store, config, arrays, source) if is_in_parts else store.add_samples(source, batch)

    store_under_version_3(config, record_log(30, sensor), [3, 25])
    source, batch = validate_samples(config, arrays := record_log(60, sensor), Source("log", equal_rows="skip"))
    file = SampleFile("log", source, batch, list_fallback_sources(source, ["log"], batch))

    with open_store(config) as store:
        if is_linked:
            ingest_in_parts(store, config, record_log(30, sensor), source)
        with pytest.raises(AmbiguousSampleError, match="--skip-rows=N --equal-rows=store"):
            add_file_samples(SimpleNamespace(add_samples=add_samples), file, restore_deleted=False)
        add_samples(Source("log", equal_rows="store", skipped_row_count=30), batch, False)
        stored = store.load_samples()

    expected = [np.delete(array, [3, 25], axis=0) for array in arrays.values()]
    assert list_rows(stored.inputs["position"], stored.labels["beam"].argmax(axis=1)) == list_rows(*expected)


def test_joined_copies_of_an_earlier_file_are_skipped_once_declared(config):
    store_under_version_3(config, arrays := record_log(30, "parked"), [3, 25])
    joined = {name: np.concatenate([array, array]) for name, array in arrays.items()}

    with open_store(config) as store:
        with pytest.raises(AmbiguousSampleError, match=r"row 30: .* --skip-rows=N"):
            store.add_samples(*validate_repeated_samples(config, joined))
        assert store.add_samples(*validate_samples(config, joined, Source("joined", 0, "store", 60))).sample_count == 28
        assert store.add_samples(*validate_repeated_samples(config, joined)).sample_count == 28


@pytest.mark.parametrize("was_skipped", [False, True])
def test_deleted_rows_are_restored_with_their_corrected_labels(config, was_skipped):
    corrected = {"position": POSITIONS, "beam": np.arange(12) % 3 + 1}
    wrong = corrected | {"beam": np.where(np.arange(12) < 8, corrected["beam"], 0)}
    with DiskStore(config) as store:
        store.add_samples(*validate_samples(config, wrong, Source("file")))
        store.begin_deletion(SampleSelection(ids=store.load_sample_ids()[7:]))
        for restores_deleted in [False] * was_skipped + [True, True]:
            keys, batch = validate_samples(config, corrected, Source("file"))
            receipt = store.add_samples(keys, batch, restores_deleted=restores_deleted)
            assert receipt.sample_count == (12 if restores_deleted else 7)

        np.testing.assert_equal(store.load_samples().labels["beam"].argmax(axis=1), corrected["beam"])


def test_export_with_digest_ids_and_recurring_readings_fills_another_node(config):
    sample_ids, batch = validate_old_samples(config, record_log(90, "discrete"))
    with DiskStore(config) as store:
        for rows in (slice(0, 40), slice(0, 90)):
            assert store.add_samples(sample_ids[rows], batch.select_rows(rows)).sample_count == rows.stop


@pytest.mark.parametrize("is_deleted", [False, True])
def test_export_fills_a_node_with_another_recording_of_the_same_path(config, tmp_path, is_deleted):
    files = [{"position": POSITIONS + offset, "beam": POWERS} for offset in (0, 100)]
    with DiskStore(config) as store, DiskStore(replace(config, id="other", data_directory=f"{tmp_path}/b")) as other:
        for item, arrays in zip((store, other), files, strict=True):
            item.add_samples(*validate_samples(config, arrays, Source("drive")))
        if is_deleted:
            store.delete_samples(SampleSelection())

        assert len(store.add_samples(other.load_sample_ids(), other.load_samples()).added) == 12


def test_file_continues_the_source_in_an_export_of_release_0_5_0(config):
    source, batch = validate_samples(config, {"position": POSITIONS, "beam": POWERS}, Source("drive"))
    exported_ids = [format_row_id(hash_values("drive") % 2**63, index) for index in range(8)]
    with DiskStore(config) as store:
        store.add_samples(exported_ids, batch.select_rows(slice(8)))

        with pytest.raises(AmbiguousSampleError, match=f"--source={exported_ids[0][:16]} "):
            store.add_samples(source, batch)
        assert store.add_samples(Source(exported_ids[0][:16]), batch).sample_count == 12


@pytest.mark.parametrize("is_deleted", [False, True])
def test_export_with_the_ids_of_another_recording_is_refused_and_fills_the_node_without_them(config, is_deleted):
    sample_ids = [format_row_id(hash_values("drive") % 2**63, index) for index in range(12)]
    own, exported = (validate_samples(config, {"position": POSITIONS + shift, "beam": POWERS})[1] for shift in (0, 100))
    with DiskStore(config) as store:
        store.add_samples(sample_ids, own)
        if is_deleted:
            store.delete_samples(SampleSelection())

        with pytest.raises(SampleConflictError, match="--columns id="):
            store.add_samples(sample_ids, exported)
        assert len(store.add_samples(sample_ids, own).added) == 0
        assert len(store.add_samples(Source("export"), exported).added) == 12


@pytest.mark.parametrize("sensor", ["discrete", "parked"])
def test_file_that_has_been_linked_keeps_its_corrections_over_a_wipe(tmp_path, sensor):
    def ingest_log(skipped_row_count):
        with open_node(config) as node:
            node.add_samples(*validate_samples(config, arrays, Source("log", 0, "store", skipped_row_count)))
        with open_store_reader(config) as reader:
            return reader.load_sample_ids(), reader.load_samples()

    config, arrays = build_config(tmp_path, sensors=("position",), tasks=("beam",)), record_log(30, sensor)
    store_under_version_3(config, arrays, [3, 25])
    with open_node(config) as node:
        node.relabel_samples(validate_old_samples(config, arrays)[0][21:23], {"beam": np.r_[3, 3]})
    sample_ids, expected = ingest_log(30)
    assert len(sample_ids) == 28
    shutil.rmtree(config.data_directory)

    np.testing.assert_equal(ingest_log(0)[1].labels, expected.labels)
