"""Orders the tests of a parallel run so that all workers finish together: the longest unit of work comes first.

A unit is a short file, the tests of a long file that use a module-scoped fixture, or any other single test. Tests
with a forked fixture share a unit up to a limit, since each worker builds that fixture once.
`durations.json` has each file's slow functions, with their mean seconds for one case. It affects only the order,
so it may be outdated. `--store-durations` updates the files that have run.
"""

import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

import pytest

from tests.suite.forked_fixtures import list_forked_fixtures

DURATIONS_PATH = Path(__file__).with_name("durations.json")
MAX_UNIT_SECONDS = 30
MAX_FORKED_UNIT_SECONDS = 200
MIN_STORED_SECONDS = 1
# The estimates for a function that is not stored, and for one in a file that is not.
SHORT_TEST_SECONDS, NEW_TEST_SECONDS = 0.1, 10


def pytest_addoption(parser):
    parser.addoption("--store-durations", action="store_true", help="update tests/suite/durations.json")


def pytest_configure(config):
    if config.getoption("store_durations") and not is_worker(config):
        config.pluginmanager.register(DurationRecorder())


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    result = yield
    if is_worker(config):
        durations = json.loads(DURATIONS_PATH.read_text())
        units = list_units(items, durations)
        items[:] = [item for unit in units for item in unit]
        for index, unit in enumerate(units):
            for item in unit:
                item.add_marker(pytest.mark.xdist_group(str(index)))
    return result


def is_worker(config):
    return hasattr(config, "workerinput")


def split_test_id(test_id):
    """Return the file and the function, without parameters or an xdist group."""
    filename, _, name = test_id.partition("::")
    return filename, name.partition("[")[0].partition("@")[0]


def estimate_seconds(item, durations):
    filename, function = split_test_id(item.nodeid)
    return durations[filename].get(function, SHORT_TEST_SECONDS) if filename in durations else NEW_TEST_SECONDS


def uses_module_fixture(item):
    return any(definitions[-1].scope == "module" for definitions in item._fixtureinfo.name2fixturedefs.values())


def list_units(items, durations):
    """Return the lists of tests that one worker runs in a row, the longest first."""
    file_seconds, forked_seconds, units = Counter(), Counter(), defaultdict(list)
    for item in items:
        file_seconds[item.path] += estimate_seconds(item, durations)
    for item in items:
        if names := tuple(list_forked_fixtures(item)):
            units[names, forked_seconds[names] // MAX_FORKED_UNIT_SECONDS].append(item)
            forked_seconds[names] += estimate_seconds(item, durations)
            continue
        is_grouped = file_seconds[item.path] <= MAX_UNIT_SECONDS or uses_module_fixture(item)
        units[item.path if is_grouped else item.nodeid].append(item)
    return sorted(units.values(), key=lambda unit: -sum(estimate_seconds(item, durations) for item in unit))


class DurationRecorder:
    """Sums each test's setup, call and teardown, and updates `durations.json` at the end."""

    def __init__(self):
        self._test_seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self._test_seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self, session):
        case_seconds = defaultdict(list)
        for test_id, seconds in self._test_seconds.items():
            case_seconds[split_test_id(test_id)].append(seconds)
        durations = json.loads(DURATIONS_PATH.read_text())
        for (filename, function), values in case_seconds.items():
            functions = durations.setdefault(filename, {})
            functions.pop(function, None)
            if statistics.fmean(values) >= MIN_STORED_SECONDS:
                functions[function] = round(statistics.fmean(values))
        durations = {name: item for name, item in durations.items() if (session.config.rootpath / name).exists()}
        DURATIONS_PATH.write_text(json.dumps(durations, indent=1, sort_keys=True) + "\n")
