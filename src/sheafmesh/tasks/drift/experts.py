"""Finds the areas of a site in which the newest labels contradict the earlier ones, and what to answer there.

Invariants: no label is modified, and an anchor's answer follows from the labels of its nearest rows. Labels from
elsewhere only lower the evidence that it needs, or show that its new rows are of another road.

1. Each row gets a reference: the mean target of its neighbours, in which older ones weigh more.
2. For each anchor, `switches.py` finds the best sequence of the task's experts over its nearest rows, in order of
   arrival. The anchor has changed if that has a credible switch, or if its rows support one that
   `site_switch.py` finds for the whole site.
3. Steps 1 and 2 are repeated with the shifts undone, which gives references that blend no two periods.
4. A change is discarded if `separation.py` tells its rows from the earlier ones by their readings, or has too few.
   Rows that it tells apart are of another road from that road's start on, and the search is repeated without them.
5. A changed anchor answers with the mean of the nearest targets under its last expert.

journal/site-changes.md has the effect of each step.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.drift.observations import Indices, Neighborhoods, find_frame_gaps
from sheafmesh.tasks.drift.protocols import LabelExperts
from sheafmesh.tasks.drift.separation import find_road_start, measure_separation
from sheafmesh.tasks.drift.site_switch import SiteSwitch, adopt_site_switch, find_site_switch
from sheafmesh.tasks.drift.switches import Evidence, are_similar, find_credible_paths, wrap_shifts
from sheafmesh.tasks.features import compute_squared_distances


@dataclass(frozen=True)
class ExpertParameters:
    """Costs are in units of the gain of one observation's right expert."""

    min_row_count: int = 24
    max_anchor_count: int = 256
    # The fraction of the rows that decide an anchor's expert, and the range of their number.
    neighbor_fraction: float = 0.12
    neighbor_count_range: tuple[int, int] = (12, 256)
    # A reference averages about this fraction of the rows, and the newest weighs exp(-decay) times the oldest.
    reference_fraction: float = 0.025
    min_reference_row_count: int = 6
    reference_decay: float = 4.0
    switch_cost: float = 1.2  # One observation cannot exceed it.
    shift_row_cost: float = 0.05
    constant_row_cost: float = 0.15
    # Anchors share one test of separation if their last experts differ by at most this fraction of the shifts,
    # and the ages of their switches by at most this ratio.
    group_shift_fraction: float = 0.125
    group_age_ratio: float = 1.5
    separation_fraction: float = 0.2
    separation_count_range: tuple[int, int] = (32, 1024)
    # For a group that is the whole site: by how much the statistic may exceed 1, and the observations that it needs.
    max_separation_excess: float = 0.7
    min_separation_observation_count: float = 6.5
    # A smaller group's statistic varies more, and its error costs less. Both limits follow these powers of its size.
    group_size_exponents: tuple[float, float] = (-0.75, 0.3)
    # The statistic may also grow by this squared distance, in variances, per observation. A smaller one is no road.
    min_separation_effect: float = 0.1
    # An anchor stays unchanged if more than the first number of its nearest rows (the second) are of another road.
    other_road_row_counts: tuple[int, int] = (1, 16)
    answer_row_count: int = 3


PARAMETERS = ExpertParameters()

Mask = NDArray[np.bool_]


class SuspectedRotation(NamedTuple):
    """From about the row `first_row` on, most of the site has the labels of `shift` columns further."""

    first_row: int
    shift: int


class LocalChanges(NamedTuple):
    """The rows that serve as `anchors`, which of them have changed, and the (anchors, targets) answers of those."""

    anchors: Indices
    is_changed: Mask
    answers: FloatArray
    suspected_rotation: SuspectedRotation | None


class _Site(NamedTuple):
    """`distances` are squared, (anchors, rows). `cells` is each row's nearest anchor."""

    experts: LabelExperts
    targets: FloatArray
    distances: FloatArray
    cells: Indices
    frame_gaps: Indices
    label_runs: Indices


class _Switches(NamedTuple):
    """Each anchor's last expert, its last row under a different one or -1, and its last row that is not ignored.

    `row_experts` and `is_ignored` are those of each row in the path of its nearest anchor.
    """

    last_experts: Indices
    last_earlier_rows: Indices
    last_rows: Indices
    row_experts: Indices
    is_ignored: Mask
    site_switch: SiteSwitch | None

    @property
    def is_changed(self) -> Mask:
        return self.last_earlier_rows >= 0


def find_local_changes(
    experts: LabelExperts, points: FloatArray, readings: FloatArray, targets: FloatArray
) -> LocalChanges | None:
    """Take the rows in order of arrival, and return None if no area has changed.

    The distance between `points` defines what is near. `readings` are sketches that no label has influenced.
    """
    changes, is_other_road = _search_rows(experts, points, readings, targets)
    if not is_other_road.any():
        return changes
    is_other_road[: find_road_start(_measure_road_distances(points, ~is_other_road), is_other_road)] = False
    rows = np.flatnonzero(~is_other_road)
    if (changes := _search_rows(experts, points[rows], readings[rows], targets[rows])[0]) is None:
        return None
    # Among an anchor's own rows, the removed ones may be the newest of the same road, and may have ended its change.
    max_count, neighbor_count = PARAMETERS.other_road_row_counts
    points = points - points.mean(axis=0)
    distances = compute_squared_distances(points[rows[changes.anchors]], points)
    neighbors = Neighborhoods.find_nearest(distances, neighbor_count)
    is_changed = changes.is_changed & (is_other_road[neighbors.rows].sum(axis=1) <= max_count)
    # The other road keeps its anchors, which leave its requests to the heads.
    road_anchors = np.intersect1d(_select_anchors(len(targets)), np.flatnonzero(is_other_road))
    rotation = changes.suspected_rotation
    return LocalChanges(
        np.append(rows[changes.anchors], road_anchors),
        np.pad(is_changed, (0, len(road_anchors))),
        np.pad(changes.answers, ((0, len(road_anchors)), (0, 0))),
        rotation and rotation._replace(first_row=int(rows[rotation.first_row])),
    )


def _measure_road_distances(points: FloatArray, is_on_road: Mask) -> FloatArray:
    """Return each row's squared distance from the nearest other row among a sample of those of `is_on_road`."""
    points, rows = points - points.mean(axis=0), np.flatnonzero(is_on_road)
    rows = rows[_select_anchors(len(rows))]
    distances = compute_squared_distances(points[rows], points)
    distances[np.arange(len(rows)), rows] = np.inf
    return np.asarray(distances.min(axis=0))


def _select_anchors(row_count: int) -> Indices:
    return np.linspace(0, row_count - 1, min(PARAMETERS.max_anchor_count, row_count)).astype(np.intp)


def _search_rows(
    experts: LabelExperts, points: FloatArray, readings: FloatArray, targets: FloatArray
) -> tuple[LocalChanges | None, Mask]:
    """Return the changes, and which rows are of another road."""
    row_count = len(targets)
    is_other_road = np.zeros(row_count, np.bool_)
    if row_count < PARAMETERS.min_row_count:
        return None, is_other_road
    anchors = _select_anchors(row_count)
    points = points - points.mean(axis=0)
    distances = compute_squared_distances(points[anchors], points)
    site = _Site(
        experts, targets, distances, distances.argmin(axis=0), find_frame_gaps(points), experts.number_runs(targets)
    )
    reference_count = max(int(PARAMETERS.reference_fraction * row_count), PARAMETERS.min_reference_row_count)
    similarities = _compute_similarities(distances, reference_count + 1)

    age_weights = np.exp(np.linspace(0, -PARAMETERS.reference_decay, row_count))
    weights = (similarities * age_weights).astype(np.float32)
    switches = _find_switches(site, _average_other_rows(site, weights, targets))
    if not switches.is_changed.any():
        return None, is_other_road
    is_shifted = (switches.row_experts < experts.shift_count) & ~switches.is_ignored
    unshifted_targets = experts.shift_targets(targets, -switches.row_experts * is_shifted)
    weights = (similarities * (is_shifted + 1e-6)).astype(np.float32)
    switches = _find_switches(site, _average_other_rows(site, weights, unshifted_targets))
    if not switches.is_changed.any():
        return None, is_other_road

    is_same_road, is_tested = _test_roads(site, switches, readings)
    is_changed, suspected_rotation = is_same_road & is_tested, _find_rotation(site, switches, is_same_road)
    is_later = np.arange(row_count) > switches.last_earlier_rows[site.cells]
    is_other_road = (switches.is_changed & ~is_same_road)[site.cells] & is_later
    if not (is_changed.any() or suspected_rotation):
        return None, is_other_road
    answers = _compute_answers(site, switches, is_changed)
    return LocalChanges(anchors, is_changed, answers, suspected_rotation), is_other_road


def _compute_similarities(distances: FloatArray, row_count: int) -> FloatArray:
    """Return a Gaussian of the squared `distances`, whose width is each anchor's distance to `row_count` rows."""
    index = min(row_count, distances.shape[1] - 1)
    widths = np.partition(distances, index, axis=1)[:, index, None]
    return np.asarray(np.exp(-(distances / (widths + np.float32(1e-12))).clip(max=40)))


def _average_other_rows(site: _Site, weights: FloatArray, values: FloatArray) -> FloatArray:
    """Return, for each row, the mean of the other rows' `values` under the (anchors, rows) `weights` of its anchor."""
    own_weights = weights[site.cells, np.arange(len(values)), None]
    sums = (weights @ values)[site.cells] - own_weights * values
    return np.asarray(sums / (weights.sum(axis=1)[site.cells, None] - own_weights).clip(min=1e-20))


def _find_switches(site: _Site, references: FloatArray) -> _Switches:
    shift_count, row_count = site.experts.shift_count, len(references)
    gains = site.experts.compute_gains(site.targets, references)
    gains[:, 1:shift_count] -= PARAMETERS.shift_row_cost
    gains[:, shift_count:] -= PARAMETERS.constant_row_cost

    neighbor_count = int(np.clip(PARAMETERS.neighbor_fraction * row_count, *PARAMETERS.neighbor_count_range))
    neighbors = Neighborhoods.find_nearest(site.distances, neighbor_count)
    kernel = 1 - neighbors.distances / (1.0001 * neighbors.distances.max(axis=1, keepdims=True) + 1e-12)
    counts = neighbors.share_weights(np.ones_like(kernel), site.frame_gaps)
    weights = neighbors.share_weights(kernel, site.frame_gaps, site.label_runs)
    evidence = Evidence(*neighbors, counts, weights)
    paths = find_credible_paths(gains, evidence, PARAMETERS.switch_cost, shift_count)
    if site_switch := find_site_switch(gains[:, :shift_count], site.distances, site.frame_gaps, site.label_runs):
        paths = adopt_site_switch(paths, site_switch, gains, evidence, shift_count)

    is_changed, anchors = paths.switch_steps >= 0, np.arange(len(neighbors.rows))
    steps = (neighbors.rows[site.cells] < np.arange(row_count)[:, None]).sum(axis=1).clip(max=kernel.shape[1] - 1)
    return _Switches(
        last_experts=paths.experts[:, -1],
        last_earlier_rows=np.where(is_changed, neighbors.rows[anchors, paths.switch_steps], -1),
        last_rows=np.where(paths.is_ignored, -1, neighbors.rows).max(axis=1),
        row_experts=np.where(is_changed[site.cells], paths.experts[site.cells, steps], 0),
        is_ignored=paths.is_ignored[site.cells, steps],
        site_switch=site_switch,
    )


def _test_roads(site: _Site, switches: _Switches, readings: FloatArray) -> tuple[Mask, Mask]:
    """Return which anchors have changed without a separation, and which have enough observations to show one."""
    changed = np.flatnonzero(switches.is_changed)
    count = int(np.clip(PARAMETERS.separation_fraction * len(readings), *PARAMETERS.separation_count_range))
    neighbors = Neighborhoods.find_nearest(site.distances[changed], count)
    is_tested_row = (switches.is_changed[site.cells] & ~switches.is_ignored)[neighbors.rows]
    is_tested_row &= neighbors.rows <= switches.last_rows[changed, None]
    weights = neighbors.share_weights(is_tested_row.astype(np.float32), site.frame_gaps)
    is_later = neighbors.rows > switches.last_earlier_rows[changed, None]
    separation = measure_separation(readings, site.targets, neighbors.rows, weights * ~is_later, weights * is_later)

    experts = switches.last_experts[changed]
    groups = are_similar(experts[:, None], experts, site.experts.shift_count, PARAMETERS.group_shift_fraction)
    # A switch's age is the number of rows since the first one after it.
    log_ages = np.log(len(readings) - neighbors.rows.min(axis=1, where=is_later, initial=len(readings) - 1))
    groups &= np.abs(log_ages[:, None] - log_ages) <= np.log(PARAMETERS.group_age_ratio)
    statistics, observation_counts = (groups @ values / groups.sum(axis=1) for values in separation)
    is_same_road, is_tested = np.zeros((2, len(switches.last_experts)), np.bool_)
    site_fractions = (groups.sum(axis=1) / len(is_tested)).clip(min=PARAMETERS.separation_fraction)
    excess_factors, count_factors = (site_fractions**exponent for exponent in PARAMETERS.group_size_exponents)
    excesses = statistics - 1 - PARAMETERS.min_separation_effect * observation_counts
    is_same_road[changed] = excesses <= PARAMETERS.max_separation_excess * excess_factors
    is_tested[changed] = observation_counts >= PARAMETERS.min_separation_observation_count * count_factors
    if site_switch := switches.site_switch:
        is_member = switches.is_changed & site_switch.match_experts(switches.last_experts, site.experts.shift_count)
        is_same_road[is_member], is_tested[is_member] = _test_site_road(site, site_switch, readings, count), True
    return is_same_road, is_tested


def _test_site_road(site: _Site, switch: SiteSwitch, readings: FloatArray, neighbor_count: int) -> bool:
    """Return whether the rows since `switch` are of the earlier road, by the mean separation at all anchors."""
    neighbors = Neighborhoods.find_nearest(site.distances, neighbor_count)
    weights = neighbors.share_weights((~switch.is_ignored[neighbors.rows]).astype(np.float32), site.frame_gaps)
    is_later = neighbors.rows >= switch.first_row
    separation = measure_separation(readings, site.targets, neighbors.rows, weights * ~is_later, weights * is_later)
    excesses = separation.statistics - 1 - PARAMETERS.min_separation_effect * separation.observation_counts
    mean_excess = np.average(excesses, weights=separation.observation_counts.clip(max=1))
    return bool(mean_excess <= PARAMETERS.max_separation_excess)


def _find_rotation(site: _Site, switches: _Switches, is_changed: Mask) -> SuspectedRotation | None:
    """A rotation is suspected if most of the earlier rows are in cells that have changed from one shift to another."""
    shift_count = site.experts.shift_count
    earlier_experts = switches.row_experts[switches.last_earlier_rows]
    is_rotated = is_changed & (switches.last_experts < shift_count) & (earlier_experts < shift_count)
    if not is_rotated.mean() > 1 / 2:
        return None
    shifts = wrap_shifts(switches.last_experts - earlier_experts, shift_count)[is_rotated]
    # Each anchor's last earlier row precedes the change by its distance to the next row of its neighbourhood.
    first_row = int(np.quantile(switches.last_earlier_rows[is_rotated], 0.75)) + 1
    if not is_rotated[site.cells[:first_row]].mean() > 1 / 2:  # The later rows of a busy obstacle add anchors.
        return None
    return SuspectedRotation(first_row, int(np.median(shifts)))


def _compute_answers(site: _Site, switches: _Switches, is_changed: Mask) -> FloatArray:
    """Average the rows of the changed area. An earlier row counts only if a shift relates it to the last expert."""
    shift_count, last_experts = site.experts.shift_count, switches.last_experts[site.cells]
    are_shifts = (switches.row_experts < shift_count) & (last_experts < shift_count)
    is_current = np.arange(len(last_experts)) > switches.last_earlier_rows[site.cells]
    is_related = are_shifts | is_current | (switches.row_experts == last_experts)
    is_used = is_changed[site.cells] & is_related & ~switches.is_ignored
    answers = np.zeros((len(is_changed), site.targets.shape[1]), np.float32)
    if is_used.any():
        shifts = (last_experts - switches.row_experts) * are_shifts
        targets = site.experts.shift_targets(site.targets[is_used], shifts[is_used])
        weights = _compute_similarities(site.distances[is_changed][:, is_used], PARAMETERS.answer_row_count)
        answers[is_changed] = weights @ targets / weights.sum(axis=1, keepdims=True)
    return answers
