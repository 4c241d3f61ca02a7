"""The weights of the served model, from residuals and priors."""

import numpy as np
import pytest

from sheafmesh.mixture.stacking import MIN_WEIGHT, Gain, add_pooled_gains, compute_error_model, compute_weights

EVEN_PRIOR = np.full(2, 0.5)


def draw_residuals(deviations, row_count, seed=0):
    return np.random.default_rng(seed).normal(size=(len(deviations), row_count, 4)) * np.reshape(deviations, (-1, 1, 1))


def stack_models(residuals, prior=EVEN_PRIOR, independence=1.0, **keys):
    return compute_weights(compute_error_model(residuals, independence), prior, **keys)


def test_weights_equal_the_prior_without_rows():
    assert stack_models(np.zeros((3, 0, 0)), np.array([0.5, 0.3, 0.2])) == pytest.approx([0.5, 0.3, 0.2])


def test_many_rows_weight_independent_errors_by_their_precision():
    weights = stack_models(draw_residuals([1, 1, 2**0.5], 20_000), np.full(3, 1 / 3))

    assert weights == pytest.approx([0.4, 0.4, 0.2], abs=0.01)


def test_weights_do_not_depend_on_the_unit_of_the_targets():
    residuals = draw_residuals([1, 1.5], 20)

    assert stack_models(1000 * residuals) == pytest.approx(stack_models(residuals))


def test_correlated_rows_move_the_weights_less_than_independent_ones():
    residuals = draw_residuals([1, 2], 20)[..., :1]

    assert 0.5 < stack_models(residuals, independence=0.1)[0] < stack_models(residuals)[0] - 0.1


@pytest.mark.parametrize("seed", range(20))
def test_weights_sum_to_one_and_none_is_too_small_to_pay_for_its_forward_pass(seed):
    weights = stack_models(draw_residuals(np.random.default_rng(seed).uniform(0.2, 3, 3), 30, seed), np.full(3, 1 / 3))

    assert weights.sum() == pytest.approx(1)
    assert all(weight == 0 or weight >= MIN_WEIGHT for weight in weights)


def test_current_model_that_may_not_serve_has_no_weight_although_it_is_the_best():
    assert stack_models(draw_residuals([0.1, 1], 100), has_current=False) == pytest.approx([0, 1])


@pytest.mark.parametrize(("row_count", "is_overruled"), [(0, True), (1000, False)])
def test_neighbours_decide_only_for_a_node_with_few_rows(row_count, is_overruled):
    own = compute_error_model(draw_residuals([3, 1], row_count), 1.0)
    pooled = compute_error_model(draw_residuals([1, 3], 10_000), 1.0).get_gain(0)

    weights = compute_weights(add_pooled_gains(own, [pooled]), EVEN_PRIOR)

    assert weights[0] > 0.8 if is_overruled else weights[0] < 0.2


def test_gain_without_rows_changes_nothing():
    own = compute_error_model(draw_residuals([1, 1.5], 20), 1.0)

    assert compute_weights(add_pooled_gains(own, [Gain()]), EVEN_PRIOR) == pytest.approx(
        compute_weights(own, EVEN_PRIOR)
    )


@pytest.mark.parametrize(("deviation", "expected"), [(1.2, 0), (0.9, 0.55)])
def test_model_whose_prior_has_faded_has_a_weight_only_if_it_is_better(deviation, expected):
    weights = stack_models(draw_residuals([1, deviation], 5000), np.array([0.95, 0.05]))

    assert weights[1] == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize(("dimension_count", "copy_count"), [(1, 1), (1, 16), (4, 4), (16, 1)])
def test_row_counts_once_for_each_independent_target(dimension_count, copy_count):
    rng = np.random.default_rng(0)
    residuals = rng.normal(size=(2000, dimension_count)) + rng.normal(0, 0.2, (2, 2000, dimension_count))

    errors = compute_error_model(residuals.repeat(copy_count, axis=2), 1.0)

    assert errors.dimension_count == pytest.approx(dimension_count, rel=0.2)
