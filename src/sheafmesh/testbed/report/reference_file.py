"""A scenario's references in a file, which outlasts changes of the code and can be copied to another machine."""

import hashlib
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from sheafmesh.config import InputError
from sheafmesh.storage.files import replace_file
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.references import TRAINERS, compute_code_digest
from sheafmesh.testbed.report.reference_rounds import list_reference_rounds
from sheafmesh.testbed.report.scores import References
from sheafmesh.testbed.scenario import Expectations


class ReferenceFile(Struct, frozen=True, kw_only=True):
    """`references` has the form of `References`. The digests are of the scenario and of the trainers' code."""

    format_version: Literal[1] = 1
    seed: int
    scenario_digest: str
    code_digest: str
    references: dict[int, dict[int, dict[str, dict[str, float | None]]]]

    def get_references(self) -> References:
        """Return the metrics. JSON has null for one that is not finite, which is left out."""
        return {
            round_number: {
                index: {
                    system: {name: value for name, value in metrics.items() if value is not None}
                    for system, metrics in systems.items()
                }
                for index, systems in nodes.items()
            }
            for round_number, nodes in self.references.items()
        }

    def describe_origin(self, deployment: Deployment) -> str:
        """Return the report's note on these references."""
        if self.code_digest == _compute_trainers_digest(deployment):
            return "the references are from a file, and this code trained them"
        return "the references are from a file, and other code trained them: this code's may be stronger"


def write_reference_file(path: Path, deployment: Deployment, references: References) -> None:
    """Write the result of `train_references` for `deployment`."""
    content = ReferenceFile(
        seed=deployment.scenario.seed,
        scenario_digest=_compute_scenario_digest(deployment),
        code_digest=_compute_trainers_digest(deployment),
        references=msgspec.to_builtins(references),
    )
    replace_file(path, msgspec.json.encode(content))


def read_reference_file(path: Path, deployment: Deployment) -> ReferenceFile:
    """Return the file. Raise `InputError` unless it has all references of this scenario and seed."""
    try:
        content = msgspec.json.decode(path.read_bytes(), type=ReferenceFile)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"--references {path} is not a file of `sheafmesh references`: {error}") from error
    if content.seed != deployment.scenario.seed:
        raise InputError(f"--references {path} is for seed {content.seed}, not {deployment.scenario.seed}")
    if content.scenario_digest != _compute_scenario_digest(deployment):
        raise InputError(f"--references {path} is for another scenario")
    schedule = Schedule(deployment)
    for round_number in list_reference_rounds(deployment, schedule) if schedule.scored_weights else ():
        if content.references.get(round_number, {}).keys() != schedule.scored_weights.keys():
            raise InputError(f"--references {path} lacks the scored nodes of round {round_number}")
    return content


def _compute_scenario_digest(deployment: Deployment) -> str:
    """Scenarios that differ only in the speed of their jobs or in their expectations have the same references."""
    scenario = msgspec.structs.replace(deployment.scenario, job_seconds_range=None, expect=Expectations())
    return hashlib.sha256(msgspec.json.encode(_remove_defaults(scenario), order="sorted")).hexdigest()


def _remove_defaults(value: object) -> object:
    """Return `value` without the fields that have their default, so that a new scenario key invalidates no file."""
    if isinstance(value, tuple):
        return list(map(_remove_defaults, value))
    if not isinstance(value, Struct):
        return value
    items = ((field, getattr(value, field.name)) for field in msgspec.structs.fields(value))
    return {field.name: _remove_defaults(item) for field, item in items if item != field.default}


def _compute_trainers_digest(deployment: Deployment) -> str:
    configs = [deployment.build_node_config(index) for index in range(deployment.scenario.node_count)]
    digests = (compute_code_digest(trainer, configs, deployment.scenario.seed) for trainer in TRAINERS)
    return hashlib.sha256(b"".join(digests)).hexdigest()
