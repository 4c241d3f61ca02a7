"""A node without peers keeps its promises across restarts with wrong clocks, other sensors or a full disk."""

import math

from audit.checks.answers import MIN_ACCURACY, SIGNATURE_TOLERANCE, compute_accuracy
from audit.checks.availability import EXEMPT_ROUNDS, STALL_ROUNDS
from audit.checks.durability import get_reported_rounds
from audit.checks.result import Result
from audit.history import History, Record
from audit.samples import INITIAL_ROW_COUNT


def check_wrong_clock(history: History) -> Result:
    result = Result()
    for record in history.get_records("clock_steps"):
        _check_answers(result, record, min_round=0)
    return result


def check_sensor_change(history: History) -> Result:
    return _check_restarts(history, "sensor_changes")


def check_full_disk_start(history: History) -> Result:
    return _check_restarts(history, "full_disk_starts")


def _check_restarts(history: History, kind: str) -> Result:
    """Each start also continues from the node's round in the fleet, picks the right beams and has all its samples."""
    result = Result()
    for record in history.get_records(kind):
        node_id = record["node"]
        _check_answers(result, record, max(reply["reply"]["round"] for reply in get_reported_rounds(history, node_id)))
        min_sample_count = history.get_replies("ingest", node_id)[-1]["reply"]["sample_count"]
        for start in record["starts"]:
            location, sample_count = f"{node_id}, {start['name']}", start.get("sample_count", 0)
            accuracy = compute_accuracy(history, node_id, start["picks"]) if "picks" in start else 0.0
            result.add_observation(accuracy >= MIN_ACCURACY, f"{location}: accuracy {accuracy:.2f}")
            result.add_observation(
                sample_count >= min_sample_count, f"{location}: {sample_count} samples, expected {min_sample_count}"
            )
            if ingest := start.get("ingest"):
                is_refused_by_disk = start.get("is_disk_full", False) and ingest["status"] in (503, 507)
                result.add_observation(
                    ingest["reply"].get("duplicate_count") == INITIAL_ROW_COUNT or is_refused_by_disk,
                    f"{location}: the first batch got {ingest['status']} {ingest['reply']}",
                )
    return result


def _check_answers(result: Result, record: Record, min_round: int) -> None:
    """Each start answers and commits, and a round names one model and never falls. Only a full disk exempts a stall."""
    last_round, last_signature = min_round - 1, math.nan
    for start in record["starts"]:
        location, commit_rounds = f"{record['node']}, {start['name']}", 0.0
        result.add_observation(bool(start["answers"]), f"{location}: did not start")
        for answer in start["answers"]:
            elapsed_rounds, reply = answer["elapsed_rounds"], answer["reply"]
            if answer["status"] != 200:
                result.add_observation(elapsed_rounds < EXEMPT_ROUNDS, f"{location}: {answer}")
                continue
            round_number, signature = int(reply["model_version"]), reply["signatures"][0]
            if round_number > last_round:
                last_round, last_signature, commit_rounds = round_number, signature, elapsed_rounds
            result.add_observation(
                round_number == last_round
                and abs(signature - last_signature) <= SIGNATURE_TOLERANCE
                and (elapsed_rounds - commit_rounds <= STALL_ROUNDS or start.get("is_disk_full", False)),
                f"{location}: round {round_number} with signature {signature:.4f} after {elapsed_rounds:.1f} "
                f"rounds; round {last_round} had {last_signature:.4f} after {commit_rounds:.1f}",
            )
