"""Reported rounds, acknowledged samples and the peer list survive restarts."""

import bisect
import itertools
import math
from collections.abc import Iterator

from audit.checks.result import Result
from audit.history import History, Record


def get_reported_rounds(history: History, node_id: str) -> list[Record]:
    """Return the replies that name a round, in order of their arrival."""
    replies = history.get_replies("status", node_id) + history.get_replies("predict", node_id)
    return sorted((reply for reply in replies if reply["reply"]["round"] is not None), key=lambda r: r["end_time"])


def is_on_disk(history: History, node_id: str, write_time: float, read_time: float) -> bool:
    """Return whether no wipe, and no restore of an earlier backup, came between a write and a read."""
    return not any(
        event["backup_time"] < write_time < event["time"] < read_time
        for event in history.get_events(node_id, "wipe", "restore")
    )


def check_rollback(history: History) -> Result:
    """A reply's round is at least that of every reply that arrived before its request, and is not in the future.

    A wipe or a restore exempts nothing, since the node then takes its round from correct clocks.
    """
    result, fleet = Result(), history.fleet
    for node_id in history.nodes:
        replies = get_reported_rounds(history, node_id)
        end_times = [reply["end_time"] for reply in replies]
        highest_rounds = [-1, *itertools.accumulate((reply["reply"]["round"] for reply in replies), max)]
        for reply in replies:
            lowest_round = highest_rounds[bisect.bisect_left(end_times, reply["time"])]
            highest_round = math.floor((reply["end_time"] - fleet["epoch_unix_seconds"]) / fleet["round_seconds"]) + 1
            round_number = reply["reply"]["round"]
            result.add_observation(
                lowest_round <= round_number <= highest_round,
                f"{history.format_location(reply)}: round {round_number}, expected {lowest_round} to {highest_round}",
            )
    return result


def check_resumed_round(history: History) -> Result:
    """The round on the disk at a start is at least the last one that the node reported from that disk."""
    result = Result()
    for node_id in history.nodes:
        replies = get_reported_rounds(history, node_id)
        for start in history.get_records("resume", node_id):
            reported_rounds = [
                reply["reply"]["round"]
                for reply in replies
                if reply["end_time"] < start["time"] and is_on_disk(history, node_id, reply["time"], start["time"])
            ]
            if reported_rounds:
                result.add_observation(
                    start["round"] is not None and start["round"] >= max(reported_rounds),
                    f"{history.format_location(start)}: disk has {start['round']}, reported {max(reported_rounds)}",
                )
    return result


def _iterate_acknowledgements(history: History, node_id: str) -> Iterator[tuple[Record, dict[int, Record]]]:
    """Yield each acknowledged ingest, with the earlier acknowledgements by batch that its disk must still hold."""
    stored = {record["batch"]: record for record in history.get_records("offline_ingest", node_id)}
    disk_events = history.get_events(node_id, "wipe", "restore")
    for ingest in history.get_replies("ingest", node_id):
        while disk_events and disk_events[0]["time"] < ingest["end_time"]:
            backup_time = disk_events.pop(0)["backup_time"]
            stored = {batch: record for batch, record in stored.items() if record["time"] < backup_time}
        yield ingest, stored
        stored.setdefault(ingest["batch"], ingest)


def check_lost_sample(history: History) -> Result:
    """An acknowledged batch is a duplicate whenever it is sent again, and each one was sent again at the end."""
    result = Result()
    for node_id in history.nodes:
        for ingest, stored in _iterate_acknowledgements(history, node_id):
            if ingest["batch"] in stored:
                result.add_observation(
                    ingest["reply"]["duplicate_count"] == ingest["row_count"],
                    f"{history.format_location(ingest)}: acknowledged batch {ingest['batch']} got {ingest['reply']}",
                )
        replies = history.get_replies("ingest", node_id)
        unverified = {reply["batch"] for reply in replies} - {reply["batch"] for reply in replies if reply["is_final"]}
        result.add_observation(not unverified, f"{node_id}: batches {sorted(unverified)} were not verified at the end")
    return result


def check_sample_count(history: History) -> Result:
    """A batch is stored whole and once: the node's count lies between the rows acknowledged and the rows sent."""
    result = Result()
    for node_id in history.nodes:
        first_attempts: dict[int, Record] = {}
        for record in history.get_records("offline_ingest", node_id) + history.get_records("ingest", node_id):
            first_attempts.setdefault(record["batch"], record)
        for ingest, stored in _iterate_acknowledgements(history, node_id):
            reply = ingest["reply"]
            lowest_count = sum(record["row_count"] for record in {**stored, ingest["batch"]: ingest}.values())
            sent_count = sum(r["row_count"] for r in first_attempts.values() if r["time"] <= ingest["time"])
            highest_count = sent_count if history.fleet["mode"] == "run" else math.inf  # A cluster adds its own.
            result.add_observation(
                sorted([reply["added_count"], reply["duplicate_count"]]) == [0, ingest["row_count"]]
                and lowest_count <= reply["sample_count"] <= highest_count,
                f"{history.format_location(ingest)}: {ingest['row_count']} rows got {reply}, "
                f"expected a sample_count of {lowest_count} to {highest_count}",
            )
    return result


def check_peer_list(history: History) -> Result:
    """The list of an acknowledged PUT /v1/peers is returned after a SIGKILL."""
    result = Result()
    for record in history.get_records("peers"):
        result.add_observation(
            record["put_status"] == 200 and record["reply"] == record["expected"],
            f"{history.format_location(record)}: PUT got {record['put_status']}, and GET {record['reply']}",
        )
    return result


def check_sample_correction(history: History) -> Result:
    """An acknowledged deletion or relabelling holds after a SIGKILL, also when the original rows are sent again."""
    result = Result()
    for record in history.get_records("correction"):
        result.add_observation(
            record["expected"].items() <= record["reply"].items(),
            f"{record['node']}, {record['name']}: got {record['reply']}, expected {record['expected']}",
        )
    return result


def check_revocation(history: History) -> Result:
    """An acknowledged revocation survives a SIGKILL and reaches every node, and the revoked node has no link."""
    result = Result()
    for record in history.get_records("revocation"):
        result.add_observation(
            record["reply"] == record["expected"] and not record["is_linked"],
            f"{history.format_location(record)}: knows {record['reply']}, is_linked {record['is_linked']}",
        )
    return result
