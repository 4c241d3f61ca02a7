"""Operators' changes that must survive a SIGKILL: deleted and relabelled samples, and a revoked key."""

import json
import shutil
import signal
import tempfile
import time
from pathlib import Path

from audit.clients import send_request
from audit.fleet import Fleet, run_command
from audit.isolated import start_isolated_node
from audit.samples import INITIAL_BATCH_INDEX, INITIAL_ROW_COUNT, encode_archive

DELETED_ROW_COUNT, RELABELLED_ROW_COUNT = 7, 5
REVOKED_ID, INFORMED_ID, STOPPED_ID = "east-bus", "west-pole", "east-pole"
REVOCATION_ROUNDS = 8


def probe_sample_corrections(fleet: Fleet, node_id: str) -> None:
    """Delete and relabel rows on a copy of the stopped `node_id`, kill it, and send the original rows again."""
    directory = fleet.copy_node(node_id, "corrections")
    batch = fleet.targets[node_id].source.create_batch(INITIAL_BATCH_INDEX)
    selection = {"id": batch["id"][:DELETED_ROW_COUNT].tolist()}
    corrections = {"id": batch["id"][-RELABELLED_ROW_COUNT:], "beam": batch["beam"][-RELABELLED_ROW_COUNT:] ^ 1}
    with start_isolated_node(fleet, node_id, directory) as (target, _):
        sample_count = send_request(target, "GET", "/v1/status")["reply"]["sample_count"]
        relabelling = send_request(target, "PATCH", "/v1/samples", encode_archive(corrections))
        deletion = send_request(target, "DELETE", "/v1/samples", json.dumps(selection).encode())
    with start_isolated_node(fleet, node_id, directory) as (target, _):
        ingest = send_request(target, "POST", "/v1/samples", encode_archive(batch))
        repetition = send_request(target, "PATCH", "/v1/samples", encode_archive(corrections))
    changed_count = DELETED_ROW_COUNT + RELABELLED_ROW_COUNT
    expected_counts = {
        "added_count": 0,
        "duplicate_count": INITIAL_ROW_COUNT - changed_count,
        "previously_deleted_count": changed_count,
        "sample_count": sample_count - DELETED_ROW_COUNT,
    }
    for name, operation, expected in (
        ("relabelling", relabelling, {"changed_count": RELABELLED_ROW_COUNT}),
        ("deletion", deletion, {"deleted_count": DELETED_ROW_COUNT}),
        ("original rows after a SIGKILL", ingest, expected_counts),
        ("equal labels after a SIGKILL", repetition, {"changed_count": 0}),
    ):
        fleet.recorder.write_record("correction", name=name, expected=expected, **operation)


def probe_revocation(fleet: Fleet, backup: tuple[Path, float] | None = None) -> None:
    """Hand a revocation to one node and kill it, while a neighbour of the revoked node is down.

    With `backup`, that node is cut off until its disk has been restored, so no neighbour can remind it.
    """
    revocation = sign_revocation(fleet.directory, REVOKED_ID)
    fleet.stop_nodes(signal.SIGKILL, STOPPED_ID)
    fleet.proxy.blocked_links = frozenset(link for link in fleet.links if backup and INFORMED_ID in link)
    send_request(fleet.targets[INFORMED_ID], "POST", "/v1/revocations", revocation)
    fleet.stop_nodes(signal.SIGKILL, INFORMED_ID)
    if backup:
        fleet.replace_disk(INFORMED_ID, *backup)
    fleet.proxy.blocked_links = frozenset()
    fleet.start_nodes(INFORMED_ID)
    fleet.start_nodes(STOPPED_ID)
    time.sleep(REVOCATION_ROUNDS * fleet.round_seconds)
    record_revocations(fleet, revocation, REVOKED_ID)


def sign_revocation(fleet_directory: Path, node_id: str) -> bytes:
    """Return the body of a `POST /v1/revocations`. `enroll` runs on a copy, since it rewrites the nodes' files."""
    with tempfile.TemporaryDirectory() as parent_directory:
        ignore = shutil.ignore_patterns("data", "copies")
        directory = shutil.copytree(fleet_directory, Path(parent_directory, "fleet"), ignore=ignore)
        run_command("enroll", directory, directory / "inventory.csv", "--revoke", node_id)
        return (directory / "revocations.json").read_bytes()


def record_revocations(fleet: Fleet, revocation: bytes, revoked_id: str) -> None:
    """Record whether each other node knows `revocation`, and has a link to `revoked_id`."""
    expected = json.loads(revocation)
    for node_id, target in fleet.targets.items():
        if node_id != revoked_id:
            links = send_request(target, "GET", "/v1/status")["reply"].get("links", [])
            is_linked = any(link["is_up"] and link["peer_id"] == revoked_id for link in links)
            operation = send_request(target, "GET", "/v1/revocations")
            fleet.recorder.write_record("revocation", expected=expected, is_linked=is_linked, **operation)
