"""Answered feedback is a durable sample with its request's readings, and a deleted one does not return."""

from audit.checks.availability import get_service_intervals, is_excused_by_process, select_operations
from audit.checks.durability import is_on_disk
from audit.checks.result import Result
from audit.history import History, Record


def _list_deletions(history: History, node_id: str, before_time: float) -> dict[str, Record]:
    deletions = (record for record in history.get_records("deletion", node_id) if record["time"] < before_time)
    return {sample_id: deletion for deletion in deletions for sample_id in deletion["sample_ids"]}


def check_lost_feedback(history: History) -> Result:
    """Each listing has every answered row with its readings and label, also from a backup of the running node."""
    result = Result()
    for node_id in history.nodes:
        listings, answers = history.get_records("listing", node_id), history.get_replies("feedback", node_id)
        result.add_observation(any(listing["is_final"] for listing in listings), f"{node_id}: no listing at the end")
        for listing in listings:
            deletions = _list_deletions(history, node_id, listing["time"])
            for answer in answers:
                if answer["end_time"] > listing["time"]:
                    break
                if not is_on_disk(history, node_id, answer["end_time"], listing["end_time"]):
                    continue
                for sample_id, digest in zip(answer["reply"]["sample_ids"], answer["digests"], strict=True):
                    stored_digest = listing["digests"].get(sample_id)
                    result.add_observation(
                        stored_digest == digest or (stored_digest is None and sample_id in deletions),
                        f"{history.format_location(listing)}: {sample_id} is {stored_digest}, expected {digest}",
                    )
    return result


def check_deleted_feedback(history: History) -> Result:
    """No listing has a sample whose deletion was acknowledged on its disk, although its feedback was sent again."""
    result = Result()
    for listing in history.get_records("listing"):
        node_id = listing["node"]
        for sample_id, deletion in _list_deletions(history, node_id, listing["time"]).items():
            if deletion["status"] == 200 and is_on_disk(history, node_id, deletion["end_time"], listing["end_time"]):
                message = f"{history.format_location(listing)}: has the deleted {sample_id}"
                result.add_observation(sample_id not in listing["digests"], message)
    return result


def check_feedback_retry(history: History) -> Result:
    """Repeated feedback names the same samples and stores nothing. No sample is stored under two ids."""
    result, first_answers = Result(), {}
    for answer in history.get_replies("feedback"):
        first = first_answers.setdefault((answer["node"], answer["request_id"]), answer)
        if first is not answer:
            result.add_observation(
                answer["reply"]["added_count"] == 0 and answer["reply"]["sample_ids"] == first["reply"]["sample_ids"],
                f"{history.format_location(answer)}: repeated {answer['request_id']} got {answer['reply']}",
            )
    for listing in history.get_records("listing"):
        copy_count = len(listing["digests"]) - len(set(listing["digests"].values()))
        result.add_observation(not copy_count, f"{history.format_location(listing)}: has {copy_count} rows twice")
    return result


def check_feedback_status(history: History) -> Result:
    """A running node accepts feedback. It forgets a request's id only if its server restarts."""
    result = Result()
    for node_id in history.nodes:
        restarts = history.get_events(node_id, "start", "kill_server")
        for interval in get_service_intervals(history, node_id):
            for record in select_operations(history.get_records("feedback", node_id), interval):
                is_forgotten = record["status"] == 404 and any(
                    record["request_time"] < event.get("end_time", event["time"]) and event["time"] < record["end_time"]
                    for event in restarts
                )
                result.add_observation(
                    record["status"] == 200 or is_forgotten or is_excused_by_process(history, record),
                    f"{history.format_location(record)}: feedback got {record['status']} {record['reply']}",
                )
    return result
