"""Starts a store repeatedly on a small file system that another writer keeps full, and prints the committed rounds.

Usage: python -m tests.storage.full_disk DIRECTORY stop|kill HEAD_BYTES
"""

import multiprocessing
import os
import sys
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.types import Commit
from tests.support import CONFIG, create_samples

START_COUNT = 30


def fill_disk(directory):
    with suppress(OSError), (directory / "filler").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))


def build_commit(round_number, head_bytes):
    return Commit(round_number, {"heads": os.urandom(head_bytes), f"entry-{round_number}": os.urandom(4000)}, ())


def run_store(config, directory, start_index, exit_mode, head_bytes):
    store = DiskStore(config)
    fill_disk(directory)
    with suppress(StorageError):
        store.add_samples(*create_samples(2000, start_index))
    store.write_commit(build_commit(2 * start_index, head_bytes))
    print(start_index, flush=True)
    with suppress(StorageError):
        store.write_commit(build_commit(2 * start_index + 1, head_bytes))
    if exit_mode == "stop":
        store.close()
    os._exit(0)


def main(directory, exit_mode, head_bytes):
    config = replace(CONFIG, data_directory=str(directory / "data"))
    with DiskStore(config) as store:
        store.write_commit(build_commit(0, head_bytes))
    for start_index in range(START_COUNT):
        fill_disk(directory)
        process = multiprocessing.get_context("fork").Process(
            target=run_store, args=(config, directory, start_index, exit_mode, head_bytes)
        )
        process.start()
        process.join()


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
