import numpy as np
import pytest

from sheafmesh.model.heads import fit_task_head
from tests.tasks.test_tasks import build_task, create_features


@pytest.mark.parametrize("unlabelled_indices", [[0], [7], [3, 4], [0, 1, 2, 3, 5, 6, 7]])
def test_horizon_without_labels_follows_the_labelled_ones(unlabelled_indices):
    task, features = build_task("blockage"), create_features(400)
    labels = np.repeat((features[:, :1] > 0).float().numpy(), 8, axis=1)
    expected_head = fit_task_head(task, features, labels).head
    labels[:, unlabelled_indices] = np.nan

    np.testing.assert_allclose(fit_task_head(task, features, labels).head, expected_head, atol=1e-3)


def test_only_horizons_without_any_label_are_interpolated():
    task = build_task("blockage", horizons_seconds=[0.1, 0.2, 0.5, 1.0])
    labels = np.array([[0, np.nan, 1, 1], [1, np.nan, 1, np.nan], [np.nan] * 4], np.float32)

    np.testing.assert_allclose(task.compute_targets(labels), [[0, 0.25, 1, 1], [1, 1, 1, np.nan], [np.nan] * 4])
    assert np.isnan(labels[:, 1]).all() and np.isnan(task.compute_targets(labels[2:])).all()
