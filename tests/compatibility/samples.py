"""The synthetic samples of the stored fleet. They are functions of a seed, and need only NumPy."""

import numpy as np

BEAM_COUNT = 8
NODE_IDS = ("roof", "pole", "bus")
TEST_SEED = 99
# The rows that `create_fleet.py` corrects, in a copy of the nodes `CORRECTED_NODE_IDS`.
CORRECTED_NODE_IDS = ("roof", "pole")
DELETED_ROWS, PENDING_ROWS = slice(15, 35), slice(100, 120)
REPLACED_BEAM_ROWS, REMOVED_BLOCKAGE_ROWS = slice(40, 45), slice(45, 50)


def create_arrays(seed, row_count):
    """Return float64 readings and labels. `position` is in metres: the encoders learn it without normalisation."""
    rng = np.random.default_rng(seed)
    position = rng.uniform((-20, 10), (20, 20), (row_count, 2))
    sine = position[:, :1] / np.hypot(*position.T)[:, None]
    radar = np.exp(-np.square(sine - np.linspace(-1, 1, 6)) / 0.2) + rng.normal(0, 0.05, (row_count, 6))
    return {
        "position": position,
        "radar": radar.reshape(row_count, 2, 3),
        "beam": np.exp(-np.square(sine - np.linspace(-0.8, 0.8, BEAM_COUNT)) / 0.1),
        "blockage": (sine > np.linspace(-0.4, 0.4, 8)).astype(np.float64),
    }


def create_node_arrays(node_id):
    """Return a node's samples. Some lack a reading or a label, and only those of `roof` have ids."""
    arrays = create_arrays(NODE_IDS.index(node_id), 120)
    arrays["radar"][:30] = arrays["blockage"][20:40] = np.nan
    return arrays | ({"id": np.arange(120)} if node_id == "roof" else {})


def compute_accuracy(scores, arrays):
    """Return the percentage of rows whose best beam has the highest score."""
    return 100 * float(np.mean(scores.argmax(axis=1) == arrays["beam"].argmax(axis=1)))
