import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import Settings, StorageSettings
from sheafmesh.data import buffer as buffer_module
from sheafmesh.data.buffer import MAX_SCENE_ROWS, SampleBuffer
from sheafmesh.data.loading import load_training_samples
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.ragged import get_lengths, pad_readings
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.data.support import build_batch, build_config
from tests.support import BEAM_COUNT, CONFIG, create_samples


def fill_buffer(config, *readings):
    buffer = SampleBuffer(config)
    for values in readings:
        buffer.add_samples(build_batch(values))
    return buffer


def test_buffer_keeps_the_newest_rows_and_a_history_and_never_writes_to_published_ones(monkeypatch):
    monkeypatch.setattr(buffer_module, "MAX_BUFFERED_ROWS", 10)
    buffer, (_, samples) = SampleBuffer(replace(CONFIG, tasks=("beam",))), create_samples(60)
    snapshots = []
    for start in range(0, 60, 3):
        buffer.add_samples(samples.select_rows(slice(start, start + 3)))
        snapshots.append((buffer.samples, buffer.get_rows().sequences.tolist()))
        assert len(buffer.samples) == min(start + 3, 10)
        assert snapshots[-1][1][-5:] == [*range(start + 3)][-5:]

    assert len(buffer.samples) == 10
    for snapshot, rows in snapshots:
        np.testing.assert_array_equal(snapshot.inputs["radar"], samples.inputs["radar"][rows])
        np.testing.assert_array_equal(snapshot.labels["beam"], samples.labels["beam"][rows])


def test_images_stay_uint8_within_the_byte_limit():
    settings = Settings(storage=StorageSettings(buffer_limit_bytes=20_000))
    images = np.random.default_rng(0).integers(0, 256, (50, 3, 16, 16), np.uint8)
    buffer = fill_buffer(replace(build_config((3, 16, 16)), settings=settings), images[:40], images[40:])

    assert buffer.samples.inputs["sensor"].dtype == np.uint8
    assert len(buffer.samples) == 25
    np.testing.assert_array_equal(buffer.samples.inputs["sensor"], images[buffer.get_rows().sequences])


def test_mixed_dtypes_and_missing_readings_keep_their_values():
    buffer, (_, samples) = SampleBuffer(CONFIG), create_samples(2)
    radar, position = np.full((2, 2, 3), 255, np.uint8), np.array([[33.4197001, 0], [33.4197002, 0]])
    buffer.add_samples(SampleBatch({"radar": radar}, samples.labels))
    buffer.add_samples(SampleBatch({"position": position}, samples.labels))

    np.testing.assert_array_equal(buffer.samples.inputs["radar"][:, 0, 0], [255, 255, np.nan, np.nan])
    np.testing.assert_array_equal(buffer.samples.inputs["position"][2:], position)


def test_variable_lengths_are_ragged_and_padding_does_not_hide_a_repeat():
    short, long = np.ones((1, 2, 3), np.int8), np.full((2, 40, 3), np.nan)
    long[0, :2], long[1] = 1, 2
    buffer = fill_buffer(build_config((-1, 3)), short, long)

    assert get_lengths(buffer.samples.inputs["sensor"]).tolist() == [2, 2, 40]
    np.testing.assert_array_equal(pad_readings(buffer.samples.inputs["sensor"]), long[[0, 0, 1]])
    assert buffer.count_distinct_samples("sensor") == 2


def test_unusable_rows_are_dropped_and_repeats_count_once():
    rows = np.array([[1, 2], [3, 4], [1, 2], [np.nan, np.nan], [1e13, 0]])
    buffer = fill_buffer(build_config((2,)), rows, np.array([[3, 4], [5, 6]], np.uint8))

    np.testing.assert_array_equal(buffer.samples.inputs["sensor"], [[1, 2], [3, 4], [1, 2], [3, 4], [5, 6]])
    assert buffer.count_distinct_samples("sensor") == 3


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_repeats_keep_their_label_frequencies_but_constant_ones_displace_nothing(is_reloaded):
    config, readings = build_config((1,)), np.repeat([0, 0, 1], [900, 400, 20_000])[:, None]
    batch = build_batch(readings)
    batch.labels["beam"][900:1300] = np.roll(batch.labels["beam"][0], 1)
    if is_reloaded:
        store = MemoryStore()
        store.add_samples(list(map(str, range(len(batch)))), batch)
        batch = load_training_samples(config, store)
    buffer = SampleBuffer(config)
    buffer.add_samples(batch)

    is_first_reading = buffer.samples.inputs["sensor"][:, 0] == 0
    assert buffer.samples.labels["beam"][is_first_reading, :2].sum(axis=0) == pytest.approx(
        np.array([900, 400]) * MAX_SCENE_ROWS / 1300, abs=1
    )
    assert np.count_nonzero(~is_first_reading) == MAX_SCENE_ROWS
    assert buffer.count_distinct_samples("sensor") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only 256 rows of a scene train")
def test_all_repeats_with_differing_labels_train():
    batch = build_batch(np.repeat([0, 0, 1], [900, 400, 20_000])[:, None])
    batch.labels["beam"][900:1300] = np.roll(batch.labels["beam"][0], 1)
    buffer = SampleBuffer(build_config((1,)))
    buffer.add_samples(batch)

    is_first_reading = buffer.samples.inputs["sensor"][:, 0] == 0
    assert buffer.samples.labels["beam"][is_first_reading, :2].sum(axis=0).tolist() == [900, 400]


def test_discrete_readings_have_distinct_row_digests():
    batch = build_batch(np.random.default_rng(0).integers(8, size=(1000, 1)))
    buffer = SampleBuffer(build_config((1,)))
    buffer.add_samples(batch)
    assert len(np.unique(buffer.get_rows().keys)) == 1000


@pytest.mark.parametrize("shape", [(2,), (8, 32)])
def test_near_duplicates_count_once(shape):
    rng = np.random.default_rng(0)
    readings = rng.standard_normal((200, *shape))
    copies = np.repeat(readings[:20], 400, axis=0) + 0.01 * rng.standard_normal((8000, *shape))

    assert 19 <= fill_buffer(build_config(shape), copies).count_distinct_samples("sensor") <= 25
    assert 185 <= fill_buffer(build_config(shape), readings).count_distinct_samples("sensor") <= 200


def test_fingerprint_and_digests_depend_only_on_the_readings():
    config, readings = build_config((2,)), np.arange(40).reshape(20, 2)
    first, second = fill_buffer(config, readings), fill_buffer(config, readings[:7].astype(np.float32), readings[7:])

    np.testing.assert_array_equal(first.get_rows().keys, second.get_rows().keys)
    assert first.compute_fingerprint("sensor") == second.compute_fingerprint("sensor")
    assert first.compute_fingerprint("sensor") != fill_buffer(config, readings + 100).compute_fingerprint("sensor")
    assert (
        fill_buffer(config).compute_fingerprint("sensor") == fill_buffer(config).count_distinct_samples("sensor") == 0
    )


@pytest.mark.parametrize("row_count", [0, 1])
def test_replacement_drops_all_earlier_rows(row_count):
    readings = np.arange(6).reshape(3, 2)
    buffer = fill_buffer(build_config((2,)), readings)
    buffer.add_samples(build_batch(readings[:row_count], is_replacement=True))

    assert buffer.get_rows().replaced_row_count == 3
    np.testing.assert_array_equal(buffer.samples.inputs["sensor"], readings[:row_count])


def test_replacement_counts_the_deleted_and_relabelled_rows():
    config, store = build_config((2,)), MemoryStore()
    store.add_samples(list("abcde"), build_batch(np.arange(10).reshape(5, 2)))
    store.delete_samples(SampleSelection(ids=["a"]))
    store.relabel_samples(["b"], {"beam": np.full((1, BEAM_COUNT), 1 / BEAM_COUNT, np.float32)})
    buffer = SampleBuffer(config)
    buffer.add_samples(load_training_samples(config, store))
    assert buffer.withdrawn_row_count == 2


def test_long_reading_takes_only_its_own_bytes():
    config = replace(build_config((-1, 1)), settings=Settings(storage=StorageSettings(buffer_limit_bytes=20_000)))
    short = np.arange(100, dtype=np.float32).reshape(50, 2, 1)
    assert len(fill_buffer(config, short, np.ones((1, 1000, 1), np.float32)).samples) == 51

    buffer = fill_buffer(config, short, np.ones((1, 4800, 1), np.float32))
    row_bytes = [row.nbytes + 4 * BEAM_COUNT for row in buffer.samples.inputs["sensor"]]
    assert 20_000 - row_bytes[0] < sum(row_bytes) <= 20_000


def test_rows_without_the_large_sensor_are_loaded_and_buffered_within_the_byte_limit():
    config = replace(CONFIG, settings=Settings(storage=StorageSettings(buffer_limit_bytes=2_000)))
    store, (sample_ids, samples) = MemoryStore(), create_samples(200)
    store.add_samples(
        sample_ids[:199],
        SampleBatch({"position": samples.inputs["position"][:199]}, samples.select_rows(slice(199)).labels),
    )
    store.add_samples(sample_ids[199:], samples.select_rows([199]))
    loaded, buffer = load_training_samples(config, store), SampleBuffer(config)
    buffer.add_samples(SampleBatch({"position": samples.inputs["position"]}, samples.labels))

    for batch in (loaded, buffer.samples):
        assert 1_900 < sum(array.nbytes for array in (*batch.inputs.values(), *batch.labels.values())) <= 2_000


def test_column_major_labels_give_the_same_samples():
    buffers, (_, samples) = [], create_samples(5)
    for order in "CF":
        buffers.append(buffer := SampleBuffer(CONFIG))
        buffer.add_samples(
            SampleBatch(samples.inputs, {name: rows.copy(order) for name, rows in samples.labels.items()})
        )

    np.testing.assert_equal(*(dict(buffer.samples.labels) for buffer in buffers))


@pytest.mark.parametrize("batch_count", [1, 3])
def test_samples_that_are_stored_again_in_the_same_order_train_once(batch_count):
    readings = np.random.default_rng(0).random((19, 12))
    buffer = fill_buffer(build_config((12,)), *np.split(np.tile(readings, (3, 1)), batch_count))

    np.testing.assert_array_equal(buffer.samples.inputs["sensor"], readings)


def test_discrete_readings_in_random_order_all_train():
    readings = np.random.default_rng(0).integers(8, size=(800, 1))

    assert len(fill_buffer(build_config((1,)), readings).samples) == len(readings)
