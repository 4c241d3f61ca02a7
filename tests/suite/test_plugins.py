from types import SimpleNamespace

import pytest

from sheafmesh.model.predictor import Predictor
from tests.suite.scheduling import list_units
from tests.support import CONFIG


def create_item(test_id, fixture_scope="function"):
    fixture_info = SimpleNamespace(name2fixturedefs={"fixture": [SimpleNamespace(scope=fixture_scope)]})
    return SimpleNamespace(nodeid=test_id, path=test_id.partition("::")[0], _fixtureinfo=fixture_info)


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
