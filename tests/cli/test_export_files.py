"""Both kinds of export have mode 600, and keep the earlier file if the write fails."""

import errno
import os
import shutil
import stat
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.model.export import export_model
from tests.cli.test_credentials import ENROLL, ROWS, write_inventory
from tests.model.support import build_config, render_samples, train_model

FULL_DISK_ERROR = OSError(errno.ENOSPC, "No space left on device")


def test_failed_sample_export_keeps_the_earlier_file(run_command, monkeypatch):
    write_inventory(*ROWS)
    run_command(ENROLL)
    np.savez("samples.npz", id=["a", "b"], position=[[0.5, 0.8], [0, 1]], beam=[10, 16])
    run_command("ingest fleet/nodes/a/node.toml samples.npz")
    path, command = Path("export.npz"), "samples export fleet/nodes/a/node.toml --output export.npz"
    run_command(f"{command} --id a")
    content = path.read_bytes()

    monkeypatch.setattr(os, "fsync", Mock(side_effect=FULL_DISK_ERROR))
    assert "No space left on device" in run_command(command, 1)

    assert (path.read_bytes(), stat.S_IMODE(path.stat().st_mode)) == (content, 0o600)


def test_export_without_its_ids_completes_a_moved_file(run_command):
    write_inventory(*ROWS)
    run_command(ENROLL)
    path, (position, beam) = Path("fleet/nodes/a/node.toml"), (np.c_[:6, :6] / 8, np.arange(6))
    np.savez("drive.npz", position=position, beam=beam)
    run_command(f"ingest {path} drive.npz")
    run_command(f"samples export {path} --output export.npz")
    shutil.rmtree(load_node_config(path).data_directory)
    np.savez("moved.npz", position=position[:4], beam=beam[:4])
    run_command(f"ingest {path} moved.npz")

    assert "--equal-rows=skip" in run_command(f"ingest {path} export.npz --columns id=", 2)
    run_command(f"ingest {path} export.npz --columns id= --equal-rows skip")

    run_command(f"samples export {path} --output all.npz")
    assert np.array_equal(np.load("all.npz")["position"], position)


def test_failed_model_export_keeps_the_earlier_file(tmp_path, monkeypatch):
    config, path = build_config(("position",), ("beam",)), tmp_path / "model.pt2"
    earlier, later = (train_model(config, render_samples(config, 40, seed), 1) for seed in range(2))
    export_model(config, earlier, path)
    content = path.read_bytes()

    monkeypatch.setattr(os, "fsync", Mock(side_effect=FULL_DISK_ERROR))
    with pytest.raises(OSError, match=r"No space left on device: .*model\.pt2"):
        export_model(config, later, path)

    assert (path.read_bytes(), stat.S_IMODE(path.stat().st_mode)) == (content, 0o600)
