"""Scores a node's durable model on labelled samples."""

import logging
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec import Struct

from sheafmesh.config import InputError, NodeConfig, prefix_input_errors
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.mixture.records import decode_selection
from sheafmesh.model.kernel_head import has_kernel_head
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.model.subset_heads import list_trained_sensors
from sheafmesh.model.unlabelled_outputs import find_unlabelled_outputs
from sheafmesh.node.checkpoint import ServingState, decode_serving_state, restore_model
from sheafmesh.node.external_record import CommitHistory
from sheafmesh.node.refit import refit_mixture
from sheafmesh.runtime.daemon.record_file import read_record
from sheafmesh.runtime.daemon.site_file import load_site_changes
from sheafmesh.runtime.ingestion import apply_missing_corrections, read_sample_files
from sheafmesh.runtime.node_location import is_directory_locked
from sheafmesh.storage.reader import StoreReader
from sheafmesh.storage.schema import DATABASE_FILENAME
from sheafmesh.storage.sources import SampleKeys
from sheafmesh.storage.types import Checkpoint, FloatArray, SampleBatch
from sheafmesh.tasks import SCORE_METRIC, Metrics, find_labelled_rows, get_tasks

# An export waits this long for a running node to commit a model without the samples that were withdrawn before it.
REFIT_TIMEOUT_ROUNDS = 4
MIN_REFIT_TIMEOUT_SECONDS = 15.0
POLL_INTERVAL_SECONDS = 0.1

_logger = logging.getLogger(__name__)


class TaskEvaluation(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One task's metrics on the `row_count` rows that have its label. `failed_row_count` more got no answer."""

    metrics: Metrics
    row_count: int
    failed_row_count: int = 0


class Evaluation(Struct, frozen=True, kw_only=True):
    """`score` is the mean over `tasks`, or None if the labels do not define one of their scores.

    `stored_row_count` of the rows are also among the node's samples, so the model may have trained on them.
    """

    id: str
    round: int
    score: float | None
    tasks: dict[str, TaskEvaluation]
    stored_row_count: int


def load_durable_model(config: NodeConfig) -> tuple[int, ModelState]:
    """Return the latest durable round and its model. Raise `ValueError` if there is none. The node may be running."""
    with open_store_reader(config) as reader:
        checkpoint = _load_checkpoint(config, reader)
    return _restore_durable_model(config, checkpoint)


def _load_checkpoint(config: NodeConfig, reader: StoreReader) -> Checkpoint | None:
    record, stored = read_record(config), reader.load_checkpoint()
    history = CommitHistory(config, stored, record, b"", time.time())
    is_old_copy = stored and history.has_later_commit and not history.is_disk_intact and record == read_record(config)
    if is_old_copy and is_directory_locked(config):
        raise ValueError("it runs from a restored disk, and serves no model yet; let it catch up with its peers")
    return stored and upgrade_checkpoint(config, stored)


def _restore_durable_model(config: NodeConfig, checkpoint: Checkpoint | None) -> tuple[int, ModelState]:
    if checkpoint is None or (model := restore_model(config, checkpoint)) is None:
        raise ValueError("it has no trained model yet; ingest samples and let it run for a round")
    if decode_serving_state(checkpoint.records) is not ServingState.SERVING:
        raise ValueError(f"it serves no model in round {checkpoint.round}; let it catch up with its peers")
    return checkpoint.round, model


def load_exportable_model(config: NodeConfig) -> tuple[int, ModelState]:
    """Return `load_durable_model`, without sketches of deleted or relabelled samples.

    If the node has not refitted its heads since those samples were withdrawn, they are refitted here. A pinned
    model is never changed, so one that may hold such sketches raises `ValueError`.
    """
    # A node that has stopped cleanly will not refit its model. It deletes the log's index, which a reader creates.
    may_be_running = Path(config.data_directory, f"{DATABASE_FILENAME}-shm").exists()
    apply_missing_corrections(config)
    with open_store_reader(config) as reader:
        withdrawn_count = reader.load_manifest().withdrawn_sample_count
        deadline = time.monotonic() + may_be_running * max(
            REFIT_TIMEOUT_ROUNDS * config.fleet.round_seconds, MIN_REFIT_TIMEOUT_SECONDS
        )
        while (
            manifest := reader.load_manifest()
        ).fitted_withdrawn_count < withdrawn_count and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)
        checkpoint = _load_checkpoint(config, reader)
        round_number, model = _restore_durable_model(config, checkpoint)
        parts = model, *(member.model for member in model.members)
        if checkpoint is None or not any(has_kernel_head(part.private) for part in parts):
            return round_number, model
        if (pinned_round := decode_selection(checkpoint.records).pinned_round) is not None:
            if manifest.pin_refitted_round is None or pinned_round < manifest.pin_refitted_round:
                raise ValueError(
                    f"the model of round {pinned_round} holds sketches of deleted or relabelled samples; "
                    "unpin it, or pin a saved model"
                )
        elif manifest.fitted_withdrawn_count < withdrawn_count:
            _logger.warning("the heads of round %d are refitted without the withdrawn samples", round_number)
            samples, site_changes = load_training_samples(config, reader), load_site_changes(config, reader)
            model = refit_mixture(config, checkpoint, model, samples, site_changes)
    if not model.private:
        raise ValueError("no labelled samples remain; ingest some and let it run for a round")
    return round_number, model


def load_validation_samples(config: NodeConfig, path: str) -> SampleBatch:
    """Return the samples of the node's `validation_file`. Raise `InputError` unless it is one set with labels."""
    with prefix_input_errors("validation_file"):
        files = read_sample_files(config, [Path(path)])
        if len(files) != 1 or not any(find_labelled_rows(labels).any() for labels in files[0].batch.labels.values()):
            raise InputError(f"{path} must be one set of samples with labels for {' or '.join(config.tasks)}")
    return files[0].batch


def evaluate_node(config: NodeConfig, sample_sets: Sequence[tuple[SampleKeys, SampleBatch]]) -> Evaluation:
    """Score the node's durable model on the ids and samples of each file, or raise `ValueError`."""
    round_number, model = load_durable_model(config)
    tasks = evaluate_model(config, model, [batch for _, batch in sample_sets])
    with open_store_reader(config) as reader:
        stored_row_count = sum(reader.count_known_rows(*samples) for samples in sample_sets)
    scores = [task.metrics[SCORE_METRIC] for task in tasks.values() if SCORE_METRIC in task.metrics]
    return Evaluation(
        id=config.id,
        round=round_number,
        score=sum(scores) / len(scores) if len(scores) == len(tasks) else None,
        tasks=tasks,
        stored_row_count=stored_row_count,
    )


def evaluate_model(config: NodeConfig, model: ModelState, batches: Sequence[SampleBatch]) -> dict[str, TaskEvaluation]:
    """Return the metrics of each task that has labels in `batches`. Raise `ValueError` if such a task has no head."""
    predictor = Predictor(config)
    pairs: dict[str, list[tuple[FloatArray, FloatArray]]] = {}
    for batch in batches:
        predictions = predictor.predict_rows(model, batch.inputs)
        for name, labels in batch.labels.items():
            if (is_labelled := find_labelled_rows(labels)).any():
                if name not in predictions:
                    raise ValueError(f"task {name!r} has no trained head; ingest its labels, or omit that array")
                if batch.inputs.keys().isdisjoint(list_trained_sensors(model.private, name, model.encoders)):
                    predictions[name][:] = np.nan  # The server refuses such a request.
                pairs.setdefault(name, []).append((predictions[name][is_labelled], labels[is_labelled]))
    if not pairs:
        raise ValueError(f"no row has a label for {' or '.join(config.tasks)}")
    evaluations = {}
    for name, task in get_tasks(config).items():
        if name in pairs:
            task_predictions, labels = (np.concatenate(arrays) for arrays in zip(*pairs[name], strict=True))
            is_answered = ~np.isnan(task_predictions).any(axis=1)
            if not (row_count := int(is_answered.sum())):
                for batch in batches:
                    predictor.predict(model, name, batch.inputs)  # Raises the cause.
                sensors = ", ".join(list_trained_sensors(model.private, name, model.encoders))
                raise ValueError(
                    f"task {name!r} takes only {sensors}, on which it has trained; no labelled row has one"
                )
            if flags := find_unlabelled_outputs(model.private, name):
                task_predictions[:, flags] = np.nan  # As the server answers them.
            metrics = task.compute_metrics(task_predictions[is_answered], labels[is_answered])
            evaluations[name] = TaskEvaluation(
                metrics={key: float(value) for key, value in metrics.items()},
                row_count=row_count,
                failed_row_count=len(labels) - row_count,
            )
    return evaluations
