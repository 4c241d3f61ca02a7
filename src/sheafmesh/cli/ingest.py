"""`sheafmesh ingest`."""

import sys
from collections import Counter
from typing import Annotated

import typer

from sheafmesh.cli.exits import exit_with_error, get_exit_status
from sheafmesh.cli.parameters import ColumnsOption, ConfigArgument, SampleFilesArgument, UrlOption
from sheafmesh.config import load_node_config

_NOTES = {
    "unusable_count": "{} rows do not train: they have no label, or no reading without NaN and values beyond 1e12",
    "extended_count": "{} stored samples gained the readings or labels that they lacked",
    "evicted_count": "{} of the oldest samples were evicted",
    "previously_evicted_count": "{} rows were skipped, because they were stored and evicted before",
    "previously_deleted_count": "{} rows were skipped, because they were deleted or relabelled; see --restore-deleted",
}


def run_ingest_command(
    config_path: ConfigArgument,
    paths: SampleFilesArgument,
    columns: ColumnsOption = None,
    restore_deleted: Annotated[bool, typer.Option("--restore-deleted", help="Store deleted samples again.")] = False,
    is_growing: Annotated[bool, typer.Option("--growing", help="Skip a last CSV line without a line end.")] = False,
    url: UrlOption = None,
) -> None:
    """Load labelled samples into a running or a stopped node.

    All files are validated first. Samples that the node already has are skipped, so repeating the command is safe.
    """
    from sheafmesh.runtime.client import NodeRequestError
    from sheafmesh.runtime.ingestion import open_node, read_sample_files
    from sheafmesh.runtime.samples.conflicts import check_repeated_ids
    from sheafmesh.storage.errors import StorageError

    config = load_node_config(config_path)
    files = read_sample_files(config, paths, columns or (), is_growing)
    check_repeated_ids(config, files)
    totals: Counter[str] = Counter()
    prefix = ""
    try:
        with open_node(config, url) as node:
            for name, sample_ids, batch in files:
                prefix = f"{name}: "
                totals.update(node.add_samples(sample_ids, batch, restore_deleted))
    except (NodeRequestError, StorageError) as error:
        stored = f" ({totals['added_count']} samples of the files before it are stored)" * bool(totals["added_count"])
        exit_with_error(f"{prefix}{error}{stored}", get_exit_status(error))
    print(f"Stored {totals['added_count']} samples in {node.location}; {totals['duplicate_count']} were already there.")
    for key, note in _NOTES.items():
        if totals[key]:
            print(f"note: {note.format(totals[key])}", file=sys.stderr)
