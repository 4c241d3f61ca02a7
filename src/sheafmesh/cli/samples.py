"""`sheafmesh samples list|export|delete|relabel`."""

import json
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from sheafmesh.cli.exits import report_errors
from sheafmesh.cli.parameters import (
    ColumnsOption,
    ConfigArgument,
    IdColumnOption,
    InstalledOption,
    UrlOption,
    merge_column_options,
)
from sheafmesh.config import InputError, NodeConfig, load_node_config, prefix_input_errors

if TYPE_CHECKING:
    from sheafmesh.storage.reader import StoreReader
    from sheafmesh.storage.types import SampleSelection
    from sheafmesh.tasks.beam.forecast import BeamForecastTask

app = typer.Typer(
    help="List, export, delete and relabel a node's samples.", no_args_is_help=True, rich_markup_mode=None
)

_TIME_HELP = "ISO 8601 (local time unless it has an offset), Unix seconds, or an age such as 90m, 2h or 3d."
IdsOption = Annotated[list[str] | None, typer.Option("--id", help="Select the sample with this id; repeatable.")]
SinceOption = Annotated[str | None, typer.Option(metavar="TIME", help=f"Select arrivals from this time: {_TIME_HELP}")]
UntilOption = Annotated[str | None, typer.Option(metavar="TIME", help="Select arrivals before this time.")]
MAX_PRINTED_LABEL_VALUES = 8


def _open_reader(config: NodeConfig) -> "StoreReader":
    from sheafmesh.migrations.database import open_store_reader
    from sheafmesh.runtime.ingestion import apply_missing_corrections

    apply_missing_corrections(config)
    return open_store_reader(config)


def _build_selection(ids: list[str] | None, since: str | None, until: str | None) -> "SampleSelection":
    from sheafmesh.runtime.samples.batches import build_selection

    return build_selection(ids or None, since, until)


@app.command("list")
def list_samples(
    config_path: ConfigArgument,
    ids: IdsOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, with all label values.")] = False,
    url: UrlOption = None,
    is_installed: InstalledOption = False,
) -> None:
    """Print the id, the time of arrival, the sensors and the labels of samples, oldest first."""
    from sheafmesh.runtime.node_location import find_remote_node
    from sheafmesh.runtime.samples.batches import describe_samples

    config, selection = load_node_config(config_path), _build_selection(ids, since, until)
    with report_errors():
        if client := find_remote_node(config, url, is_installed):
            samples = client.list_samples(selection)
        else:
            with _open_reader(config) as reader:
                samples = describe_samples(reader.list_samples(selection))
    if as_json:
        print(json.dumps({"samples": samples}))
        return
    tasks = _list_forecast_tasks(config)
    print("id\tarrival_time\tsensors\tlabels")
    for sample in samples:
        labels = [f"{task}={_format_label(values, tasks.get(task))}" for task, values in sample["labels"].items()]
        labels += [f"{task}=unlisted:{'+'.join(ids)}" for task, ids in sample.get("unlisted_labels", {}).items()]
        arrival_time = sample["arrival_time"] or "unknown"
        print(sample["id"], arrival_time, "+".join(sample["sensors"]), " ".join(labels), sep="\t")


def _list_forecast_tasks(config: NodeConfig) -> dict[str, "BeamForecastTask"]:
    """It imports no user's task."""
    from sheafmesh.tasks.registry import list_forecast_tasks

    return {name: task.bind_node(config) for name, task in list_forecast_tasks(config.fleet.tasks).items()}


def _format_label(values: list[float | None], task: "BeamForecastTask | None") -> str:
    """Return a short label's values, or the index of a long one's greatest, or that of each horizon's sweep."""
    if task and len(values) == task.label_size:
        starts = range(0, task.layout.score_count, task.beam_count)
        return f"argmax:{','.join(_format_argmax(values[start : start + task.beam_count]) for start in starts)}"
    if len(values) > MAX_PRINTED_LABEL_VALUES:
        return f"argmax:{_format_argmax(values)}"
    return ",".join("nan" if value is None else f"{value:.4g}" for value in values)


def _format_argmax(values: list[float | None]) -> str:
    known_values = [value for value in values if value is not None]
    return str(values.index(max(known_values))) if known_values else "nan"


@app.command("export")
def export_samples(
    config_path: ConfigArgument,
    output_path: Annotated[Path, typer.Option("--output", metavar="FILE", help="The .npz file to write.")],
    ids: IdsOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    url: UrlOption = None,
    is_installed: InstalledOption = False,
) -> None:
    """Write samples to a file that ingest, evaluate and relabel read."""
    from sheafmesh.runtime.node_location import find_remote_node
    from sheafmesh.runtime.samples.download import open_downloaded_samples
    from sheafmesh.runtime.samples.export import write_export
    from sheafmesh.storage.files import open_output_file

    config = load_node_config(config_path)
    if output_path.suffix.lower() != ".npz":
        raise InputError(f"--output {output_path}: expected a name that ends in .npz")
    selection = _build_selection(ids, since, until)
    with report_errors(), ExitStack() as resources:
        if client := find_remote_node(config, url, is_installed):
            pages = client.iterate_export_pages(selection)
            read_samples = resources.enter_context(open_downloaded_samples(config, pages))
        else:
            reader, names = resources.enter_context(_open_reader(config)), (*config.sensors, *config.tasks)
            read_samples = resources.enter_context(reader.open_samples(selection, names))
        file = resources.enter_context(open_output_file(output_path))
        row_count = write_export(file, config, read_samples)
    print(f"Wrote {row_count} samples of node {config.id} to {output_path}.")


@app.command("delete")
def delete_samples(
    config_path: ConfigArgument,
    ids: IdsOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    selects_all: Annotated[bool, typer.Option("--all", help="Select every sample.")] = False,
    url: UrlOption = None,
    is_installed: InstalledOption = False,
) -> None:
    """Delete samples. A running node stops training on them in its next round, and ingest skips them."""
    from sheafmesh.runtime.ingestion import open_node

    config = load_node_config(config_path)
    if selects_all == any(value is not None for value in (ids or None, since, until)):
        raise InputError("expected either --all, or at least one of --id, --since and --until")
    selection = _build_selection(ids, since, until)
    with report_errors(), open_node(config, url, may_create=False, is_installed=is_installed) as node:
        print(f"Deleted {node.delete_samples(selection)} samples in {node.location}.")


@app.command("relabel")
def relabel_samples(
    config_path: ConfigArgument,
    path: Annotated[Path | None, typer.Argument(metavar="[FILE]", help="A sample file with ids and labels.")] = None,
    labels: Annotated[
        list[str] | None,
        typer.Option("--label", metavar="TASK=VALUE", help="The selected samples' label, such as beam=7; repeatable."),
    ] = None,
    ids: IdsOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    columns: ColumnsOption = None,
    id_column: IdColumnOption = None,
    url: UrlOption = None,
    is_installed: InstalledOption = False,
) -> None:
    """Replace labels with those of FILE, or give selected samples one --label. Other tasks keep their labels."""
    from sheafmesh.runtime.ingestion import apply_labels, open_node
    from sheafmesh.runtime.samples.batches import validate_labels
    from sheafmesh.runtime.samples.files import ArraySpecification, read_array_files
    from sheafmesh.runtime.samples.merged_classes import find_label_ids

    config = load_node_config(config_path)
    has_selection = any(value is not None for value in (ids or None, since, until))
    if not (path is None) == bool(labels) == has_selection:
        raise InputError("expected either FILE, or --label with at least one of --id, --since and --until")
    with report_errors():
        if path is None:
            if since is not None or until is not None:
                ids = _load_sample_ids(config, url, is_installed, _build_selection(ids, since, until))
            source, arrays = "--label", _build_label_arrays(config, labels or [], ids)
        else:
            ((source, arrays),) = read_array_files(
                [path], ArraySpecification.from_config(config, merge_column_options(columns, id_column))
            )
        with prefix_input_errors(source):
            sample_ids, label_arrays = validate_labels(config, arrays)
            if path is not None and path.suffix.lower() != ".npz" and len(label_arrays) > 1:
                _check_labels_present(label_arrays)
        with open_node(config, url, may_create=False, is_installed=is_installed) as node:
            changed_count = apply_labels(config, node, sample_ids, label_arrays, find_label_ids(config, arrays))
    print(f"Changed the labels of {changed_count} of {len(sample_ids)} samples in {node.location}.")


def _check_labels_present(label_arrays: dict[str, Any]) -> None:
    """In a table of several tasks, an empty cell may mean that the label stays or that it is removed."""
    import numpy as np

    for task, labels in label_arrays.items():
        for row_index in np.flatnonzero(np.isnan(labels).all(axis=1)):
            raise InputError(
                f"{task}: row {row_index} has no label, which would remove the stored one; "
                "give each task a file of its own, with only the rows that change"
            )


def _load_sample_ids(
    config: NodeConfig, url: str | None, is_installed: bool, selection: "SampleSelection"
) -> list[str]:
    from sheafmesh.runtime.node_location import find_remote_node

    if client := find_remote_node(config, url, is_installed):
        return [sample["id"] for sample in client.list_samples(selection)]
    with _open_reader(config) as reader:
        return reader.load_sample_ids(selection)


def _build_label_arrays(config: NodeConfig, labels: list[str], ids: list[str] | None) -> dict[str, Any]:
    """A value is a number, `nan`, a class name, or numbers with commas between them."""
    import numpy as np

    from sheafmesh.runtime.samples.files import ArraySpecification
    from sheafmesh.runtime.samples.files.cells import CellParser

    types = ArraySpecification.from_config(config).types
    if not ids:
        raise InputError("no stored sample is selected")
    arrays: dict[str, Any] = {"id": np.array(list(dict.fromkeys(ids)))}
    for label in labels:
        task, _, text = label.partition("=")
        if task not in config.tasks or not text:
            raise InputError(f"--label {label!r}: expected TASK=VALUE with a TASK among {', '.join(config.tasks)}")
        cell = f"[{text.strip('[]')}]" if "," in text and text not in types[task].classes else text
        value = CellParser([1]).parse_column(task, [cell], types[task], is_only=True)
        arrays[task] = np.repeat(value, len(arrays["id"]), axis=0)
    return arrays
