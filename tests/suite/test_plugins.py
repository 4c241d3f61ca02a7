import subprocess
import sys
from types import SimpleNamespace

import pytest

from sheafmesh.model.predictor import Predictor
from tests.suite.scheduling import list_units
from tests.support import CONFIG

FORKED_TESTS = """
import os
import pytest
from tests.suite.forked_fixtures import create_forked_fixture

calls = []
numbers = create_forked_fixture("numbers", lambda: calls.append(0) or [1])
broken = create_forked_fixture("broken", lambda: 1 / 0)

@pytest.mark.parametrize("index", range(2))
def test_copy(numbers, index):
    assert numbers.pop() == 1 and calls == [0]

def test_worker():
    assert calls == [0]

def test_failure(numbers):
    assert numbers == [2]

def test_exit(numbers):
    os._exit(3)

def test_factory(broken):
    pass

@pytest.mark.xfail(strict=True, raises=KeyError)
def test_expected_failure(numbers):
    raise KeyError
"""


def create_item(test_id, fixture_scope="function"):
    fixture_info = SimpleNamespace(name2fixturedefs={"fixture": [SimpleNamespace(scope=fixture_scope)]})
    return SimpleNamespace(nodeid=test_id, path=test_id.partition("::")[0], _fixtureinfo=fixture_info, fixturenames=[])


def test_longest_unit_is_first_and_only_short_files_and_module_fixtures_stay_together():
    durations = {"short.py": {"a": 5}, "long.py": {"cases": 20, "shared": 15}}
    items = [create_item(test_id) for test_id in ("short.py::a", "short.py::b", "long.py::cases[0]", "new.py::a")]
    items += [create_item(f"long.py::shared[{index}]", "module") for index in range(2)]

    assert [[item.nodeid for item in unit] for unit in list_units(items, durations)] == [
        ["long.py::shared[0]", "long.py::shared[1]"],
        ["long.py::cases[0]"],
        ["new.py::a"],
        ["short.py::a", "short.py::b"],
    ]


@pytest.mark.reduced_training
def test_prediction_fails_a_test_with_reduced_training(request):
    if request.config.getoption("full_training"):
        pytest.skip("--full-training allows predictions")
    with pytest.raises(pytest.fail.Exception, match="must not predict"):
        Predictor(CONFIG).predict(None, "beam", {})


def test_forked_fixture_is_built_once_and_each_test_reports_its_outcome(tmp_path, pytestconfig):
    (tmp_path / "test_forked.py").write_text(FORKED_TESTS)
    (tmp_path / "test_later.py").write_text("def test_later_module():\n    pass\n")
    command = [sys.executable, "-m", "pytest", "-p", "tests.suite.forked_fixtures", f"--rootdir={tmp_path}", tmp_path]

    output = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True, check=False).stdout

    assert "2 failed, 4 passed, 1 xfailed, 1 error" in output, output
    assert all(text in output for text in ("assert [1] == [2]", "exit code 3", "ZeroDivisionError"))
