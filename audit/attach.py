"""Records a history against the local nodes of a running `sheafmesh cluster`, which applies the faults."""

import json
import math
import random
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from audit.clients import Target, Workload, create_target, load_configuration, record_fleet, record_resumed_rounds
from audit.fleet import wait_until
from audit.history import Recorder, load_history

START_TIMEOUT_SECONDS = 600
POLL_INTERVAL_SECONDS = 0.05
AGREEMENT_WINDOW_ROUNDS = 10
EXITED_STATUSES = (psutil.STATUS_DEAD, psutil.STATUS_ZOMBIE)


def attach_to_cluster(cluster_directory: Path, output_directory: Path, seed: int, last_round: int) -> None:
    """Run the clients until `last_round`. Batches from earlier histories in `output_directory` are verified too."""
    nodes_path = cluster_directory / "nodes.json"
    if not wait_until(lambda: has_running_node(nodes_path), START_TIMEOUT_SECONDS):
        raise TimeoutError(f"{nodes_path} listed no running node within {START_TIMEOUT_SECONDS} s")
    targets = [
        create_target(Path(node["data_directory"]).parent, urlsplit(node["url"]).netloc, seed, is_labelled=False)
        for node in json.loads(nodes_path.read_text())
    ]
    random.Random(seed).shuffle(targets)
    earlier_history = load_history([output_directory])
    recorder = Recorder(output_directory)
    _, fleet = load_configuration(targets[0].directory)
    record_fleet(recorder, fleet, targets, mode="attach")
    for target in targets:
        batches = (record["batch"] for record in earlier_history.get_replies("ingest", target.node_id))
        target.acknowledged_batches = list(dict.fromkeys(batches))
    end_time = fleet["epoch_unix_seconds"] + last_round * fleet["round_seconds"]
    window_start_time = end_time - AGREEMENT_WINDOW_ROUNDS * fleet["round_seconds"]
    recorder.write_record("heal", time=window_start_time, name="last rounds", deadline=end_time)
    workload = Workload(targets, recorder, fleet["round_seconds"])
    try:
        _watch_processes(nodes_path, targets, recorder, end_time)
    finally:
        for target in targets:
            recorder.write_record("event", node=target.node_id, action="detach")
        workload.stop_clients()
        for target in targets:
            record_resumed_rounds(recorder, target)
        recorder.sync_file()


def has_running_node(nodes_path: Path) -> bool:
    """After a power loss, `nodes_path` lists dead processes until `cluster --resume` removes and rewrites it."""
    try:
        return any(_get_process_status(pid) not in EXITED_STATUSES for pid in _read_pids(nodes_path).values())
    except FileNotFoundError:
        return False


def _read_pids(nodes_path: Path) -> dict[str, int | None]:
    return {node["id"]: node["pid"] for node in json.loads(nodes_path.read_text())}


def _get_process_status(pid: int | None) -> str:
    try:
        return psutil.Process(pid).status() if pid else psutil.STATUS_DEAD
    except psutil.NoSuchProcess:
        return psutil.STATUS_DEAD


def _watch_processes(nodes_path: Path, targets: list[Target], recorder: Recorder, end_time: float) -> None:
    """Record starts, stops and pauses. A fault is dated one polling interval before the last poll that missed it."""
    paused_ids: set[str] = set()
    event_times: dict[str, float] = defaultdict(float)

    def record_event(node_id: str, action: str, event_time: float) -> None:
        event_times[node_id] = max(event_time, math.nextafter(event_times[node_id], math.inf))  # Keeps the order.
        recorder.write_record("event", time=event_times[node_id], node=node_id, action=action)

    previous_poll_time = sync_time = time.time()
    while (poll_time := time.time()) < end_time:
        pids, fault_time = _read_pids(nodes_path), previous_poll_time - POLL_INTERVAL_SECONDS
        for target in targets:
            node_id, status = target.node_id, _get_process_status(pids[target.node_id])
            pid = None if status in EXITED_STATUSES else pids[node_id]
            if pid != target.pid:
                if target.pid is not None:
                    record_event(node_id, "stop", fault_time)
                if pid is not None:
                    record_event(node_id, "start", poll_time)
                target.pid = pid
                paused_ids.discard(node_id)
            if status == psutil.STATUS_STOPPED and node_id not in paused_ids:
                record_event(node_id, "pause", fault_time)
                paused_ids.add(node_id)
            elif status != psutil.STATUS_STOPPED and node_id in paused_ids:
                record_event(node_id, "resume", poll_time)
                paused_ids.remove(node_id)
        if poll_time > sync_time + 1:
            recorder.sync_file()
            sync_time = poll_time
        previous_poll_time = poll_time
        time.sleep(POLL_INTERVAL_SECONDS)
