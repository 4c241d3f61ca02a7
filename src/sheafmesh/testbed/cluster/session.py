"""A shard's directories, and the state that lets its launcher resume after the machine has lost power."""

import hashlib
import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import msgspec
from msgspec import Struct

from sheafmesh.config import InputError
from sheafmesh.runtime.keys import write_private_file
from sheafmesh.storage.files import lock_directory
from sheafmesh.testbed.cluster.options import ClusterOptions
from sheafmesh.testbed.record.format import RECORD_DIRECTORY_NAME
from sheafmesh.testbed.scenario import Scenario

SESSION_FILENAME = "session.json"
NODE_LIST_FILENAME = "nodes.json"
# Marks a nodes directory as the testbed's own, which a later run may erase.
MARKER_FILENAME = ".sheafmesh-cluster"
_STALE_FILENAMES = (SESSION_FILENAME, "report.json", "report.html")


class Session(Struct, frozen=True):
    """What a resumed shard must keep."""

    run_digest: str
    host_index: int
    epoch_unix_seconds: float
    http_ports: dict[int, int]


def compute_run_digest(scenario: Scenario, options: ClusterOptions) -> str:
    """Return a digest of all on which the shards of one run must agree."""
    fields = (scenario, options.overrides, options.speed, options.hosts, options.are_partitions_external)
    return hashlib.blake2b(msgspec.json.encode(fields), digest_size=16).hexdigest()


def claim_directories(options: ClusterOptions, locks: ExitStack) -> None:
    """Lock the shard's directories. Unless it resumes, remove what an earlier run left in them."""
    nodes_directory = options.nodes_directory
    try:
        for directory in (options.output_directory, nodes_directory):
            directory.mkdir(parents=True, exist_ok=True)
            _hold_directory_lock(directory, locks)
        # Its process ids may belong to other programs by now.
        (options.output_directory / NODE_LIST_FILENAME).unlink(missing_ok=True)
        if options.is_resumed:
            return
        marker = nodes_directory / MARKER_FILENAME
        if not marker.exists() and any(nodes_directory.iterdir()):
            raise InputError(f"{nodes_directory} holds files that are not from a cluster run; use another directory")
        marker.touch()
        for path in set(nodes_directory.iterdir()) - {marker}:
            shutil.rmtree(path)
        for name in _STALE_FILENAMES:
            (options.output_directory / name).unlink(missing_ok=True)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error


def save_session(options: ClusterOptions, session: Session) -> None:
    """Write the session durably."""
    write_private_file(options.output_directory / SESSION_FILENAME, msgspec.json.encode(session))


def load_session(options: ClusterOptions, run_digest: str) -> Session:
    """Return the session of the interrupted run, or raise `InputError` if the options describe another."""
    path = options.output_directory / SESSION_FILENAME
    try:
        session = msgspec.json.decode(path.read_bytes(), type=Session)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"--resume: no run to resume in {options.output_directory}: {error}") from error
    if (session.run_digest, session.host_index) != (run_digest, options.host_index):
        raise InputError(f"--resume: {path} is from another scenario, --seed, --set, --speed, --hosts or --host-index")
    return session


def find_last_observation_seconds(options: ClusterOptions) -> float:
    """Return the Unix time of the shard's last write to its record, after which its nodes went unobserved."""
    return max(path.stat().st_mtime for path in (options.output_directory / RECORD_DIRECTORY_NAME).iterdir())


def _hold_directory_lock(directory: Path, locks: ExitStack) -> None:
    descriptor = lock_directory(directory)
    if descriptor is None:
        raise InputError(f"{directory} is in use by a running cluster")
    locks.callback(os.close, descriptor)
