"""Applies the markers that this directory lists, and leaves out the release checks unless they are requested.

`MARKER.txt` has the tests with that marker, each as the id of a function or of one case, relative to `tests/`.
A test that is renamed loses its marker, so it runs in CI and with full training until its line is updated.
"""

from pathlib import Path

import pytest

LISTED_MARKERS = ("reduced_training", "release_check")


def pytest_addoption(parser):
    parser.addoption("--release-checks", action="store_true", help="also run the tests marked `release_check`")


def read_test_ids(marker):
    lines = Path(__file__).with_name(f"{marker}.txt").read_text().splitlines()
    return {f"tests/{line}" for line in lines if line and not line.startswith("#")}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for marker in LISTED_MARKERS:
        test_ids = read_test_ids(marker)
        for item in items:
            if item.nodeid in test_ids or item.nodeid.partition("[")[0] in test_ids:
                item.add_marker(marker)
    if not config.getoption("release_checks"):
        config.hook.pytest_deselected(items=[item for item in items if item.get_closest_marker("release_check")])
        items[:] = [item for item in items if not item.get_closest_marker("release_check")]
