"""Input that a node must refuse: bad requests, bad datagrams, damaged databases and a second process."""

import json
import random
import shutil
import time
from pathlib import Path

import numpy as np

from audit.clients import Target, send_request
from audit.fleet import Fleet
from audit.history import Recorder
from audit.isolated import start_isolated_node
from audit.proxy import Link
from audit.samples import INITIAL_BATCH_INDEX, encode_archive

UNSENT_BATCH_INDEX = -1
INTRODUCTION_FLAG = 1  # In the second byte of a datagram.
DAMAGE_KINDS = ("flip_bit", "truncate", "remove_database", "remove_log")


def send_bad_requests(recorder: Recorder, target: Target) -> None:
    """Each bad batch also holds valid new rows, so `sample_count` exposes a half-applied request."""
    source = target.source
    sensor, task = min(source.input_shapes, key=lambda name: np.prod(source.input_shapes[name])), source.tasks[0]
    shape = source.input_shapes[sensor]
    stored, new = source.create_batch(target.acknowledged_batches[0]), source.create_batch(UNSENT_BATCH_INDEX)

    def encode_request(name: str, row_count: int, value: float, row_shape: list[int] = shape) -> bytes:
        data = [value] * (row_count * int(np.prod(row_shape)))
        tensor = {"name": name, "shape": [row_count, *row_shape], "datatype": "FP32", "data": data}
        return json.dumps({"inputs": [tensor]}).encode()

    def encode_batch(**last_row: object) -> bytes:
        arrays = {name: np.concatenate([new[name], stored[name][:1]]) for name in new}
        for name, value in last_row.items():
            arrays[name][-1] = value
        return encode_archive(arrays)

    infer_path = f"/v2/models/{task}/infer"
    cases = [
        ("unknown model", "/v2/models/weather/infer", encode_request(sensor, 1, 0), 404, "weather"),
        ("other version", f"/v2/models/{task}/versions/999999/infer", encode_request(sensor, 1, 0), 404, "999999"),
        ("unknown sensor", infer_path, encode_request("sonar", 1, 0), 400, "sonar"),
        ("wrong shape", infer_path, encode_request(sensor, 1, 0, [7]), 400, sensor),
        ("infinite reading", infer_path, encode_request(sensor, 1, float("inf")), 400, sensor),
        ("no input", infer_path, b'{"inputs": []}', 400, ""),
        ("malformed JSON", infer_path, b'{"inputs": [', 400, ""),
        ("4,097 rows", infer_path, encode_request(sensor, 4097, 0), 413, ""),
        ("reused id", "/v1/samples", encode_batch(**{sensor: 0.5}), 409, str(stored["id"][0])),
        ("label out of range", "/v1/samples", encode_batch(id="bad", **{task: 999}), 400, "999"),
        ("truncated archive", "/v1/samples", encode_archive(new)[:-30], 400, ""),
    ]
    for name, path, body, expected_status, expected_text in cases:
        operation = send_request(target, "POST", path, body)
        recorder.write_record(
            "bad_request", name=name, expected_status=expected_status, expected_text=expected_text, **operation
        )


def inject_datagrams(fleet: Fleet, link: Link, name: str, datagrams: list[bytes], hello_count: int = 0) -> None:
    """Deliver `datagrams` on `link`, and record the receiver's refusal counters before and after.

    `hello_count` of them are replayed hellos, which a node need not count.
    """
    target = fleet.targets[link[1]]
    before = send_request(target, "GET", "/v1/status")["reply"].get("refusals", {})
    for data in datagrams:
        fleet.proxy.deliver_datagram(link, data)
        time.sleep(0.005)
    time.sleep(fleet.round_seconds / 2)
    after = send_request(target, "GET", "/v1/status")["reply"].get("refusals", {})
    fleet.recorder.write_record(
        "injection", node=link[1], name=name, datagram_count=len(datagrams) - hello_count, before=before, after=after
    )


def inject_bad_datagrams(fleet: Fleet, link: Link, generator: random.Random) -> None:
    delivered = fleet.proxy.get_captured_datagrams(link, is_delivered=True, after=0, before=time.time())
    recent = delivered[-40:]
    reflected = fleet.proxy.get_captured_datagrams(link[::-1], is_delivered=True, after=0, before=time.time())
    inject_datagrams(fleet, link, "recent replay", recent)
    oldest = delivered[:40]
    inject_datagrams(fleet, link, "old replay", oldest, sum(data[1] & INTRODUCTION_FLAG for data in oldest))
    inject_datagrams(fleet, link, "reflected", reflected[-40:])
    inject_datagrams(fleet, link, "truncated", [data[: generator.randrange(1, len(data))] for data in recent])
    inject_datagrams(fleet, link, "garbage", [generator.randbytes(generator.randint(1, 2000)) for _ in recent])


def flip_bit(data: bytes, bit_index: int) -> bytes:
    return (int.from_bytes(data, "little") ^ (1 << bit_index)).to_bytes(len(data), "little")


def start_on_damaged_copy(fleet: Fleet, node_id: str, damage_kind: str) -> None:
    """Start a node on a damaged copy of the directory of `node_id`, which has just been killed."""
    directory = fleet.copy_node(node_id, damage_kind)
    database_path, log_path = directory / "data/node.sqlite", directory / "data/node.sqlite-wal"
    if damage_kind == "flip_bit":
        source = fleet.targets[node_id].source
        readings = source.create_batch(INITIAL_BATCH_INDEX)[next(iter(source.input_shapes))]
        for path in (database_path, log_path):
            content = path.read_bytes()
            for needle in (reading.tobytes()[:16] for reading in readings[:3]):
                content = content.replace(needle, flip_bit(needle, 0))
            path.write_bytes(content)
    elif damage_kind == "truncate":
        database_path.write_bytes(b"")
    else:
        (database_path if damage_kind == "remove_database" else log_path).unlink()
    attempt_start(fleet, node_id, damage_kind, directory, "corrupt")


def start_second_process(fleet: Fleet, node_id: str) -> None:
    directory = fleet.directory / "copies" / "second_process"
    shutil.copytree(fleet.targets[node_id].directory, directory, ignore=shutil.ignore_patterns("data"))
    data_directory = str(fleet.get_data_directory(node_id))
    attempt_start(fleet, node_id, "second_process", directory, "is in use", data_directory=data_directory)


def attempt_start(
    fleet: Fleet, node_id: str, name: str, directory: Path, expected_text: str, **overrides: object
) -> None:
    """Start a node without peers on free ports, and record whether it exits before it answers."""
    with start_isolated_node(fleet, node_id, directory, **overrides) as (_, process):
        exit_status = process.poll()
    output = (directory / "node.log").read_text()
    fleet.recorder.write_record(
        "bad_start", node=node_id, name=name, exit_status=exit_status, output=output, expected_text=expected_text
    )
