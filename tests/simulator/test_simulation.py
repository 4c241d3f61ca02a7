import subprocess
import sys

import msgspec
import numpy as np
import pytest

from sheafmesh.model.trainer import Trainer
from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator.host import CrashPoint
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.runner import run_simulation
from sheafmesh.testbed.simulator.simulation import create_simulation

PAIR = {"name": "n", "node_count": 2, "sensor_sets": ["radar"], "sample_count_range": [20, 20], "packet_loss": 0}
FAULTY_SCENARIO = {
    "round_count": 10,
    "parameter_count": 1500,
    "group": [PAIR | {"node_count": 5, "sample_rate_per_round": 0.5, "outage_fraction": 0.1, "packet_loss": 0.05}],
    "event": [
        {"kind": "replay", "round_range": [0, 8], "targets": ["n"], "fraction": 0.2},
        {"kind": "crash_mid_exchange", "round_range": [2, 4], "targets": ["n"], "fraction": 0.3},
        {"kind": "wipe", "round_range": [5, 5], "targets": ["n"], "fraction": 0.2},
    ],
}


def record_run(output_directory, worker_count=1, **keys):
    run_simulation(Deployment(parse_scenario(FAULTY_SCENARIO | keys)), "test", output_directory, worker_count)
    return Run([output_directory])


def test_record_depends_on_the_seed_and_not_on_the_worker_count(tmp_path):
    single, sharded, reseeded = (
        record_run(tmp_path / "1"),
        record_run(tmp_path / "3", 3),
        record_run(tmp_path / "s", seed=1),
    )
    assert sharded.observations.totals["simulator_processes"] == 3
    assert single.observations.scores == sharded.observations.scores != reseeded.observations.scores
    assert single.observations.process_events == sharded.observations.process_events
    for name, table in single.tables.items():
        assert len(table) or name == "file_sent"  # The run publishes no file.
        assert np.array_equal(np.unique(table, axis=0), np.unique(sharded.tables[name], axis=0)), name


@pytest.mark.parametrize("point", CrashPoint)
def test_node_resumes_at_or_after_its_reported_round_from_every_crash_point(point):
    simulation = create_simulation(group=[PAIR | {"sample_rate_per_round": 5}], parameter_count=5000)
    simulation.run_until(3.9)
    host = simulation.hosts[0]
    crashed_node = host.node
    host.arm_crash(point)
    while host.node is not None:
        assert simulation.time < 7
        simulation.run_until(simulation.get_next_time())
    assert host.store.load_checkpoint().round >= crashed_node.served.round
    simulation.run_until(10)
    assert host.get_status().round == 9
    assert host.get_status().sample_count == len(host.store.load_sample_ids())
    assert host.get_status().sample_count == simulation.deployment.samples.get_sample_count(0, 10)


def test_paused_node_does_nothing_until_it_resumes():
    simulation = create_simulation(group=[PAIR])
    simulation.run_until(3)
    host = simulation.hosts[0]
    host.pause_process()
    simulation.run_until(7)
    assert host.store.load_manifest().round == 2
    assert not simulation.hosts[1].get_status().links[0].is_up
    host.resume_process()
    simulation.run_until(9)
    assert host.get_status().round == 8


def test_exception_in_a_node_is_an_availability_violation(tmp_path, monkeypatch):
    monkeypatch.setattr(Trainer, "train_round", lambda *arguments, **keywords: 1 / 0)
    details = {finding.detail for finding in find_violations(record_run(tmp_path, event=[]))["availability"]}
    assert "exited unprovoked" in details


def test_budget_that_is_too_small_exits_with_status_2(tmp_path):
    (tmp_path / "scenario.toml").write_bytes(msgspec.toml.encode(FAULTY_SCENARIO | {"budget_bytes": 100}))
    command = [sys.executable, "-m", "sheafmesh", "simulate", "scenario.toml", "--output", "output"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 2
    assert "budget_bytes is 100" in result.stderr


def test_job_seconds_range_delays_each_nodes_results():
    finish_times = {0: [], 1: []}

    class TrainingObserver(Observer):
        def observe_training(self, host, time, result):
            finish_times[host.index].append(time)

    simulation = create_simulation(observer=TrainingObserver(), group=[PAIR], job_seconds_range=[12, 30])
    simulation.run_until(10)
    durations = [simulation.deployment.draw_min_job_rounds(index) for index in finish_times]
    assert 1.2 < min(durations) < max(durations) < 3
    for times, duration in zip(finish_times.values(), durations, strict=True):
        assert duration <= min(np.diff(times)) + 1e-9 < duration + 1
