import numpy as np
import pytest

from sheafmesh.model.dense import GradientTransform, run_mlp_pass
from sheafmesh.model.folding import create_folding
from sheafmesh.model.state import count_parameters, split_matrices
from sheafmesh.sync.lowrank import FactorCodec, get_tag
from sheafmesh.sync.outer import build_entry_factor, expand_factor, plan_folding
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import Progress

LAYOUT = ((600, 41), (300, 601), (8, 301))
NARROW_LAYOUT = ((600, 13), *LAYOUT[1:])
CODEC = FactorCodec(LAYOUT)
TARGET_BYTES = 1200


def draw_vector(size, seed=0):
    return np.random.default_rng(seed).normal(0, 0.02, size).astype(np.float32)


def create_group_matrix(unit_count, group_count):
    indicators = np.arange(unit_count) % group_count == np.arange(min(unit_count, group_count))[:, None]
    return indicators / np.linalg.norm(indicators, axis=1, keepdims=True)


def build_step(delta, basis):
    return build_entry_factor(CODEC, CODEC.project(delta, basis), 1, basis, compute_step_plan(Progress()))


@pytest.mark.parametrize("group_count", [128, 512])
def test_folding_multiplies_the_hidden_axes_by_the_group_matrix(group_count):
    folding, vector = create_folding(LAYOUT, group_count), draw_vector(CODEC.parameter_count)
    first, second, third = split_matrices(vector, LAYOUT)
    lower, upper = create_group_matrix(600, group_count), create_group_matrix(300, group_count)
    expected = [
        lower @ first,
        upper @ np.hstack([second[:, :-1] @ lower.T, second[:, -1:]]),
        np.hstack([third[:, :-1] @ upper.T, third[:, -1:]]),
    ]
    for actual, matrix in zip(
        split_matrices(folding.fold_vector(vector), folding.folded_layout), expected, strict=True
    ):
        np.testing.assert_allclose(actual, matrix, atol=1e-6)


def test_each_group_of_an_encoder_with_a_narrow_input_is_one_unit():
    folding, vector = create_folding(NARROW_LAYOUT, 128), draw_vector(count_parameters(NARROW_LAYOUT))
    first, second, _ = split_matrices(vector, NARROW_LAYOUT)
    folded = split_matrices(folding.fold_vector(vector), folding.folded_layout)
    np.testing.assert_equal(folded[0], first[:128])
    np.testing.assert_equal(folded[1], second[:128, [*range(128), -1]])


@pytest.mark.parametrize("layout", [LAYOUT, NARROW_LAYOUT])
def test_unfolding_is_the_adjoint_of_folding_and_keeps_the_norm(layout):
    folding, vector = create_folding(layout, 128), draw_vector(count_parameters(layout))
    folded = draw_vector(count_parameters(folding.folded_layout), seed=1)
    unfolded = folding.unfold_vector(folded)
    assert unfolded @ vector == pytest.approx(folded @ folding.fold_vector(vector), abs=1e-4)
    assert np.linalg.norm(unfolded) == pytest.approx(np.linalg.norm(folded), rel=1e-4)


def test_folded_backward_pass_equals_the_folded_gradient():
    weights, inputs = 5 * draw_vector(CODEC.parameter_count), 50 * draw_vector((7, 40), seed=1)
    output_gradient = 50 * draw_vector((7, 8), seed=2)
    whole, folded = (
        run_mlp_pass(LAYOUT, weights, inputs, GradientTransform(count))[1](output_gradient) for count in (0, 128)
    )
    np.testing.assert_allclose(folded, create_folding(LAYOUT, 128).fold_vector(whole), atol=1e-4)


def test_whitening_divides_only_the_hidden_layers_gradients_by_their_inputs_moments():
    weights, inputs = 5 * draw_vector(CODEC.parameter_count), 50 * draw_vector((7, 40), seed=1)
    output_gradient = 50 * draw_vector((7, 8), seed=2)
    plain, whitened = (
        split_matrices(run_mlp_pass(LAYOUT, weights, inputs, transform)[1](output_gradient), LAYOUT)
        for transform in (GradientTransform(), GradientTransform(whitening=0.5))
    )
    first_layer = split_matrices(weights, LAYOUT)[0]
    hidden = np.hstack([(inputs @ first_layer[:, :-1].T + first_layer[:, -1]).clip(min=0), np.ones((7, 1))])
    moments = np.eye(601) + 0.5 * hidden.T @ hidden / np.square(hidden).sum(axis=1).mean()
    np.testing.assert_allclose(whitened[0], plain[0], atol=1e-5)
    np.testing.assert_allclose(whitened[1] @ moments, plain[1], atol=1e-4)


def test_folded_entry_has_more_ranks_in_the_same_bytes_and_moves_every_weight():
    whole, folded = (CODEC.derive_basis(b"", 0, TARGET_BYTES, count) for count in (0, 128))
    assert folded.shape.ranks[1] >= 3 * whole.shape.ranks[1]
    encoded = build_step(draw_vector(CODEC.parameter_count), folded)
    assert 0.9 * TARGET_BYTES < len(encoded) <= TARGET_BYTES
    assert np.mean(expand_factor(CODEC, encoded, folded) != 0) > 0.9
    assert get_tag(CODEC.encode_step(draw_vector(folded.shape.value_count), folded, tag=77)) == 77


def test_step_on_a_narrow_input_follows_an_update_that_lies_in_the_basis():
    codec = FactorCodec(((78, 13), (78, 79), (48, 79)))
    basis, delta = codec.derive_basis(b"", 0, 800), draw_vector(codec.parameter_count)
    (left, right), update = basis.subspaces[0], split_matrices(delta, codec.layout)[0]
    update += 30 * left.T @ left @ update @ right.T @ right

    encoded = build_entry_factor(codec, codec.project(delta, basis), 1, basis, compute_step_plan(Progress()))

    step = split_matrices(expand_factor(codec, encoded, basis), codec.layout)[0]
    assert np.vdot(step, update) > 0.8 * np.linalg.norm(step) * np.linalg.norm(update)


@pytest.mark.parametrize("next_group_count", [256, 0])
def test_basis_keeps_its_direction_when_the_group_count_rises(next_group_count):
    folding = create_folding(LAYOUT, 128)
    matrices = [np.outer(draw_vector(rows), draw_vector(columns, seed=1)) for rows, columns in folding.folded_layout]
    delta = folding.unfold_vector(np.concatenate([matrix.ravel() for matrix in matrices]))
    basis = CODEC.derive_basis(b"", 0, TARGET_BYTES, 128)
    encoded = CODEC.encode_sum(CODEC.project(delta, basis), basis, contributor_count=32)
    next_basis = CODEC.derive_basis(encoded, 1, TARGET_BYTES, next_group_count)
    residual = CODEC.compute_residual(next_basis.shape.folding.fold_vector(delta), next_basis)
    assert np.linalg.norm(residual) < 0.3 * np.linalg.norm(delta)


def test_factor_of_another_folding_is_refused():
    basis, other_basis = (CODEC.derive_basis(b"", 0, 0, count) for count in (256, 512))
    encoded = CODEC.encode_sum(draw_vector(basis.shape.value_count), basis)
    with pytest.raises(ValueError, match="but its basis has"):
        CODEC.decode_factor(encoded, other_basis)


@pytest.mark.parametrize("group_count", [1, 64, 200, 1024])
def test_invalid_group_count_is_refused(group_count):
    with pytest.raises(ValueError, match=f"group_count={group_count}"):
        CODEC.derive_basis(b"", 0, TARGET_BYTES, group_count)


def test_group_count_rises_until_nothing_is_folded_and_a_restart_does_not_lower_it():
    parent, group_counts = Progress(), []
    for step_count in [*range(20), 2, *range(20, 60), 2]:
        parent = plan_folding(CODEC, parent, Progress(step_count=step_count), TARGET_BYTES, 0.0)
        group_counts.append(parent.group_count or 600)
    assert group_counts == sorted(group_counts)
    assert set(group_counts) == {128, 256, 512, 600}


@pytest.mark.parametrize(
    ("layout", "parent", "pretrained_fraction"),
    [
        (LAYOUT, Progress(step_count=3), 0.0),
        (LAYOUT, Progress(), 0.5),
        (((128, 321), (128, 129), (48, 129)), Progress(), 0.0),
        (((600, 21), (1, 600), (8, 601)), Progress(), 0.0),
    ],
    ids=["trained without folding", "pretrained", "narrow", "not a chain of layers"],
)
def test_other_encoders_are_never_folded(layout, parent, pretrained_fraction):
    assert not plan_folding(FactorCodec(layout), parent, parent, 300, pretrained_fraction).group_count
