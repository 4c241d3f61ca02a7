"""`sheafmesh report` from the command line to its files and exit status."""

import json
import os
import sys

import msgspec
import pytest

from sheafmesh.cli import main
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.report import build, reference_file, reference_rounds
from sheafmesh.testbed.scenario import Group, parse_scenario
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT
from tests.report.support import SyntheticRun

REQUIRED_FIELDS = {
    *("passed", "failures", "mode", "node_count", "process_count", "score", "gap_closed", "worst_decile_harm"),
    *("rounds_to_target", "curve", "max_round_bytes", "p99_ms", "memory_mib_per_node", "cpu_seconds_per_round"),
    *("disk_bytes_per_round", "violations"),
}
VIOLATION_KINDS = (
    "budget duplicate order stale rollback privacy lost_sample availability reconvergence agreement regression"
)


def run_report(monkeypatch, *arguments):
    return run_command(monkeypatch, "report", *arguments)


def run_command(monkeypatch, *arguments):
    monkeypatch.setattr(sys, "argv", ["sheafmesh", *map(str, arguments)])
    with pytest.raises(SystemExit) as exit_info:
        main()
    return exit_info.value.code


@pytest.mark.parametrize(("limit", "expected_status", "verdict"), [(0.9, 0, "PASSED"), (1.1, 1, "FAILED with seed 7")])
def test_shards_are_merged_into_both_files(tmp_path, monkeypatch, capsys, limit, expected_status, verdict):
    keys = {"name": "[bold]city", "seed": 7, "expect": {"min_gap_closed": limit}}
    shards = [SyntheticRun(tmp_path / str(index), shard=(index, 2), **keys).add_models() for index in range(2)]
    for shard in shards:
        shard.recorder.close()
    monkeypatch.setattr(build, "train_references", lambda deployment, _: shards[0].create_references())
    options = ("--output", tmp_path / "all", "--target-score", 79)
    assert run_report(monkeypatch, tmp_path / "0", tmp_path / "1", *options) == expected_status

    report = json.loads((tmp_path / "all" / "report.json").read_text())
    assert report.keys() >= REQUIRED_FIELDS
    assert report["violations"] == dict.fromkeys(VIOLATION_KINDS.split(), 0)
    assert (report["node_count"], report["process_count"], len(report["failures"])) == (20, 20, expected_status)
    assert report["rounds_to_score"] == 1
    assert (tmp_path / "all" / "report.html").exists()
    output = capsys.readouterr().out
    assert "[bold]city: 20 nodes" in output
    assert verdict in output


def test_a_directory_without_a_record_is_bad_input(tmp_path, monkeypatch, capsys):
    assert run_report(monkeypatch, tmp_path) == 2
    assert f"{tmp_path} is not the output directory of a run" in capsys.readouterr().err
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("value", ["nan", "-1", "101"])
def test_a_target_score_outside_0_to_100_is_bad_input(tmp_path, monkeypatch, capsys, value):
    assert run_report(monkeypatch, tmp_path, "--target-score", value) == 2
    assert "is not a score" in capsys.readouterr().err


def test_report_is_written_with_one_blas_thread(tmp_path, monkeypatch):
    for name in SINGLE_THREAD_ENVIRONMENT:
        monkeypatch.setenv(name, "8")
    run = SyntheticRun(tmp_path).add_models()
    run.recorder.close()
    environments = []

    def train_references(deployment, report_progress):
        environments.append({name: os.environ[name] for name in SINGLE_THREAD_ENVIRONMENT})
        return run.create_references()

    monkeypatch.setattr(build, "train_references", train_references)
    assert run_report(monkeypatch, tmp_path) == 0
    assert environments == [SINGLE_THREAD_ENVIRONMENT]


def test_reference_file_replaces_the_training_for_its_own_scenario_and_seed(tmp_path, monkeypatch, capsys):
    scenario_path, path, output_directory = tmp_path / "pair.toml", tmp_path / "references.json", tmp_path / "run"
    text = 'round_count = 2\nparameter_count = 1500\ngroup = [{name = "a", node_count = 2, sensor_sets = ["position"]}]'
    scenario_path.write_text(text)
    systems = {"local": {"points": 40.0, "power_loss_db": float("nan")}, "central": {"points": 90.0}}
    monkeypatch.setattr(reference_rounds, "train_references", lambda *_: {2: {0: systems, 1: systems}})
    monkeypatch.setattr(build, "train_references", None)
    assert run_command(monkeypatch, "references", scenario_path, "--output", path) == 0
    assert "round 2: local 40.00, central 90.00" in capsys.readouterr().out

    def load_report():
        return json.loads((output_directory / "report.json").read_text())

    simulate_arguments = "simulate", scenario_path, "--output", output_directory, "--references", path
    scenario_path.write_text(f"job_seconds_range = [1, 2]\n{text}")
    assert run_command(monkeypatch, *simulate_arguments) == 0
    assert (load_report()["score"]["local"], load_report()["score"]["central"]) == (40, 90)
    assert "this code trained them" in load_report()["notes"][-1]
    monkeypatch.setattr(reference_file, "compute_code_digest", lambda *_: b"edited")
    assert run_report(monkeypatch, output_directory, "--references", path) == 0
    assert "other code trained them" in load_report()["notes"][-1]

    assert run_command(monkeypatch, *simulate_arguments, "--seed", 5) == 2
    scenario_path.write_text(f"yaw_noise_rad = 0.5\n{text}")
    assert run_command(monkeypatch, *simulate_arguments) == 2
    assert run_report(monkeypatch, output_directory, "--references", scenario_path) == 2
    errors = capsys.readouterr().err
    assert all(part in errors for part in ("is for seed 0, not 5", "is for another scenario", "is not a file of"))


def test_new_scenario_key_with_its_default_keeps_the_digest_of_a_reference_file():
    class LaterGroup(Group, frozen=True, kw_only=True):
        new_key: int = 0

    deployment = Deployment(parse_scenario({"parameter_count": 1500, "group": [{"name": "a", "node_count": 2}]}))
    digests = [reference_file._compute_scenario_digest(deployment)]
    for value in (0, 1):
        groups = (LaterGroup(name="a", node_count=2, new_key=value),)
        deployment.scenario = msgspec.structs.replace(deployment.scenario, groups=groups)
        digests.append(reference_file._compute_scenario_digest(deployment))

    assert digests[0] == digests[1] != digests[2]
