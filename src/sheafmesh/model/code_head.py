"""The second head of a task with a `LabelStalk`: regress one code of the labels, and decode it with a table.

One number needs far fewer labels than one for each output, and the table can come from other sites. The code u is a
Gaussian process with a linear and a Gaussian kernel on a sensor of a few values, such as a position.
With its predictive variance v, output k has the probability

    softmax_k(log_weights[k] - (u - centres[k])^2 / (2 v)),

and the served outputs are (1 - weight) * the linear head's + weight * those probabilities.
A task with several groups of outputs, such as the beams at each horizon, has one process for each, with one table.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from sheafmesh.config import NodeConfig
from sheafmesh.data.altitude import IGNORED_SCALE, ignore_drifting_altitude
from sheafmesh.data.frames import Statistics
from sheafmesh.data.origins import apply_translations
from sheafmesh.data.readings import MAX_READING_MAGNITUDE, find_usable_readings
from sheafmesh.data.sites import list_dense_statistics
from sheafmesh.data.stage import (
    Frame,
    Translation,
    adapt_stored_readings,
    decode_translations,
    encode_state,
    get_state_key,
    normalize_values,
)
from sheafmesh.model.heads import HeadFit
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks.stalk import LabelCode, Matrix

CODE_KEY_PREFIX = "code/"  # In `ModelState.private`, followed by task/sensor/field.


@dataclass(frozen=True)
class CodeParameters:
    """Lengths are in units of the code. journal/sheaf-codebook.md has the effect of each."""

    max_reading_size: int = 7
    max_basis_size: int = 36
    max_basis_degree: int = 5
    kernel_width: float = 1.5  # In standard deviations of the readings.
    kernel_variances: tuple[float, ...] = (0.03, 0.3, 3.0)  # Relative to the linear kernel's, as the noise is.
    noise_variances: tuple[float, ...] = (0.001, 0.003, 0.01, 0.03, 0.1, 0.3)
    bias_feature: float = 3.0
    later_code_log_prior: float = -2.0
    min_row_count: int = 5
    max_row_count: int = 1_024
    min_deviation: float = 0.5
    outlier_deviations: float = 5.0
    candidate_odds: tuple[float, ...] = (10.0, 3.0, 1.0, 0.3, 0.1, 0.03, 0.01)  # Of the weight.
    prior_exponents: tuple[float, float] = (-1.0, 2.5)  # The least and the largest power of the odds in their prior.
    evidence_weight: float = 0.75  # Of a candidate's squared z-score below the best one.
    max_error_fraction: float = 0.125  # Of the output count.
    # Along a drive, a position's error is constant, so no held-out row shows that it changes until the next one. Beside
    # a larger sensor, the code then only decides between its likely outputs (journal/bugs/drifting-position.md).
    min_drive_autocorrelation: float = 0.5  # Of consecutive codes.
    max_drive_weight: float = 0.25


PARAMETERS = CodeParameters()


class CodeModel(NamedTuple):
    """The fitted arrays. The variance at the basis values f is `min_deviation`^2 + f^T `covariance` f + `noise`.

    With several groups of outputs, `coefficients` and `covariance` have a leading axis for them.
    """

    frame: FloatArray
    coefficients: FloatArray
    covariance: FloatArray
    noise: FloatArray
    centres: FloatArray
    log_weights: FloatArray
    weight: FloatArray


class CodeFit(NamedTuple):
    """A code head, its source sensor, and its probabilities for each fitted row under the head fitted without it.

    `overriding_sensors` are those beside which its weight is at most `max_drive_weight`.
    """

    sensor: str
    model: CodeModel
    held_out_outputs: FloatArray
    overriding_sensors: frozenset[str]

    @property
    def output_shape(self) -> tuple[int, int]:
        """The groups, and the outputs of each. Later outputs of the task have no code."""
        return len(self.model.noise), len(self.model.centres)

    def encode_arrays(self, task: str) -> dict[str, FloatArray]:
        """Return the entries of `ModelState.private`."""
        return {f"{CODE_KEY_PREFIX}{task}/{self.sensor}/{name}": array for name, array in self.model._asdict().items()}


class CodeHead(nn.Module):
    """Blends a code head into a linear head's outputs."""

    def __init__(self, sensor: str, model: CodeModel) -> None:
        super().__init__()
        self.sensor = sensor
        self.basis = _ReadingBasis(model.frame)
        self.arrays = nn.ParameterList(nn.Parameter(torch.tensor(array), False) for array in model[1:])

    def forward(self, outputs: Tensor, inputs: dict[str, Tensor], weight_change: Tensor | None = None) -> Tensor:
        """`inputs` have passed their adapters. A row whose reading is missing keeps its `outputs`."""
        coefficients, covariance, noise, centres, log_weights, weight = self.arrays
        basis = self.basis(inputs[self.sensor])
        weight = weight if weight_change is None else weight + weight_change
        if coefficients.ndim == 1:
            variances = (basis @ covariance * basis).sum(dim=1) + noise
            probabilities = _decode_codes(basis @ coefficients, variances, centres, log_weights)
        else:
            products = (basis @ covariance.flatten(0, 1).T).unflatten(1, coefficients.shape)
            variances = (products * basis[:, None]).sum(dim=2) + noise
            probabilities = _decode_codes(basis @ coefficients.T, variances, centres, log_weights).flatten(1)
        if probabilities.shape[1] < outputs.shape[1]:
            probabilities = torch.cat([probabilities, outputs[:, probabilities.shape[1] :]], dim=1)
        return torch.where(probabilities.isnan(), outputs, torch.lerp(outputs, probabilities, weight))


class _AbsentCodeHead(nn.Module):
    def forward(self, outputs: Tensor, inputs: dict[str, Tensor], weight_change: Tensor | None = None) -> Tensor:
        return outputs


def load_code_head(task: str, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> nn.Module:
    """Return the task's `CodeHead` in `private`, or one with no effect if it has none that needs only `sensors`."""
    for sensor in sensors:
        keys = [f"{CODE_KEY_PREFIX}{task}/{sensor}/{name}" for name in CodeModel._fields]
        if keys[0] in private:
            return CodeHead(sensor, CodeModel(*(private[key] for key in keys)))
    return _AbsentCodeHead()


def fit_code_head(
    config: NodeConfig,
    codes: Sequence[LabelCode],
    fit: HeadFit,
    readings: Mapping[str, Readings],
    private: Mapping[str, FloatArray],
) -> CodeFit | None:
    """Fit the best of `codes` on the best sensor of `readings`.

    All have the rows of `fit`. `readings` holds the sensors of `list_code_sensors`, and `private` their input states.
    """
    if not codes or len(fit.targets) < PARAMETERS.min_row_count:
        return None
    targets, *later_targets = np.stack([code.codes.reshape(len(fit.targets), -1).T for code in codes], axis=2)
    regressions = [
        item
        for name in readings
        for item in _regress_readings(config, name, readings[name], targets, private.get(get_state_key(name)))
    ]
    if not regressions:
        return None
    best = min(
        regressions, key=lambda item: _compute_error(item.held_out_codes - targets[:, item.code_index], codes[0])
    )
    code = codes[best.code_index]
    later = (_regress_basis(best.basis, best.frame, item[:, [best.code_index]]) for item in later_targets)
    if len(groups := [best, *filter(None, later)]) <= len(later_targets):
        return None
    noises = np.array([item.noise for item in groups])
    held_out = (np.column_stack([item.held_out_codes for item in groups]), noises, code.centres, code.log_weights)
    held_out_outputs = np.full_like(fit.targets, np.nan)
    output_shape = len(groups), len(code.centres)
    held_out_outputs[:, : math.prod(output_shape)] = _decode_codes(*map(torch.from_numpy, held_out)).flatten(1).numpy()
    centred = targets[~np.isnan(targets[:, 0]), best.code_index]
    centred = centred - centred.mean()
    is_drive = centred[1:] @ centred[:-1] > PARAMETERS.min_drive_autocorrelation * (centred @ centred)
    overriding_sensors = frozenset(config.sensors if is_drive else ()).difference(readings)
    weight = estimate_weight(fit, held_out_outputs, output_shape, config.sensors, overriding_sensors)
    posteriors = [(item.coefficients, item.covariance) for item in groups]
    coefficients, covariance = map(np.stack, zip(*posteriors, strict=True)) if later_targets else posteriors[0]
    arrays = (best.frame, coefficients, covariance, noises, code.centres, code.log_weights, [weight])
    model = CodeModel(*(np.asarray(array, np.float32) for array in arrays))
    return CodeFit(best.sensor, model, held_out_outputs, overriding_sensors)


def list_code_sensors(config: NodeConfig) -> list[str]:
    """Return the node's sensors whose readings are small enough to regress on."""
    sizes = {sensor: math.prod(config.fleet.encoders[sensor].input_shape) for sensor in config.sensors}
    return [sensor for sensor, size in sizes.items() if 0 < size <= PARAMETERS.max_reading_size]


def _decode_codes(codes: Tensor, variances: Tensor, centres: Tensor, log_weights: Tensor) -> Tensor:
    variances = variances.clamp(min=0) + PARAMETERS.min_deviation**2
    return (log_weights - (codes[..., None] - centres).square() / (2 * variances[..., None])).softmax(dim=-1)


class _ReadingBasis(nn.Module):
    """Maps adapted readings to the normalised values z, the Taylor expansion of the Gaussian kernel at z, and a bias.

    A row that counts as missing becomes NaN.
    """

    frame: Tensor
    exponents: Tensor
    scales: Tensor

    def __init__(self, frame: FloatArray) -> None:
        super().__init__()
        self.register_buffer("frame", torch.tensor(frame))
        exponents = _list_exponents(frame[0].size)
        self.register_buffer("exponents", torch.tensor(exponents))
        self.register_buffer("scales", torch.tensor([math.prod(map(math.factorial, row)) ** -0.5 for row in exponents]))

    def forward(self, readings: Tensor) -> Tensor:
        is_usable = readings.flatten(1).float().abs().amax(dim=1, keepdim=True) <= MAX_READING_MAGNITUDE
        values = normalize_values(readings, self.frame).flatten(1).where(is_usable, math.nan)
        scaled = values / PARAMETERS.kernel_width
        envelope = (-scaled.square().sum(dim=1, keepdim=True) / 2).exp()
        expansion = envelope * self.scales * scaled[:, None].pow(self.exponents).prod(dim=2)
        return torch.cat([values, expansion, torch.full_like(envelope, PARAMETERS.bias_feature)], dim=1)


@cache
def _list_exponents(size: int) -> list[list[int]]:
    """Return the exponents of all monomials in `size` values, up to the highest degree that the basis has room for."""
    degrees = range(PARAMETERS.max_basis_degree + 1)
    degree = max(item for item in degrees if math.comb(size + item, item) <= PARAMETERS.max_basis_size)
    factors = itertools.combinations_with_replacement(range(size + 1), degree)
    return [[monomial.count(index) for index in range(size)] for monomial in factors]


class _Regression(NamedTuple):
    """The posterior for column `code_index` of the targets. `held_out_codes` is NaN for a row without a reading."""

    code_index: int
    coefficients: Matrix
    covariance: Matrix
    noise: float
    held_out_codes: Matrix
    sensor: str = ""
    frame: FloatArray = np.zeros(1, np.float32)
    basis: Matrix = np.zeros((0, 0))


def _regress_readings(
    config: NodeConfig, sensor: str, readings: Readings, targets: Matrix, input_state: FloatArray | None
) -> list[_Regression]:
    """Regress with one scale for all values of a reading, as for coordinates, and with one for each."""
    with torch.no_grad():
        adapted = adapt_stored_readings(config, sensor, readings)
        values = adapted.double().numpy()
        rows = np.flatnonzero(find_usable_readings(values) & ~np.isnan(targets[:, 0]))[-PARAMETERS.max_row_count :]
        values = values[rows]
        if len(values) < PARAMETERS.min_row_count:
            return []
        translations = decode_translations(input_state, values.shape[1:])
        values, statistics = apply_translations(values, values.shape[1:], translations)
        candidates = [
            ignore_drifting_altitude(values, item, lambda: [targets[rows] - targets[rows].mean(axis=0)])
            for item in (statistics, *list_dense_statistics(values, statistics))
        ]
        regressions = []
        for frame in itertools.chain(*(_list_frames(item, translations) for item in candidates)):
            if regression := _regress_basis(_ReadingBasis(frame)(adapted).double().numpy(), frame, targets):
                regressions.append(regression._replace(sensor=sensor))
    return regressions


def _regress_basis(basis: Matrix, frame: FloatArray, targets: Matrix) -> _Regression | None:
    """Return None if too few rows have both a reading and a code."""
    is_fitted = np.asarray(np.isfinite(basis).all(axis=1) & ~np.isnan(targets[:, 0]))
    if is_fitted.sum() < PARAMETERS.min_row_count:
        return None
    variances = np.ones((len(PARAMETERS.kernel_variances), basis.shape[1]))
    variances[:, frame[0].size : -1] = np.array(PARAMETERS.kernel_variances)[:, None]
    return _regress_robustly(basis, is_fitted, variances, targets)._replace(frame=frame, basis=basis)


def _list_frames(statistics: Statistics, translations: Sequence[Translation]) -> list[FloatArray]:
    deviations = np.sqrt(statistics.variance)
    if not (largest := deviations.max(where=deviations != IGNORED_SCALE, initial=0)) > 1e-30:
        return []
    scales = np.maximum(deviations, largest), np.where(deviations > 1e-9 * largest, deviations, largest)
    return [encode_state(Frame(statistics.mean, scale), 1, translations) for scale in scales]


def _regress_robustly(basis: Matrix, is_usable: np.ndarray, prior_variances: Matrix, targets: Matrix) -> _Regression:
    """Regress, and again without the outliers."""
    is_fitted = is_usable & (np.cumsum(is_usable[::-1])[::-1] <= PARAMETERS.max_row_count)
    first = _regress_codes(basis, is_fitted, prior_variances, targets)
    errors = np.abs(first.held_out_codes - targets[:, first.code_index])
    limit = PARAMETERS.outlier_deviations * math.hypot(1.5 * np.median(errors[is_fitted]), PARAMETERS.min_deviation)
    is_inlier = is_fitted & (errors < limit)
    if np.array_equal(is_inlier, is_fitted):
        return first
    second = _regress_codes(basis, is_inlier, prior_variances, targets[:, [first.code_index]])
    return second._replace(code_index=first.code_index)


def _regress_codes(basis: Matrix, is_fitted: np.ndarray, prior_variances: Matrix, targets: Matrix) -> _Regression:
    """Choose a column of `targets`, and average over `prior_variances` and the noises, by marginal likelihood.

    The last column of `basis` is constant. The prior mean is the mean target.
    """
    rows, means = basis[is_fitted], targets[is_fitted].mean(axis=0)
    centred, scales = targets[is_fitted] - means, np.sqrt(prior_variances)[:, :, None]
    noises = np.array(PARAMETERS.noise_variances)[:, None, None]
    eigenvalues, vectors = np.linalg.eigh(scales * (rows.T @ rows) * scales.mT)
    vectors *= scales
    precisions = eigenvalues.clip(min=0) + noises  # (noises, priors, basis)
    products = np.square(vectors.mT @ (rows.T @ centred))
    energies = (np.square(centred).sum(axis=0) - (products / precisions[..., None]).sum(axis=2)).clip(min=1e-9)
    log_evidence = -(len(rows) * np.log(energies) + np.log(precisions / noises).sum(axis=2, keepdims=True)) / 2
    log_evidence[..., 1:] += PARAMETERS.later_code_log_prior
    index = int(log_evidence.max(axis=(0, 1)).argmax())
    posterior = np.exp(log_evidence[..., [index]] - np.logaddexp.reduce(log_evidence[..., index], axis=None))
    inverse_precisions = (posterior / precisions).sum(axis=0)
    inverse = (vectors * inverse_precisions[:, None] @ vectors.mT).sum(axis=0)
    coefficients = inverse @ (rows.T @ centred[:, index])
    coefficients[-1] += means[index] / rows[0, -1]
    leverages = np.vecdot(rows @ inverse, rows).clip(max=1 - 1e-6)
    held_out_codes = basis @ coefficients
    residuals = (targets[is_fitted, index] - held_out_codes[is_fitted]) / (1 - leverages)
    held_out_codes[is_fitted] = targets[is_fitted, index] - residuals
    noise = float(1.5 * np.median(np.abs(residuals) * np.sqrt(1 - leverages))) ** 2
    return _Regression(index, coefficients, noise * inverse, noise, held_out_codes)


def _compute_error(differences: Matrix, code: LabelCode) -> float:
    """Return the mean absolute difference, with a limit for each row and for NaN."""
    limit = PARAMETERS.max_error_fraction * len(code.centres)
    return float(np.fmin(np.abs(differences), limit).mean())


def estimate_weight(
    fit: HeadFit,
    held_out_outputs: FloatArray,
    output_shape: tuple[int, int],
    sensors: Sequence[str],
    overriding_sensors: frozenset[str],
) -> float:
    """Return the weight at the posterior mean of its log odds, from the targets of each candidate's held-out picks.

    The encoders have trained on the rows, which flatters the linear head. So the prior favours the code head, unless
    the linear head has more sensors, or the rows come from few trajectories, which flatter a code.
    """
    targets, outputs, code_outputs = (
        item[:, : math.prod(output_shape)].reshape(-1, *output_shape)
        for item in (fit.targets, fit.held_out_outputs, held_out_outputs)
    )
    odds, changes = np.array(PARAMETERS.candidate_odds), np.nan_to_num(code_outputs - outputs)
    picks = np.stack([(outputs + weight * changes).argmax(axis=2) for weight in odds / (1 + odds)], axis=2)
    values = np.take_along_axis(targets, picks, axis=2).sum(axis=1, dtype=np.float64).T
    losses, independence = values[values.sum(axis=1).argmax()] - values, fit.estimate_independence()
    squared_scores = np.square(losses.sum(axis=1)) / (np.square(losses).sum(axis=1) + 1e-9)
    low, high = PARAMETERS.prior_exponents
    log_posterior = (low + (high - low) * independence**2 * (len(sensors) == 1)) * np.log(odds)
    log_posterior -= PARAMETERS.evidence_weight * independence * squared_scores
    weight = float(1 / (1 + np.exp(-np.average(np.log(odds), weights=np.exp(log_posterior - log_posterior.max())))))
    return weight if overriding_sensors.isdisjoint(sensors) else min(weight, PARAMETERS.max_drive_weight)
