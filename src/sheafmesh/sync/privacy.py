"""Limits what a holder's contributions reveal about its readings.

The rows of a layer's update are linear combinations of the layer's inputs. How well a peer can unmix them, or invert
the gradient, depends on the number of samples and on the *exposure*: the signal-to-noise ratio (SNR) of the released
factors, summed over all rounds. Fresh noise therefore protects nothing by itself. A holder has a lifetime budget of
exposure, which grows with its distinct samples. Each contribution spends a fraction of what remains, and gets the
Gaussian noise that this amount allows. An encoder learns most in its first rounds, where the noise is then lowest.

The budget is calibrated against attacks, and is not differential privacy. journal/reading-privacy.md has the figures.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.lowrank import Basis, Factor, FactorCodec


@dataclass(frozen=True)
class PrivacyParameters:
    """The constants of `compute_budget` and of its spending. Only distinct samples that train the encoder count."""

    reference_sample_count: int = 36
    reference_budget: float = 2.5
    budget_exponent: float = 2.0
    # With fewer samples, the budget that the attacks allow is too small to be of use.
    min_sample_count: int = 21
    # From this many samples on there is no budget, so that a holder with a stream of samples contributes for ever.
    unlimited_sample_count: int = 350
    spending_fraction: float = 0.08
    # The part of a spent budget's growth that can be spent too. With 0.5, a stream's oldest readings gain over 0.1.
    growth_fraction: float = 0.25
    # A contribution that may spend less exposure than this is not sent.
    min_charge: float = 0.06
    max_snr: float = 8.0
    # The SNR at which a contribution has half its weight, and at which half its labels count as present on a branch.
    half_weight_snr: float = 0.25
    half_label_snr: float = 0.05
    # A factor costs its SNR if no matrix has more than this many rows of `reference_row_size` inputs; else more.
    reference_row_count: int = 5
    reference_row_size: int = 256


PARAMETERS = PrivacyParameters()


def compute_budget(sample_count: float) -> float:
    """Return the lifetime exposure that `sample_count` samples allow. It has a pole at `unlimited_sample_count`."""
    if sample_count < PARAMETERS.min_sample_count:
        return 0.0
    if sample_count >= PARAMETERS.unlimited_sample_count:
        return math.inf
    growth = math.pow(sample_count / PARAMETERS.reference_sample_count, PARAMETERS.budget_exponent)
    return PARAMETERS.reference_budget * growth / (1 - sample_count / PARAMETERS.unlimited_sample_count)


def is_contribution_affordable(remaining_budget: float) -> bool:
    """Return whether the usual fraction of `remaining_budget` covers the least charge."""
    return PARAMETERS.spending_fraction * remaining_budget >= PARAMETERS.min_charge


class PrivacyAccount:
    """The `exposure` that a holder has spent on one encoder with its present readings (`exposure.py`).

    A charge reveals more of a reading the fewer others train with it, and a stream's oldest readings are in every
    update. So `exposure ** p` grows by `charge / budget ** (1 - p)`, where `p` is `PARAMETERS.growth_fraction`. Under
    a constant budget the charges sum to that budget, and a stream can spend the fraction `p` of what its budget grows.

    A contribution leaves before its round's commit. So each commit stores the exposure including the next charge, and
    `limit_snr` allows only what is stored. A start counts all that is stored as spent, so a holder whose turn in a
    cohort is far off clears `needs_reservation`.
    """

    def __init__(self, exposure: float = 0.0) -> None:
        self.exposure = self._durable_exposure = self._reserved_exposure = exposure
        self._next_charge, self._budget = 0.0, math.inf
        self.needs_reservation = True

    @property
    def has_budget(self) -> bool:
        """Whether the samples of the last `compute_snr` have a finite budget."""
        return self._budget < math.inf

    @property
    def is_spent(self) -> bool:
        """Whether earlier charges left too little of the budget for a contribution at the last `compute_snr`."""
        return self.has_budget and self.exposure > 0 and not self._next_charge

    def reserve_exposure(self) -> float:
        """Return the exposure for a commit to store. Call `confirm_reservation` if that commit succeeds."""
        # A new node contributes twice before its second commit, since it trains before the log's first entry.
        charge = self._next_charge if self.exposure else min(2 * self._next_charge, self._budget)
        self._reserved_exposure = self._add_charge(charge if self.needs_reservation else 0.0)
        self._durable_exposure = min(self._durable_exposure, self._reserved_exposure)
        return self._reserved_exposure

    def confirm_reservation(self) -> None:
        """Note that the last result of `reserve_exposure` is durable."""
        self._durable_exposure = self._reserved_exposure

    def record_samples(self, update: EncoderUpdate) -> float:
        """Take the budget that the samples behind `update` allow, and return `compute_remaining_budget`."""
        self._budget = compute_update_budget(update)
        return self.compute_remaining_budget()

    def compute_snr(self, update: EncoderUpdate, basis: Basis, spending_fraction: float | None = None) -> float:
        """Return the SNR that the budget allows `update` on `basis`, or 0. The next commit reserves its charge.

        `spending_fraction`, at most 1, replaces the usual fraction of the remaining budget (`cohort.py`).
        """
        remaining_budget, cost = self.record_samples(update), _compute_cost(basis)
        charge = (spending_fraction or PARAMETERS.spending_fraction) * remaining_budget
        snr = min(charge / cost, PARAMETERS.max_snr) if is_contribution_affordable(remaining_budget) else 0.0
        self._next_charge = snr * cost
        return snr

    def limit_snr(self, snr: float, basis: Basis) -> float:
        """Return as much of `snr` as a durable reservation covers, or 0."""
        reserved = self._compute_charge(self._durable_exposure)
        return min(snr, reserved / _compute_cost(basis)) if reserved >= PARAMETERS.min_charge else 0.0

    def charge_contribution(self, snr: float, basis: Basis) -> float:
        """Spend the exposure of one factor on `basis`, and return it."""
        self.exposure = self._add_charge(charge := snr * _compute_cost(basis))
        return charge

    def compute_remaining_budget(self) -> float:
        """Return the sum of all further charges that the samples of the last `compute_snr` allow."""
        return self._compute_charge(self._budget)

    def _add_charge(self, charge: float) -> float:
        """Return the exposure after `charge`."""
        if not charge or self._budget == math.inf:
            return self.exposure + charge
        power = PARAMETERS.growth_fraction
        return math.pow(self.exposure**power + charge / self._budget ** (1 - power), 1 / power)

    def _compute_charge(self, exposure: float) -> float:
        """Return the charge that leads to `exposure`."""
        if self._budget == math.inf:
            return exposure - self.exposure
        power = PARAMETERS.growth_fraction
        return float(self._budget ** (1 - power) * (exposure**power - self.exposure**power))


def compute_update_budget(update: EncoderUpdate) -> float:
    """Return the lifetime exposure that the samples behind `update` allow."""
    if update.readings is not None and update.readings.may_hide_repeats:
        return 0.0
    return compute_budget(update.trained_fraction * update.label_count)


def discount_weight(update: EncoderUpdate, snr: float) -> EncoderUpdate:
    """Return `update` as it is contributed. A weight that falls with the SNR keeps the fleet's mean precise."""
    return replace(update, reliability=update.reliability / (1 + PARAMETERS.half_weight_snr / snr))


def compute_present_fraction(snr: float) -> float:
    """Return the fraction of a holder's labels that count as present. A branch is anchored as budgets run out."""
    return 1 / (1 + PARAMETERS.half_label_snr / snr) if snr else 0.0


def add_noise(factor: Factor, snr: float, codec: FactorCodec, basis: Basis, rng: np.random.Generator) -> Factor:
    """Return `factor` plus Gaussian noise at `snr` on each side of each matrix.

    An output side has no rows in the span of the inputs, but inversion learns as much from it.
    """
    noise = rng.standard_normal(len(factor), np.float32)
    for sides, noise_sides in zip(*(codec.split_factor(item, basis.shape) for item in (factor, noise)), strict=True):
        for side, noise_side in zip(sides, noise_sides, strict=True):
            noise_side[:] *= math.sqrt(float(np.vdot(side, side)) / (side.size * snr))
    return factor + noise


def _compute_cost(basis: Basis) -> float:
    """Return the exposure per unit of SNR. A larger byte budget releases more rows, whose noise is independent."""
    value_count = max(
        (rank or rows) * min(columns, PARAMETERS.reference_row_size)
        for (rows, columns), rank in zip(basis.layout, basis.shape.ranks, strict=True)
    )
    return max(1.0, value_count / (PARAMETERS.reference_row_count * PARAMETERS.reference_row_size))
