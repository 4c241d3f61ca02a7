"""`sheafmesh report` from the command line to its files and exit status."""

import json
import os
import sys

import pytest

from sheafmesh.cli import main
from sheafmesh.testbed.report import build
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT
from tests.report.support import SyntheticRun

REQUIRED_FIELDS = {
    *("passed", "failures", "mode", "node_count", "process_count", "score", "gap_closed", "worst_decile_harm"),
    *("rounds_to_target", "curve", "max_round_bytes", "p99_ms", "memory_mib_per_node", "cpu_seconds_per_round"),
    *("disk_bytes_per_round", "violations"),
}
VIOLATION_KINDS = "budget duplicate order stale rollback privacy lost_sample availability reconvergence regression"


def run_report(monkeypatch, *arguments):
    monkeypatch.setattr(sys, "argv", ["sheafmesh", "report", *map(str, arguments)])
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
