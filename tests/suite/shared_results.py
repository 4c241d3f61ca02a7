"""Computes an expensive fixture once for all workers of a parallel run."""

import fcntl
import pickle

import pytest


@pytest.fixture(scope="session")
def load_shared_result(tmp_path_factory, worker_id):
    """Return a function of a `name` and a `compute` function, which returns a copy of the run's result for `name`."""
    directory = tmp_path_factory.getbasetemp()
    directory = directory if worker_id == "master" else directory.parent

    def load_result(name, compute):
        path = directory / f"{name}.pickle"
        with path.with_suffix(".lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not path.exists():
                path.write_bytes(pickle.dumps(compute()))
        return pickle.loads(path.read_bytes())

    return load_result
