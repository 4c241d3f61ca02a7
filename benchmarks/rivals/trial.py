"""One run of one method, and a pool that caches the results of many."""

import hashlib
import logging
import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path
from types import ModuleType

import msgspec
import numpy as np
import torch

from benchmarks.rivals import mixers
from benchmarks.rivals.fleets import LockstepFleet, SimulatedFleet
from benchmarks.rivals.mixers import MIXERS, Mixer
from sheafmesh.baselines.gossip import power, replica
from sheafmesh.storage.types import FloatArray
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.scoring import score_model

PRETRAINING_SCENARIO = Path(__file__).parents[2] / "scenarios/district.toml"
PRETRAINING_SEED_OFFSET = 1000
PRETRAINING_ROUND_COUNT = 150
_CONSTANT_MODULES = (replica, power, mixers)

Constants = dict[str, float | str]


class Trial(msgspec.Struct, frozen=True):
    """`constants` replaces constants of the gossip engine or the mixers, by name."""

    method: str
    scenario: str
    seed: int
    rounds: tuple[int, ...]
    constants: Constants = {}


class Result(msgspec.Struct):
    """The fleet-mean score at each of the trial's rounds, on the nodes and test samples that `simulate` uses."""

    trial: Trial
    scores: dict[int, float]


def _find_owner(name: str) -> ModuleType:
    return next(module for module in _CONSTANT_MODULES if hasattr(module, name))


def get_constant(name: str) -> float | str:
    return getattr(_find_owner(name), name)


def pretrain_encoders(deployment: Deployment) -> dict[str, FloatArray]:
    """Return the encoders that the log engine trains on another district, with other sites and samples."""
    scenario = load_scenario(PRETRAINING_SCENARIO, deployment.scenario.seed + PRETRAINING_SEED_OFFSET)
    models = SimulatedFleet(Deployment(scenario, ["encoder.sync=log"])).run_until(PRETRAINING_ROUND_COUNT)
    # The first node is a rooftop with every sensor.
    return dict(models[0].encoders)


def run_trial(trial: Trial, shard_count: int) -> Result:
    """Run `trial`. It changes module constants, so it needs a process of its own."""
    torch.set_num_threads(1)
    for name, value in trial.constants.items():
        setattr(_find_owner(name), name, value)
    overrides = ["encoder.sync=gossip"] if trial.method == "gossip" else []
    deployment = Deployment(load_scenario(Path(trial.scenario), trial.seed), overrides)
    if trial.method == "gossip":
        fleet = SimulatedFleet(deployment)
    elif trial.method == "frozen":
        fleet = LockstepFleet(deployment, Mixer, shard_count, pretrain_encoders(deployment))
    else:
        fleet = LockstepFleet(deployment, MIXERS[trial.method], shard_count)
    node_weights, scores = Schedule(deployment).scored_weights, dict.fromkeys(trial.rounds, 0.0)
    for round_number in trial.rounds:
        try:
            models, points = fleet.run_until(round_number), []
        except ValueError:
            # The quantiser refuses weights that have diverged.
            logging.exception("%s failed before round %d and scores 0 from there", trial, round_number)
            break
        for index in node_weights:
            config = deployment.build_node_config(index)
            samples = deployment.samples.get_evaluation(config, round_number).render_test_samples()
            points.append(score_model(config, models[index], samples).points if index in models else 0.0)
        scores[round_number] = round(float(np.average(points, weights=list(node_weights.values()))), 2)
    fleet.close()
    return Result(trial, scores)


def _run_cached_trial(trial: Trial, output_directory: Path, shard_count: int) -> Result:
    # The conversion turns integer constants into floats, so that equal trials have equal digests.
    trial = msgspec.convert(msgspec.to_builtins(trial), Trial)
    digest = hashlib.sha256(msgspec.json.encode(trial, order="sorted")).hexdigest()[:12]
    path = output_directory / f"{trial.method}-{Path(trial.scenario).stem}-{trial.seed}-{digest}.json"
    if not path.exists():
        path.write_bytes(msgspec.json.encode(run_trial(trial, shard_count)) + b"\n")
    return msgspec.json.decode(path.read_bytes(), type=Result)


def run_trials(trials: Sequence[Trial], output_directory: Path, process_count: int) -> list[Result]:
    """Return each trial's result. Those already in `output_directory` are reused, so clear it after a code change."""
    output_directory.mkdir(parents=True, exist_ok=True)
    shard_count = max(1, process_count // len(trials))
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        return list(pool.map(_run_cached_trial, trials, repeat(output_directory), repeat(shard_count)))
