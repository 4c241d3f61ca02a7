"""The trainer stops while the server has a model that was published before its programs."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psutil
import pytest

from tests.runtime import test_supervisor
from tests.runtime.support import wait_until
from tests.runtime.test_supervisor import INPUTS, SupervisedNode, has_ended

STOP_SECONDS = 3  # A trainer that does not wait for its programs has exited by then.
ANSWER_TIMEOUT_SECONDS = 10  # A prediction that needs the trainer waits for 30 s.


def delay_compilations(path):
    """Make each compilation of programs in this process last while the file `path` exists."""
    from sheafmesh.runtime.daemon import publisher

    def create_delayed_file(compiler, model, signatures, *arguments):
        while signatures and Path(path).exists():
            time.sleep(0.05)
        return create_file(compiler, model, signatures, *arguments)

    create_file, publisher.create_model_file = publisher.create_model_file, create_delayed_file


@pytest.mark.parametrize(
    "signal_number",
    [
        signal.SIGTERM,
        pytest.param(
            signal.SIGKILL,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/trainer-stops-before-programs.md"
            ),
        ),
    ],
    ids=lambda item: item.name,
)
def test_prediction_does_not_wait_for_a_trainer_that_stopped_during_a_compilation(tmp_path, monkeypatch, signal_number):
    (path := tmp_path / "slow").touch()
    hook = f"lambda: importlib.import_module({__name__!r}).delay_compilations({str(path)!r})"
    script = f"import importlib, os\nos.register_at_fork(after_in_child={hook}){test_supervisor.SCRIPT}"
    monkeypatch.setattr(test_supervisor, "SCRIPT", script)
    with ThreadPoolExecutor(1) as thread, SupervisedNode(tmp_path) as node:
        node.train_model()
        (supervisor := psutil.Process(node.process.pid)).suspend()
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        (trainer := node.find_child("trainer")).send_signal(signal_number)
        time.sleep(STOP_SECONDS)
        path.unlink()
        wait_until(lambda: has_ended(trainer))

        prediction = thread.submit(node.client.predict, "beam", INPUTS)

        assert wait([prediction], ANSWER_TIMEOUT_SECONDS).done
        assert len(prediction.result()[1]) == len(INPUTS["position"])
