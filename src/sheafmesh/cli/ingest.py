"""`sheafmesh ingest`."""

import sys
from collections import Counter
from typing import Annotated, cast

import typer

from sheafmesh.cli.exits import exit_with_error, get_exit_status
from sheafmesh.cli.parameters import (
    ColumnsOption,
    ConfigArgument,
    IdColumnOption,
    InstalledOption,
    SampleFilesArgument,
    UrlOption,
    merge_column_options,
)
from sheafmesh.config import load_node_config

_NOTES = {
    "unusable_count": "{} rows do not train: they lack a usable label, or a reading without NaN and values beyond 1e12",
    "extended_count": "{} stored samples gained the readings or labels that they lacked",
    "skipped_count": "{} rows were skipped, because --equal-rows or --skip-rows has declared them copies",
    "evicted_count": "{} of the oldest samples were evicted",
    "previously_evicted_count": "{} rows were skipped, because they were stored and evicted before",
    "previously_deleted_count": "{} rows were skipped, because they were deleted or relabelled; see --restore-deleted",
}


def run_ingest_command(
    config_path: ConfigArgument,
    paths: SampleFilesArgument,
    columns: ColumnsOption = None,
    id_column: IdColumnOption = None,
    source_name: Annotated[
        str | None,
        typer.Option("--source", metavar="NAME", help="The recording of rows without ids; by default the file's path."),
    ] = None,
    first_row_index: Annotated[
        int, typer.Option("--first-row-index", help="The index of the file's first row in its source, from 0.")
    ] = 0,
    equal_rows: Annotated[
        str,
        typer.Option(
            "--equal-rows", metavar="refuse|skip|store", help="For new rows with the readings of another source's."
        ),
    ] = "refuse",
    skipped_row_count: Annotated[
        int, typer.Option("--skip-rows", metavar="N", help="The source's first N rows are stored under other keys.")
    ] = 0,
    restore_deleted: Annotated[bool, typer.Option("--restore-deleted", help="Store deleted samples again.")] = False,
    is_growing: Annotated[bool, typer.Option("--growing", help="Skip a last CSV line without a line end.")] = False,
    url: UrlOption = None,
    is_installed: InstalledOption = False,
) -> None:
    """Load labelled samples into a running or a stopped node.

    All files are validated first. Samples that the node already has are skipped, so repeating the command is safe.
    """
    from sheafmesh.runtime.client import NodeRequestError
    from sheafmesh.runtime.ingestion import add_file_samples, open_node, read_sample_files
    from sheafmesh.runtime.samples.conflicts import check_repeated_ids
    from sheafmesh.storage.errors import StorageError
    from sheafmesh.storage.sources import EqualRows, Source

    config = load_node_config(config_path)
    source = Source(source_name, first_row_index, cast(EqualRows, equal_rows), skipped_row_count)
    files = read_sample_files(config, paths, merge_column_options(columns, id_column), is_growing, source)
    check_repeated_ids(config, files)
    totals: Counter[str] = Counter()
    prefix = ""
    try:
        with open_node(config, url, is_installed=is_installed) as node:
            for file in files:
                prefix = f"{file.name}: "
                totals.update(add_file_samples(node, file, restore_deleted))
    except (NodeRequestError, StorageError) as error:
        stored = f" ({totals['added_count']} samples of the files before it are stored)" * bool(totals["added_count"])
        exit_with_error(f"{prefix}{error}{stored}", get_exit_status(error, is_conflict_bad_input=True))
    print(f"Stored {totals['added_count']} samples in {node.location}; {totals['duplicate_count']} were already there.")
    for key, note in _NOTES.items():
        if totals[key]:
            print(f"note: {note.format(totals[key])}", file=sys.stderr)
