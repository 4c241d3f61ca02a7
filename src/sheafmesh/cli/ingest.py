"""`sheafmesh ingest`."""

import sys
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.exits import exit_with_error
from sheafmesh.cli.parameters import ConfigArgument
from sheafmesh.config import InputError, load_node_config


def run_ingest_command(
    config_path: ConfigArgument,
    paths: Annotated[
        list[Path],
        typer.Argument(metavar="FILE...", help=".npz files, or .npy files, with arrays named by sensor and by task."),
    ],
    url: Annotated[str | None, typer.Option(help="The node's URL, if it runs on another machine.")] = None,
) -> None:
    """Load labelled samples into a running or a stopped node.

    All files are validated first. Samples that the node already has are skipped, so repeating the command is safe.
    """
    from sheafmesh.runtime.client import NodeRequestError, create_client
    from sheafmesh.runtime.ingestion import read_sample_files, store_samples, upload_samples
    from sheafmesh.storage.disk import DiskStore
    from sheafmesh.storage.errors import DirectoryLockedError, StorageError

    config = load_node_config(config_path)
    sample_sets = read_sample_files(config, paths)
    try:
        try:
            store = None if url else DiskStore(config)
        except DirectoryLockedError:
            store = None
        if store is None:
            client = create_client(config, url)
            if (node_id := client.get_status().get("id")) != config.id:
                raise InputError(f"{client.url} is node {node_id!r}, but {config_path} is for node {config.id!r}")
            destination, counts = client.url, [upload_samples(client, *samples) for samples in sample_sets]
        else:
            with store:
                counts = [store_samples(store, config, *samples) for samples in sample_sets]
            destination = config.data_directory
    except (NodeRequestError, StorageError) as error:
        exit_with_error(error)
    totals = sum(counts, Counter[str]())
    print(f"Stored {totals['added_count']} samples in {destination}; {totals['duplicate_count']} were already there.")
    if totals["unusable_count"]:
        print(f"note: {totals['unusable_count']} rows have no reading or no label, and do not train", file=sys.stderr)
    if totals["evicted_count"]:
        print(f"note: {totals['evicted_count']} of the oldest samples were evicted", file=sys.stderr)
