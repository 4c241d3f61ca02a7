"""Concurrent prediction, status and ingest clients, which record each request and its reply."""

import http.client
import json
import random
import re
import threading
import time
import tomllib
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import tritonclient.http as triton
from tritonclient.utils import InferenceServerException

from audit.history import ENTRY_HASH_FIELDS, Record, Recorder
from audit.samples import (
    OUTPUT_NAMES,
    QUERY_ROW_COUNT,
    SampleSource,
    compute_signatures,
    encode_archive,
    extract_needles,
)
from audit.scoring import REQUEST_TIMEOUT_SECONDS, request_scores

RETRY_INTERVAL_SECONDS = 0.05
STATUS_REQUESTS_PER_ROUND = 5
TIMESTAMP_PATTERN = r"(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d,\d{3})"
START_LOG_PATTERN = re.compile(TIMESTAMP_PATTERN + r" .* started: durable round (\d+|None)")
BOOT_LOG_PATTERN = re.compile(TIMESTAMP_PATTERN + " .* boots, and sends nothing for one round")
RELOAD_LOG_PATTERN = re.compile(TIMESTAMP_PATTERN + " .* reloads its configuration")


@dataclass
class Target:
    """A node, as its clients see it. `pid` is None while it is down."""

    node_id: str
    directory: Path
    http_address: str
    source: SampleSource
    pid: int | None = None
    last_status: Record = field(default_factory=dict)
    first_entry_times: dict[tuple[str, str, str], float] = field(default_factory=dict)  # By sensor, field and hash.
    acknowledged_batches: list[int] = field(default_factory=list)
    server_kill_count: int = 0
    trainer_kill_count: int = 0

    def update_status(self, operation: Record) -> None:
        """Keep a status that succeeded, and the time at which the node first reported each entry."""
        for sensor, encoder in operation["reply"]["encoders"].items():
            for name in ENTRY_HASH_FIELDS:
                self.first_entry_times.setdefault((sensor, name, encoder[name]), operation["time"])
        self.last_status = operation

    @property
    def server_generation(self) -> tuple[int | None, int]:
        """Changes when the node's connections are reset."""
        return self.pid, self.server_kill_count

    @property
    def process_generation(self) -> tuple[int | None, int, int]:
        """Changes when any of the node's processes is replaced."""
        return *self.server_generation, self.trainer_kill_count


def load_configuration(node_directory: Path) -> tuple[Record, Record]:
    """Return the node.toml in `node_directory`, and its fleet definition."""
    node = tomllib.loads((node_directory / "node.toml").read_text())
    fleet = node["fleet"]
    return node, fleet if isinstance(fleet, dict) else tomllib.loads((node_directory / fleet).read_text())


def create_target(node_directory: Path, http_address: str, seed: int, is_labelled: bool) -> Target:
    node, fleet = load_configuration(node_directory)
    input_shapes = {sensor: fleet["encoders"][sensor]["input_shape"] for sensor in node["sensors"]}
    source = SampleSource(seed, node["id"], input_shapes, node["tasks"], node.get("beam_count", 32), is_labelled)
    return Target(node["id"], node_directory, http_address, source)


def record_fleet(recorder: Recorder, fleet: Record, targets: list[Target], mode: str) -> None:
    keys = ("epoch_unix_seconds", "round_seconds", "budget_bytes", "disagreement_threshold")
    recorder.write_record("fleet", mode=mode, seed=targets[0].source.seed, **{key: fleet[key] for key in keys})
    for target in targets:
        source = target.source
        recorder.write_record(
            "node",
            node=target.node_id,
            sensors=list(source.input_shapes),
            tasks=source.tasks,
            beam_count=source.beam_count,
            beam_labels=source.create_queries()["beam"].tolist(),
        )


def record_resumed_rounds(recorder: Recorder, target: Target) -> None:
    """Record the instant of each boot and reload, and the round that the node found on its disk, from its log."""
    log_text = (target.directory / "node.log").read_text()
    for timestamp in BOOT_LOG_PATTERN.findall(log_text):
        recorder.write_record("boot", node=target.node_id, time=_parse_timestamp(timestamp))
    for timestamp in RELOAD_LOG_PATTERN.findall(log_text):
        recorder.write_record("event", node=target.node_id, time=_parse_timestamp(timestamp), action="reload")
    for timestamp, round_text in START_LOG_PATTERN.findall(log_text):
        round_number = None if round_text == "None" else int(round_text)
        recorder.write_record("resume", node=target.node_id, time=_parse_timestamp(timestamp), round=round_number)


def _parse_timestamp(timestamp: str) -> float:
    return datetime.strptime(timestamp, "%Y-%m-%d %H:%M:%S,%f").timestamp()


def send_request(target: Target, method: str, path: str, body: bytes | None = None) -> Record:
    """Return the fields of the operation's record."""
    start_time = time.time()
    connection = http.client.HTTPConnection(target.http_address, timeout=REQUEST_TIMEOUT_SECONDS)
    try:
        connection.request(method, path, body)
        response = connection.getresponse()
        status, reply = response.status, json.loads(response.read())
    except (OSError, http.client.HTTPException, ValueError) as error:
        status, reply = None, {"error": repr(error)}
    finally:
        connection.close()
    return {"node": target.node_id, "time": start_time, "end_time": time.time(), "status": status, "reply": reply}


class PredictionClient:
    """One tritonclient connection. Only the thread that creates it may use it."""

    def __init__(self, target: Target, recorder: Recorder) -> None:
        self._target, self._recorder = target, recorder
        self._queries = target.source.create_queries()
        self._client: triton.InferenceServerClient | None = None
        self._connected_generation = target.server_generation

    def request_prediction(self, task: str, sensors: list[str], nan_sensors: list[str], rows: list[int]) -> None:
        """Send the query `rows` of `sensors`, and NaN readings of `nan_sensors`."""
        inputs = []
        for sensor in sensors + nan_sensors:
            readings = self._queries[sensor][rows] * np.float32(np.nan if sensor in nan_sensors else 1)
            inputs.append(triton.InferInput(sensor, list(readings.shape), "FP32").set_data_from_numpy(readings))
        request = {"time": time.time(), "task": task, "sensors": sensors, "nan_sensors": nan_sensors, "rows": rows}
        try:
            status, reply = 200, _summarize_result(self._get_client().infer(task, inputs), task)
        except InferenceServerException as error:
            status, reply = int(error.status() or 0) or None, {"error": error.message()}
        except (OSError, http.client.HTTPException) as error:
            status, reply = None, {"error": repr(error)}
            self.close_connection()
        self._recorder.write_record(
            "predict", node=self._target.node_id, end_time=time.time(), status=status, reply=reply, **request
        )

    def close_connection(self) -> None:
        if self._client is not None:
            self._client.close()
            self._client = None

    def _get_client(self) -> triton.InferenceServerClient:
        if self._client is None or self._connected_generation != self._target.server_generation:
            self.close_connection()
            self._connected_generation = self._target.server_generation
            self._client = triton.InferenceServerClient(
                self._target.http_address,
                connection_timeout=REQUEST_TIMEOUT_SECONDS,
                network_timeout=REQUEST_TIMEOUT_SECONDS,
            )
        return self._client


def _summarize_result(result: triton.InferResult, task: str) -> Record:
    response, outputs = result.get_response(), result.as_numpy(OUTPUT_NAMES[task])
    return {
        "round": int(response["model_version"]),
        "encoders_in_sync": response["parameters"]["encoders_in_sync"],
        "shape": list(outputs.shape),
        "range": [float(outputs.min()), float(outputs.max())],
        "picks": outputs.argmax(axis=1).tolist(),
        "signatures": compute_signatures(outputs),
    }


class Workload:
    """Runs all clients. The load of the node at index i of `targets` is proportional to 1 / (i + 1)^1.5."""

    def __init__(self, targets: list[Target], recorder: Recorder, round_seconds: float) -> None:
        self._recorder, self._round_seconds = recorder, round_seconds
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=6 * len(targets))
        self._futures: list[Future[None]] = []
        for target_index, target in enumerate(targets):
            load_factor = (target_index + 1) ** -1.5
            self._start_client(self._poll_status, target)
            self._start_client(self._ingest_samples, target, (0.5 + 4 * load_factor) / round_seconds)
            if target.source.is_labelled:
                self._start_client(self._score_answers, target)
            for client_index in range(3 if target_index == 0 else 1):
                self._start_client(self._predict_randomly, target, 0.5 + 15 * load_factor, client_index)

    def stop_clients(self) -> None:
        """Stop the load, send every acknowledged batch once more, and raise any exception of a client thread."""
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def _start_client(self, function: Callable[..., None], *arguments: Any) -> None:
        self._futures.append(self._executor.submit(function, *arguments))

    def _poll_status(self, target: Target) -> None:
        """Also request all query rows once per reported round, as the reference for that round's other replies."""
        client, queried_round = PredictionClient(target, self._recorder), None
        while not self._stop_event.wait(self._round_seconds / STATUS_REQUESTS_PER_ROUND):
            operation = send_request(target, "GET", "/v1/status")
            self._recorder.write_record("status", **operation)
            if operation["status"] == 200:
                target.update_status(operation)
                if operation["reply"]["round"] != queried_round:
                    queried_round = operation["reply"]["round"]
                    for task in target.source.tasks:
                        client.request_prediction(task, list(target.source.input_shapes), [], [*range(QUERY_ROW_COUNT)])
        client.close_connection()

    def _score_answers(self, target: Target) -> None:
        """Score each round that the node reports. After a refusal, retry until the node gives its first answer."""
        test_set, scored_round = target.source.create_test_set(), -1
        while not self._stop_event.wait(self._round_seconds / STATUS_REQUESTS_PER_ROUND):
            if target.pid is not None and target.last_status.get("reply", {}).get("round") != scored_round:
                operation = request_scores(target.http_address, target.source, test_set)
                self._recorder.write_record("score", **operation)
                scored_round = operation["reply"].get("round", -1)

    def _predict_randomly(self, target: Target, rate_hz: float, client_index: int) -> None:
        client = PredictionClient(target, self._recorder)
        generator = random.Random(f"{target.source.seed}/{target.node_id}/predict/{client_index}")
        all_sensors = list(target.source.input_shapes)
        while not self._stop_event.wait(generator.expovariate(rate_hz)):
            sensors = sorted(generator.sample(all_sensors, generator.randint(1, len(all_sensors))))
            nan_sensors = [sensor for sensor in all_sensors if sensor not in sensors and generator.random() < 0.3]
            rows = generator.sample(range(QUERY_ROW_COUNT), generator.choice([1, 1, 1, 2, 8, 24]))
            client.request_prediction(generator.choice(target.source.tasks), sensors, nan_sensors, rows)
        client.close_connection()

    def _ingest_samples(self, target: Target, rate_hz: float) -> None:
        """Retry each batch until it is acknowledged. After each restart, and at the end, send all earlier ones again.

        The reply to a repeated batch tells whether the node still has it; after a wipe, it supplies the batch again.
        """
        generator = random.Random(f"{target.source.seed}/{target.node_id}/ingest")
        next_batch_index = 1 + self._recorder.file_index * 1_000_000
        pending_batches: deque[int] = deque()
        verified_pid, due_time = None, 0.0
        while not self._stop_event.wait(0 if pending_batches else RETRY_INTERVAL_SECONDS):
            if target.pid is not None and target.pid != verified_pid:
                verified_pid = target.pid
                pending_batches = deque(dict.fromkeys([*target.acknowledged_batches, *pending_batches]))
            if not pending_batches and time.time() >= due_time:
                pending_batches.append(next_batch_index)
                next_batch_index, due_time = next_batch_index + 1, time.time() + generator.expovariate(rate_hz)
            if pending_batches and self._post_batch(target, pending_batches[0], is_final=False):
                pending_batches.popleft()
        deadline = time.time() + 20 + 3 * self._round_seconds
        for batch_index in list(target.acknowledged_batches):
            while not self._post_batch(target, batch_index, is_final=True) and time.time() < deadline:
                pass

    def _post_batch(self, target: Target, batch_index: int, is_final: bool) -> bool:
        """Return whether the node acknowledged the batch; otherwise wait for the retry interval first."""
        batch = target.source.create_batch(batch_index)
        operation = send_request(target, "POST", "/v1/samples", encode_archive(batch))
        self._recorder.write_record(
            "ingest", batch=batch_index, row_count=len(batch["id"]), is_final=is_final, **operation
        )
        if operation["status"] != 200:
            time.sleep(RETRY_INTERVAL_SECONDS)
            return False
        if batch_index not in target.acknowledged_batches:
            register_batch(self._recorder, target, batch_index)
        return True


def register_batch(recorder: Recorder, target: Target, batch_index: int) -> None:
    """Note an acknowledged batch, and record the byte strings of its readings for the payload search."""
    target.acknowledged_batches.append(batch_index)
    batch = target.source.create_batch(batch_index)
    needles = [needle for sensor in target.source.input_shapes for needle in extract_needles(batch[sensor])]
    recorder.write_record("secret", node=target.node_id, name=f"batch {batch_index}", needles=needles)
