"""The beam task's label stalk: the irregularities of a codebook, which all arrays of one model share.

A section has one column per beam, in angular order, and the rows `GAIN`, `WIN_RATIO` and `CENTRE_OFFSET`. Each is
relative to the adjacent beams, so none follows the site's traffic. A restriction map is the node's angular order
followed by a cyclic shift and possibly a reversal; the gains are the fingerprint by which it is found.
"""

import hashlib
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.completion import complete_powers
from sheafmesh.tasks.beam.ordering import estimate_beam_order
from sheafmesh.tasks.stalk import LabelCode, Matrix

GAIN = 0  # The beam's mean log power above its neighbours', standardised over the beams. 0 for index labels.
WIN_RATIO = 1  # How often the beam is the best, over how often its neighbours are, minus 1.
CENTRE_OFFSET = 2  # The mean centre of the main lobe when the beam is the best, minus the beam's position.
ROW_COUNT = 3
NORMAL_MEDIAN_DEVIATION = 0.6745


@dataclass(frozen=True)
class CodebookParameters:
    """Lengths are in beams, and weights in labels. journal/sheaf-codebook.md has the effect of each."""

    min_beam_count: int = 8
    lobe_exponent: int = 8
    lobe_window_fraction: float = 0.125  # Beams further from the best one belong to another path.
    smoothing_width: float = 2.0
    uniform_weight: float = 1.0  # Of a win ratio of 1, per beam.
    section_weight: float = 10.0  # Of the section's statistics, per beam.
    identity_log_prior: float = 6.0  # For the map that keeps the numbering, against each other one.
    rejection_log_prior: float = -1.0  # For other hardware, against the map that keeps the numbering.
    gain_evidence_per_beam: float = 0.25
    min_correlation: float = 0.4  # Below it, two sections describe different hardware.
    # A contribution needs win counts whose median second difference is this many standard errors above that of noise.
    # The noise includes `traffic_deviation` times the count.
    min_standard_errors: float = 2.3
    traffic_deviation: float = 0.1
    min_expected_count: float = 2.0  # A beam with fewer wins around it contributes nothing.
    count_noise_scale: float = 1.0  # Of the Laplace noise on a contribution's counts and sums.


PARAMETERS = CodebookParameters()


class _Statistics(NamedTuple):
    """`order` lists the beam indices by angle. It is cyclic, and the angles may start at any of `axis_starts`.

    Each label row has its main lobe's centre at `best_positions + offsets`. The rest have one value per position.
    """

    order: NDArray[np.intp]
    axis_starts: list[int]
    best_positions: NDArray[np.intp]
    offsets: Matrix
    gains: Matrix
    win_counts: Matrix
    offset_sums: Matrix


class BeamStalk:
    """Implements `LabelStalk`."""

    def align_section(self, received: Matrix, section: Matrix | None) -> Matrix | None:
        if len(received) != ROW_COUNT or received.shape[1] < PARAMETERS.min_beam_count:
            return None
        if section is None or section.shape != received.shape:
            return received if section is None else None
        candidates = _list_mapped_sections(received)
        row = GAIN if received[GAIN].any() and section[GAIN].any() else WIN_RATIO
        correlations = _standardize(candidates[:, row]) @ _standardize(section[row]) / section.shape[1]
        index = correlations.argmax()
        return np.asarray(candidates[index]) if correlations[index] >= PARAMETERS.min_correlation else None

    def compute_contribution(self, labels: FloatArray) -> Matrix | None:
        if labels.shape[1] < PARAMETERS.min_beam_count:
            return None
        statistics = _compute_statistics(labels.tobytes(), labels.shape[1])
        # The seed is a secret of the labels, so repeating a contribution does not average its noise away.
        rng = np.random.default_rng(list(hashlib.blake2b(labels.tobytes()).digest()))
        count_noise, sum_noise = rng.laplace(scale=PARAMETERS.count_noise_scale, size=(2, labels.shape[1]))
        counts = statistics.win_counts + count_noise
        expected = _smooth_beams(counts)
        is_covered = expected >= PARAMETERS.min_expected_count
        variances = expected + np.square(PARAMETERS.traffic_deviation * expected) + 2 * PARAMETERS.count_noise_scale**2
        curvatures = np.roll(counts, 1) - 2 * counts + np.roll(counts, -1)
        deviations = np.abs(curvatures[is_covered]) / np.sqrt(6 * variances[is_covered])
        if len(deviations) < PARAMETERS.min_beam_count:
            return None
        if (np.median(deviations) - NORMAL_MEDIAN_DEVIATION) * len(deviations) ** 0.5 < PARAMETERS.min_standard_errors:
            return None
        counts, expected = counts.clip(min=0) * is_covered, expected * is_covered
        noisy = statistics._replace(win_counts=counts, offset_sums=(statistics.offset_sums + sum_noise) * is_covered)
        return np.stack([statistics.gains, *_estimate_table(noisy, expected, None)])

    def compute_harmonics(self, labels: FloatArray, count: int) -> Matrix | None:
        beam_count = labels.shape[1]
        if beam_count < PARAMETERS.min_beam_count:
            return None
        positions = np.argsort(_compute_statistics(labels.tobytes(), beam_count).order)
        phases = np.outer(positions, np.arange(1, min(count, (beam_count - 1) // 2) + 1)) * (2 * np.pi / beam_count)
        return np.asarray(
            np.stack([np.cos(phases), np.sin(phases)], 2).reshape(beam_count, -1) * (2 / beam_count) ** 0.5
        )

    def encode_labels(self, labels: FloatArray, section: Matrix | None) -> list[LabelCode]:
        if labels.shape[1] < PARAMETERS.min_beam_count:
            return []
        statistics = _compute_statistics(labels.tobytes(), labels.shape[1])
        expected = _smooth_beams(statistics.win_counts)
        if section is not None:
            section = _restrict_section(statistics, expected, section) if section.shape[1] == len(expected) else None
        win_ratios, offsets = _estimate_table(statistics, expected, section)
        positions = np.argsort(statistics.order)
        log_weights, beam_count = np.log(win_ratios[positions] + 1.01), len(positions)
        return [
            LabelCode(
                (statistics.best_positions - start) % beam_count + statistics.offsets,
                (positions - start) % beam_count + offsets[positions],
                log_weights,
            )
            for start in statistics.axis_starts
        ]


@lru_cache(maxsize=4)
def _compute_statistics(data: bytes, beam_count: int) -> _Statistics:
    """Take the bytes of float32 labels, which stay the same over most rounds."""
    labels = np.frombuffer(data, np.float32).reshape(-1, beam_count)
    powers = complete_powers(labels).astype(np.float64).clip(min=0)
    is_measured = np.count_nonzero(labels > 0, axis=1) > beam_count // 2
    order = np.arange(beam_count)
    if is_measured.any():
        order = estimate_beam_order(powers[is_measured], order)
    powers = powers[:, order]
    best = powers.argmax(axis=1)
    half_width = round(PARAMETERS.lobe_window_fraction * beam_count)
    window = np.arange(-half_width, half_width + 1)
    lobes = powers - powers.min(axis=1, keepdims=True) + 1e-12
    lobes = np.take_along_axis(lobes / lobes.max(axis=1, keepdims=True), (best[:, None] + window) % beam_count, axis=1)
    lobes **= PARAMETERS.lobe_exponent
    offsets = lobes @ window / lobes.sum(axis=1)
    log_powers = np.log(powers[is_measured].clip(min=1e-3))
    gains = _standardize(_clip_outliers(log_powers.sum(axis=0) - _smooth_beams(log_powers.sum(axis=0))))
    win_counts = np.bincount(best, minlength=beam_count).astype(np.float64)
    steps = np.square(log_powers - np.roll(log_powers, 1, axis=1)).sum(axis=0)
    starts = list(dict.fromkeys([0, int(steps.argmax()), int(_smooth_beams(win_counts).argmin())]))
    offset_sums = np.bincount(best, offsets.clip(-2, 2), beam_count).astype(np.float64)
    return _Statistics(order, starts, best, offsets, gains, win_counts, offset_sums)


def _estimate_table(statistics: _Statistics, expected: Matrix, section: Matrix | None) -> tuple[Matrix, Matrix]:
    """Return the posterior means of the rows `WIN_RATIO` and `CENTRE_OFFSET`, with `section` as the prior."""
    counts, weight = statistics.win_counts, PARAMETERS.uniform_weight
    if section is None:
        return (counts - expected) / (expected + weight), statistics.offset_sums / (counts + PARAMETERS.section_weight)
    weight = PARAMETERS.section_weight
    win_ratios = (counts - expected + weight * section[WIN_RATIO].clip(min=-1)) / (expected + weight)
    return win_ratios, (statistics.offset_sums + weight * section[CENTRE_OFFSET]) / (counts + weight)


def _restrict_section(statistics: _Statistics, expected: Matrix, section: Matrix) -> Matrix | None:
    """Return the section in the node's angular order, averaged over the posterior of the restriction map.

    The result is None if the labels are more probable without it.
    """
    candidates, beam_count = _list_mapped_sections(section), section.shape[1]
    ratios = 0.8 * candidates[:, WIN_RATIO].clip(min=-1) + 1
    log_likelihoods = np.log(ratios / _smooth_beams(ratios)) @ statistics.win_counts
    if statistics.gains.any() and section[GAIN].any():
        correlations = _standardize(candidates[:, GAIN]) @ statistics.gains / beam_count
        evidence = -np.log1p(-np.square(correlations.clip(0, 0.99))) + np.log1p(-(PARAMETERS.min_correlation**2))
        log_likelihoods += PARAMETERS.gain_evidence_per_beam * beam_count * evidence
    log_priors = np.where(np.arange(len(candidates)) == 0, 0.0, -PARAMETERS.identity_log_prior)
    log_evidence = np.logaddexp.reduce(log_likelihoods + log_priors)
    posterior = np.exp(log_likelihoods + log_priors - np.logaddexp(log_evidence, PARAMETERS.rejection_log_prior))
    return np.tensordot(posterior, candidates, 1) if log_evidence > PARAMETERS.rejection_log_prior else None


def _list_mapped_sections(section: Matrix) -> Matrix:
    """Return `section` under each cyclic shift, from 0, and then its reversal under each."""
    positions = np.arange(section.shape[1])
    indices = (positions[:, None] + positions) % len(positions)
    reversal = section[:, ::-1] * np.where(np.arange(ROW_COUNT) == CENTRE_OFFSET, -1, 1)[:, None]
    return np.concatenate([section[:, indices], reversal[:, indices]], axis=1).swapaxes(0, 1)


def _smooth_beams(values: Matrix) -> Matrix:
    """Convolve the last axis, cyclically, with a Gaussian."""
    frequencies = 2 * np.pi * np.fft.rfftfreq(values.shape[-1])
    response = np.exp(-np.square(PARAMETERS.smoothing_width * frequencies) / 2)
    return np.fft.irfft(np.fft.rfft(values) * response, values.shape[-1])


def _clip_outliers(values: Matrix) -> Matrix:
    limit = 3 * np.median(np.abs(values))
    return np.asarray(values.clip(-limit, limit))


def _standardize(values: Matrix) -> Matrix:
    centred = values - values.mean(axis=-1, keepdims=True)
    return np.asarray(centred / centred.std(axis=-1, keepdims=True).clip(min=1e-9))
