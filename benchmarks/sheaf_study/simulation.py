"""Runs of the whole node on the simulator, with encoder agreement, lossy links and restarts."""

import tempfile
from pathlib import Path

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.report.reference_rounds import train_references
from sheafmesh.testbed.report.scores import ScoreSet, build_score_sets
from sheafmesh.testbed.scenario import Scenario
from sheafmesh.testbed.simulator.runner import run_simulation


def simulate_fleet(scenario: Scenario, mode: str) -> ScoreSet:
    """Return the scores of the mesh and of both references at the scenario's last round."""
    deployment = Deployment(scenario, [f"sheaf.mode={mode}"])
    with tempfile.TemporaryDirectory() as directory:
        run_simulation(deployment, "sheaf-ablation", Path(directory))
        score_sets = build_score_sets(Run([Path(directory)]), train_references(deployment))
    return score_sets[max(score_sets)]
