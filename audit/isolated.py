"""Probes of one node without peers, which would disturb the fleet's clients: a token, overload and wrong clocks."""

import contextlib
import json
import secrets
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import tomli_w

from audit.clients import Target, load_configuration, send_request
from audit.fleet import (
    COMMAND,
    ENVIRONMENT,
    PROCESS_TIMEOUT_SECONDS,
    Fleet,
    find_free_ports,
    wait_for_start,
    wait_until,
)
from audit.history import Record
from audit.http_probes import HttpProbe, create_cases
from audit.proxy import LOOPBACK_HOST
from audit.raw_http import send_segments
from audit.samples import INITIAL_BATCH_INDEX, encode_archive

# Each error holds for one process. The last start, with a correct clock, follows rounds from the future.
CLOCK_ERRORS_SECONDS = (0, -5, -3600, 3600, 0)
OBSERVED_ROUNDS = 5
REQUESTS_PER_ROUND = 10


@contextlib.contextmanager
def start_isolated_node(
    fleet: Fleet, node_id: str, directory: Path, command_prefix: Sequence[str] = (), **overrides: object
) -> Iterator[tuple[Target, subprocess.Popen[bytes]]]:
    """Start the node in `directory` without peers on free ports, wait until it answers or exits, and finally kill it.

    `overrides` replace keys of its node.toml. Its output goes to a new node.log.
    """
    address = f"{LOOPBACK_HOST}:{find_free_ports(len(fleet.targets) + 1)[-1]}"
    node, _ = load_configuration(directory)
    node |= {"listen_address": address, "http_address": address, "peers": []} | overrides
    (directory / "node.toml").write_text(tomli_w.dumps(node))
    target = Target(node_id, directory, address, fleet.targets[node_id].source)
    arguments = [*command_prefix, *COMMAND, "node", directory / "node.toml"]
    with (
        (directory / "node.log").open("wb") as log_file,
        subprocess.Popen(arguments, stderr=log_file, env=ENVIRONMENT) as process,
    ):
        try:
            wait_for_start(target, process)
            yield target, process
        finally:
            process.kill()


def probe_http_with_token(fleet: Fleet, node_id: str) -> None:
    """Send all HTTP probes to a copy of the stopped node `node_id` that requires a token."""
    directory, token = fleet.copy_node(node_id, "token"), secrets.token_hex(16)
    (directory / "http.token").touch(mode=0o600)
    (directory / "http.token").write_text(token)
    with start_isolated_node(fleet, node_id, directory, token_file="http.token") as (target, _):
        wait_until(lambda: send_request(target, "GET", "/v2/health/ready")["status"] == 200, PROCESS_TIMEOUT_SECONDS)
        probe = HttpProbe(fleet.recorder, target, token)
        probe.send_bad_tokens()
        probe.send_burst()
        probe.send_all_framings()
        probe.send_pipelines()


def probe_wrong_clocks(fleet: Fleet, node_id: str) -> None:
    """Restart a copy of the stopped node `node_id` with each of CLOCK_ERRORS_SECONDS, and record its answers.

    A node reads its wall clock only at boot, as the time since the epoch. So an earlier epoch equals a clock ahead.
    """
    directory, starts = fleet.copy_node(node_id, "clock"), []
    for error_seconds in CLOCK_ERRORS_SECONDS:
        epoch_seconds = fleet.definition["epoch_unix_seconds"] - error_seconds
        (directory / "fleet.toml").write_text(tomli_w.dumps(fleet.definition | {"epoch_unix_seconds": epoch_seconds}))
        with start_isolated_node(fleet, node_id, directory) as (target, process):
            answers = [] if process.poll() is not None else _poll_answers(target, fleet.round_seconds)
        starts.append({"name": f"a clock error of {error_seconds} s", "answers": answers})
    fleet.recorder.write_record("clock_steps", node=node_id, starts=starts)


def observe_start(target: Target, round_seconds: float) -> Record:
    """Return a started node's answers, its best beams for all query rows, and the reply to its first batch.

    The query holds the sensors that the node has both now and in the fleet. The batch is sent if it has all of those.
    """
    status = send_request(target, "GET", "/v1/status")
    if status["status"] != 200:
        return {"answers": []}
    source, queries = target.source, target.source.create_queries()
    start = {"answers": _poll_answers(target, round_seconds), "sample_count": status["reply"]["sample_count"]}
    inputs = [
        {"name": name, "shape": queries[name].shape, "datatype": "FP32", "data": queries[name].ravel().tolist()}
        for name in source.input_shapes
        if name in status["reply"]["sensors"]
    ]
    prediction = send_request(target, "POST", "/v2/models/beam/infer", json.dumps({"inputs": inputs}).encode())
    if prediction["status"] == 200:
        output = prediction["reply"]["outputs"][0]
        start["picks"] = np.reshape(output["data"], output["shape"]).argmax(axis=1).tolist()
    if len(inputs) == len(source.input_shapes):
        archive = encode_archive(source.create_batch(INITIAL_BATCH_INDEX))
        start["ingest"] = send_request(target, "POST", "/v1/samples", archive)
    return start


def _poll_answers(target: Target, round_seconds: float) -> list[Record]:
    """Repeat one request for OBSERVED_ROUNDS. `elapsed_rounds` counts from the call."""
    message, answers, start_time = create_cases(target)[0].request.encode_plain(), [], time.time()
    while (elapsed_rounds := (time.time() - start_time) / round_seconds) < OBSERVED_ROUNDS:
        try:
            response = send_segments(target.http_address, [message])[0]
        except ConnectionError as error:  # The node has exited.
            response = {"status": None, "reply": {"error": repr(error)}}
        answers.append({"elapsed_rounds": elapsed_rounds, **response})
        time.sleep(round_seconds / REQUESTS_PER_ROUND)
    return answers
