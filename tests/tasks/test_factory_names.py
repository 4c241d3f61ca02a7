"""A factory that is installed while the process runs."""

import os
import sys

import pytest

from sheafmesh.config import TaskDefinition
from sheafmesh.data.factories import import_factory
from sheafmesh.tasks.registry import create_task

SOURCE = """
from sheafmesh.config import TaskDefinition
from sheafmesh.tasks.registry import create_task

TASK_NAME = "{task}"

def {function}():
    return create_task(TASK_NAME, TaskDefinition())
"""


@pytest.fixture
def write_module(tmp_path, monkeypatch, request):
    """Return a function that writes the module with a later modification time, and returns its name."""
    name, times = f"site_{tmp_path.name}", iter(range(10**9, 2 * 10**9, 10))
    monkeypatch.syspath_prepend(tmp_path)
    request.addfinalizer(lambda: sys.modules.pop(name, None))

    def write_source(source):
        (tmp_path / f"{name}.py").write_text(source)
        os.utime(tmp_path / f"{name}.py", (time := next(times), time))
        return name

    return write_source


def test_added_factory_is_found_and_the_earlier_one_keeps_its_globals(write_module):
    name = write_module(SOURCE.format(task="beam", function="build_first"))
    build_first = import_factory(f"{name}:build_first")
    with pytest.raises(AttributeError, match="build_second"):
        import_factory(f"{name}:build_second")

    write_module(SOURCE.format(task="blockage", function="build_second"))

    assert type(import_factory(f"{name}:build_second")()) is not type(build_first())


def test_added_task_factory_is_found_after_an_incomplete_installation(write_module):
    name = write_module(SOURCE.format(task="beam", function="build_first"))
    create_task("site", TaskDefinition(factory=f"{name}:build_first"))
    write_module("def build_second(")
    with pytest.raises(ValueError, match="build_second"):
        create_task("site", TaskDefinition(factory=f"{name}:build_second"))

    write_module(SOURCE.format(task="blockage", function="build_second"))

    assert create_task("site", TaskDefinition(factory=f"{name}:build_second")).output_size > 0
