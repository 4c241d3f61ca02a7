"""A new fleet of small nodes whose labels arrive as a stream."""

import json
import subprocess
import sys

import pytest
import tomli_w

MIN_GAP_CLOSED, DEADLINE_ROUND = 0.9, 20
SEEDS = (711, 712, 713)  # The CPU's rounding moves a result by 0.1. The first seed that fails ends the test.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/streamed-labels-close-gap-late.md")
def test_new_fleet_with_streamed_labels_closes_its_gap_by_the_deadline(tmp_path):
    common = {"node_count": 2, "sensor_sets": ["radar"], "task_sets": ["beam"], "sample_count_range": [10, 30]}
    groups = [common | {"name": f"g{index}", "sample_rate_per_round": rate} for index, rate in enumerate((0.2, 1, 5))]
    expectation = {"min_gap_closed": MIN_GAP_CLOSED, "deadline_round": DEADLINE_ROUND}
    scenario = {"round_count": DEADLINE_ROUND, "group": groups, "expect": expectation}
    (path := tmp_path / "scenario.toml").write_text(tomli_w.dumps(scenario))

    for seed in SEEDS:
        output_directory = tmp_path / str(seed)
        arguments = ["simulate", path, f"--seed={seed}", "--workers=2", "--output", output_directory]
        subprocess.run([sys.executable, "-m", "sheafmesh", *arguments])

        assert json.loads((output_directory / "report.json").read_text())["gap_closed"] >= MIN_GAP_CLOSED
