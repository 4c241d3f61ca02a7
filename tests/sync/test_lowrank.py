from itertools import pairwise

import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate, split_matrices
from sheafmesh.sync.feedback import RESIDUAL_DECAY, ErrorFeedback
from sheafmesh.sync.lowrank import (
    LATE_DISCOUNT,
    MAX_DELTA_RMS,
    FactorCodec,
    get_tag,
)

LAYOUT = ((40, 129), (1, 40), (40, 41), (3, 4))
CODEC = FactorCodec(LAYOUT)


def draw_delta(seed=0):
    return np.random.default_rng(seed).normal(0, MAX_DELTA_RMS, CODEC.parameter_count).astype(np.float32)


def draw_low_rank_delta(rank):
    rng = np.random.default_rng(0)
    matrices = [rng.normal(size=(rows, rank)) @ rng.normal(size=(rank, columns)) for rows, columns in LAYOUT]
    return np.concatenate([matrix.ravel() for matrix in matrices], dtype=np.float32) / 100


def advance_basis(delta, basis, target_bytes):
    return CODEC.derive_basis(CODEC.encode_sum(CODEC.project(delta, basis), basis), basis.index + 1, target_bytes)


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("target_bytes", [0, CODEC.minimum_bytes, 400, 700, 1020, 2200])
def test_an_encoded_factor_fills_but_never_exceeds_its_target(target_bytes):
    basis = CODEC.derive_basis(b"", 0, target_bytes)
    max_bytes = max(target_bytes, CODEC.minimum_bytes)
    for seed in range(10):
        assert 0.9 * max_bytes < len(CODEC.encode_sum(CODEC.project(draw_delta(seed), basis), basis)) <= max_bytes


def test_ranks_grow_with_the_target_and_small_matrices_are_whole():
    small, large = (CODEC.derive_basis(b"", 0, target_bytes).shape.ranks for target_bytes in (300, 700))
    assert 0 < small[0] < large[0] < large[2]
    assert large[1] == large[3] == 0


def test_factors_on_one_basis_add():
    basis = CODEC.derive_basis(b"", 0, 700)
    total = CODEC.project(draw_delta(0), basis) + CODEC.project(draw_delta(1), basis)
    assert compute_relative_error(total, CODEC.project(draw_delta(0) + draw_delta(1), basis)) < 1e-5


@pytest.mark.parametrize("delta", [draw_delta(), draw_low_rank_delta(1), 0 * draw_delta()])
@pytest.mark.parametrize("target_bytes", [400, 1020])
def test_a_basis_is_orthonormal_and_on_its_grid_whatever_the_factor(delta, target_bytes):
    basis = advance_basis(delta, CODEC.derive_basis(b"", 0, 700), target_bytes)
    for side in [side for subspace in basis.subspaces if subspace for side in subspace]:
        assert side @ side.T == pytest.approx(np.eye(len(side)), abs=2e-3)
        assert np.array_equal(side * 4096, np.rint(side * 4096))


def test_power_iteration_finds_the_subspace_of_a_low_rank_delta():
    delta, basis = draw_low_rank_delta(2), CODEC.derive_basis(b"", 0, 700)
    matrix = split_matrices(delta, LAYOUT)[0]
    assert np.linalg.norm(matrix @ basis.subspaces[0].right.T) < 0.4 * np.linalg.norm(matrix)
    for _ in range(2):
        basis = advance_basis(delta, basis, 700)
    assert np.linalg.norm(matrix @ basis.subspaces[0].right.T) > 0.95 * np.linalg.norm(matrix)


@pytest.mark.parametrize(("source_bytes", "target_bytes"), [(700, 400), (400, 1020), (700, 10**6), (10**6, 700)])
def test_reprojection_equals_projecting_the_captured_delta_with_a_discount(source_bytes, target_bytes):
    source, target = CODEC.derive_basis(b"", 3, source_bytes), CODEC.derive_basis(b"", 5, target_bytes)
    captured = draw_delta()
    for matrix, subspace in zip(split_matrices(captured, LAYOUT), source.subspaces, strict=True):
        if subspace:
            outside_rows = matrix - subspace.left.T @ subspace.left @ matrix
            matrix -= outside_rows - outside_rows @ subspace.right.T @ subspace.right
    actual = CODEC.reproject(CODEC.project(draw_delta(), source), source, target)
    assert compute_relative_error(actual, LATE_DISCOUNT**2 * CODEC.project(captured, target)) < 5e-3


def test_the_residual_is_what_the_factor_does_not_capture():
    delta, basis = draw_delta(), CODEC.derive_basis(b"", 0, 700)
    residual = CODEC.compute_residual(delta, basis)
    assert np.linalg.norm(CODEC.project(residual, basis)) < 1e-3 * np.linalg.norm(delta)
    assert abs(residual @ (delta - residual)) < 1e-3 * (delta @ delta)
    assert np.linalg.norm(residual) > 0.7 * np.linalg.norm(delta)


def test_error_feedback_adds_each_residual_once_with_a_decay():
    feedback, basis = ErrorFeedback(CODEC), CODEC.derive_basis(b"", 0, 700)
    first, second = (EncoderUpdate(draw_delta(seed), 50, 0.5) for seed in range(2))
    assert np.array_equal(feedback.add_residual(first, basis).delta, first.delta)
    for _ in range(2):
        feedback.compute_residual()
    update = feedback.add_residual(second, basis)
    expected = second.delta + RESIDUAL_DECAY * CODEC.compute_residual(first.delta, basis)
    assert compute_relative_error(update.delta, expected) < 1e-6
    assert (update.label_count, update.reliability) == (50, 0.5)


def test_a_larger_target_never_gives_a_smaller_factor():
    shapes = {shape.level: shape for size in range(0, 4000, 7) if (shape := CODEC.derive_basis(b"", 0, size).shape)}
    assert len(shapes) > 20
    assert list(shapes) == sorted(shapes)
    assert all(a.value_count < b.value_count for a, b in pairwise(shapes.values()))


def test_the_largest_contributions_survive_100_hops():
    basis = CODEC.derive_basis(b"", 0, 1020)
    contribution = CODEC.project(draw_delta(), basis)
    total = np.zeros_like(contribution)
    for weight in range(1, 101):
        data = CODEC.encode_sum(total + contribution, basis, weight)
        total = CODEC.decode_sum(data, basis, weight)
    assert total @ contribution / (contribution @ contribution) == pytest.approx(100, rel=0.15)
    assert compute_relative_error(total, 100 * contribution) < 1


def test_a_sum_of_eight_takes_more_bytes_and_has_under_half_the_error():
    basis = CODEC.derive_basis(b"", 0, 1020)
    factor = CODEC.project(draw_delta(), basis)
    coarse, fine = (CODEC.encode_sum(factor, basis, count) for count in (1, 8))
    coarse_error, fine_error = (compute_relative_error(CODEC.decode_sum(x, basis, 1), factor) for x in (coarse, fine))
    assert basis.max_bytes < len(fine) <= 1.8 * basis.max_bytes
    assert fine_error < 0.5 * coarse_error


def test_adding_sums_on_one_basis_needs_no_decomposition(monkeypatch):
    first_basis = CODEC.derive_basis(b"", 0, 700)
    data = CODEC.encode_sum(CODEC.project(draw_delta(), first_basis), first_basis)
    monkeypatch.delattr(np.linalg, "qr")
    basis = CODEC.derive_basis(data, 1, 700)
    assert len(CODEC.encode_sum(2 * CODEC.decode_sum(data, basis, 1), basis)) <= 700


def test_a_sum_too_large_for_its_weight_is_refused():
    basis = CODEC.derive_basis(b"", 0, 700)
    data = CODEC.encode_sum(CODEC.project(100 * draw_delta(), basis), basis)
    CODEC.decode_sum(data, basis, 100)
    with pytest.raises(ValueError, match="weight=1"):
        CODEC.decode_sum(data, basis, 1)


def test_a_factor_of_another_shape_is_refused():
    basis = CODEC.derive_basis(b"", 0, 700)
    data = CODEC.encode_step(CODEC.project(draw_delta(), basis), basis, tag=7)
    assert get_tag(data) == 7
    with pytest.raises(ValueError, match="level"):
        CODEC.decode_sum(data, CODEC.derive_basis(b"", 0, 400), 1)
    for malformed in (b"\xff" + data[1:], data[:1], data[:-1]):
        with pytest.raises(ValueError):
            CODEC.derive_basis(malformed, 1, 700)
