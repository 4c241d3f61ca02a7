import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np

from benchmarks.time_profile.events import Kind, load_traces
from benchmarks.time_profile.phases import Trace, measure_entries, measure_starts
from tests.cluster.harness import TIMEOUT_SECONDS, write_scenario

ROOT = Path(__file__).parents[2]


def create_trace(*events):
    trace = Trace.__new__(Trace)
    trace.events = np.array([(*event, *[0] * (7 - len(event))) for event in events], np.int32)
    return trace


def test_cycle_is_a_job_between_two_commits_of_one_process():
    cycles = create_trace(
        (0, Kind.START, -500),
        (0, Kind.JOB, 100, 0, 50, 40),
        (0, Kind.COMMIT, 200, 1, 90, 10),
        (0, Kind.ENTRY, 10_500),
        (0, Kind.JOB, 14_000, 1000, 2000, 1500),
        (0, Kind.COMMIT, 14_250, 1, 1750, 125),
        (0, Kind.START, 20_000),
        (0, Kind.JOB, 21_000, 0, 50, 40),
        (0, Kind.COMMIT, 21_100, 1, 90, 10),
    ).cycles

    assert [values.tolist() for values in cycles] == [[0], [0.2], [11], [12], [14], [14.25], [1.5], [1.75], [0.125]]


def test_start_ends_with_the_first_commit_that_serves():
    first_start, restart = measure_starts(
        create_trace(
            (0, Kind.START, -500),
            (0, Kind.COMMIT, 200, 0),
            (0, Kind.COMMIT, 10_250, 1),
            (0, Kind.START, 20_000),
            (0, Kind.COMMIT, 20_500, 1),
            (1, Kind.START, -400),
            (1, Kind.COMMIT, 300, 0),
        )
    )

    assert first_start.seconds.tolist() == [10.25, np.inf]
    assert restart.seconds.tolist() == [0.5]


def test_entry_is_timed_from_its_append_once_for_each_holder():
    trace = create_trace(
        (0, Kind.APPEND, 14_000, 0, 3, 900, 77),
        (0, Kind.ENTRY, 14_000, 0, 1, 0, 77),
        (1, Kind.ENTRY, 31_500, 0, 1, 5, 77),
        (1, Kind.ENTRY, 50_000, 0, 1, 5, 77),
        (2, Kind.APPEND, 15_000, 0, 1, 900, 55),
        (2, Kind.ENTRY, 15_000, 0, 1, 0, 55),
    )
    trace.holder_counts = np.array([3])

    assert measure_entries(trace, end_seconds=20).seconds.tolist() == [0, 17.5]


def test_traced_cluster_has_every_kind_of_event_and_a_summary(tmp_path):
    def run_module(name, *arguments):
        command = [sys.executable, "-m", f"benchmarks.time_profile.{name}", *arguments]
        environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path / "cache")}
        return subprocess.run(
            command, cwd=ROOT, env=environment, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS, check=False
        )

    # The exit status is the report's verdict, which depends on the machine's load.
    run_module("trace", write_scenario(tmp_path, round_count=10), "--output", tmp_path / "run")
    [(events, _, _)] = load_traces([tmp_path / "run"])
    summary = run_module("summary", tmp_path / "run")

    assert set(events[:, 1]) >= set(Kind) - {Kind.UPDATE}  # A small fleet's steps need not outlast a round.
    assert summary.returncode == 0
    assert re.search(r"\| A holder has an entry, from its append \| [\d.]+, [\d.]+, [\d.]+ s", summary.stdout)
    assert re.search(r"\| radar \| 2 \| \d+; [1-9]", summary.stdout)
