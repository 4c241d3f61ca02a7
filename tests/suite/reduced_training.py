"""Reduces the training in tests of the protocols, which otherwise spend over 90% of their time on it.

The nodes still compute real updates, and run all of the log, the links, the sheaf's exchange and the storage. But they
take fewer local steps, have no LOCAL candidate, and refit their heads only when their samples change. Their answers
are therefore meaningless, so a prediction fails the test. `--full-training` runs the same tests without any of this.
"""

import math
from dataclasses import replace

import pytest

LOCAL_STEP_COUNT = 3
KERNEL_CENTRE_COUNT = 32


def pytest_addoption(parser):
    parser.addoption("--full-training", action="store_true", help="ignore the marker `reduced_training`")


@pytest.fixture(autouse=True)
def reduce_marked_training(request):
    if request.node.get_closest_marker("reduced_training") and not request.config.getoption("full_training"):
        with pytest.MonkeyPatch.context() as monkeypatch:
            reduce_training(monkeypatch)
            yield
    else:
        yield


def reduce_training(monkeypatch):
    # The libraries read their thread counts at the first import, which `conftest.py` must precede.
    from sheafmesh.model import head_trainer, kernel, reuse, served_head, trainer
    from sheafmesh.model.predictor import Predictor
    from sheafmesh.node.local_model import LocalModel

    kernel_parameters = replace(kernel.PARAMETERS, max_centre_count=KERNEL_CENTRE_COUNT, first_step_count=1)
    for module in (kernel, served_head):
        monkeypatch.setattr(module, "PARAMETERS", kernel_parameters)
    for module in (trainer, reuse):
        monkeypatch.setattr(module, "REFIT_TOLERANCE", math.inf)
    monkeypatch.setattr(trainer, "scale_step_count", lambda step_count, row_count: min(step_count, LOCAL_STEP_COUNT))
    monkeypatch.setattr(head_trainer.HeadTrainer, "needs_fit", lambda *arguments: False)
    # A fit on the untrained encoders would leave the labels with little weight and the log with little evidence.
    monkeypatch.setattr(head_trainer, "MIN_RELIABILITY", 1.0)
    monkeypatch.setattr(LocalModel, "train_round", lambda *arguments, **options: None)
    for name in ("predict", "predict_tasks", "predict_rows"):
        monkeypatch.setattr(Predictor, name, refuse_prediction)


def refuse_prediction(*arguments):
    pytest.fail("a test with the marker `reduced_training` must not predict; see tests/suite/reduced_training.py")
