"""Each released commit runs random ingests, corrections and a rollout. The upgrade keeps its rows and its answers.

The commits come from the repository's history. `SHEAFMESH_UPGRADE_SEEDS=N` runs N seeds for each in place of one.
"""

import io
import json
import os
import subprocess
import sys
import tarfile
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.config import load_node_config
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.migrations.fleets import upgrade_config
from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.evaluation import load_durable_model
from tests.runtime.support import NodeProcess, find_free_address

# The commit of each release, from 0.1.0 to 0.5.1. The last two have the same format.
COMMITS = {1: "8aaee8e", 2: "cba8f12", 3: "03a54f2", 4: "20a7c9b", 5: "48160976", 6: "139a2c3a"}
SEED_COUNT = int(os.environ.get("SHEAFMESH_UPGRADE_SEEDS", "1"))
CONFIG_PATH = "fleet/nodes/roof/node.toml"
BEAM_COUNT, MAX_ROW_COUNT, DEPOT = 8, 300, (25.0, 175.0)
ENCODER_SOURCE = """
from torch import nn

FUNCTIONS = {"plain": lambda x: x, "divisor": lambda x: x / 10, "logarithm": lambda x: x.abs().clamp(min=1e-6).log()}


class Encoder(nn.Sequential):
    def __init__(self, input_shape, embedding_size, kind, size):
        super().__init__(nn.Linear(input_shape[0], size), nn.Tanh(), nn.Linear(size, embedding_size))
        self.kind = kind

    def forward(self, readings):
        return super().forward(FUNCTIONS[self.kind](readings))
"""


class Log:
    """A growing file. `labels` has the best beam that the store must have for each row, or None after a deletion."""

    def __init__(self, name, rng, has_ids=False, has_depot=False):
        self.name, self.has_ids, self.row_count = name, has_ids, 0
        self.positions = rng.uniform((10, 100), (90, 200), (MAX_ROW_COUNT, 2))
        beams = (self.positions[:, 0] // 10 - 1).astype(int)
        self.is_parked = has_depot & (np.arange(MAX_ROW_COUNT) % 30 >= 20)
        self.positions[self.is_parked], beams[self.is_parked] = DEPOT, rng.integers(2, size=self.is_parked.sum())
        self.powers = -60.0 - np.square(np.arange(BEAM_COUNT) - beams[:, None])
        partial_rows = np.flatnonzero(~self.is_parked & (rng.random(MAX_ROW_COUNT) < 0.2))
        self.powers[partial_rows, (beams[partial_rows] + 3) % BEAM_COUNT] = np.nan
        self.labels, self.corrected_rows = beams.tolist(), set()

    def grow_file(self, path, rng):
        self.row_count = min(self.row_count + int(rng.integers(25, 40)), MAX_ROW_COUNT)
        arrays = {"position": self.positions, "beam": self.powers}
        arrays |= {"id": np.array([f"{self.name}-{row}" for row in range(MAX_ROW_COUNT)])} if self.has_ids else {}
        np.savez(path, **{name: array[: self.row_count] for name, array in arrays.items()})

    def correct_row(self, rng):
        """Return an operation that deletes or relabels a row."""
        self.corrected_rows.add(row := rng.choice(sorted(set(range(self.row_count)) - self.corrected_rows)))
        sample = self.positions[row].tolist(), self.labels[row] if self.is_parked[row] else None
        self.labels[row] = None if self.is_parked[row] or rng.random() < 0.6 else (self.labels[row] + 1) % BEAM_COUNT
        options = ["delete"] if self.labels[row] is None else ["relabel", f"--label=beam={self.labels[row]}"]
        return ["correct_sample", *sample, *options]


def count_rows(positions, beams):
    rows = zip(map(tuple, np.float32(positions).tolist()), beams, strict=True)
    return Counter(row for row in rows if row[1] is not None)


def plan_operations(version, logs, rng):
    """Write the files of the ingests, and return the operations. Release 0.1.0 had no corrections and no rollouts."""
    kind = str(rng.choice(["plain", "divisor", "logarithm"]))
    encoder = {"factory": "random_encoder:Encoder"} | ({"normalization": "auto"} if version >= 5 else {})
    operations = [
        ["run_command", "init", "fleet", "--sensor=position=2", "--round-seconds=0.5"],
        ["set_encoder", encoder | {"arguments": {"kind": kind, "size": 16}}],
    ]
    for step, log in enumerate([*logs, *rng.choice(logs, 4)]):
        log.grow_file(f"step-{step}.npz", rng)
        source = [f"--source={Path(log.name).resolve().as_uri()}"] * (version >= 5 and not log.has_ids)
        operations.append(["run_command", "ingest", CONFIG_PATH, f"step-{step}.npz", *source])
        operations += [log.correct_row(rng) for _ in range(4 * (version > 1))]
    operations.append(["run_node", 4])
    if version > 1:
        operations += [["set_encoder", {"arguments": {"kind": kind, "size": 1}}], ["run_node", 2]]
    return [*operations, ["save_scores"]]


def run_release(version, directory, script_name="run_operations.py"):
    root = Path(__file__).parents[2]
    result = subprocess.run(["git", "archive", COMMITS[version], "src"], cwd=root, capture_output=True)
    if result.returncode:
        pytest.skip(f"the checkout lacks commit {COMMITS[version]}")
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
        archive.extractall(directory / "release", filter="data")
    environment = os.environ | {"PYTHONPATH": f"{directory / 'release' / 'src'}:{directory}", "OMP_NUM_THREADS": "1"}
    subprocess.run([sys.executable, Path(__file__).with_name(script_name), directory], env=environment, check=True)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("version", COMMITS)
def test_upgrade_keeps_the_rows_and_the_answers(tmp_path, monkeypatch, version, seed):
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    rng, address = np.random.default_rng([version, seed]), find_free_address()
    logs = [Log("ids.npz", rng, has_ids=True), Log("drive.npz", rng), Log("bus.npz", rng, has_depot=True)]
    for log in logs if version == 1 else ():  # It took only linear powers.
        log.powers = 10 ** ((log.powers + 60) / 10)
    Path("random_encoder.py").write_text(ENCODER_SOURCE)
    Path("inventory.csv").write_text(
        f"id,address,http_address,sensors,tasks,neighbours,beam_count\nroof,{address},{address},position,beam,,{BEAM_COUNT}"
    )
    np.save("requests.npy", requests := rng.uniform((10, 100), (90, 200), (50, 2)).astype(np.float32))
    Path("operations.json").write_text(json.dumps(plan_operations(version, logs, rng)))
    run_release(version, tmp_path)

    for is_converted in (False, True):
        if is_converted:
            assert CliRunner().invoke(app, ["upgrade", "fleet"], catch_exceptions=False).exit_code == 0
        config = upgrade_config(load_node_config(CONFIG_PATH))
        scores = Predictor(config).predict(load_durable_model(config)[1], "beam", {"position": requests})
        np.testing.assert_allclose(scores, np.load("scores.npy"), atol=1e-3)

    for is_first_ingest in (True, False):
        for log in logs:
            options = [f"--skip-rows={log.row_count}"] * is_first_ingest + ["--equal-rows=store"]
            options *= version < 5 and not log.has_ids
            log.grow_file(log.name, rng)
            result = CliRunner().invoke(app, ["ingest", CONFIG_PATH, log.name, *options])
            assert result.exit_code == 0, result.output
    with open_store_reader(config) as reader:
        batch = reader.load_samples()
    expected = [count_rows(log.positions[: log.row_count], log.labels[: log.row_count]) for log in logs]
    assert count_rows(batch.inputs["position"], np.nanargmax(batch.labels["beam"], axis=1)) == sum(expected, Counter())
    with NodeProcess(load_node_config(CONFIG_PATH)) as process:
        process.wait_until_ready()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/score-dips-in-upgrade-from-first-release.md"
)
def test_small_node_of_the_first_release_keeps_its_score_after_its_neighbours_are_upgraded(tmp_path):
    """Their later protocol ends its links."""
    run_release(1, tmp_path, "score_isolated_node.py")

    linked_score, isolated_score = json.loads((tmp_path / "scores.json").read_text())
    assert isolated_score >= linked_score - 2
