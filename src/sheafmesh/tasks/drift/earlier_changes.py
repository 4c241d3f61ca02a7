"""Keeps following a change after later labels from other areas have outnumbered those that show it.

`filter.py` samples old rows sparsely, and its fits follow the areas with most rows. So it also runs on the rows up to
the end of each burst of contradicting labels, as it did when those were the newest. That correction stays unless the
later labels contradict it. No state is kept.
"""

from collections.abc import Callable, Sequence

import numpy as np

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.drift.filter import (
    CHANGE_ODDS,
    COVERAGE_FRACTION,
    COVERAGE_QUANTILE,
    MIN_BLOCK_COUNT,
    MIN_OLD_BLOCK_COUNT,
    FilteredLabels,
    OutcomeModel,
    filter_labels,
)
from sheafmesh.tasks.drift.neighbors import Indices, NeighborModel, fit_neighbor_model

MIN_LATER_ROW_COUNT = 64  # With fewer rows after a burst, the filter still samples it densely.
MAX_BURST_COUNT = 3
MAX_VOTING_ROW_COUNT = 1_024
CONTRADICTION_RATIO = 3.0  # A prediction that makes a label this much less probable contradicts it.
BURST_ERRORS = (1, 2, 4)  # The candidates for the least distance of a far outcome.
# The candidates for the frequency of far outcomes in a burst lie between that among all rows and this.
MAX_BURST_RATE = 0.9
BURST_RATE_COUNT = 4
MIN_AFFECTED_LOG_RATIO = 0.1
MIN_MOVED_WEIGHT_FRACTION = 0.1  # Of a later row's kernel weights. The kernel's tails reach every row.


def filter_history(create_model: Callable[[int], OutcomeModel], history: LabelHistory) -> FilteredLabels:
    """Return `filter_labels` after the corrections of earlier changes. `create_model` takes a number of first rows."""
    model, labels, is_rotated = create_model(len(history.labels)), history.labels, False
    result = filter_labels(model, history)
    if len(labels) <= MIN_OLD_BLOCK_COUNT + MIN_LATER_ROW_COUNT:
        return result
    is_valid = np.ones(len(labels), np.bool_)
    neighbors = fit_neighbor_model(history, model.find_outcomes(labels), model.confusions, is_valid)
    for stop in (stops := _list_burst_ends(neighbors)):
        earlier = filter_labels(create_model(stop), history._replace(labels=labels).select_rows(np.arange(stop)))
        corrected = _apply_uncontradicted_labels(model, neighbors, labels, earlier, stops, result.is_invalid[stop - 1])
        labels, is_rotated = corrected, is_rotated or (earlier.is_rotated and corrected is not labels)
    if labels is not history.labels:
        result = filter_labels(model, history._replace(labels=labels))
    return result._replace(is_rotated=is_rotated or result.is_rotated)


def _list_burst_ends(model: NeighborModel) -> list[int]:
    """Return the ascending ends of the intervals in which significantly more outcomes are far from their predictions.

    Each row counts as an observation, since a false burst costs only the time of the filter.
    """
    rows = np.arange(len(model.outcomes))
    sources = _select_sources(rows)
    weights = model.kernel.compute_weights(rows, sources) * (model.blocks[sources] < model.blocks[:, None])
    errors = np.abs(_predict_outcomes(model, weights, model.outcomes[sources]).argmax(axis=1) - model.outcomes)
    is_far = (errors >= np.array(BURST_ERRORS)[:, None]) & (model.blocks >= MIN_BLOCK_COUNT)
    rates, stops = is_far.mean(axis=1, keepdims=True).clip(1 / len(rows), MAX_BURST_RATE), []
    burst_rates = np.geomspace(rates, MAX_BURST_RATE, BURST_RATE_COUNT + 1)[1:]
    log_ratios = np.log(np.where(is_far, burst_rates / rates, (1 - burst_rates) / (1 - rates))).reshape(-1, len(rows))
    for _ in range(MAX_BURST_COUNT):
        totals = np.pad(log_ratios.cumsum(axis=1), ((0, 0), (1, 0)))
        evidences = totals - np.minimum.accumulate(totals, axis=1)
        index, stop = map(int, np.unravel_index(evidences.argmax(), evidences.shape))
        if evidences[index, stop] < -np.log(CHANGE_ODDS):
            break
        log_ratios[:, totals[index, :stop].argmin() : stop] = -evidences[index, stop]
        stops.append(stop)
    return sorted(stop for stop in stops if stop <= len(rows) - MIN_LATER_ROW_COUNT)


def _apply_uncontradicted_labels(
    model: OutcomeModel,
    neighbors: NeighborModel,
    labels: FloatArray,
    earlier: FilteredLabels,
    burst_ends: Sequence[int],
    has_ended: bool,
) -> FloatArray:
    """Return `labels` with the corrections of the `earlier` rows, or the same array if the later ones refute them.

    If the filter on all rows finds that the change `has_ended`, a few such labels suffice.
    """
    stop, result = len(earlier.labels), labels.copy()
    rows = np.flatnonzero((earlier.labels != labels[:stop]).any(axis=1) & ~earlier.is_invalid)
    if not len(rows):
        return labels
    result[rows] = earlier.labels[rows]
    before, after = model.find_outcomes(labels), model.find_outcomes(result)
    # A local correction also replaces some labels outside its area, by nearly equal ones.
    distances = np.abs(after[rows] - before[rows])
    moved_rows = rows[2 * distances >= np.median(distances)]
    # The filter may have missed the change's end, so the rows from its own burst on vote, also those before `stop`.
    first_voting_row = min(end for end in burst_ends if end > moved_rows[-1])
    log_ratios, vote_weights = _compute_later_votes(neighbors, before, after, moved_rows, first_voting_row)
    if has_ended and np.count_nonzero(log_ratios < -np.log(CONTRADICTION_RATIO)) >= MIN_BLOCK_COUNT:
        return labels
    # Rows beside an obstacle fit its correction slightly worse. A rotation has no such edge.
    is_opposed = log_ratios < (0 if earlier.is_rotated else -np.log(CONTRADICTION_RATIO))
    if is_opposed.sum() >= MIN_BLOCK_COUNT and 2 * vote_weights[is_opposed].sum() > vote_weights.sum():
        return labels
    if earlier.is_rotated:
        return result
    later_rows = _select_sources(np.arange(stop, len(labels)))
    weights, own_weights = (neighbors.kernel.compute_weights(indices, later_rows) for indices in (rows, later_rows))
    own_masses = np.vecdot(own_weights, neighbors.blocks[later_rows, None] != neighbors.blocks[later_rows])
    min_mass = COVERAGE_FRACTION * np.quantile(own_masses, COVERAGE_QUANTILE) + neighbors.kernel.prior_mass
    probabilities, indices = _predict_outcomes(neighbors, weights, before[later_rows]), np.arange(len(rows))
    is_worse = probabilities[indices, before[rows]] > probabilities[indices, after[rows]]
    refuted_rows = rows[is_worse & (weights.sum(axis=1) >= min_mass)]
    result[refuted_rows] = labels[refuted_rows]
    return result if 2 * len(refuted_rows) < len(rows) else labels


def _compute_later_votes(
    model: NeighborModel, before: Indices, after: Indices, moved_rows: Indices, first_row: int
) -> tuple[FloatArray, FloatArray]:
    """Return the log likelihood ratio of `after` to `before`, and a weight, for affected rows from `first_row` on.

    Only rows near the `moved_rows` vote. An area's weights sum to at most about 1, however many rows it has.
    """
    sources, rows = _select_sources(np.arange(first_row)), np.arange(first_row, len(before))
    weights = model.kernel.compute_weights(rows, sources)
    old, new = (_predict_outcomes(model, weights, outcomes[sources]) for outcomes in (before, after))
    log_ratios = np.log(new / old)[np.arange(len(rows)), before[rows]]
    is_near = weights @ np.isin(sources, moved_rows) > MIN_MOVED_WEIGHT_FRACTION * weights.sum(axis=1)
    indices = np.flatnonzero(is_near & (np.abs(log_ratios) > MIN_AFFECTED_LOG_RATIO))
    if not len(voting_rows := rows[indices]):
        return log_ratios[:0], log_ratios[:0]
    densities = len(voting_rows) * model.kernel.compute_weights(voting_rows, _select_sources(voting_rows)).mean(axis=1)
    return log_ratios[indices], 1 / (densities + MIN_BLOCK_COUNT)


def _select_sources(rows: Indices) -> Indices:
    return rows[np.unique(np.linspace(0, len(rows) - 1, MAX_VOTING_ROW_COUNT).round().astype(np.intp))]


def _predict_outcomes(model: NeighborModel, weights: FloatArray, outcomes: Indices) -> FloatArray:
    """Return each row's unnormalised probability of each outcome, from its `weights` of rows with `outcomes`."""
    return np.asarray(weights @ model.confusion[outcomes] + model.kernel.prior_mass * model.base)
