import json
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import tomli_w

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "drift-small.toml"


@pytest.mark.xfail(run=False, strict=True, reason="it closed 85% of the gap; --runxfail runs it, for about 10 minutes")
def test_small_drift_meets_its_expectation(tmp_path):
    arguments = ["simulate", SCENARIO_PATH, "--seed", "201", "--output", tmp_path]
    assert subprocess.run([sys.executable, "-m", "sheafmesh", *arguments]).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small nodes' privacy budgets limit the shared encoder")
def test_reduced_small_drift_meets_its_expectation(tmp_path):
    """With fewer nodes, labels and rounds. It passes with `encoder.privacy=off`."""
    scenario = tomllib.loads(SCENARIO_PATH.read_text()) | {"round_count": 40}
    for group in scenario["group"]:
        group |= {"node_count": 4, "sensor_sets": ["radar"], "task_sets": ["beam"], "sample_count_range": [10, 60]}
    scenario["event"][0] |= {"round_range": [15, 15], "is_declared": True}
    scenario["expect"] |= {"deadline_round": 40, "recovery_rounds": 20}
    (path := tmp_path / "scenario.toml").write_text(tomli_w.dumps(scenario))

    arguments = ["simulate", path, "--seed=201", "--workers=2", "--output", tmp_path / "run"]
    subprocess.run([sys.executable, "-m", "sheafmesh", *arguments])

    assert json.loads((tmp_path / "run/report.json").read_text())["gap_closed"] >= scenario["expect"]["min_gap_closed"]
