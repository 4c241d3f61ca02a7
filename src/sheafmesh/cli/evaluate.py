"""`sheafmesh evaluate`."""

import sys
from collections.abc import Mapping
from typing import Annotated

import msgspec
import typer

from sheafmesh.cli.parameters import ColumnsOption, ConfigArgument, SampleFilesArgument
from sheafmesh.config import InputError, load_node_config


def run_evaluate_command(
    config_path: ConfigArgument,
    paths: SampleFilesArgument,
    columns: ColumnsOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Score the model of the node's latest durable round on labelled files. The node may keep running."""
    config = load_node_config(config_path)

    from sheafmesh.migrations.fleets import upgrade_config
    from sheafmesh.runtime.evaluation import evaluate_node
    from sheafmesh.runtime.ingestion import read_sample_files
    from sheafmesh.storage.errors import StorageError

    config = upgrade_config(config)
    sample_sets = [(file.sample_ids, file.batch) for file in read_sample_files(config, paths, columns or ())]
    try:
        evaluation = evaluate_node(config, sample_sets)
    except (StorageError, ValueError) as error:
        raise InputError(f"cannot evaluate node {config.id}: {error}") from error
    if is_json:
        print(msgspec.json.encode(evaluation).decode())
    else:
        score = "undefined" if evaluation.score is None else f"{evaluation.score:.1f}"
        print(f"Round {evaluation.round} of node {evaluation.id}: score {score}")
        for name, task in evaluation.tasks.items():
            print(f"{name}, {task.row_count:,} rows: {format_metrics(task.metrics)}")
    for name, task in evaluation.tasks.items():
        if task.failed_row_count:
            note = f"the model of {name} raises an exception or gives NaN for {task.failed_row_count:,} rows"
            print(f"note: {note}, which are not scored", file=sys.stderr)
    if evaluation.stored_row_count:
        note = (
            f"{evaluation.stored_row_count:,} rows have the id of a stored sample; training on a row raises its score"
        )
        print(f"note: {note}", file=sys.stderr)


def format_metrics(metrics: Mapping[str, float]) -> str:
    """Return a task's metrics on one line."""
    return ", ".join(f"{name} {value:.4g}" for name, value in metrics.items())
