"""Archives a fleet that a manifest has changed, from release 0.5.1 on: python create_published_fleet.py ARCHIVE.tar.xz

`operator/` is the fleet directory, and `nodes/` has the installed nodes, of which `bus` was killed. They have applied
a manifest that changes the fleet's budget and a key of `pole`. `backup/` is a backup of the running `roof`, and
`corrected/` is as in `create_fleet.py`. `changed/` has `operator/` and `nodes/` in an open canary of a one-unit radar
encoder on `roof` and `pole`, with `pole` pinned. The archive holds no keys: the authority's seed is 32 zero bytes.
Release 0.5.0 ran this script without `--installed`.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import samples
import tomli_w
from correct_fleet import COMMAND, filter_member, run_command
from create_fleet import ROLLOUT_SECONDS, TRAINING_SECONDS, describe_and_correct_nodes, describe_node, enroll_fleet
from msgspec.structs import replace

from sheafmesh.config import load_node_config
from sheafmesh.runtime.client import NodeRequestError, create_client


def get_config_path(directory, node_id):
    return directory / "nodes" / node_id / "node.toml"


@contextmanager
def edit_table(path):
    table = tomllib.loads(path.read_text())
    yield table
    path.write_text(tomli_w.dumps(table))


def wait_until_ready(directory):
    for node_id in samples.NODE_IDS:
        client = create_client(load_node_config(get_config_path(directory, node_id)))
        while True:
            try:
                if client.get_status()["is_ready"]:
                    break
            except NodeRequestError as error:
                print(error)
            time.sleep(1)


@contextmanager
def run_nodes(directory):
    paths = {node_id: get_config_path(directory, node_id) for node_id in samples.NODE_IDS}
    processes = {node_id: subprocess.Popen([*COMMAND, "node", path]) for node_id, path in paths.items()}
    try:
        wait_until_ready(directory)
        yield processes
    finally:
        for process in processes.values():
            process.terminate()
        for process in processes.values():
            process.wait()


def install_fleet(directory):
    operator = directory / "operator"
    enroll_fleet(operator)
    header, *rows = (operator / "inventory.csv").read_text().splitlines()
    rows = [f"{row},{'' if row.startswith('bus') else 'test'}" for row in rows]
    (operator / "inventory.csv").write_text("\n".join([f"{header},group", *rows]))
    run_command("enroll", operator, operator / "inventory.csv")
    shutil.copytree(operator / "nodes", directory / "nodes")
    for node_id in samples.NODE_IDS:
        np.savez(directory / "samples.npz", **samples.load_node_arrays(node_id))
        run_command("ingest", get_config_path(directory, node_id), directory / "samples.npz")


def train_fleet(directory):
    operator = directory / "operator"
    with run_nodes(directory) as processes:
        with edit_table(operator / "fleet.toml") as fleet:
            fleet["budget_bytes"] = 70_000
        with edit_table(get_config_path(operator, "pole")) as node:
            node["is_mobile"] = True
        run_command("publish", operator, "--via", get_config_path(directory, "roof"))
        time.sleep(TRAINING_SECONDS)
        run_command("backup", get_config_path(directory, "roof"), "--output", directory / "backup" / "data")
        time.sleep(5)
        processes["bus"].kill()
    config = replace(
        load_node_config(get_config_path(directory, "roof")), data_directory=str(directory / "backup/data")
    )
    (directory / "backup" / "expected.json").write_text(json.dumps(describe_node(config)))


def open_canary(directory):
    operator = directory / "operator"
    with run_nodes(directory):
        with edit_table(operator / "fleet.toml") as fleet:
            fleet["encoders"]["radar"]["arguments"] = {"hidden_sizes": [1]}
        run_command("publish", operator, "--via", get_config_path(directory, "roof"), "--group=test")
        time.sleep(ROLLOUT_SECONDS)
        run_command("models", "pin", get_config_path(directory, "pole"))
    for node_id in samples.NODE_IDS:
        path = get_config_path(directory, node_id)
        path.with_name("expected.json").write_text(json.dumps(describe_node(load_node_config(path))))


def filter_keys(member):
    return None if Path(member.name).name == "authority.key" else filter_member(member)


with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    install_fleet(root)
    train_fleet(root)
    describe_and_correct_nodes(root, "--installed")
    for member in ("operator", "nodes"):
        shutil.copytree(root / member, root / "changed" / member)
    open_canary(root / "changed")
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for member in ("operator", "nodes", "backup", "corrected", "changed"):
            archive.add(root / member, member, filter=filter_keys)
