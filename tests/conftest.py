"""One BLAS thread per process, because spinning threads starve parallel test workers."""

import gc
import os
import shutil
from dataclasses import replace

import pytest

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)
# A forked worker must not collect an earlier test's gRPC objects. They would wait for a thread that it lacks.
os.register_at_fork(after_in_child=gc.freeze)

pytest_plugins = [
    f"tests.suite.{name}"
    for name in ("browser", "forked_fixtures", "markers", "reduced_training", "scheduling", "shared_results")
]

ROUNDING_ERROR = 2e-7


@pytest.fixture(scope="session")
def user_state_directory(tmp_path_factory):
    """One for each worker, since a fork server keeps its first environment."""
    os.environ["XDG_STATE_HOME"] = str(directory := tmp_path_factory.mktemp("user-state"))
    os.environ["SHEAFMESH_START_RECORD_PATH"] = str(directory / "sheafmesh" / "machine")
    return directory


@pytest.fixture(autouse=True)
def delete_start_records(user_state_directory):
    """Tests start nodes of one id and fleet from different directories."""
    shutil.rmtree(user_state_directory / "sheafmesh", ignore_errors=True)
    (user_state_directory / "sheafmesh" / "machine").mkdir(parents=True, exist_ok=True)


def pytest_addoption(parser):
    parser.addoption(
        "--perturb-weights",
        type=int,
        metavar="SEED",
        help="add rounding errors to the built-in encoders' initial weights, as another CPU's kernels would",
    )


def pytest_configure(config):
    if (seed := config.getoption("perturb_weights")) is None:
        return
    # The libraries read their thread counts at the first import.
    import numpy as np

    from sheafmesh.model import encoders

    build_prototype = encoders.build_prototype

    def build_perturbed_prototype(source):
        prototype = build_prototype(source)
        if prototype.is_user_code:
            return prototype
        factors = 1 + ROUNDING_ERROR * np.random.default_rng(seed).normal(size=prototype.initial_weights.shape)
        return replace(prototype, initial_weights=(factors * prototype.initial_weights).astype(np.float32))

    encoders.build_prototype = build_perturbed_prototype
