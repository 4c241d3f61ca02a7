"""A node process of either release, and a client that keeps it under load and records what it answers."""

import itertools
import math
import os
import subprocess
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from sheafmesh.config import load_node_config
from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.tasks import SCORE_METRIC, get_tasks
from sheafmesh.testbed.scenes import INPUT_SHAPES, SiteParameters, render_samples

TASKS = ("beam", "blockage")
TEST_ROW_COUNT = 2_000
REQUEST_INTERVAL_SECONDS = 0.25
INGEST_INTERVAL_REQUESTS = 120
SCORE_INTERVAL_REQUESTS = 20
START_TIMEOUT_SECONDS = 120


@dataclass
class Node:
    """Times are monotonic seconds. A restart lasts from SIGTERM until the node reports that it is ready."""

    id: str
    directory: Path
    port: int
    http_port: int
    sensors: list[str]
    site: SiteParameters
    rng: np.random.Generator
    sample_ids: set[str] = field(default_factory=set)
    restarts: list[list[float]] = field(default_factory=list)
    failures: list[tuple[float, float, str]] = field(default_factory=list)
    scores: list[tuple[float, float]] = field(default_factory=list)
    request_count: int = 0
    process: subprocess.Popen | None = None

    def __post_init__(self):
        self.client = NodeClient(f"127.0.0.1:{self.http_port}")
        self.config_path = self.directory / "node.toml"
        self._running_sensors = list(self.sensors)
        self._test = render_samples(self.site, INPUT_SHAPES, TASKS, TEST_ROW_COUNT, self.rng)
        self._sample_numbers = itertools.count()

    def start_process(self, command):
        environment = os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        with (self.directory / "node.log").open("a") as log:
            self.process = subprocess.Popen([*command, "node", self.config_path], stderr=log, env=environment)
        self._running_sensors = list(self.sensors)

    def stop_process(self):
        self.restarts.append([time.monotonic(), math.inf])
        self.process.terminate()
        self.process.wait()

    def wait_for_status(self, condition):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline and self.process.poll() is None:
            try:
                if condition(self.client.get_status()):
                    return
            except NodeRequestError:
                pass
            time.sleep(0.1)
        raise RuntimeError(f"node {self.id} exited or timed out; see {self.directory / 'node.log'}")

    def restart_process(self, command):
        self.stop_process()
        self.start_process(command)
        self.wait_for_status(lambda status: status["is_ready"])
        self.restarts[-1][1] = time.monotonic()

    def add_samples(self, row_count, is_mislabelled=False):
        """Return the ids of new samples, once the node has acknowledged them."""
        batch = render_samples(self.site, self._running_sensors, TASKS, row_count, self.rng)
        labels = {name: self.rng.permutation(rows) if is_mislabelled else rows for name, rows in batch.labels.items()}
        sample_ids = [f"sample-{next(self._sample_numbers)}" for _ in range(row_count)]
        self.client.ingest({"id": sample_ids, **batch.inputs, **labels})
        self.sample_ids.update(sample_ids)
        return sample_ids

    def run_load(self, stop_event: threading.Event):
        """Predict, ingest and score until `stop_event` is set."""
        tasks = get_tasks(load_node_config(self.config_path))
        for index in itertools.count(int(self.rng.integers(INGEST_INTERVAL_REQUESTS))):
            if stop_event.wait(REQUEST_INTERVAL_SECONDS):
                return
            start_time, self.request_count = time.monotonic(), self.request_count + 1
            inputs = {sensor: self._test.inputs[sensor] for sensor in self._running_sensors}
            try:
                if index % SCORE_INTERVAL_REQUESTS == 0:
                    metrics = [
                        task.compute_metrics(self.client.predict(name, inputs)[1], self._test.labels[name])
                        for name, task in tasks.items()
                    ]
                    task_scores = [float(item[SCORE_METRIC]) for item in metrics]
                    self.scores.append((start_time, float(np.mean(task_scores))))
                    with (self.directory / "scores.log").open("a") as log:
                        print(time.strftime("%X"), len(self.sample_ids), *np.round(task_scores, 1), file=log)
                elif index % INGEST_INTERVAL_REQUESTS == 1:
                    self.add_samples(1)
                else:
                    self.client.predict(TASKS[index % 2], {sensor: rows[:1] for sensor, rows in inputs.items()})
            except NodeRequestError as error:
                self.failures.append((start_time, time.monotonic(), str(error)))

    def list_non_exempt_failures(self):
        """Return the errors of the requests that did not overlap a restart."""
        return [
            error
            for start, end, error in self.failures
            if not any(start <= restart_end and end >= restart_start for restart_start, restart_end in self.restarts)
        ]
