"""Probes of one node without peers, which would disturb the fleet's clients: a token, overload and wrong clocks."""

import contextlib
import secrets
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import tomli_w

from audit.clients import Target, load_configuration, send_request
from audit.fleet import COMMAND, ENVIRONMENT, PROCESS_TIMEOUT_SECONDS, Fleet, find_free_ports, wait_until
from audit.history import Record
from audit.http_probes import HttpProbe, create_cases
from audit.proxy import LOOPBACK_HOST
from audit.raw_http import send_segments

# Each error holds for one process. The last start, with a correct clock, follows rounds from the future.
CLOCK_ERRORS_SECONDS = (0, -5, -3600, 3600, 0)
OBSERVED_ROUNDS = 5
REQUESTS_PER_ROUND = 10


@contextlib.contextmanager
def start_isolated_node(
    fleet: Fleet, node_id: str, directory: Path, **overrides: str
) -> Iterator[tuple[Target, subprocess.Popen[bytes]]]:
    """Start the node in `directory` without peers on free ports, wait until it answers or exits, and finally kill it.

    `overrides` replace keys of its node.toml. Its output goes to a new node.log.
    """
    address = f"{LOOPBACK_HOST}:{find_free_ports(len(fleet.targets) + 1)[-1]}"
    node, _ = load_configuration(directory)
    node.update(listen_address=address, http_address=address, peers=[], **overrides)
    (directory / "node.toml").write_text(tomli_w.dumps(node))
    target = Target(node_id, directory, address, fleet.targets[node_id].source)
    with (
        (directory / "node.log").open("wb") as log_file,
        subprocess.Popen([COMMAND, "node", directory / "node.toml"], stderr=log_file, env=ENVIRONMENT) as process,
    ):
        try:
            wait_until(
                lambda: process.poll() is not None or send_request(target, "GET", "/v2/health/live")["status"] == 200,
                PROCESS_TIMEOUT_SECONDS,
            )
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
        starts.append({"error_seconds": error_seconds, "answers": answers})
    fleet.recorder.write_record("clock_steps", node=node_id, starts=starts)


def _poll_answers(target: Target, round_seconds: float) -> list[Record]:
    """Repeat one request for OBSERVED_ROUNDS. `elapsed_rounds` counts from the call."""
    message, answers, start_time = create_cases(target)[0].request.encode_plain(), [], time.time()
    while (elapsed_rounds := (time.time() - start_time) / round_seconds) < OBSERVED_ROUNDS:
        answers.append({"elapsed_rounds": elapsed_rounds, **send_segments(target.http_address, [message])[0]})
        time.sleep(round_seconds / REQUESTS_PER_ROUND)
    return answers
