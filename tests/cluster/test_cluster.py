"""`sheafmesh cluster` on real processes."""

import json
import os
import signal
import socket
from collections import Counter
from contextlib import ExitStack, suppress

import numpy as np
import psutil
import pytest
import tritonclient.http as triton

from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.cluster.shard import reserve_port
from sheafmesh.testbed.record.merge import LINK_KEY_BASE
from tests.cluster.harness import TIMEOUT_SECONDS, is_alive, read_nodes, start_cluster, wait_until, write_scenario

# These checks hold however slow the machine is. Availability and reconvergence depend on its speed.
SAFETY_VIOLATIONS = ("budget", "duplicate", "order", "stale", "rollback", "privacy", "lost_sample")


def get_served_round(url):
    with suppress(NodeRequestError):
        status = NodeClient(url).get_status()
        return status["round"] if status["is_ready"] else None


def assert_no_safety_violations(run):
    violations = find_violations(run)
    assert {kind: violations[kind] for kind in SAFETY_VIOLATIONS if violations[kind]} == {}
    assert "unprovoked_exit" not in {event.kind for event in run.observations.process_events}


def test_tritonclient_gets_predictions_and_a_killed_node_resumes_at_the_same_url(tmp_path):
    output_directory = tmp_path / "run"
    with start_cluster(write_scenario(tmp_path, round_count=1000), output_directory) as launcher:
        node = wait_until(lambda: read_nodes(output_directory))[0]
        assert set(node) == {"id", "group", "area", "pid", "url", "data_directory", "sensors", "tasks"}
        wait_until(lambda: get_served_round(node["url"]))
        with triton.InferenceServerClient(node["url"].removeprefix("http://")) as client:
            metadata = client.get_model_metadata("beam")["inputs"][0]
            readings = np.ones((3, *metadata["shape"][1:]), np.float32)
            tensor = triton.InferInput(metadata["name"], readings.shape, "FP32").set_data_from_numpy(readings)
            result = client.infer("beam", [tensor])
        assert result.as_numpy("scores").shape == (3, 32)

        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: read_nodes(output_directory)[0]["pid"] not in (None, node["pid"]))
        assert read_nodes(output_directory)[0]["url"] == node["url"]
        assert wait_until(lambda: get_served_round(node["url"])) >= int(result.get_response()["model_version"])

        descendants = psutil.Process(launcher.pid).children(recursive=True)
        assert len(descendants) > len(read_nodes(output_directory))
        os.kill(read_nodes(output_directory)[1]["pid"], signal.SIGSTOP)
        launcher.send_signal(signal.SIGINT)
        assert launcher.wait(TIMEOUT_SECONDS) == 128 + signal.SIGINT
        assert not any(process.is_running() for process in descendants)


def test_faults_are_applied_and_the_report_measures_the_nodes(tmp_path):
    groups = [
        {"name": name, "node_count": 1, "sensor_sets": ["position"], "sample_rate_per_round": 2, "request_rate_hz": 2}
        for name in ("power_cut", "wipe", "crash_mid_exchange", "pause", "join", "partition", "restore_disk")
    ]
    events = [{"kind": group["name"], "round_range": [3, 5], "targets": [group["name"]]} for group in groups]
    groups.append({"name": "stable", "node_count": 1, "sensor_sets": ["position"]})
    scenario_path = write_scenario(tmp_path, round_count=12, group=groups, event=events, bridges=[], mean_degree=7)
    with start_cluster(scenario_path, tmp_path / "run", "--speed", "2") as launcher:
        exit_status = launcher.wait(TIMEOUT_SECONDS)
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert exit_status == (0 if report["passed"] else 1)
    assert (report["mode"], report["process_count"]) == ("cluster", 8)
    assert 0 < report["max_round_bytes"] <= 12_000
    assert all(report[name] > 0 for name in ("memory_mib_per_node", "cpu_seconds_per_round"))
    assert all(report["coverage"][name] > 0 for name in ("applied_updates", "acknowledged_samples", "judged_requests"))

    run = Run([tmp_path / "run"])
    assert_no_safety_violations(run)
    indices = {group["name"]: index for index, group in enumerate(groups)}
    counts = Counter((event.node, event.kind) for event in run.observations.process_events)
    assert all(counts[indices[name], "start"] >= 2 for name in ("power_cut", "wipe", "crash_mid_exchange"))
    assert counts[indices["pause"], "pause"] == counts[indices["pause"], "resume"] == 1
    assert run.up_intervals[indices["join"]][0][0] >= 6
    replaced_disks = {disk.node: disk for disk in run.observations.disks if not disk.is_disk_kept}
    assert set(replaced_disks) == {indices["wipe"], indices["restore_disk"]}
    assert replaced_disks[indices["wipe"]].sample_ranges == []
    final_disks = {disk.node: disk for disk in run.observations.disks}
    for index in replaced_disks:
        assert final_disks[index].sample_ranges[0][1] >= run.deployment.samples.get_sample_count(index, 6)
    rounds, links = run.tables["delivered"].T
    partitioned_rounds = set(rounds[links // LINK_KEY_BASE == indices["partition"]].tolist())
    assert max(partitioned_rounds) > 5 and not partitioned_rounds & {3, 4}


def test_job_seconds_range_makes_nodes_skip_rounds(tmp_path):
    scenario_path = write_scenario(tmp_path, node_count=1, bridges=[], round_count=8, job_seconds_range=[6, 6])
    with start_cluster(scenario_path, tmp_path / "run", "--speed", "4") as launcher:
        launcher.wait(TIMEOUT_SECONDS)
    # Each of the two nodes finishes at most one job in three rounds, from its boot on.
    job_count = Run([tmp_path / "run"]).observations.totals["counter.trained_rounds"]
    assert 0 < job_count <= 2 * 4


def test_stopped_scorer_loses_no_round_and_a_late_capture_scores_no_later_model(tmp_path):
    scenario_path, output_directory = write_scenario(tmp_path, node_count=1, bridges=[], round_count=12), tmp_path / "r"
    with start_cluster(scenario_path, output_directory, "--speed", "2") as launcher:
        urls = [node["url"] for node in wait_until(lambda: read_nodes(output_directory))]
        workers = {process.name(): process for process in psutil.Process(launcher.pid).children()}
        workers["sheafmesh-score"].suspend()
        wait_until(lambda: (get_served_round(urls[0]) or 0) >= 3)
        workers["sheafmesh-copy"].suspend()
        overtaken_round = get_served_round(urls[0]) + 2
        wait_until(lambda: (get_served_round(urls[0]) or 0) >= overtaken_round)
        workers["sheafmesh-copy"].resume()
        wait_until(lambda: not is_alive(workers["sheafmesh-copy"]))
        workers["sheafmesh-score"].resume()
        launcher.wait(TIMEOUT_SECONDS)
    observations = Run([output_directory]).observations
    scored_rounds = {score.round for score in observations.scores if score.node == 0}
    assert overtaken_round not in scored_rounds
    assert len(scored_rounds) + observations.totals["late_checkpoints"] >= 10
    assert min(scored_rounds) < overtaken_round


def test_shards_exchange_datagrams_and_one_resumes_after_its_launcher_is_killed(tmp_path):
    scenario_path = write_scenario(tmp_path, round_count=14)
    directories = [tmp_path / "first", tmp_path / "second"]
    with ExitStack() as resources:
        hosts = ",".join(f"127.0.0.1:{reserve_port(socket.SOCK_STREAM, resources)}" for _ in directories)

        def start_shard(index, *arguments):
            arguments = ("--hosts", hosts, "--host-index", str(index), *arguments)
            return resources.enter_context(start_cluster(scenario_path, directories[index], *arguments))

        first, second = start_shard(0), start_shard(1)
        urls = [node["url"] for node in wait_until(lambda: read_nodes(directories[1]))]
        wait_until(lambda: (get_served_round(urls[0]) or 0) >= 2)
        descendants = psutil.Process(second.pid).children(recursive=True)
        second.kill()
        wait_until(lambda: not any(is_alive(process) for process in descendants))
        assert start_shard(1, "--resume").wait(TIMEOUT_SECONDS) == first.wait(TIMEOUT_SECONDS) == 0
    assert [node["url"] for node in read_nodes(directories[1])] == urls
    run = Run(directories)
    assert_no_safety_violations(run)
    assert [len(run.up_intervals[index]) for index in range(4)] == [1, 1, 2, 2]
    senders, receivers = np.divmod(run.tables["applied"][:, 1], LINK_KEY_BASE)
    assert ((senders < 2) != (receivers < 2)).any()


@pytest.mark.parametrize(
    ("keys", "arguments", "expected_message"),
    [
        ({"node_count": 50_000}, (), "such nodes fit"),
        ({}, ("--speed", "0"), "--speed 0.0"),
        ({}, ("--hosts", "127.0.0.1"), "--host-index"),
        ({}, ("--hosts", "127.0.0.1", "--host-index", "1"), "--host-index 1"),
    ],
)
def test_unusable_input_is_refused_before_anything_is_written(tmp_path, capfd, keys, arguments, expected_message):
    with start_cluster(write_scenario(tmp_path, **keys), tmp_path / "run", *arguments) as launcher:
        assert launcher.wait(TIMEOUT_SECONDS) == 2
    assert expected_message in capfd.readouterr().err
    assert not (tmp_path / "run").exists()
