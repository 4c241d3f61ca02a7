"""Keeps following a change after later labels from other areas have outnumbered those that show it.

`filter.py` samples old rows sparsely, and its fits follow the areas with most rows. So it also runs on the rows up to
the end of each burst of contradicting labels, as it did when those were the newest. That correction stays unless the
later labels contradict it. Two changes in a row form one burst, so its first and last rows are also searched for a
rotation. No state is kept.
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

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
from sheafmesh.tasks.drift.neighbors import Indices, Kernel, NeighborModel, fit_neighbor_model

ModelFactory = Callable[[Indices], OutcomeModel]  # It takes the ascending indices of the rows.

MIN_LATER_ROW_COUNT = 64  # With fewer rows after a burst, the filter still samples it densely.
MAX_BURST_COUNT = 3
MAX_REMAINING_FRACTION = 0.25  # Of the distance by which an earlier correction moves the outcomes.
PART_BLOCK_COUNT = 16  # At either end of a burst. So many show a rotation.
MAX_VOTING_ROW_COUNT = 1_024
CONTRADICTION_RATIO = 3.0  # A prediction that makes a label this much less probable contradicts it.
BURST_ERRORS = (1, 2, 4, 8)  # The candidates for the least distance of a far outcome.
# The candidates for the frequency of far outcomes in a burst lie between that among all rows and this.
MAX_BURST_RATE = 0.9
BURST_RATE_COUNT = 4
MIN_AFFECTED_LOG_RATIO = 0.1
MIN_MOVED_WEIGHT_FRACTION = 0.1  # Of a later row's kernel weights. The kernel's tails reach every row.
# A correction may extend beyond its obstacle, so only later rows among this central part of the moved ones can end it.
INTERIOR_FRACTION = 0.75


def filter_history(create_model: ModelFactory, history: LabelHistory) -> FilteredLabels:
    """Return `filter_labels` after the corrections of earlier changes."""
    model, labels, is_rotated = create_model(np.arange(len(history.labels))), history.labels, False
    result = filter_labels(model, history)
    is_changed = result.labels is not labels or result.is_invalid.any()
    if len(labels) <= MIN_OLD_BLOCK_COUNT + (PART_BLOCK_COUNT if is_changed else MIN_LATER_ROW_COUNT):
        return result
    is_valid = np.ones(len(labels), np.bool_)
    neighbors = fit_neighbor_model(history, model.find_outcomes(labels), model.confusions, is_valid)
    bursts = _list_bursts(neighbors)
    stops = [burst.stop for burst in bursts if burst.stop <= len(labels) - MIN_LATER_ROW_COUNT]
    may_hide_rotation = model.rotation is not None and is_changed and not result.is_rotated
    for burst in bursts:
        current = history._replace(labels=labels)
        earlier = _filter_first_rows(create_model, current, burst.stop) if burst.stop in stops else None
        if may_hide_rotation and not (earlier and earlier.is_rotated):
            is_invalid = (earlier or result).is_invalid
            earlier = _find_hidden_rotation(create_model, current, neighbors.blocks, burst, is_invalid) or earlier
        if earlier is not None and not _is_correction_included(model, labels, earlier, result):
            has_ended = result.is_invalid[len(earlier.labels) - 1]
            corrected = _apply_uncontradicted_labels(model, neighbors, labels, earlier, stops, has_ended)
            labels, is_rotated = corrected, is_rotated or (earlier.is_rotated and corrected is not labels)
    current = history._replace(labels=labels)
    if is_changed and (returned := _find_returned_change(create_model, current, bursts)):
        result = returned
    elif labels is not history.labels:
        result = filter_labels(model, current)
    return result._replace(is_rotated=is_rotated or result.is_rotated)


def _filter_first_rows(create_model: ModelFactory, history: LabelHistory, stop: int) -> FilteredLabels:
    """Return `filter_labels` of the rows before `stop`, or before an earlier end that the filter finds for a change.

    A few rows beside an obstacle can look like its end. All later rows decide whether it has ended.
    """
    result = filter_labels(create_model(rows := np.arange(stop)), history.select_rows(rows))
    has_lasting_change = (result.labels != history.labels[:stop])[~result.is_invalid].any()
    if has_lasting_change or result.is_invalid[-1] or not result.is_invalid.any():
        return result
    rows = rows[: np.flatnonzero(result.is_invalid)[-1] + 1]
    return filter_labels(create_model(rows), history.select_rows(rows))


def _find_hidden_rotation(
    create_model: ModelFactory, history: LabelHistory, blocks: Indices, burst: range, is_invalid: NDArray[np.bool_]
) -> FilteredLabels | None:
    """Return a rotation that only the first or the last blocks of `burst` show, beside another change.

    The result ends with those blocks. The rows that it leaves out count as invalid.
    """
    first_block, last_block = blocks[burst.start], blocks[burst.stop - 1]
    if last_block - first_block < PART_BLOCK_COUNT or first_block < MIN_OLD_BLOCK_COUNT:
        return None
    head_stop, tail_start = blocks.searchsorted([first_block + PART_BLOCK_COUNT, last_block + 1 - PART_BLOCK_COUNT])
    old_rows = np.flatnonzero(~is_invalid[: burst.start])
    for rows in (np.arange(head_stop), np.r_[old_rows, tail_start : burst.stop]):
        result = filter_labels(create_model(rows), history.select_rows(rows))
        # The burst's start is inexact. Its first rows among the old ones can make the last ones look rotated.
        if result.is_rotated and (rows[-1] < head_stop or not result.is_invalid.any()):
            labels, is_invalid = history.labels[: rows[-1] + 1].copy(), np.ones(rows[-1] + 1, np.bool_)
            labels[rows], is_invalid[rows] = result.labels, result.is_invalid
            return result._replace(labels=labels, is_invalid=is_invalid)
    return None


def _find_returned_change(
    create_model: ModelFactory, history: LabelHistory, bursts: Sequence[range]
) -> FilteredLabels | None:
    """Return the result for a change that had ended before the last of `bursts`, if that burst restores its labels.

    On all rows, the filter takes both appearances for one change, and keeps the labels from between them.
    """
    if len(bursts) < 2 or bursts[-1].start <= MIN_OLD_BLOCK_COUNT:
        return None
    rows, labels = np.arange(bursts[-1].start), history.labels.copy()
    earlier = filter_labels(create_model(rows), history.select_rows(rows))
    rows = rows[earlier.is_invalid & (earlier.labels != labels[rows]).any(axis=1)]
    if not len(rows):
        return None
    labels[rows], model = earlier.labels[rows], create_model(np.arange(len(labels)))
    result = filter_labels(model, history._replace(labels=labels))
    measured, replaced, final = (model.find_outcomes(item[rows]) for item in (history.labels, labels, result.labels))
    is_restored = np.abs(final - measured).sum() < MAX_REMAINING_FRACTION * np.abs(replaced - measured).sum()
    return result if is_restored else None


def _is_correction_included(
    model: OutcomeModel, labels: FloatArray, earlier: FilteredLabels, result: FilteredLabels
) -> bool:
    """Return whether the `result` on all rows, which show an area better, makes most of a local correction."""
    stop = len(earlier.labels)
    before, after, final = (model.find_outcomes(item[:stop]) for item in (labels, earlier.labels, result.labels))
    is_small = np.abs(final - after)[before != after].sum() <= MAX_REMAINING_FRACTION * np.abs(before - after).sum()
    return bool(is_small and not earlier.is_rotated and labels is not result.labels)


def _list_bursts(model: NeighborModel) -> list[range]:
    """Return the ascending intervals in which significantly more outcomes are far from their predictions.

    Each row counts as an observation, since a false burst costs only the time of the filter.
    """
    rows = np.arange(len(model.outcomes))
    sources = _select_sources(rows)
    weights = model.kernel.compute_weights(rows, sources) * (model.blocks[sources] < model.blocks[:, None])
    errors = np.abs(_predict_outcomes(model, weights, model.outcomes[sources]).argmax(axis=1) - model.outcomes)
    is_far = (errors >= np.array(BURST_ERRORS)[:, None]) & (model.blocks >= MIN_BLOCK_COUNT)
    rates, bursts = is_far.mean(axis=1, keepdims=True).clip(1 / len(rows), MAX_BURST_RATE), []
    burst_rates = np.geomspace(rates, MAX_BURST_RATE, BURST_RATE_COUNT + 1)[1:]
    log_ratios = np.log(np.where(is_far, burst_rates / rates, (1 - burst_rates) / (1 - rates))).reshape(-1, len(rows))
    for _ in range(MAX_BURST_COUNT):
        totals = np.pad(log_ratios.cumsum(axis=1), ((0, 0), (1, 0)))
        evidences = totals - np.minimum.accumulate(totals, axis=1)
        index, stop = map(int, np.unravel_index(evidences.argmax(), evidences.shape))
        if evidences[index, stop] < -np.log(CHANGE_ODDS):
            break
        bursts.append(burst := range(totals[index, :stop].argmin(), stop))
        log_ratios[:, burst] = -evidences[index, stop]
    return sorted(bursts, key=lambda burst: burst.stop)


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
    voting_rows, log_ratios = _compute_votes(neighbors, before, after, moved_rows, moved_rows[-1] + 1)
    supporting_rows = voting_rows[(voting_rows < stop) & (log_ratios > np.log(CONTRADICTION_RATIO))]
    if not len(supporting_rows):
        supporting_rows = moved_rows[-1:]
    # The filter may have missed the change's end, so the rows from its own burst on vote, also those before `stop`.
    first_voting_row = min(end for end in (*burst_ends, stop) if end > np.median(supporting_rows))
    voting_rows, log_ratios = _compute_votes(neighbors, before, after, moved_rows, first_voting_row)
    if has_ended and np.count_nonzero(log_ratios < -np.log(CONTRADICTION_RATIO)) >= MIN_BLOCK_COUNT:
        return labels
    if earlier.is_rotated:
        return labels if _has_opposing_majority(neighbors.kernel, moved_rows, voting_rows, log_ratios) else result
    votes = np.sign(log_ratios) * (np.abs(log_ratios) > np.log(CONTRADICTION_RATIO))
    votes *= _find_interior_rows(neighbors.kernel, voting_rows, moved_rows)
    if _are_rows_outvoted(neighbors.kernel, supporting_rows[supporting_rows < first_voting_row], voting_rows, votes):
        return labels
    later_rows = _select_sources(np.arange(stop, len(labels)))
    weights, own_weights = (neighbors.kernel.compute_weights(indices, later_rows) for indices in (rows, later_rows))
    own_masses = np.vecdot(own_weights, neighbors.blocks[later_rows, None] != neighbors.blocks[later_rows])
    min_mass = COVERAGE_FRACTION * np.quantile(own_masses, COVERAGE_QUANTILE) + neighbors.kernel.prior_mass
    probabilities, indices = _predict_outcomes(neighbors, weights, before[later_rows]), np.arange(len(rows))
    is_worse = probabilities[indices, before[rows]] > probabilities[indices, after[rows]]
    refuted_rows = rows[is_worse & (weights.sum(axis=1) >= min_mass)]
    result[refuted_rows] = labels[refuted_rows]
    return result if 2 * len(refuted_rows) < len(rows) else labels


def _compute_votes(
    model: NeighborModel, before: Indices, after: Indices, moved_rows: Indices, first_row: int
) -> tuple[Indices, FloatArray]:
    """Return the affected rows near `moved_rows` from `first_row` on, and their log ratios of `after` to `before`."""
    sources, rows = _select_sources(np.arange(first_row)), np.arange(first_row, len(before))
    weights = model.kernel.compute_weights(rows, sources)
    cells = np.arange(len(rows)), before[rows]
    old, new = (_predict_outcomes(model, weights, outcomes[sources])[cells] for outcomes in (before, after))
    # A label that neither predicts, as behind a later obstacle, favours neither.
    min_probabilities = weights.sum(axis=1) * model.base[before[rows]]
    log_ratios = np.log(new / old) * (np.maximum(old, new) > min_probabilities)
    is_near = weights @ np.isin(sources, moved_rows) > MIN_MOVED_WEIGHT_FRACTION * weights.sum(axis=1)
    indices = np.flatnonzero(is_near & (np.abs(log_ratios) > MIN_AFFECTED_LOG_RATIO))
    return rows[indices], log_ratios[indices]


def _find_interior_rows(kernel: Kernel, rows: Indices, area_rows: Indices) -> NDArray[np.bool_]:
    """Return whether each of `rows` is as near to the centre of `area_rows` as `INTERIOR_FRACTION` of those are."""
    sources = _select_sources(area_rows)
    max_distance = np.quantile(kernel.compute_distances(sources, sources).mean(axis=1), INTERIOR_FRACTION)
    return np.asarray(kernel.compute_distances(rows, sources).mean(axis=1) <= max_distance)


def _are_rows_outvoted(kernel: Kernel, rows: Indices, voting_rows: Indices, votes: FloatArray) -> bool:
    """Return whether enough `rows`, and most of those with votes, have a negative sum. A vote goes to the nearest row.

    However many voting rows lie at an obstacle's edge, they contradict only the few measured labels there.
    """
    totals = np.bincount(kernel.compute_distances(voting_rows, _select_sources(rows)).argmin(axis=1), votes)
    return bool(np.count_nonzero(totals < 0) >= MIN_BLOCK_COUNT and np.sign(totals).sum() < 0)


def _has_opposing_majority(kernel: Kernel, rows: Indices, voting_rows: Indices, log_ratios: FloatArray) -> bool:
    """Return whether enough `voting_rows` are opposed, and outweigh the others around most of `rows`."""
    if np.count_nonzero(log_ratios < 0) < MIN_BLOCK_COUNT:
        return False
    totals = kernel.compute_weights(_select_sources(rows), voting_rows) @ np.sign(log_ratios)
    return bool(np.median(totals) < 0)


def _select_sources(rows: Indices) -> Indices:
    return rows[np.unique(np.linspace(0, len(rows) - 1, MAX_VOTING_ROW_COUNT).round().astype(np.intp))]


def _predict_outcomes(model: NeighborModel, weights: FloatArray, outcomes: Indices) -> FloatArray:
    """Return each row's unnormalised probability of each outcome, from its `weights` of rows with `outcomes`."""
    return np.asarray(weights @ model.confusion[outcomes] + model.kernel.prior_mass * model.base)
