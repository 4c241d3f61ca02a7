"""Deletions and relabellings stay in force after a restore of the data directory."""

import shutil
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.daemon.record_file import get_external_path
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage import disk
from sheafmesh.storage.correction_file import CorrectionFile
from sheafmesh.storage.errors import StorageFullError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import NodeProcess, build_config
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


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("keys", [SAMPLE_IDS, Source("drive")], ids=["ids", "source"])
def test_files_that_are_ingested_again_undo_no_correction(tmp_path, keys, is_wiped):
    with open_node(config := build_config(tmp_path)) as node:
        node.add_samples(keys if isinstance(keys, Source) else keys[:10], SAMPLES.select_rows(slice(10)))
        write_backup(config, tmp_path / "backup")
        node.add_samples(keys, SAMPLES)
    sample_ids = list(load_beams(config))
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=[sample_ids[1], sample_ids[15]]))
        node.relabel_samples([sample_ids[2], sample_ids[16]], {"beam": NEW_LABEL.repeat(2, axis=0)})
    expected = load_beams(config)
    shutil.rmtree(config.data_directory) if is_wiped else restore_backup(config)
    for _ in range(2):
        with open_node(config) as node:
            node.add_samples(keys, SAMPLES)
        assert load_beams(config) == expected


def test_restored_sample_is_not_deleted_again(config):
    with open_node(config) as node:
        node.delete_samples(SampleSelection())
        node.add_samples(SAMPLE_IDS[:2], SAMPLES.select_rows(slice(2)), restore_deleted=True)
    restore_backup(config)
    assert list(load_beams(config)) == SAMPLE_IDS[:2]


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
    def write_only_known_keys(file, corrections, version, write=CorrectionFile.write_corrections):
        if len(file.load_corrections(item.id_hash for item in corrections)) < len(corrections):
            raise StorageFullError("the disk is full")
        write(file, corrections, version)

    path = get_external_path(config, "corrections")
    with open_node(config) as node:
        node.relabel_samples(SAMPLE_IDS[1:2], {"beam": NEW_LABEL})
        assert NEW_LABEL.tobytes() in path.read_bytes()
        if is_disk_full:
            monkeypatch.setattr(CorrectionFile, "write_corrections", write_only_known_keys)
        assert node.delete_samples(SampleSelection()) == 10
    assert NEW_LABEL.tobytes() not in path.read_bytes() and path.stat().st_mode & 0o777 == 0o600


def test_interrupted_import_is_repeated(config, monkeypatch):
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=SAMPLE_IDS[:5]))
        node.relabel_samples(SAMPLE_IDS[5:9], {"beam": NEW_LABEL.repeat(4, axis=0)})
    expected = load_beams(config)
    restore_backup(config)
    with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
        patch.setattr(disk.DiskStore, "_update_manifest", Mock(side_effect=KeyboardInterrupt))
        load_beams(config)
    assert load_beams(config) == expected


def test_relabelling_keeps_its_class_over_a_restore_and_a_reordering(tmp_path):
    config = build_class_config(tmp_path / "data", ["car", "bus", "van"])
    with open_node(config) as node:
        node.add_samples(*validate_samples(config, {"id": np.arange(1), "position": np.ones((1, 2)), "kind": np.r_[0]}))
        write_backup(config, tmp_path / "backup")
        node.relabel_samples(["0"], {"kind": np.r_[2]})
    restore_backup(config)
    with (
        open_node(build_class_config(tmp_path / "data", ["van", "car", "bus"])),
        open_reader(tmp_path / "data") as reader,
    ):
        assert reader.load_samples().labels["kind"].tolist() == [[1, 0, 0]]
