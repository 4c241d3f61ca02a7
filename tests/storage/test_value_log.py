"""A stream's samples are written once, and every crash, fault and reader still sees whole, acknowledged additions."""

import errno
import fcntl
import itertools
import multiprocessing
import os
import resource
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from sheafmesh.config import StorageSettings
from sheafmesh.storage import value_log_writer
from sheafmesh.storage.errors import ActiveReaderError, CorruptStorageError, StorageError, StorageFullError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.reader import ALL_SAMPLES, open_reader
from sheafmesh.storage.sample_ids import format_feedback_id
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import Commit, SampleBatch, SampleSelection
from sheafmesh.storage.value_log import BLOCK_BYTES
from sheafmesh.storage.watermark import read_watermark, write_watermark
from tests.storage.full_disk import fill_disk
from tests.storage.test_disk import open_store
from tests.storage.test_io_volume import count_io_bytes, create_rows

LOG_NAME, WATERMARK_NAME = "node.sqlite-values", "node.watermark"
SECTOR_BYTES = 512
SETTINGS = StorageSettings(sample_limit_bytes=9000, sample_overflow="evict_oldest")


@pytest.fixture
def small_segments(monkeypatch):
    monkeypatch.setattr(value_log_writer, "SEGMENT_BYTES", 2 * BLOCK_BYTES)
    monkeypatch.setattr(value_log_writer, "EXTENT_ADDITION_COUNT", 1)


def add_rows(first_index, row_count, value_count=80):
    arrival_time = 1000.0 + first_index
    return lambda store: store.add_samples(*create_rows(first_index, row_count, value_count), SETTINGS, arrival_time)


def commit_round(number):
    return lambda store: store.write_commit(Commit(number, {"heads": bytes([number])}, ()))


# It packs and aligns additions, evicts rows of the database and of the tail, grows the file and reuses its segments.
OPERATIONS = [
    add_rows(0, 2),
    commit_round(1),
    add_rows(10, 1),
    add_rows(20, 2, 10),
    add_rows(30, 1, 190),
    commit_round(2),
    add_rows(40, 3),
    lambda store: store.delete_samples(SampleSelection(ids=["sample-000041"])),
    add_rows(50, 2, 190),
    add_rows(60, 2, 190),
    add_rows(70, 1, 190),
    add_rows(80, 1, 190),
]


def describe_store(reader):
    manifest = reader.load_manifest()
    with reader.open_samples(ALL_SAMPLES, ["a", "b", "c", "d", "beam"]) as read_samples:
        samples = list(read_samples())
    summaries = [(item.sequence, item.arrival_time) for item in reader.list_samples(ALL_SAMPLES)]
    totals = manifest.sample_count, manifest.sample_bytes, manifest.evicted_sample_count, manifest.arrival_checksum_sum
    return manifest.round, totals, summaries, samples


def list_expected_states():
    with MemoryStore() as store:
        return [describe_store(store), *(describe_store(store) for run in OPERATIONS if [run(store)])]


def recover_state(directory):
    """Return the state that a reader and then a restarted node find."""
    with open_reader(directory) as reader:
        state = describe_store(reader)
    with open_store(directory) as store:
        assert describe_store(store) == state
        store.check_contents()
    return state


def get_path(descriptor):
    return Path(f"/proc/self/fd/{descriptor}").readlink()


def list_torn_contents(synced, written):
    """Return the file with none of its unsynced sectors, without any one of them, and with each prefix of them."""
    synced = synced.ljust(len(written), b"\0")[: len(written)]
    sectors = [slice(start, start + SECTOR_BYTES) for start in range(0, len(written), SECTOR_BYTES)]
    changed = [sector for sector in sectors if synced[sector] != written[sector]]
    prefixes = (written[: item.start] + synced[item.start :] for item in changed)
    return {synced, *prefixes, *(written[: item.start] + synced[item] + written[item.stop :] for item in changed)}


def test_every_kill_and_power_cut_leaves_the_state_before_or_after_the_operation(tmp_path, monkeypatch, small_segments):
    directory, images, synced, index = tmp_path / "data", {}, {LOG_NAME: b"", WATERMARK_NAME: b""}, 0

    descriptors = {}

    def save_images(allowed_indices):
        files = {path.name: path.read_bytes() for path in directory.glob("node.*") if path.suffix != ".reserve"}
        del files["node.sqlite-shm"]
        variants = [{}, {WATERMARK_NAME: synced[WATERMARK_NAME]}]
        if LOG_NAME in files:
            variants += [
                variants[1] | {LOG_NAME: item} for item in list_torn_contents(synced[LOG_NAME], files[LOG_NAME])
            ]
        for variant in variants:
            images.setdefault(frozenset((files | variant).items()), {*allowed_indices}).intersection_update(
                allowed_indices
            )

    def intercept_call(name):
        original = getattr(os, name)

        def call(descriptor, *arguments):
            save_images([index, index + 1])
            result, path = original(descriptor, *arguments), get_path(descriptor)
            if name.endswith("sync") and path.name in synced:
                synced[path.name] = path.read_bytes()
            return result

        return call

    def read_without_closing(path):
        """Closing a descriptor of the database would release SQLite's locks."""
        if path not in descriptors:
            descriptors[path] = os.open(path, os.O_RDONLY)
        return os.pread(descriptors[path], 2**22, 0)

    with open_store(directory) as store, monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", read_without_closing)
        for name in ("pwrite", "fsync", "fdatasync"):
            patch.setattr(os, name, intercept_call(name))
        for index, run_operation in enumerate(OPERATIONS):
            run_operation(store)
            save_images([index + 1])
    for descriptor in descriptors.values():
        os.close(descriptor)
    assert (directory / LOG_NAME).stat().st_size <= 8 * BLOCK_BYTES, "no segment was reused"

    expected_states = list_expected_states()
    assert len(images) > 4 * len(OPERATIONS)
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, lambda descriptor: None)
    for number, (files, allowed_indices) in enumerate(images.items()):
        (copy := tmp_path / "copy").mkdir()
        for name, content in files:
            (copy / name).write_bytes(content)
        assert recover_state(copy) in [expected_states[index] for index in allowed_indices], number
        shutil.rmtree(copy)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOSPC])
def test_operation_that_a_failed_call_refuses_has_changed_nothing(tmp_path, monkeypatch, small_segments, error_number):
    expected_states, refusal_count = list_expected_states(), 0

    def intercept_call(name):
        original = getattr(os, name)

        def call(descriptor, *arguments):
            if get_path(descriptor).name == LOG_NAME and next(calls) == failing_index:
                if name == "pwrite":
                    original(descriptor, arguments[0][:-1], arguments[1])
                raise OSError(error_number, os.strerror(error_number))
            return original(descriptor, *arguments) if name == "pwrite" else None

        return call

    for name in ("pwrite", "fsync", "fdatasync"):
        monkeypatch.setattr(os, name, intercept_call(name))
    for failing_index in itertools.count():
        calls, directory = itertools.count(), tmp_path / str(failing_index)
        with open_store(directory) as store:
            for index, run_operation in enumerate(OPERATIONS):
                try:
                    run_operation(store)
                except StorageError:
                    refusal_count += 1
                    expected = expected_states[index + store.manifest.needs_erasure * (index == 7)]
                    assert describe_store(store) == expected
                    assert recover_state(shutil.copytree(directory, tmp_path / f"{failing_index}-killed")) == expected
                    run_operation(store)
            assert describe_store(store) == expected_states[-1]
        if next(calls) <= failing_index:
            break
    assert refusal_count >= 16


@pytest.fixture
def killed_directory(tmp_path):
    """The directory of a killed node, whose last three additions are only in the value log."""
    with open_store(tmp_path / "running") as store:
        commit_round(1)(store)
        for index in range(3):
            add_rows(index, 1)(store)
        return shutil.copytree(tmp_path / "running", tmp_path / "killed")


@pytest.mark.parametrize("kept_bytes", [None, 0, 2000, 2**19])
def test_lost_or_truncated_value_log_is_corruption(killed_directory, kept_bytes):
    path = killed_directory / LOG_NAME
    path.unlink() if kept_bytes is None else os.truncate(path, kept_bytes)
    for open_directory in (open_reader, open_store, open_store):
        with pytest.raises(CorruptStorageError):
            open_directory(killed_directory)


@pytest.mark.parametrize(("damaged_index", "has_watermark"), [(0, False), (1, False), (2, True)])
def test_damaged_addition_is_not_taken_for_the_end_of_the_tail(killed_directory, damaged_index, has_watermark):
    content = (path := killed_directory / LOG_NAME).read_bytes()
    path.write_bytes(content.replace(f"sample-00000{damaged_index}".encode(), b"sample-999999"))
    if not has_watermark:
        (killed_directory / WATERMARK_NAME).write_bytes(b"")
    with pytest.raises(CorruptStorageError):
        open_store(killed_directory)


@pytest.mark.parametrize("has_direct_io", [True, False])
@pytest.mark.parametrize("damaged_bytes", [1, SECTOR_BYTES, BLOCK_BYTES])
def test_power_cut_with_damage_to_an_acknowledged_addition_is_corruption(
    tmp_path, monkeypatch, has_direct_io, damaged_bytes
):
    directory, synced, write_bytes = tmp_path / "running", {}, os.pwrite

    def record_sync(descriptor):
        if (path := get_path(descriptor)).name == WATERMARK_NAME:
            synced[path.name] = path.read_bytes()

    def refuse_direct_write(descriptor, *arguments):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        return write_bytes(descriptor, *arguments)

    monkeypatch.setattr(os, "fdatasync", record_sync)
    monkeypatch.setattr(os, "pwrite", write_bytes if has_direct_io else refuse_direct_write)
    with open_store(directory) as store:
        commit_round(1)(store)
        for index in range(3):
            add_rows(index, 1, 10)(store)
        copy = shutil.copytree(directory, tmp_path / "copy")
    (copy / WATERMARK_NAME).write_bytes(synced[WATERMARK_NAME])
    content = bytearray((copy / LOG_NAME).read_bytes())
    start = content.index(b"sample-000002") // damaged_bytes * damaged_bytes
    content[start : start + damaged_bytes] = bytes(damaged_bytes)
    (copy / LOG_NAME).write_bytes(content)

    for open_directory in (open_reader, open_store):
        with pytest.raises(CorruptStorageError, match="durable transactions"):
            open_directory(copy)


def test_incomplete_addition_above_the_watermark_is_logged_and_discarded(killed_directory, caplog):
    content = (path := killed_directory / LOG_NAME).read_bytes()
    path.write_bytes(content.replace(b"sample-000002", b"sample-999999"))
    write_watermark(killed_directory, read_watermark(killed_directory) - 1)
    with open_store(killed_directory) as store:
        assert store.manifest.sample_count == 2
        assert "incomplete write" in caplog.text


def test_copy_is_one_file_with_the_tail_and_replaces_a_killed_nodes_files(killed_directory, tmp_path):
    (tmp_path / "backup").mkdir()
    with open_reader(killed_directory) as reader:
        reader.copy_database(tmp_path / "backup/node.sqlite")
        expected = describe_store(reader)
        assert reader.count_known_rows(Source("copy"), create_rows(2, 1, 80)[1]) == 1
    assert recover_state(tmp_path / "backup") == expected
    shutil.copytree(tmp_path / "backup", killed_directory, dirs_exist_ok=True)
    assert recover_state(killed_directory) == expected
    assert (killed_directory / LOG_NAME).stat().st_size == 0


def test_export_keeps_its_samples_while_the_stream_evicts_them(tmp_path, small_segments):
    with open_store(tmp_path) as store, open_reader(tmp_path) as reader:
        commit_round(1)(store)
        add_rows(0, 2, 190)(store)
        expected = describe_store(store)[-1]
        with reader.open_samples(ALL_SAMPLES, ["a", "b", "c", "d", "beam"]) as read_samples:
            for index in range(1, 10):
                add_rows(10 * index, 2, 190)(store)
            store.begin_deletion(SampleSelection())
            with pytest.raises(ActiveReaderError):
                store.delete_samples(SampleSelection())
            assert list(read_samples()) == expected
        store.delete_samples(SampleSelection())
        size_bytes = (tmp_path / LOG_NAME).stat().st_size
        for index in range(10, 40):
            add_rows(10 * index, 2, 190)(store)
        assert (tmp_path / LOG_NAME).stat().st_size == size_bytes


def test_erasure_leaves_nothing_of_deleted_relabelled_and_evicted_samples(tmp_path):
    sample_ids, batch = create_rows(0, 9, 80)
    with open_store(tmp_path) as store:
        commit_round(1)(store)
        for row in range(9):
            store.add_samples(sample_ids[row : row + 1], batch.select_rows([row]), SETTINGS)
        assert store.load_sample_ids() == sample_ids[3:]
        store.relabel_samples(sample_ids[7:8], {"beam": np.ones((1, 4), np.float32)})
        store.delete_samples(SampleSelection(ids=[sample_ids[5], sample_ids[8]]))
        store.check_contents()
        content = b"".join(path.read_bytes() for path in tmp_path.iterdir())
    for row, is_stored in enumerate([False, False, False, True, True, False, True, True, False]):
        assert (sample_ids[row].encode() in content) == is_stored
        assert (batch.inputs["a"][row, :8].tobytes() in content) == is_stored
        assert (batch.labels["beam"][row].tobytes() in content) == (is_stored and row != 7)


def test_deletion_that_selects_only_evicted_samples_erases_them(tmp_path):
    with open_store(tmp_path) as store:
        commit_round(1)(store)
        for first_index in range(0, 50, 10):
            add_rows(first_index, 3)(store)
        assert store.delete_samples(SampleSelection(until=1020)) == 0
        assert create_rows(0, 3, 80)[1].inputs["a"][0].tobytes() not in (tmp_path / LOG_NAME).read_bytes()
        store.check_contents()


def delete_scattered_samples_on_a_full_disk(directory):
    value_log_writer.MIN_FREE_SPACE_RATIO, value_log_writer.EXTENT_ADDITION_COUNT = 2, 1
    with open_store(directory) as store:
        commit_round(1)(store)
        for first_index in range(0, 600, 20):
            store.add_samples(*create_rows(first_index, 20, 190))
        commit_round(2)(store)
        fill_disk(directory)
        with pytest.raises(StorageFullError):
            for first_index in range(1000, 2000):
                store.add_samples(*create_rows(first_index, 1, 190))
        samples = describe_store(store)[-1]
        store.delete_samples(SampleSelection(ids=[sample_id for sample_id, _ in samples[::2]]))
        assert describe_store(store)[-1] == samples[1::2]
        for first_index in range(2000, 2080, 10):
            store.add_samples(*create_rows(first_index, 10, 190))
        commit_round(3)(store)
        (directory / "filler").unlink()
        for first_index in range(3000, 3400, 20):
            store.add_samples(*create_rows(first_index, 20, 190))
        assert store.manifest.value_log_extent.stop <= 2 * 2**20, "the released segments are reused"
    with open_store(directory) as store:
        store.check_contents()


def test_refused_addition_keeps_the_earlier_ones_of_the_round(tmp_path):
    with open_store(tmp_path) as store:
        commit_round(1)(store)
        add_rows(0, 2)(store)
        with pytest.raises(StorageFullError, match="sample_limit_bytes"):
            store.add_samples(*create_rows(10, 1, 80), StorageSettings(sample_limit_bytes=3000))
        assert store.add_samples(*create_rows(0, 2, 80)).duplicate_count == 2
        add_rows(20, 1)(store)
    with open_store(tmp_path) as store:
        assert store.load_sample_ids() == ["sample-000000", "sample-000001", "sample-000020"]


def test_tail_can_be_read_while_the_disk_refuses_every_write(tmp_path):
    def read_samples():
        with open_store(tmp_path) as store:
            store.add_samples(*create_rows(0, 1000, 190))
            commit_round(1)(store)
            for first_index in range(1000, 2000, 100):
                store.add_samples(*create_rows(first_index, 100, 20))
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
            assert len(store.list_samples(ALL_SAMPLES)) == 2000
            with pytest.raises(StorageError):
                store.add_samples(*create_rows(3000, 1, 20))
            with open_reader(tmp_path) as reader:
                assert len(store.list_samples(ALL_SAMPLES)) == len(reader.list_samples(ALL_SAMPLES)) == 2000

    (process := multiprocessing.get_context("fork").Process(target=read_samples)).start()
    process.join()
    assert process.exitcode == 0


def test_random_operations_agree_with_a_store_without_a_value_log(tmp_path, small_segments):
    rng, model, store = np.random.default_rng(0), MemoryStore(), open_store(tmp_path)
    for step in range(1, 160):
        action, sample_ids = int(rng.integers(12)), model.load_sample_ids()
        if action == 0:
            store.close()
            store = open_store(tmp_path)
        label = {"beam": rng.random((1, 4), np.float32)}
        first_index, row_count = 10 * (step - 3 * (action == 4)), int(rng.integers(1, 4))
        results = []
        for item in (model, store):
            with suppress(StorageError):
                if action <= 1:
                    results.append(commit_round(step)(item))
                elif action == 2:
                    results.append(item.delete_samples(SampleSelection(ids=sample_ids[1::3])))
                elif action == 3 and sample_ids:
                    results.append(item.relabel_samples(sample_ids[-1:], label, SETTINGS))
                else:
                    receipt = add_rows(first_index, row_count, 10 + first_index % 130)(item)
                    results.append(
                        (receipt[1:9], receipt.added.sequences.tolist(), receipt.added.first_stored_sequence)
                    )
        assert results[:1] == results[1:], step
        with open_reader(tmp_path) as reader:
            assert describe_store(reader) == describe_store(store) == describe_store(model), step
    store.close()


def test_single_labels_on_a_full_store_are_written_about_once(tmp_path):
    settings, numbers = StorageSettings(sample_limit_bytes=10**6, sample_overflow="evict_oldest"), itertools.count()
    readings = np.random.default_rng(0).random((100, 780), np.float32)

    def write_round(group_size):
        store.write_commit(Commit(1, {}, ()))
        batch = SampleBatch({"a": readings[:group_size]}, {"beam": readings[:group_size, :4]})
        for _ in range(100 // group_size):
            store.add_samples(
                [format_feedback_id("0" * 20, next(numbers), 0) for _ in range(group_size)], batch, settings
            )

    with open_store(tmp_path) as store:
        for _ in range(60):
            write_round(100)
        written_bytes = count_io_bytes(lambda: [write_round(1) for _ in range(5)], "write_chars")
    assert written_bytes < 5 * (1.75 * readings.nbytes + len(readings) * SECTOR_BYTES)  # With the watermarks.
