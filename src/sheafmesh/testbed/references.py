"""The `local` and `central` references, between which the mesh's score is placed.

`local` trains each scored node on its own samples; `central` trains shared encoders on all nodes' samples, with
per-node heads. Each is trained twice: with the product's objective (`pooled`) and in plain PyTorch (`plain`). A small
fleet's `central` is also trained with the mesh's own optimizer (`lossless`). Each run
keeps the checkpoint that scores best on validation samples, which no mesh node has, and is cached under a digest of
its samples and its code.

After a drift the product's references train on the samples from before it, and then again on all samples. `central`
knows every move of an antenna, and shifts the earlier labels as a node does after a declaration. `local` knows the
moves that are declared to the mesh's nodes.
"""

import hashlib
import multiprocessing
import os
import signal
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property, lru_cache, partial
from pathlib import Path
from pkgutil import resolve_name
from typing import NamedTuple

import msgspec
import numpy as np
import torch

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.model.fitting import compute_task_features
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import scale_task_features
from sheafmesh.testbed import lossless, plain, pooled, reference_cache
from sheafmesh.testbed.allocator import retain_freed_memory
from sheafmesh.testbed.reference_cache import NodeMetrics
from sheafmesh.testbed.samples import Evaluation
from sheafmesh.testbed.scoring import score_predictions
from sheafmesh.testbed.sites import create_rng

LOCAL_DECAY_EPOCHS = (5.0, 15.0)
CENTRAL_DECAY_EPOCHS = (10.0,)  # From 2.5 to 20, the score varies by 0.4 points (journal/references.md).
# `central` trains beyond its schedule while the last `GAIN_WINDOW` checkpoints gained `MIN_GAIN_POINTS` together.
MAX_EXTRA_CHECKPOINTS = 15
GAIN_WINDOW = 3
MIN_GAIN_POINTS = 0.2
MAX_VALIDATION_NODES = 64
MAX_LOSSLESS_NODES = 200  # Its time is proportional to the node count.
PROGRESS_INTERVAL_SECONDS = 0.5
_COMMON_SOURCES = (
    "tasks/*.py",
    "tasks/*/task.py",
    "testbed/references.py",
    "testbed/scenes.py",
    "testbed/*samples.py",
    "testbed/scoring.py",
)
_MODEL_SOURCES = ("model/*.py", "data/*.py", "tasks/**/*.py", "testbed/pooled.py")
_TRAINER_SOURCES = {
    "product": _MODEL_SOURCES,
    "plain": ("testbed/plain.py",),
    "lossless": (*_MODEL_SOURCES, "sync/*.py", "sync/log/labels.py", "testbed/lossless.py"),
}
TRAINERS = tuple(_TRAINER_SOURCES)

# Metrics by node id, then by a reference's name such as "product_local" or "plain_central".
ReferenceMetrics = dict[str, dict[str, dict[str, float]]]
# A model: it maps a node's index in the job and its samples to predictions by task.
Candidate = Callable[[int, SampleBatch], Mapping[str, FloatArray]]


@dataclass(frozen=True)
class ReferenceNode:
    """A node with the samples that have arrived so far. An unscored node only trains `central`.

    `pre_drift_row_count` is the number of samples that had arrived when the site began to change, if it has.
    `moves` and `declared_moves` are results of `SampleSource.list_moves`.
    """

    config: NodeConfig
    samples: SampleBatch
    evaluation: Evaluation
    is_scored: bool = True
    pre_drift_row_count: int | None = None
    moves: Sequence[int] = ()
    declared_moves: Sequence[int] = ()

    @cached_property
    def digest(self) -> bytes:
        """A digest of all that is particular to the node."""
        config = self.config
        fields = (config.id, config.sensors, config.tasks, config.adapters, self.is_scored, self.pre_drift_row_count)
        digest = hashlib.sha256(
            msgspec.json.encode((*fields, self.moves, self.declared_moves)) + self.evaluation.compute_digest()
        )
        for name, values in sorted({**self.samples.inputs, **self.samples.labels}.items()):
            digest.update(f"{name}{values.shape}{values.dtype}".encode())
            digest.update(values.tobytes())
        return digest.digest()


class _Job(NamedTuple):
    """One training run, on one node's samples for `local` and on all nodes' for `central`."""

    trainer: str
    system: str
    nodes: Sequence[ReferenceNode]
    seed: int

    def estimate_cost(self) -> float:
        """Return the time relative to other jobs. The step count has a floor and a ceiling."""
        if self.trainer == "lossless":
            return 1_000.0 * len(self.nodes)
        return float(np.clip(sum(len(node.samples) for node in self.nodes), 200, 50_000))


def compute_references(
    fleets: Sequence[Sequence[ReferenceNode]],
    seed: int,
    process_count: int | None = None,
    report_progress: Callable[[float], None] = lambda fraction: None,
    plain_fleet_count: int | None = None,
) -> list[ReferenceMetrics]:
    """Return the references' metrics for the scored nodes of each fleet, such as one fleet at several rounds.

    `process_count` defaults to the usable cores. `report_progress` gets the finished fraction of the uncached work.
    If `plain_fleet_count` is given, only that many of the last fleets get the plain references.
    """
    jobs: dict[str, _Job] = {}
    fleet_keys: list[list[str]] = [[] for _ in fleets]
    for rank, (nodes, keys) in enumerate(zip(fleets, fleet_keys, strict=True)):
        has_plain = plain_fleet_count is None or len(fleets) - rank <= plain_fleet_count
        groups = [("local", [node]) for node in nodes if node.is_scored]
        for trainer in TRAINERS if groups else ():
            if trainer == "plain" and not (has_plain and all(plain.can_train_plain(node.config) for node in nodes)):
                continue
            if trainer == "lossless" and not 1 < len(nodes) <= MAX_LOSSLESS_NODES:
                continue
            code_digest = compute_code_digest(trainer, [node.config for node in nodes], seed)
            for system, members in [("central", list(nodes)), *(groups if trainer != "lossless" else ())]:
                digests = [code_digest, system.encode(), *(node.digest for node in members)]
                keys.append(hashlib.sha256(b"".join(digests)).hexdigest())
                jobs[keys[-1]] = _Job(trainer, system, members, seed)
    results = {key: cached for key in jobs if (cached := reference_cache.load_metrics(key)) is not None}
    if missing := {key: job for key, job in jobs.items() if key not in results}:
        results |= _run_jobs(missing, process_count or len(os.sched_getaffinity(0)), report_progress)
        reference_cache.prune_cache()
    references: list[ReferenceMetrics] = [{} for _ in fleets]
    for keys, node_metrics in zip(fleet_keys, references, strict=True):
        for key in keys:
            for node_id, metrics in results[key].items():
                node_metrics.setdefault(node_id, {})[f"{jobs[key].trainer}_{jobs[key].system}"] = metrics
    return references


def _run_jobs(
    jobs: Mapping[str, _Job], process_count: int, report_progress: Callable[[float], None]
) -> dict[str, NodeMetrics]:
    """Run the longest jobs first. Forked workers inherit the samples, which take gigabytes in a large fleet."""
    ordered_jobs = sorted(jobs.items(), key=lambda item: -item[1].estimate_cost())
    context = multiprocessing.get_context("fork")
    fractions = np.ctypeslib.as_array(context.RawArray("f", len(jobs)))
    costs = [job.estimate_cost() for _, job in ordered_jobs]
    if any(job.trainer == "plain" for job in jobs.values()):
        torch.optim.AdamW([torch.zeros(1)])  # The first optimizer imports modules for a second; do that once.
    with context.Pool(min(process_count, len(jobs)), _start_worker, (ordered_jobs, fractions)) as pool:
        outcome = pool.map_async(_run_job, range(len(jobs)), chunksize=1)
        while not outcome.ready():
            report_progress(float(np.average(fractions, weights=costs)))
            outcome.wait(PROGRESS_INTERVAL_SECONDS)
    report_progress(1.0)
    return dict(outcome.get())


_worker_arguments: tuple[Sequence[tuple[str, _Job]], FloatArray]


def _start_worker(jobs: Sequence[tuple[str, _Job]], fractions: FloatArray) -> None:
    global _worker_arguments
    _worker_arguments = (jobs, fractions)
    torch.set_num_threads(1)
    retain_freed_memory()
    leave_interrupts_to_parent()


def leave_interrupts_to_parent() -> None:
    """Call this in a pool's worker. The parent handles Ctrl-C, and ends the workers with SIGTERM."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _run_job(job_index: int) -> tuple[str, NodeMetrics]:
    jobs, fractions = _worker_arguments
    key, job = jobs[job_index]

    def advance_progress() -> None:
        """The number of checkpoints differs between jobs, so each one covers a fraction of what remains."""
        fractions[job_index] += (1 - fractions[job_index]) / pooled.CHECKPOINT_COUNT

    selector = _Selector(job, advance_progress)
    try:
        (_train_plain if job.trainer == "plain" else _train_product)(job, selector)
        metrics = selector.score_best_models()
    except Exception as error:  # Encoders, adapters and tasks are the user's code.
        subject = f" of node {job.nodes[0].config.id}" if job.system == "local" else ""
        raise InputError(f"the {job.trainer} {job.system} reference{subject} failed: {error!r}") from error
    reference_cache.save_metrics(key, metrics)
    fractions[job_index] = 1
    return key, metrics


@dataclass
class _Selector:
    """Keeps, for each validation fold, the candidate with the most points on average over some of the scored nodes."""

    job: _Job
    advance_progress: Callable[[], None]
    _best: dict[int, tuple[float, Candidate]] = field(default_factory=dict)

    @cached_property
    def _scored_indices(self) -> list[int]:
        return [index for index, node in enumerate(self.job.nodes) if node.is_scored]

    @cached_property
    def _folds(self) -> dict[int, list[tuple[SampleBatch, SampleBatch | None]]]:
        indices = create_rng(self.job.seed, "validation").permutation(self._scored_indices)[:MAX_VALIDATION_NODES]
        return {index: self.job.nodes[index].evaluation.render_folds() for index in indices.tolist()}

    def offer_candidate(self, candidate: Candidate, refined: Candidate | None = None) -> float:
        """Validate `candidate`, and return its mean points. If it wins, its costlier `refined` form is tested."""
        points = [
            [self._score_node(candidate, index, validation)["points"] for validation, _ in folds]
            for index, folds in self._folds.items()
        ]
        for fold, fold_points in enumerate(np.mean(points, axis=0).tolist()):
            if fold not in self._best or fold_points > self._best[fold][0]:
                self._best[fold] = (fold_points, refined or candidate)
        self.advance_progress()
        return float(np.mean(points))

    def score_best_models(self) -> NodeMetrics:
        """Return each scored node's test metrics, as the mean over the folds."""
        results = {}
        candidates = [candidate for _, candidate in self._best.values()]
        for index in self._scored_indices:
            evaluation = self.job.nodes[index].evaluation
            is_split = len(set(candidates)) > 1
            test_sets = [part for _, part in evaluation.render_folds()] if is_split else [None]
            scores = [
                self._score_node(candidate, index, evaluation.render_test_samples() if samples is None else samples)
                for candidate, samples in zip(candidates, test_sets, strict=False)
            ]
            names = dict.fromkeys(name for metrics in scores for name in metrics)
            means = {name: float(np.mean([metrics[name] for metrics in scores if name in metrics])) for name in names}
            results[self.job.nodes[index].config.id] = means
        return results

    def _score_node(self, candidate: Candidate, index: int, samples: SampleBatch) -> dict[str, float]:
        return vars(score_predictions(self.job.nodes[index].config, candidate(index, samples), samples.labels))


def _train_plain(job: _Job, selector: _Selector) -> None:
    for model in plain.train_plain([node.config for node in job.nodes], [node.samples for node in job.nodes], job.seed):
        selector.offer_candidate(model.predict_tasks)


def align_samples(
    config: NodeConfig,
    encoders: Mapping[str, FloatArray],
    fusion: FloatArray,
    samples: SampleBatch,
    moves: Sequence[int],
) -> SampleBatch:
    """Return `samples` with the labels of a node to which a move was declared before each of the rows `moves`."""
    if not moves:
        return samples
    labels, periods = dict(samples.labels), np.searchsorted(moves, np.arange(len(samples)), side="right")
    for name, (rows, values, _) in compute_task_features(config, encoders, fusion, samples).items():
        task = get_tasks(config)[name]
        features = scale_task_features(task, values).numpy()
        first_rows = np.zeros(len(moves), np.intp)
        if rotations := task.estimate_rotations(features, labels[name][rows], periods[rows], first_rows):
            labels[name] = rotations.align_labels(labels[name], periods)
    return SampleBatch(samples.inputs, labels)


def _train_product(job: _Job, selector: _Selector) -> None:
    nodes = job.nodes

    def correct_samples(model: pooled.PooledModel, index: int) -> SampleBatch:
        node = nodes[index]
        moves = node.moves if job.system == "central" else node.declared_moves
        return align_samples(node.config, model.encoders, model.fusions[index], node.samples, moves)

    @lru_cache(maxsize=1)  # A node's folds follow each other.
    def fit_node_model(model: pooled.PooledModel, round_count: int, index: int) -> ModelState:
        return model.fit_node_model(index, nodes[index].config, correct_samples(model, index), round_count)

    def predict_tasks(
        model: pooled.PooledModel, round_count: int, index: int, samples: SampleBatch
    ) -> dict[str, FloatArray]:
        return Predictor(nodes[index].config).predict_tasks(fit_node_model(model, round_count, index), samples.inputs)

    def train_best_model(batches: Sequence[SampleBatch], decay_epochs: float) -> pooled.PooledModel:
        extra_count = MAX_EXTRA_CHECKPOINTS if job.system == "central" else 0
        points: list[float] = []
        configs = [node.config for node in nodes]
        for model in (
            lossless.train_lossless(configs, batches, job.seed)
            if job.trainer == "lossless"
            else pooled.train_pooled(configs, batches, decay_epochs, job.seed, extra_count)
        ):
            candidates = (partial(predict_tasks, model, count) for count in (0, pooled.HEAD_ROUND_COUNT))
            points.append(selector.offer_candidate(*candidates))
            if len(points) == 1 or points[-1] > max(points[:-1]):
                best_model = model
            if len(points) >= pooled.CHECKPOINT_COUNT and points[-1] - points[-1 - GAIN_WINDOW] < MIN_GAIN_POINTS:
                break
        return best_model

    for decay_epochs in CENTRAL_DECAY_EPOCHS if job.system == "central" else LOCAL_DECAY_EPOCHS:
        model = train_best_model(
            [node.samples.select_rows(slice(node.pre_drift_row_count)) for node in nodes], decay_epochs
        )
        if any(node.pre_drift_row_count not in (None, len(node.samples)) for node in nodes):
            train_best_model([correct_samples(model, index) for index in range(len(nodes))], decay_epochs)


def compute_code_digest(trainer: str, configs: Sequence[NodeConfig], seed: int) -> bytes:
    """Return a digest of the model's definition, the trainer's source, and the user's factories and weights."""
    fleet, package = configs[0].fleet, Path(__file__).parents[1]
    fields = (
        trainer,
        seed,
        fleet.seed,
        fleet.embedding_size,
        fleet.encoders,
        fleet.tasks,
        fleet.budget_bytes * (trainer == "lossless"),
    )
    digest = hashlib.sha256(msgspec.json.encode(fields))
    paths = {path for pattern in (*_COMMON_SOURCES, *_TRAINER_SOURCES[trainer]) for path in package.glob(pattern)}
    paths |= {Path(encoder.pretrained_weights) for encoder in fleet.encoders.values() if encoder.pretrained_weights}
    factories = {encoder.factory for encoder in fleet.encoders.values()}
    factories |= {adapter.factory for config in configs for adapter in config.adapters.values()}
    factories |= {task.factory for task in fleet.tasks.values() if task.factory and ":" in task.factory}
    for content in sorted(path.read_bytes() for path in paths.union(_list_source_files(factories, package))):
        digest.update(content)
    return digest.digest()


def _list_source_files(factories: Iterable[str], package: Path) -> Iterable[Path]:
    """Yield the file of each factory and, outside `package`, the files beside it, which it may import."""
    for factory in factories:
        if filename := getattr(sys.modules[resolve_name(factory).__module__], "__file__", None):
            path = Path(filename)
            yield from [path] if path.is_relative_to(package) else path.parent.glob("*.py")
