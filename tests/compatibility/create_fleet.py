"""Trains a fleet of three nodes with the installed release, and archives it: python create_fleet.py ARCHIVE.tar.xz

`release-VERSION.tar.xz` is the result for each release. The node `bus` is killed, so it keeps a write-ahead log.
From 0.3.0, `corrected/` has copies of two nodes with deletions, relabellings and an interrupted deletion.
From 0.4.0, `changed/` has the fleet in an open rollout to a one-unit radar encoder, with `pole` pinned.
The archive holds no keys: the authority's seed is 32 zero bytes.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import tomllib
from pathlib import Path

import numpy as np
import samples
import tomli_w
from correct_fleet import COMMAND, correct_samples, filter_member, run_command

from sheafmesh.config import load_node_config
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.storage import sample_writer
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleSelection

TRAINING_SECONDS = 60
ROLLOUT_SECONDS = 40


def enroll_fleet(directory):
    run_command("init", directory, "--round-seconds=0.5", "--sensor=position=2", "--sensor=radar=2x3")
    fleet = tomllib.loads((directory / "fleet.toml").read_text())
    fleet |= {"authority_key": Authority(bytes(32)).public_key, "embedding_size": 16}
    for encoder in fleet["encoders"].values():
        encoder["arguments"] = {"hidden_sizes": [24]}
    (directory / "fleet.toml").write_text(tomli_w.dumps(fleet))
    (directory / "authority.key").write_bytes(bytes(32))
    lines = ["id,address,sensors,tasks,neighbours,uplink_kbps,beam_count"]
    for index, (node_id, neighbor_id) in enumerate(zip(samples.NODE_IDS, ("", *samples.NODE_IDS), strict=False)):
        address = f"127.0.0.1:{17400 + index}"
        lines.append(f"{node_id},{address},position+radar,beam+blockage,{neighbor_id},20000,{samples.BEAM_COUNT}")
    (directory / "inventory.csv").write_text("\n".join(lines))
    run_command("enroll", directory, directory / "inventory.csv")


def train_fleet(directory):
    processes = []
    for node_id in samples.NODE_IDS:
        np.savez(directory / "samples.npz", **samples.load_node_arrays(node_id))
        run_command("ingest", directory / "nodes" / node_id / "node.toml", directory / "samples.npz")
        processes.append(subprocess.Popen([*COMMAND, "node", directory / "nodes" / node_id / "node.toml"]))
    time.sleep(TRAINING_SECONDS)
    processes[-1].kill()
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def change_fleet(directory):
    fleet = tomllib.loads((directory / "fleet.toml").read_text())
    fleet["encoders"]["radar"]["arguments"] = {"hidden_sizes": [1]}
    (directory / "fleet.toml").write_text(tomli_w.dumps(fleet))
    run_command("enroll", directory, directory / "inventory.csv")
    config_paths = {node_id: directory / "nodes" / node_id / "node.toml" for node_id in samples.NODE_IDS}
    processes = [subprocess.Popen([*COMMAND, "node", path]) for path in config_paths.values()]
    try:
        time.sleep(ROLLOUT_SECONDS)
        run_command("models", "pin", config_paths["pole"])
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    for path in config_paths.values():
        path.with_name("expected.json").write_text(json.dumps(describe_node(load_node_config(path))))


def describe_node(config):
    with open_reader(config.data_directory) as reader:
        checkpoint, sample_ids = reader.load_checkpoint(), reader.load_sample_ids()
    model, test = restore_model(config, checkpoint), samples.load_test_arrays()
    scores = {sensor: Predictor(config).predict(model, "beam", {sensor: test[sensor]}) for sensor in config.sensors}
    all_scores = Predictor(config).predict(model, "beam", {sensor: test[sensor] for sensor in config.sensors})
    return {
        "round": checkpoint.round,
        "records": sorted(checkpoint.records),
        "sample_ids": sample_ids,
        "accuracy": samples.compute_accuracy(all_scores, test),
        "first_scores": {sensor: values[:4].tolist() for sensor, values in scores.items()},
    }


def interrupt_deletion(config_path, sample_ids):
    sample_writer.DELETION_STEP_ROW_COUNT = 5
    with DiskStore(load_node_config(config_path)) as store:
        store.begin_deletion(SampleSelection(ids=sample_ids[samples.PENDING_ROWS]))


def describe_and_correct_nodes(directory, *options):
    for node_id in samples.NODE_IDS:
        node_directory = directory / "nodes" / node_id
        expected = describe_node(load_node_config(node_directory / "node.toml"))
        (node_directory / "expected.json").write_text(json.dumps(expected))
        if node_id in samples.CORRECTED_NODE_IDS:
            copy = shutil.copytree(node_directory, directory / "corrected" / node_id)
            correct_samples(copy, *options)
            interrupt_deletion(copy / "node.toml", expected["sample_ids"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        enroll_fleet(Path(name))
        train_fleet(Path(name))
        describe_and_correct_nodes(Path(name))
        with tempfile.TemporaryDirectory() as copy_name:
            change_fleet(shutil.copytree(name, Path(copy_name), dirs_exist_ok=True))
            shutil.move(Path(copy_name, "nodes"), Path(name, "changed"))
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for member in ("nodes", "corrected", "changed", "fleet.toml", "inventory.csv"):
                archive.add(Path(name, member), member, filter=filter_member)
