"""`ingest` says when one NaN makes a whole reading or label missing."""

import numpy as np

from sheafmesh.runtime.ingestion import read_sample_files
from tests.support import CONFIG


def test_values_that_are_discarded_with_a_nan_get_a_note(tmp_path, caplog):
    arrays = {"position": np.ones((5, 2)), "beam": np.eye(5, 4) + 1, "blockage": np.ones((5, 8))}
    for array in arrays.values():
        array[0] = array[2:4, 0] = np.nan
    np.savez(path := tmp_path / "samples.npz", **arrays)
    (file,) = read_sample_files(CONFIG, [path])
    assert caplog.messages == [
        f"note: {path}: position counts as missing in 2 rows, from row 2, because a part of it is NaN or empty"
    ]
    np.testing.assert_array_equal(np.isnan(file.batch.labels["beam"]), np.isnan(arrays["beam"]))
