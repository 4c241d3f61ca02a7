"""Restarts copies of stopped nodes with other sensors, tasks and encoder definitions."""

import contextlib
import shutil
import time
from pathlib import Path

import safetensors.numpy
import tomli_w

from audit.clients import load_configuration, send_request
from audit.exports import load_encoder_weights
from audit.fleet import Fleet, find_free_ports
from audit.history import Record
from audit.isolated import OBSERVED_ROUNDS, observe_start, start_isolated_node
from audit.proxy import LOOPBACK_HOST

# The (sensors, tasks) of consecutive starts. Each keeps the sensor and the task of the polled request.
CONFIGURATIONS = {
    "west-roof": [(["position"], ["beam"]), (["radar", "position", "camera"], ["beam", "blockage"])],
    "west-pole": [(["position", "camera"], ["beam", "blockage"]), (["camera"], ["beam"])],
}
PAIR_IDS = ("west-roof", "west-pole")
CHANGED_SENSOR = "camera"  # The first sensor of both nodes in PAIR_IDS.
FIRST_WEIGHTS = {"pretrained_weights": "first.safetensors", "pretrained_modules": [""]}
# Each differs from FIRST_WEIGHTS, but in no tensor's shape.
OTHER_ENCODERS = {
    "other weights": {"pretrained_weights": "second.safetensors", "pretrained_modules": [""]},
    "other arguments": FIRST_WEIGHTS | {"arguments": {"pool_size": 1}},
}


def probe_sensor_changes(fleet: Fleet) -> None:
    for node_id, configurations in CONFIGURATIONS.items():
        directory, starts = fleet.copy_node(node_id, "sensors"), []
        for sensors, tasks in configurations:
            with start_isolated_node(fleet, node_id, directory, sensors=sensors, tasks=tasks) as (target, _):
                starts.append({"name": "+".join(sensors + tasks), **observe_start(target, fleet.round_seconds)})
        fleet.recorder.write_record("sensor_changes", node=node_id, starts=starts)


def probe_model_changes(fleet: Fleet, export_path: Path) -> None:
    """Link two empty nodes with equal and with unequal encoders.

    `export_path` is a model of PAIR_IDS[0], whose encoder serves as the pretrained weights.
    """
    directories = [fleet.copy_node(node_id, "models") for node_id in PAIR_IDS]
    weights = load_encoder_weights(export_path, sensor_index=0)
    for directory in directories:
        shutil.rmtree(directory / "data")
        safetensors.numpy.save_file(weights, directory / "first.safetensors")
        safetensors.numpy.save_file({name: -array for name, array in weights.items()}, directory / "second.safetensors")
        _set_encoder(fleet, directory, FIRST_WEIGHTS)
    _observe_pair(fleet, directories, "equal encoders", is_equal=True)
    for name, fields in OTHER_ENCODERS.items():
        _set_encoder(fleet, directories[1], fields)
        shutil.rmtree(directories[1] / "data")
        _observe_pair(fleet, directories, name, is_equal=False)


def _set_encoder(fleet: Fleet, directory: Path, fields: Record) -> None:
    _, definition = load_configuration(directory)
    definition["encoders"][CHANGED_SENSOR] = fleet.definition["encoders"][CHANGED_SENSOR] | fields
    (directory / "fleet.toml").write_text(tomli_w.dumps(definition))


def _observe_pair(fleet: Fleet, directories: list[Path], name: str, is_equal: bool) -> None:
    """Run the nodes of PAIR_IDS as each other's peers for OBSERVED_ROUNDS, and record their statuses."""
    peers = [
        {"id": node_id, "address": f"{LOOPBACK_HOST}:{port}"}
        for node_id, port in zip(PAIR_IDS, find_free_ports(len(PAIR_IDS)), strict=True)
    ]
    with contextlib.ExitStack() as nodes:
        targets = []
        for directory, node, peer in zip(directories, peers, peers[::-1], strict=True):
            overrides = {"listen_address": node["address"], "peers": [peer]}
            targets.append(nodes.enter_context(start_isolated_node(fleet, node["id"], directory, **overrides))[0])
        time.sleep(OBSERVED_ROUNDS * fleet.round_seconds)
        for target in targets:
            operation = send_request(target, "GET", "/v1/status")
            fleet.recorder.write_record("pairing", name=name, is_equal=is_equal, **operation)
