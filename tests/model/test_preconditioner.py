import numpy as np
import pytest

from sheafmesh.model.preconditioner import Preconditioner

LAYOUT = ((8, 30), (1, 8))


def transform_matrix(preconditioner, matrix, is_last_step=True):
    gradient = np.concatenate([matrix.ravel(), np.zeros(8)], dtype=np.float32)
    gradient /= np.linalg.norm(gradient)
    preconditioner.transform_gradient(gradient, is_last_step)
    return gradient[:-8].reshape(LAYOUT[0])


def test_rarely_active_input_gets_nearly_the_step_of_the_others_and_an_inactive_one_none():
    matrix = np.random.default_rng(0).standard_normal(LAYOUT[0]) * [0, 0.1, *[1] * 28]
    norms = np.linalg.norm(transform_matrix(Preconditioner(LAYOUT), matrix), axis=0)
    assert norms[0] == 0
    assert norms[1] > 0.5 * norms[2:].mean()


def test_dominant_direction_of_a_convolutional_gradient_is_flattened_and_the_step_still_descends():
    rng = np.random.default_rng(0)
    matrix = rng.standard_normal(LAYOUT[0]) + 5 * np.outer(rng.choice([-1, 1], 8), rng.choice([-1, 1], 30))
    direction = transform_matrix(Preconditioner(LAYOUT), matrix)
    before, after = (np.linalg.svd(values, compute_uv=False) for values in (matrix, direction))
    assert before[0] / before[1] > 8 > 3 > after[0] / after[1]
    assert np.vdot(matrix, direction) > 0


@pytest.mark.parametrize("is_last_step", [False, True])
def test_momentum_ends_with_its_series(is_last_step):
    preconditioner, (first, second) = Preconditioner(LAYOUT), np.eye(240)[:2].reshape(2, *LAYOUT[0])
    transform_matrix(preconditioner, first, is_last_step)
    assert (transform_matrix(preconditioner, second)[0, 0] == 0) == is_last_step
