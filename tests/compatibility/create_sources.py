"""Run by a release of format version 5: gives a node sources of each kind, corrects them, and lists its samples."""

import json
import os
import shutil
import sys
from pathlib import Path

import numpy as np
from typer.testing import CliRunner

from sheafmesh.cli import app

CONFIG_PATH = "fleet/nodes/roof/node.toml"
DATA_PATH = "fleet/nodes/roof/data"
ROW_COUNT = 8
# The arguments of `ingest` that repeat all files, which have grown by then.
REPEATED_FILES = ("drive.npz", "moved.npz", "door.npz --source=door --equal-rows=store", "ids.npz")


def run_command(command):
    result = CliRunner().invoke(app, command.split(), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def list_samples():
    samples = json.loads(run_command(f"samples list {CONFIG_PATH} --json"))["samples"]
    return {sample["id"]: int(np.argmax(sample["labels"]["beam"])) for sample in samples}


def write_file(name, offset, row_count=ROW_COUNT, beam=0):
    numbers = np.arange(row_count)
    positions = np.c_[numbers, numbers] * (name != "door.npz") / 7 + offset
    ids = {"id": np.char.add("frame-", numbers.astype(str))} if name == "ids.npz" else {}
    np.savez(name, position=positions, beam=np.full(row_count, beam), **ids)


def write_files(row_count):
    for name, offset in {"drive.npz": 100, "moved.npz": 200, "door.npz": 300, "ids.npz": 400}.items():
        write_file(name, offset, row_count)


def main():
    os.chdir(sys.argv[1])
    run_command("init fleet --sensor=position=2")
    Path("inventory.csv").write_text(Path("../inventory.csv").read_text())
    run_command("enroll fleet inventory.csv")
    for name, offset in {"drive.npz": 0, "original.npz": 200}.items():
        write_file(name, offset)
        run_command(f"ingest {CONFIG_PATH} {name}")
    write_files(ROW_COUNT)  # This overwrites the first drive, and `moved.npz` gets aliases.
    for arguments in REPEATED_FILES:
        run_command(f"ingest {CONFIG_PATH} {arguments} {'--equal-rows=skip' * ('moved' in arguments)}")
    shutil.copytree(DATA_PATH, "backup")
    sample_ids = np.array(list(list_samples())).reshape(-1, ROW_COUNT)
    for row_ids in sample_ids:
        run_command(f"samples delete {CONFIG_PATH} --id={row_ids[1]} --id={row_ids[4]}")
        for sample_id, beam in ((row_ids[2], 1), (row_ids[2], 2), (row_ids[5], 3)):
            run_command(f"samples relabel {CONFIG_PATH} --id={sample_id} --label=beam={beam}")
    run_command(f"ingest {CONFIG_PATH} drive.npz --restore-deleted")
    run_command(f"samples delete {CONFIG_PATH} --id={sample_ids[2, 4]}")
    Path("expected.json").write_text(json.dumps(list_samples()))
    if Path(CONFIG_PATH).with_name("identity.key.corrections").exists():
        shutil.move(DATA_PATH, "corrected")
        write_file("other.npz", 500)
        run_command(f"ingest {CONFIG_PATH} other.npz")
        shutil.move(DATA_PATH, "wiped")
        shutil.move("corrected", DATA_PATH)


if __name__ == "__main__":
    main()
