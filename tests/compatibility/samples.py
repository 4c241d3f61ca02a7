"""The synthetic samples of the stored fleets, as float64. Every release can import this file.

`position` is in metres, and `radar`, `beam` and `blockage` are functions of its bearing. The arrays are stored, since
the fleets' ids and tombstones are digests of their exact bits, and the last bit of `np.exp` differs between CPUs.
"""

from pathlib import Path

import numpy as np

BEAM_COUNT = 8
NODE_IDS = ("roof", "pole", "bus")
# The rows that `create_fleet.py` corrects, in a copy of the nodes `CORRECTED_NODE_IDS`.
CORRECTED_NODE_IDS = ("roof", "pole")
DELETED_ROWS, PENDING_ROWS = slice(15, 35), slice(100, 120)
REPLACED_BEAM_ROWS, REMOVED_BLOCKAGE_ROWS = slice(40, 45), slice(45, 50)


def load_node_arrays(node_id):
    """Return a node's 120 samples. Some lack a reading or a label, and only those of `roof` have ids."""
    return _load_arrays(f"{node_id}.")


def load_test_arrays(row_count=1000):
    """Return complete samples that no node has stored."""
    return {name: array[:row_count] for name, array in _load_arrays("test.").items()}


def _load_arrays(prefix):
    with np.load(Path(__file__).with_name("samples.npz")) as archive:
        return {name.removeprefix(prefix): archive[name] for name in archive.files if name.startswith(prefix)}


def compute_accuracy(scores, arrays):
    """Return the percentage of rows whose best beam has the highest score."""
    return 100 * float(np.mean(scores.argmax(axis=1) == arrays["beam"].argmax(axis=1)))
