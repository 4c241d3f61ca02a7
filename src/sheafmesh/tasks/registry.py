"""Creates tasks from the `[tasks]` table of a fleet."""

import dataclasses
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from sheafmesh.config import InputError, NodeConfig, TaskDefinition, convert_table
from sheafmesh.tasks.base import Task
from sheafmesh.tasks.beam.forecast import BeamForecastTask
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.blockage import BlockageTask
from sheafmesh.tasks.classification import ClassificationTask
from sheafmesh.tasks.factory_names import resolve_factory
from sheafmesh.tasks.guard import GuardedTask
from sheafmesh.tasks.regression import RegressionTask

BUILT_IN_TASKS: dict[str, type[Any]] = {
    "beam": BeamForecastTask,
    "blockage": BlockageTask,
    "classification": ClassificationTask,
    "regression": RegressionTask,
}

_unbound_tasks: dict[tuple[str, bytes], Task] = {}  # One entry for each distinct definition that the process has used.


def get_tasks(config: NodeConfig) -> dict[str, Task]:
    """Return the node's tasks by name, in the order of `config.tasks`. A factory is called once per process.

    A user's task is a `GuardedTask`. Raise `InputError` if a definition is unusable.
    """
    tasks = {}
    for name in config.tasks:
        key = (name, msgspec.msgpack.encode(config.fleet.tasks[name]))
        if key not in _unbound_tasks:
            _unbound_tasks[key] = create_task(name, config.fleet.tasks[name])
        tasks[name] = _bind_task(name, _unbound_tasks[key], config)
    return tasks


def _bind_task(name: str, task: Task, config: NodeConfig) -> Task:
    if type(task) in (BeamTask, *BUILT_IN_TASKS.values()):
        return task.bind_node(config)
    try:
        return GuardedTask(name, task.bind_node(config))
    except Exception as error:  # The task is the user's code.
        raise InputError(f"tasks.{name}: bind_node failed for node {config.id}: {error}") from error


def create_task(name: str, definition: TaskDefinition) -> Task:
    """Call the factory of the fleet's task `name`, or raise `InputError`."""
    factory_name, field_name = definition.factory or name, f"tasks.{name}"
    if factory_name.lower() in BUILT_IN_TASKS:
        return _create_built_in_task(BUILT_IN_TASKS[factory_name.lower()], definition.arguments, field_name)
    if ":" not in factory_name:
        raise InputError(
            f"{field_name}.factory = {factory_name!r}: expected one of {', '.join(BUILT_IN_TASKS)}, or module:function"
        )
    try:
        task = resolve_factory(factory_name)(**definition.arguments)
    except Exception as error:  # The factory is the user's code.
        raise InputError(f"{field_name}.factory {factory_name!r} failed: {error}") from error
    if not isinstance(task, Task) or not hasattr(task, "output_size"):
        raise InputError(
            f"{field_name}.factory {factory_name!r} returned {task!r:.80}, "
            "expected a sheafmesh.tasks.Task with an output_size"
        )
    return task


def check_horizon_changes(
    earlier_definitions: Iterable[Mapping[str, TaskDefinition]], definitions: Mapping[str, TaskDefinition]
) -> None:
    """Raise `InputError` if a beam task's stored labels would train as those of other horizons.

    `earlier_definitions` are the tasks that nodes run.
    """
    horizons = _list_beam_horizons(definitions)
    for earlier_horizons in map(_list_beam_horizons, earlier_definitions):
        for name in sorted(earlier_horizons.keys() & horizons.keys()):
            if earlier_horizons[name] != horizons[name]:
                raise InputError(
                    f"tasks.{name}.arguments.horizons_seconds = {horizons[name]}: the task's stored labels are for "
                    f"{earlier_horizons[name] or 'no horizon'}; give the task with the new horizons another name"
                )


def list_forecast_tasks(definitions: Mapping[str, TaskDefinition]) -> dict[str, BeamForecastTask]:
    """Return the built-in beam tasks that have horizons or powers. It calls no user's factory."""
    names = [name for name, item in definitions.items() if (item.factory or name).lower() == "beam"]
    tasks = {name: create_task(name, definitions[name]) for name in names}
    return {name: task for name, task in tasks.items() if isinstance(task, BeamForecastTask)}


def _list_beam_horizons(definitions: Mapping[str, TaskDefinition]) -> dict[str, list[float]]:
    """A plain beam task is omitted. Its labels have another size, so they are kept but not used."""
    return {name: list(task.horizons_seconds) for name, task in list_forecast_tasks(definitions).items()}


def _create_built_in_task(task_type: type[Any], arguments: dict[str, Any], field_name: str) -> Task:
    known_names = [field.name for field in dataclasses.fields(task_type)]
    for argument in arguments.keys() - set(known_names):
        raise InputError(f"{field_name}.arguments: {argument!r:.80} is not one of {', '.join(known_names)}")
    task: Task = convert_table(arguments, task_type, f"{field_name}.arguments")
    if isinstance(task, BeamForecastTask) and not (task.horizons_seconds or task.predicts_powers):
        return task.plain_task
    return task
