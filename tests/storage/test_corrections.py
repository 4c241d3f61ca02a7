"""Deletions and relabellings stay in force after a restore of the data directory."""

import errno
import json
import shutil
import sqlite3
from contextlib import nullcontext
from itertools import chain, count, repeat
from pathlib import Path
from unittest.mock import DEFAULT, Mock

import numpy as np
import pytest
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.cli import ingest as ingest_command
from sheafmesh.cli import samples as samples_commands
from sheafmesh.config.paths import get_external_path
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage import correction_file, disk, schema
from sheafmesh.storage.correction_file import CorrectionFile
from sheafmesh.storage.errors import AmbiguousSampleError, StorageError, StorageFullError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.runtime.support import NodeProcess, build_config
from tests.storage.old_formats import validate_repeated_samples
from tests.storage.test_earlier_files import record_log, store_under_version_3
from tests.storage.test_repeated_ingest import build_class_config
from tests.support import create_samples

SAMPLE_IDS, SAMPLES = create_samples(20)
BEAMS = SAMPLES.labels["beam"]
NEW_LABEL = np.array([[0.123, 0.456, 0.789, 1]], np.float32)


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "CORRECTION_STEP_ROW_COUNT", 3)
    with open_node(config := build_config(tmp_path)) as node:
        node.add_samples(SAMPLE_IDS[:10], SAMPLES.select_rows(slice(10)))
    write_backup(config, tmp_path / "backup")
    return config


def restore_backup(config):
    shutil.rmtree(config.data_directory)
    shutil.copytree(Path(config.data_directory).with_name("backup"), config.data_directory)


def load_beams(config):
    with open_node(config), open_reader(config.data_directory) as reader:
        reader.check_contents()
        return {item.id: item.labels["beam"].tolist() for item in reader.list_samples(SampleSelection())}


def test_running_node_keeps_its_corrections_over_a_restore(config):
    with NodeProcess(config) as node:
        node.client.delete_samples(SampleSelection(ids=SAMPLE_IDS[:4]))
        node.client.relabel_samples(SAMPLE_IDS[5:6], {"beam": NEW_LABEL})
        expected = node.client.list_samples()
    restore_backup(config)
    with NodeProcess(config) as node:
        assert node.client.list_samples() == expected and len(expected) == 6


def wipe_store(config):
    shutil.rmtree(config.data_directory)


def add_rows(config, keys, rows=slice(None), batch=SAMPLES, restore_deleted=False):
    with open_node(config) as node:
        return node.add_samples(keys, batch.select_rows(rows), restore_deleted)


def correct_samples(config, deleted_rows=(), relabelled_rows=()):
    """Return the labels of all samples afterwards."""
    sample_ids = list(load_beams(config))
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=[sample_ids[row] for row in deleted_rows]))
        for row in relabelled_rows:
            node.relabel_samples([sample_ids[row]], {"beam": NEW_LABEL})
    return list(load_beams(config).values())


@pytest.mark.parametrize("keys", [SAMPLE_IDS[:10], Source("drive")], ids=["ids", "source"])
def test_correction_of_other_readings_under_the_same_key_leaves_the_backup_alone(tmp_path, keys):
    add_rows(config := build_config(tmp_path), keys, slice(10))
    expected = load_beams(config)
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    add_rows(config, keys, slice(10, 20))
    correct_samples(config, range(5), range(5, 10))
    restore_backup(config)
    assert load_beams(config) == expected


@pytest.mark.parametrize("lose_store", [restore_backup, wipe_store])
def test_id_that_was_restored_with_other_readings_takes_those_again_but_not_the_deleted_ones(config, lose_store):
    correct_samples(config, range(10))
    add_rows(config, SAMPLE_IDS[:10], slice(10, 20), restore_deleted=True)
    lose_store(config)
    assert add_rows(config, SAMPLE_IDS[:10], slice(10))["sample_count"] == 0
    assert add_rows(config, SAMPLE_IDS[:10], slice(10, 20))["sample_count"] == 10


def test_running_node_records_a_restoration_before_it_answers(config):
    correct_samples(config, range(10))
    with disk.DiskStore(config) as store:
        store.attach_corrections(get_external_path(config, "corrections"))
        store.add_samples(SAMPLE_IDS[:10], SAMPLES.select_rows(slice(10)), restores_deleted=True)
    restore_backup(config)
    assert len(load_beams(config)) == 10


def test_deletion_of_release_0_3_0_outlasts_a_wipe(tmp_path):
    config, arrays = build_config(tmp_path, sensors=("position",), tasks=("beam",)), record_log(20, "parked")
    store_under_version_3(config, arrays, [3, 5])
    load_beams(config)
    wipe_store(config)
    with open_node(config) as node:
        assert node.add_samples(*validate_repeated_samples(config, arrays))["sample_count"] == 18


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_bytes(b"damaged" * 999)])
def test_lost_file_is_written_again(config, damage):
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[:4]))
    damage(get_external_path(config, "corrections"))
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[8:9]))
    restore_backup(config)
    assert list(load_beams(config)) == [*SAMPLE_IDS[4:8], SAMPLE_IDS[9]]


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_file_holds_no_withdrawn_label(config, monkeypatch, is_disk_full):
    def write_only_known_keys(file, records, *arguments, write=CorrectionFile.write_records):
        if len(file.load_records(record.get_record_id() for record in records)) < len(records):
            raise StorageFullError("the disk is full")
        write(file, records, *arguments)

    path = get_external_path(config, "corrections")
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[1:2], {"beam": NEW_LABEL})
        assert NEW_LABEL.tobytes() in path.read_bytes()
        if is_disk_full:
            monkeypatch.setattr(CorrectionFile, "write_records", write_only_known_keys)
        assert node.delete_samples(SampleSelection()) == 10
    assert NEW_LABEL.tobytes() not in path.read_bytes() and path.stat().st_mode & 0o777 == 0o600


def test_interrupted_import_is_repeated(config, monkeypatch):
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[:5]))
        node.relabel_samples(SAMPLE_IDS[5:9], {"beam": NEW_LABEL.repeat(4, axis=0)})
    expected = load_beams(config)
    restore_backup(config)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(schema.Manifest, "continue_withdrawals", Mock(side_effect=KeyboardInterrupt))
        load_beams(config)
    assert load_beams(config) == expected


@pytest.mark.parametrize("sensor", ["position", "radar"])
def test_deletion_before_a_wipe_skips_no_other_recording_with_the_same_ids(tmp_path, sensor):
    add_rows(config := build_config(tmp_path, sensors=("position", "radar")), SAMPLE_IDS)
    correct_samples(config, range(20))
    wipe_store(config)
    other = SampleBatch({sensor: SAMPLES.inputs["position"] + 1}, SAMPLES.labels)
    assert add_rows(config, SAMPLE_IDS, batch=other)["sample_count"] == 20
    add_rows(config, SAMPLE_IDS)
    with open_reader(config.data_directory) as reader:
        np.testing.assert_array_equal(reader.load_samples().inputs[sensor], other.inputs[sensor])


@pytest.mark.parametrize("has_earlier_backup", [False, True])
def test_backup_of_a_replaced_machine_gets_the_corrections_of_the_new_one(config, tmp_path, has_earlier_backup):
    correct_samples(config, [0])
    write_backup(config, tmp_path / "earlier")
    for _ in range(3):
        correct_samples(config, [0])
    shutil.rmtree(tmp_path / "backup")
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    get_external_path(config, "corrections").unlink()
    if has_earlier_backup:
        shutil.copytree(tmp_path / "earlier", config.data_directory)
    add_rows(config, SAMPLE_IDS[:10], slice(10))
    expected = correct_samples(config, [-1], [-2])[-5:]
    restore_backup(config)
    assert list(load_beams(config).values()) == expected
    wipe_store(config)
    add_rows(config, SAMPLE_IDS[:10], slice(10))
    assert list(load_beams(config).values()) == expected


def test_commands_that_read_a_restored_store_show_no_deleted_sample(config, monkeypatch, tmp_path):
    correct_samples(config, range(4))
    monkeypatch.setattr(samples_commands, "load_node_config", lambda _: config)
    restore_backup(config)
    assert len(json.loads(CliRunner().invoke(app, ["samples", "list", "node.toml", "--json"]).stdout)["samples"]) == 6
    restore_backup(config)
    CliRunner().invoke(app, ["samples", "export", "node.toml", f"--output={tmp_path}/samples.npz"])
    assert np.load(tmp_path / "samples.npz")["id"].tolist() == SAMPLE_IDS[4:10]


def test_backup_from_after_a_machine_image_gets_the_corrections_of_the_restored_machine(config, tmp_path):
    correct_samples(config, [0])
    image = (path := get_external_path(config, "corrections")).read_bytes()
    write_backup(config, tmp_path / "image")
    for _ in range(3):
        correct_samples(config, [0])
    shutil.rmtree(tmp_path / "backup")
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    shutil.copytree(tmp_path / "image", config.data_directory)
    path.write_bytes(image)
    correct_samples(config, [-1])
    restore_backup(config)
    assert SAMPLE_IDS[9] not in load_beams(config)


@pytest.mark.parametrize("is_replaced", [False, True], ids=["wiped", "replaced"])
def test_backup_gets_the_corrections_of_a_store_that_began_after_a_reordering(tmp_path, is_replaced):
    def add_file(config, row_count):
        names = np.array(["car", "bus", "van"] * 2)[:row_count]
        with open_node(config) as node:
            node.add_samples(
                *validate_samples(config, {"position": np.c_[:row_count, :row_count], "kind": names}, Source("drive"))
            )

    def list_samples():
        with open_node(config), open_reader(tmp_path / "data", config) as reader:
            return {item.id: item.labels["kind"].tolist() for item in reader.list_samples(SampleSelection())}

    add_file(build_class_config(tmp_path / "data", ["car", "bus", "van"]), 3)
    add_file(config := build_class_config(tmp_path / "data", ["bus", "van", "car"]), 3)
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    if is_replaced:
        get_external_path(config, "corrections").unlink(missing_ok=True)
    add_file(config, row_count := 3 if is_replaced else 6)
    sample_ids = list(list_samples())
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=sample_ids[:1]))
        node.relabel_samples(sample_ids[1::3], {"kind": np.array(["car"] * len(sample_ids[1::3]))})
    expected = list_samples()
    restore_backup(config)
    if not is_replaced:
        add_file(config, row_count)
    assert list_samples() == expected


def move_to_machine(config, corrections):
    """Give the store another machine's file of `corrections`, or none. Return that of the machine which it leaves."""
    previous = (path := get_external_path(config, "corrections")).read_bytes()
    path.write_bytes(corrections) if corrections else path.unlink()
    return previous


@pytest.mark.parametrize("has_later_deletion", [False, True])
def test_return_to_an_earlier_machine_keeps_the_corrections_of_both(config, tmp_path, has_later_deletion):
    correct_samples(config, [0, 1], [2])
    shutil.rmtree(tmp_path / "backup")
    write_backup(config, tmp_path / "backup")
    correct_samples(config, [-1] * has_later_deletion)
    first_file = move_to_machine(config, None)
    restore_backup(config)
    add_rows(config, SAMPLE_IDS[:2], slice(2), restore_deleted=True)
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[2:3], {"beam": BEAMS[5:6]})
    expected = load_beams(config)
    assert list(expected) == SAMPLE_IDS[:10]
    if has_later_deletion:
        del expected[SAMPLE_IDS[9]]
    spare_file = move_to_machine(config, first_file)
    assert load_beams(config) == expected
    restore_backup(config)
    add_rows(config, SAMPLE_IDS[:2], slice(2))
    assert load_beams(config) == expected
    correct_samples(config, relabelled_rows=[list(load_beams(config)).index(SAMPLE_IDS[2])])
    move_to_machine(config, spare_file)
    assert load_beams(config) == expected | {SAMPLE_IDS[2]: NEW_LABEL[0].tolist()}


def test_export_with_the_ids_of_a_recording_after_a_wipe_is_stored_without_them(tmp_path, monkeypatch):
    add_rows(config := build_config(tmp_path), Source("drive"), slice(10))
    for module in (samples_commands, ingest_command):
        monkeypatch.setattr(module, "load_node_config", lambda _: config)
    CliRunner().invoke(app, ["samples", "export", "node.toml", f"--output={tmp_path}/samples.npz"])
    wipe_store(config)
    add_rows(config, Source("drive"), [0, *range(11, 20)])
    command = ["ingest", "node.toml", f"{tmp_path}/samples.npz"]
    assert "--columns id=" in CliRunner().invoke(app, command).stderr
    assert "Stored 9" in CliRunner().invoke(app, [*command, "--columns=id=", "--equal-rows=skip"]).stdout
    assert sorted(load_beams(config).values()) == sorted(BEAMS[[*range(10), *range(11, 20)]].tolist())


def test_restore_after_a_machine_image_keeps_the_later_label_of_the_backup(config, tmp_path):
    correct_samples(config, [], [0])
    image = (path := get_external_path(config, "corrections")).read_bytes()
    write_backup(config, tmp_path / "image")
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[:1], {"beam": BEAMS[11:12]})
    expected = load_beams(config)
    shutil.rmtree(tmp_path / "backup")
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    shutil.copytree(tmp_path / "image", config.data_directory)
    path.write_bytes(image)
    correct_samples(config, [-1])
    restore_backup(config)
    del expected[SAMPLE_IDS[9]]
    assert load_beams(config) == expected


def test_deletion_of_a_row_without_readings_leaves_the_backup_of_its_id_alone(config):
    expected = load_beams(config)
    wipe_store(config)
    add_rows(config, SAMPLE_IDS[:1], batch=SampleBatch({"position": np.full((1, 2), np.nan)}, {"beam": NEW_LABEL}))
    correct_samples(config, [0])
    restore_backup(config)
    assert load_beams(config) == expected


def test_sample_that_was_restored_without_a_sensor_does_not_get_it_from_a_backup(tmp_path):
    batch = SampleBatch({"position": np.ones((1, 2)), "speed": np.ones((1, 1))}, {"beam": NEW_LABEL})
    add_rows(config := build_config(tmp_path), ["a"], batch=batch)
    write_backup(config, tmp_path / "backup")
    correct_samples(config, [0])
    add_rows(config, ["a"], batch=SampleBatch({"position": np.ones((1, 2))}, batch.labels), restore_deleted=True)
    restore_backup(config)
    assert list(load_beams(config)) == ["a"]
    with open_reader(config.data_directory) as reader:
        assert list(reader.load_samples().inputs) == ["position"]
        assert reader.load_manifest().withdrawn_sample_count == 1


def test_label_that_relabel_gave_to_an_unlabelled_sample_outlasts_a_wipe_and_a_labelled_file(tmp_path):
    add_rows(config := build_config(tmp_path), SAMPLE_IDS[:1], slice(1), SampleBatch(SAMPLES.inputs, {}))
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[:1], {"beam": NEW_LABEL})
    wipe_store(config)
    add_rows(config, SAMPLE_IDS[:1], slice(1))
    assert list(load_beams(config).values()) == NEW_LABEL.tolist()


def test_corrections_file_that_is_deleted_under_an_open_store_is_written_again(config):
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[:1]))
        get_external_path(config, "corrections").unlink()
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[1:2]))
    restore_backup(config)
    assert list(load_beams(config)) == SAMPLE_IDS[2:10]


@pytest.mark.parametrize("zero_count", [1, 2, 3, 9])
def test_whole_number_ids_find_their_rows_with_any_number_of_decimals(tmp_path, zero_count):
    add_rows(config := build_config(tmp_path), [f"{number:.{zero_count}f}" for number in (1, 1.5, 2)], slice(3))
    expected = correct_samples(config, [0])
    add_rows(config, ["1", "2"], [0, 2])
    assert list(load_beams(config).values()) == expected


def correct_first_samples(store, label):
    store.delete_samples(SampleSelection(ids=SAMPLE_IDS[:1]))
    store.relabel_samples(SAMPLE_IDS[1:2], {"beam": label})


def verify_corrections(config, expected):
    """The store has the labels `expected`, also after its file is ingested again, and after a restore and a wipe."""
    for lose_store in (load_beams, restore_backup, wipe_store):
        lose_store(config)
        add_rows(config, SAMPLE_IDS[:10], slice(10))
        assert load_beams(config) == expected


@pytest.mark.parametrize("is_backup_later", [False, True])
def test_later_relabelling_of_two_machines_stays_and_so_does_a_deletion(config, tmp_path, is_backup_later):
    expected = load_beams(config) | {SAMPLE_IDS[1]: (BEAMS[12] if is_backup_later else NEW_LABEL[0]).tolist()}
    del expected[SAMPLE_IDS[0]]
    path = get_external_path(config, "corrections")
    for is_spare in (not is_backup_later, is_backup_later):
        path.unlink(missing_ok=True)
        restore_backup(config)
        if is_spare:
            with open_node(config) as node:
                correct_first_samples(node, BEAMS[12:13])
            write_backup(config, tmp_path / "spare")
        else:
            correct_samples(config, relabelled_rows=[0, 1])
            first_file = path.read_bytes()

    move_to_machine(config, first_file)
    wipe_store(config)
    shutil.copytree(tmp_path / "spare", config.data_directory)

    verify_corrections(config, expected)


def relabel_on_spare_machine(config, label):
    """Restore the backup on a machine without corrections, relabel its first sample, and return with that store."""
    load_beams(config)
    first_file = move_to_machine(config, None)
    restore_backup(config)
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[:1], {"beam": label})
    move_to_machine(config, first_file)


def test_later_relabelling_on_a_spare_machine_stays_if_the_first_had_replaced_that_label(config):
    with open_node(config) as node:
        for label in (NEW_LABEL, NEW_LABEL[:, ::-1]):
            node.relabel_samples(SAMPLE_IDS[:1], {"beam": label})

    relabel_on_spare_machine(config, NEW_LABEL)

    assert load_beams(config)[SAMPLE_IDS[0]] == NEW_LABEL[0].tolist()


@pytest.mark.parametrize("is_extended_first", [False, True])
def test_restored_sample_keeps_the_arrays_of_a_second_file_over_a_restore(tmp_path, is_extended_first):
    first = SampleBatch({"position": np.ones((1, 2))}, {"beam": NEW_LABEL})
    second = SampleBatch({**first.inputs, "speed": np.ones((1, 1))}, {"zone": BEAMS[:1]})
    for batch in (first, second):
        add_rows(config := build_config(tmp_path), ["a"], batch=batch)
    write_backup(config, tmp_path / "backup")
    correct_samples(config, [0])
    add_rows(config, ["a"], batch=first, restore_deleted=True)
    if not is_extended_first:
        restore_backup(config)
    assert add_rows(config, ["a"], batch=second)["extended_count"] == 1
    restore_backup(config)
    with open_node(config), open_reader(config.data_directory) as reader:
        assert set(reader.load_samples().array_names) == {"position", "speed", "beam", "zone"}


@pytest.mark.parametrize("is_lasting", [False, True])
def test_failed_read_of_the_corrections_file_loses_no_record(config, monkeypatch, is_lasting):
    """SQLite reports EIO as a malformed database."""
    expected = correct_samples(config, range(4))
    restore_backup(config)
    error = sqlite3.DatabaseError("database disk image is malformed")
    connect = Mock(wraps=correction_file.connect_database, side_effect=chain([error], repeat(DEFAULT)))
    with monkeypatch.context() as patch:
        patch.setattr(correction_file, "connect_database", connect)
        if is_lasting:
            patch.setattr(correction_file.hashlib, "file_digest", Mock(side_effect=OSError(errno.EIO, "I/O error")))
        with pytest.raises(StorageError, match="I/O error") if is_lasting else nullcontext():
            assert list(load_beams(config).values()) == expected
    assert list(load_beams(config).values()) == expected


def replace_backup(config):
    shutil.rmtree(path := Path(config.data_directory).with_name("backup"))
    write_backup(config, path)


@pytest.mark.parametrize("has_own_correction", [False, True])
def test_later_backup_keeps_its_corrections_after_a_restore_of_an_earlier_one(config, tmp_path, has_own_correction):
    correct_samples(config, [1], [0, 2])
    write_backup(config, tmp_path / "earlier")
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[:1], {"beam": BEAMS[11:12]})
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[2:3]))
    add_rows(config, SAMPLE_IDS[1:2], slice(1, 2), restore_deleted=True)
    expected = load_beams(config)
    replace_backup(config)
    wipe_store(config)
    get_external_path(config, "corrections").unlink()
    if has_own_correction:
        add_rows(config, ["new"], slice(19, 20))
        correct_samples(config, [0])
        wipe_store(config)
    shutil.copytree(tmp_path / "earlier", config.data_directory)
    correct_samples(config, [-1])
    restore_backup(config)
    add_rows(config, SAMPLE_IDS[:10], slice(10))
    del expected[SAMPLE_IDS[9]]
    assert load_beams(config) == expected


def correct_again(config, correction):
    """Change sample 0, which is relabelled, or sample 1, which is deleted."""
    with open_node(config) as node:
        if correction == "relabel":
            node.relabel_samples(SAMPLE_IDS[:1], {"beam": BEAMS[11:12]})
        elif correction == "delete":
            node.delete_samples(SampleSelection(ids=SAMPLE_IDS[:1]))
        else:
            node.add_samples(SAMPLE_IDS[1:2], SAMPLES.select_rows(slice(1, 2)), restore_deleted=True)


def start_on_replaced_machine(config, backup_path):
    wipe_store(config)
    get_external_path(config, "corrections").unlink(missing_ok=True)
    shutil.copytree(backup_path, config.data_directory)
    load_beams(config)


@pytest.mark.parametrize("correction", ["relabel", "delete", "restore"])
def test_later_backup_keeps_its_corrections_on_a_replaced_machine(config, tmp_path, correction):
    correct_samples(config, [1], [0])
    write_backup(config, tmp_path / "earlier")
    correct_again(config, correction)
    for _ in range(2):
        correct_samples(config, [-1])
    expected = load_beams(config)
    replace_backup(config)
    start_on_replaced_machine(config, tmp_path / "earlier")
    restore_backup(config)
    assert load_beams(config) == expected
    for _ in range(2):  # The second pass needs the later backup's records.
        add_rows(config, SAMPLE_IDS[:10], slice(10))
        assert load_beams(config) == expected
        wipe_store(config)


def test_own_deletion_on_a_replaced_machine_applies_to_a_backup_that_had_restored_the_sample(config, tmp_path):
    correct_samples(config, [], [1])
    write_backup(config, tmp_path / "earlier")
    correct_samples(config, [1])
    correct_again(config, "restore")
    replace_backup(config)
    start_on_replaced_machine(config, tmp_path / "earlier")
    correct_samples(config, [1])
    restore_backup(config)
    assert SAMPLE_IDS[1] not in load_beams(config)


@pytest.mark.parametrize("has_first_lap", [False, True])
def test_export_with_exact_laps_is_stored_after_a_wipe(tmp_path, has_first_lap):
    add_rows(config := build_config(tmp_path), Source("first"))
    add_rows(config, Source("second", equal_rows="store"))
    exported_ids, row_count = list(load_beams(config)), len(SAMPLES)
    correct_samples(config, relabelled_rows=[3])  # Its record names the first source.
    wipe_store(config)
    if has_first_lap:
        add_rows(config, Source("first", first_row_index=0))
        add_rows(config, exported_ids, np.tile(np.arange(row_count), 2))
    else:
        add_rows(config, exported_ids[:row_count])
        add_rows(config, exported_ids[row_count:])
    assert list(load_beams(config)) == exported_ids


@pytest.mark.parametrize("rows", [[0, 0, 5], [0, 2, 1]], ids=["same stop", "other indices"])
def test_export_of_another_recording_may_share_readings_with_a_stored_file(tmp_path, rows):
    add_rows(config := build_config(tmp_path), Source("drive"), np.array(rows))
    exported_ids = list(load_beams(config))
    wipe_store(config)
    add_rows(config, Source("other"), np.array([0, 0, 2, 1]))
    add_rows(config, exported_ids, np.array(rows))
    assert len(load_beams(config)) == 7


def test_corrections_reach_a_backup_that_has_the_file_under_another_path(tmp_path):
    add_rows(config := build_config(tmp_path), Source("drive"))
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    add_rows(config, Source("moved"))
    expected = correct_samples(config, [1, 7], [2])

    for _ in range(2):
        restore_backup(config)
        assert list(load_beams(config).values()) == expected
        expected = correct_samples(config, [0])  # The second one deletes the relabelled sample under its other key.
    wipe_store(config)
    with pytest.raises(AmbiguousSampleError):
        add_rows(config, Source("moved"))
    add_rows(config, Source("drive", equal_rows="skip"))
    assert list(load_beams(config).values()) == expected


@pytest.mark.parametrize(
    ("backup_rows", "later_rows"),
    [([1, 0, 2], [0, 1, 2]), ([0, 1, 1], [0, 1, 2]), ([0, 1, 2], [0, 1, 1])],
    ids=["other index", "repeated in the backup", "repeated in the later file"],
)
def test_restore_keeps_and_names_a_sample_that_may_only_have_a_deleted_reading(
    tmp_path, caplog, backup_rows, later_rows
):
    add_rows(config := build_config(tmp_path), Source("drive"), backup_rows)
    sample_ids = list(load_beams(config))
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    add_rows(config, Source("other"), later_rows)
    correct_samples(config, [1])
    restore_backup(config)

    assert list(load_beams(config)) == sample_ids
    assert f"delete them if they are copies: {sample_ids[backup_rows.index(1)]}\n" in caplog.text


def test_restore_keeps_a_discrete_reading_that_another_recording_had_at_the_same_index(tmp_path):
    batch = SampleBatch({"position": np.c_[:20, :20]}, {"beam": BEAMS})
    add_rows(config := build_config(tmp_path), Source("monday"), [0, 1, 2], batch)
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    add_rows(config, Source("tuesday"), [3, 1, 4], batch)
    correct_samples(config, [1])
    restore_backup(config)

    assert len(load_beams(config)) == 3


def test_corrections_keep_their_order_under_a_clock_that_runs_backwards(config, monkeypatch):
    monkeypatch.setattr(schema, "time", Mock(time_ns=Mock(side_effect=count(10**18, -(10**12)))))
    correct_samples(config, [0], [1])
    replace_backup(config)
    add_rows(config, SAMPLE_IDS[:1], slice(1), restore_deleted=True)
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[1:2], {"beam": BEAMS[11:12]})

    verify_corrections(config, load_beams(config))


def test_two_machines_keep_their_relabellings_of_two_tasks(tmp_path):
    def relabel_task(task):
        with disk.DiskStore(config) as store:
            store.attach_corrections(get_external_path(config, "corrections"))
            store.relabel_samples(["a"], {task: NEW_LABEL})
            store.continue_deletion()

    batch = SampleBatch({"position": np.ones((1, 2))}, dict.fromkeys(("beam", "zone"), BEAMS[:1]))
    add_rows(config := build_config(tmp_path), ["a"], batch=batch)
    write_backup(config, tmp_path / "backup")
    relabel_task("beam")
    first_file = move_to_machine(config, None)
    restore_backup(config)
    relabel_task("zone")
    move_to_machine(config, first_file)

    with open_node(config), open_reader(config.data_directory) as reader:
        np.testing.assert_equal(reader.load_samples().labels, {"beam": NEW_LABEL, "zone": NEW_LABEL})


def test_label_of_a_missing_sample_is_erased_with_its_deletion(config):
    correct_samples(config, relabelled_rows=range(10))
    wipe_store(config)
    add_rows(config, SAMPLE_IDS[:10], slice(10))
    correct_samples(config, range(10))

    assert not any(NEW_LABEL.tobytes() in path.read_bytes() for path in Path(config.data_directory).glob("node.sq*"))


def test_new_corrections_file_has_the_readings_that_a_restoration_has_replaced(config):
    correct_samples(config, [0])
    add_rows(config, SAMPLE_IDS[:1], slice(10, 11), restore_deleted=True)
    get_external_path(config, "corrections").unlink()
    load_beams(config)

    restore_backup(config)

    assert list(load_beams(config)) == SAMPLE_IDS[1:10]
