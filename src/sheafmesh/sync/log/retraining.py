"""How a sequencer derives an entry's progress and ledger from the deletions, and what those do to the weights."""

import dataclasses
import math

import numpy as np
from msgspec.structs import replace

from sheafmesh.model.state import EncoderLayout, split_matrices
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.factored import AnyReplica, FactoredReplica, select_dense_values, split_layout
from sheafmesh.sync.log.deletions import Deletion, DeletionSet
from sheafmesh.sync.log.entry import EntryFields
from sheafmesh.sync.log.labels import DeletedLabels, LabelSummary
from sheafmesh.sync.log.ledger import Ledger
from sheafmesh.sync.outer import Replica
from sheafmesh.sync.progress import PARAMETERS, Progress

# The product of the scales of all matrices after a full erasure, which is spread over at least that many.
_ERASED_SIGNAL_FRACTION = 0.001
_MIN_MATRIX_COUNT = 3


def advance_branch(
    parent: EntryFields,
    survey: LabelSummary,
    weight: int,
    deletions: DeletionSet,
    entry_round: int,
    is_outage: bool = False,
    step_rounds: int = 1,
) -> tuple[Progress, Ledger]:
    """Return the state after an entry whose contributions have `weight`. Add the survey's records to `deletions`.

    The survey accumulates the deletions of all present holders. Records add those of absent holders.
    The evidence grows for each of the `step_rounds`. A district would otherwise outrank its city by its quicker steps.
    """
    progress, deleted = parent.progress, survey.deleted
    if deleted is None or deleted.retraining_round != progress.retraining_round:
        deleted = DeletedLabels()
    deletions.add_records(report.deletion for report in survey.reports)
    if progress.is_retraining_weight(deleted.weight):
        deletions.add_records(_list_pool_records(parent.ledger, deleted.pooled_count, entry_round))
    ledger = parent.ledger.apply_deletions(deletions, parent.round)
    deleted_weight = max(deleted.weight, _compute_removed_weight(parent.ledger, ledger, progress.known_stored_weight))
    if progress.is_retraining_weight(deleted_weight):
        deleted_count = max(1, deleted.label_count, parent.ledger.label_count - ledger.label_count)
        fraction = deleted_count / max(deleted_count, parent.ledger.label_count)
        progress = progress.start_retraining(
            entry_round, deleted_weight, fraction, survey.stored_weight, survey.spent_weight
        )
    progress = survey.advance_progress(progress, weight, is_outage)
    for _ in range(0 if is_outage else step_rounds - 1):
        progress = progress.record_labels(survey.label_count)
    # A holder whose disk was restored or wiped reports an old record, but the labels that it has now.
    reports = [replace(report, deletion=deletions.get_latest(report.holder_id)) for report in survey.reports]
    ledger = ledger.discount_credits(parent.ledger, parent.round)
    ledger = ledger.record_survey(reports, survey.label_count, entry_round - parent.round)
    if not is_outage:
        ledger = ledger.grow_credits(survey.label_count, int(parent.progress.evidence), int(progress.evidence))
    return progress, ledger.pool_small_credits(entry_round)


def choose_initial_percentage(layout: EncoderLayout) -> int:
    """Return how much of its random initial matrices an erasure restores.

    The weight decay removes them in a log's first steps, and a retraining learns better without them. A deeper encoder
    keeps more of each, so that its inputs still reach its outputs (journal/erasure-target.md).
    """
    matrix_count = sum(min(shape) > 1 for shape in layout)
    return round(100 * math.pow(_ERASED_SIGNAL_FRACTION, 1 / max(_MIN_MATRIX_COUNT, matrix_count)))


def erase_weights(
    replica: AnyReplica, initial_weights: FloatArray, layout: EncoderLayout, progress: Progress
) -> AnyReplica:
    """Return `replica`, moved toward the scaled `initial_weights` as `progress` says. It is the same on every CPU."""
    if not progress.erased_percentage:
        return replica
    if not isinstance(replica, FactoredReplica):
        return _erase_vectors(replica, initial_weights, layout, progress)
    dense_weights = select_dense_values(initial_weights, layout, replica.rank)
    dense = _erase_vectors(replica.dense, dense_weights, split_layout(layout, replica.rank)[0], progress)
    coefficients = _erase_vectors(replica.coefficients, np.zeros(len(replica.steps), np.float32), (), progress)
    return dataclasses.replace(replica, dense=dense, coefficients=coefficients)


def _erase_vectors(replica: Replica, initial_weights: FloatArray, layout: EncoderLayout, progress: Progress) -> Replica:
    kept_fraction, target = np.float32((100 - progress.erased_percentage) / 100), initial_weights.copy()
    for matrix in split_matrices(target, layout):
        if min(matrix.shape) > 1:
            matrix *= np.float32(progress.initial_percentage / 100)

    def erase_vector(weights: FloatArray) -> FloatArray:
        return target + (weights - target) * kept_fraction

    anchor = None if replica.anchor is None else erase_vector(replica.anchor)
    momentum = replica.momentum * kept_fraction
    return Replica(erase_vector(replica.weights), momentum, erase_vector(replica.served_weights), anchor)


def _list_pool_records(ledger: Ledger, deleted_count: int, entry_round: int) -> list[Deletion]:
    """Return one record for the pool's holders, if their `deleted_count` labels are a large deletion together."""
    pool = ledger.pool
    if deleted_count <= PARAMETERS.large_deletion_fraction * ledger.label_count:
        return []
    remaining_count = max(0, pool.label_count - deleted_count)
    return [Deletion(pool.holder_id, entry_round, remaining_count, pool.deletion.total_count + deleted_count)]


def _compute_removed_weight(previous: Ledger, ledger: Ledger, known_weight: int) -> int:
    """A named credit's weight is the square root of its labels. The pool has the rest of `known_weight`."""
    weights = [math.sqrt(credit.label_count) for credit in previous.named]
    weights.insert(0, min(max(0.0, known_weight - sum(weights)), previous.pool.label_count))
    items = zip(weights, previous.credits, ledger.credits, strict=True)
    return int(sum(weight * (1 - new.label_count / old.label_count) for weight, old, new in items if old.label_count))
