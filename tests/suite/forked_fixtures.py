"""Builds an expensive fixture once for each worker, and runs each test that uses it in a fork of the worker.

The fork is the test's own copy of a value that cannot be pickled, such as a simulation. The value is built before any
fixture of the test, so no monkeypatch applies to that. Without a fork, as under `--pdb`, each test builds its own.
"""

import os
import pickle
import tempfile
import traceback

import pytest
from _pytest.runner import runtestprotocol

_factories = {}
_values = {}


def create_forked_fixture(name, factory):
    """Return a fixture with the result of `factory()`. The caller must bind it to `name`."""
    _factories[name] = factory

    @pytest.fixture(name=name)
    def take_value():
        return _values[name] if name in _values else factory()

    return take_value


def list_forked_fixtures(item):
    return sorted(_factories.keys() & set(item.fixturenames))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    names = list_forked_fixtures(item)
    if not names or item.config.getoption("usepdb") or not _build_values(names):
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for report in _run_in_fork(item):
        item.ihook.pytest_runtest_logreport(report=report)
    item.session._setupstate.teardown_exact(nextitem)  # The module of an earlier test may still be set up.
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


def _build_values(names):
    """Return False if a factory raises. The test then calls it again, and reports that as its error."""
    try:
        _values.update({name: _factories[name]() for name in names if name not in _values})
    except Exception:
        return False
    return True


def _run_in_fork(item):
    config = item.config
    with tempfile.TemporaryFile() as file:
        if (process_id := os.fork()) == 0:
            try:
                # The fixtures of wider scopes belong to the worker, so the fork tears down only the test's own.
                reports = runtestprotocol(item, log=False, nextitem=item.parent)
                pickle.dump([config.hook.pytest_report_to_serializable(config=config, report=x) for x in reports], file)
                file.flush()
                os._exit(0)
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(1)
        if exit_code := os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]):
            message = f"the test's process ended with exit code {exit_code}"
            return [pytest.TestReport(item.nodeid, item.location, {}, "failed", message, "call")]
        file.seek(0)
        return [config.hook.pytest_report_from_serializable(config=config, data=data) for data in pickle.load(file)]
