"""`drift-small` with fewer nodes, labels and rounds. It meets its expectation with `encoder.privacy=off`."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import tomli_w

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "drift-small.toml"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small nodes' privacy budgets limit the shared encoder")
def test_small_drift_meets_its_expectation(tmp_path):
    scenario = tomllib.loads(SCENARIO_PATH.read_text()) | {"round_count": 40}
    for group in scenario["group"]:
        group |= {"node_count": 4, "sensor_sets": ["radar"], "task_sets": ["beam"], "sample_count_range": [10, 60]}
    scenario["event"][0]["round_range"] = [15, 15]
    scenario["expect"] |= {"deadline_round": 40, "recovery_rounds": 20}
    (path := tmp_path / "scenario.toml").write_text(tomli_w.dumps(scenario))

    arguments = ["simulate", path, "--seed=201", "--workers=2", "--output", tmp_path / "run"]
    subprocess.run([sys.executable, "-m", "sheafmesh", *arguments])

    assert json.loads((tmp_path / "run/report.json").read_text())["gap_closed"] >= scenario["expect"]["min_gap_closed"]
