"""A running node answers, trains and commits, whatever happens to its links and to other nodes."""

import itertools
import math
import signal
from collections.abc import Iterator

from audit.checks.result import Result
from audit.history import History, Record

Interval = tuple[float, float]
EXEMPT_ROUNDS = 1.0  # After a start or a pause, by docs/guarantees.md.
STALL_ROUNDS = 2.5  # By docs/guarantees.md.
CURRENT_DISK_ROUNDS, CURRENT_DISK_SECONDS = 4.0, 5.0  # A disk is outdated after their sum, by docs/guarantees.md.
CATCH_UP_ROUNDS = 13.0  # The smallest reconvergence bound, by docs/design/protocol.md.
START_TIMEOUT_SECONDS = 60.0
TRAINER_START_SECONDS, DELETION_ROUNDS = 30.0, 2.0  # By docs/reference/serving.md.
RELOAD_ROUNDS = 10.0  # By docs/operations/publishing.md.
TRAINER_OUTAGE_ACTIONS = ("kill_trainer", "pause_trainer", "reload")


def get_service_intervals(history: History, node_id: str) -> Iterator[Interval]:
    """Yield the intervals in which the node must answer.

    A start counts from the first reply, which excludes the interpreter's start-up. A wiped node has no labels, and
    gets STALL_ROUNDS from its first acknowledged batch. A new history file means that the recorder was interrupted.
    """
    round_seconds = history.fleet["round_seconds"]
    events = history.get_events(node_id, "start", "resume", "stop", "pause", "wipe", "detach")
    interruption_times = [record["time"] for record in history.get_records("node", node_id)]
    for index, event in enumerate(events):
        if event["action"] not in ("start", "resume"):
            continue
        boundaries = [other["time"] for other in events[index + 1 :]] + interruption_times
        end_time = min((boundary for boundary in boundaries if boundary > event["time"]), default=math.inf)
        start_time = event["time"]
        if event["action"] == "start":
            start_time = max(_get_first_reply_time(history, "status", event), history.fleet["epoch_unix_seconds"])
        if index > 0 and events[index - 1]["action"] == "wipe":
            yield _get_first_reply_time(history, "ingest", event) + STALL_ROUNDS * round_seconds, end_time
        else:
            yield start_time + EXEMPT_ROUNDS * round_seconds, end_time


def _get_first_reply_time(history: History, kind: str, start: Record) -> float:
    end_times = (reply["end_time"] for reply in history.get_replies(kind, start["node"]))
    return min([start["time"] + START_TIMEOUT_SECONDS, *(end for end in end_times if end > start["time"])])


def _is_disk_current(history: History, start: Record, start_time: float) -> bool:
    """Return whether the node starts on the disk of its last answer, soon enough after that answer's round began."""
    answers = [item for item in history.get_replies("predict", start["node"]) if item["end_time"] < start["time"]]
    if not answers:
        return False
    answer, round_seconds = max(answers, key=lambda item: item["time"]), history.fleet["round_seconds"]
    replacements = history.get_events(start["node"], "wipe", "restore")
    is_replaced = any(answer["time"] < event["time"] <= start["time"] for event in replacements)
    round_time = min(history.fleet["epoch_unix_seconds"] + answer["reply"]["round"] * round_seconds, answer["time"])
    return not is_replaced and start_time - round_time <= CURRENT_DISK_ROUNDS * round_seconds + CURRENT_DISK_SECONDS


def _get_catch_up_seconds(history: History, start_time: float) -> float:
    """During a rollout a node may wait for its fleet's whole bound, and otherwise for the smallest bound of any fleet.

    A shard's history may lack the nodes that are in the rollout.
    """
    least_seconds = CATCH_UP_ROUNDS * history.fleet["round_seconds"]
    if history.fleet["mode"] in ("run", "attach"):
        return least_seconds
    statuses = select_operations(history.get_replies("status"), (start_time, start_time + least_seconds))
    if history.fleet["mode"] != "shard" and not any(status["reply"].get("rollout") for status in statuses):
        return least_seconds
    return min(heal["deadline"] - heal["time"] for heal in history.get_records("heal"))


def _list_catch_up_intervals(history: History, node_id: str) -> list[Interval]:
    """Return the intervals from each start with an empty or outdated disk to its first answer, or to the bound."""
    intervals = []
    for event in history.get_events(node_id, "start"):
        start_time = _get_first_reply_time(history, "status", event)
        if not _is_disk_current(history, event, start_time):
            answer_time = _get_first_reply_time(history, "predict", event)
            intervals.append((event["time"], min(answer_time, start_time + _get_catch_up_seconds(history, start_time))))
    return intervals


def _overlaps_full_disk(history: History, node_id: str, start_time: float, end_time: float) -> bool:
    fills, frees = history.get_events(node_id, "fill_disk"), history.get_events(node_id, "free_disk")
    return any(fill["time"] < end_time and start_time < free["time"] for fill, free in zip(fills, frees, strict=True))


def select_operations(operations: list[Record], interval: Interval) -> list[Record]:
    return [record for record in operations if interval[0] <= record["time"] and record["end_time"] <= interval[1]]


def _list_trainer_outages(history: History, node_id: str) -> list[Interval]:
    """Return the intervals in which only the trainer is paused, restarts or reloads. Each ends as a start does."""
    round_seconds, intervals = history.fleet["round_seconds"], []
    for event in history.get_events(node_id, *TRAINER_OUTAGE_ACTIONS):
        if event["action"] == "pause_trainer":
            end_time = event["end_time"]
        else:
            timeout_seconds = RELOAD_ROUNDS * round_seconds if event["action"] == "reload" else TRAINER_START_SECONDS
            start_times = (start["time"] for start in history.get_records("resume", node_id))
            end_time = min([event["time"] + timeout_seconds, *(time for time in start_times if time > event["time"])])
        intervals.append((event["time"], end_time + EXEMPT_ROUNDS * round_seconds))
    return intervals


def _overlaps(record: Record, intervals: list[Interval]) -> bool:
    return any(start_time < record["end_time"] and record["time"] < end_time for start_time, end_time in intervals)


def _has_model_expired(history: History, record: Record) -> bool:
    """Without a ready trainer, a model ends DELETION_ROUNDS after a deletion, until a trainer's next model."""
    node_id, round_seconds = record["node"], history.fleet["round_seconds"]
    events = [event for event in history.get_events(node_id, *TRAINER_OUTAGE_ACTIONS) if event["time"] < record["time"]]
    if not events or record["time"] > events[-1]["time"] + CATCH_UP_ROUNDS * round_seconds:
        return False
    answers = select_operations(history.get_replies("predict", node_id), (0, record["time"]))
    model_time = history.fleet["epoch_unix_seconds"] + answers[-1]["reply"]["round"] * round_seconds
    return model_time < events[-1]["time"] and any(
        model_time < deletion["end_time"] and deletion["time"] + DELETION_ROUNDS * round_seconds < record["end_time"]
        for deletion in history.get_records("deletion", node_id)
    )


def is_excused_by_process(history: History, record: Record) -> bool:
    """A kill fails the requests that its process has in flight. Later `/v1` requests wait for the next trainer."""
    node_id, needs_trainer = record["node"], record["kind"] != "predict"

    def overlaps_kill(action: str) -> bool:
        return _overlaps(record, [(event["time"], event["end_time"]) for event in history.get_events(node_id, action)])

    if record["status"] is not None:
        return record["status"] == 503 and (
            overlaps_kill("kill_trainer") if needs_trainer else _has_model_expired(history, record)
        )
    has_timed_out = needs_trainer and "TimeoutError" in record["reply"].get("error", "")
    return overlaps_kill("kill_server") or (
        has_timed_out and _overlaps(record, _list_trainer_outages(history, node_id))
    )


def _get_training_intervals(history: History, node_id: str) -> Iterator[Interval]:
    for start_time, end_time in get_service_intervals(history, node_id):
        for outage_start, outage_end in _list_trainer_outages(history, node_id):
            if start_time < outage_end and outage_start < end_time:
                yield start_time, outage_start
                start_time = outage_end
        yield start_time, end_time


def check_availability(history: History) -> Result:
    """Every request succeeds. On a full disk, an ingest gets 503 or 507, and during a catch-up a prediction 503."""
    result = Result()
    for node_id, kind in itertools.product(history.nodes, ("predict", "status", "ingest")):
        catch_ups = _list_catch_up_intervals(history, node_id) if kind == "predict" else []
        for interval in get_service_intervals(history, node_id):
            for record in select_operations(history.get_records(kind, node_id), interval):
                is_refused_by_disk = (
                    kind == "ingest"
                    and record["status"] in (503, 507)
                    and _overlaps_full_disk(history, node_id, record["time"], record["end_time"])
                )
                is_catching_up = record["status"] == 503 and any(
                    start <= record["time"] < end for start, end in catch_ups
                )
                result.add_observation(
                    record["status"] == 200
                    or is_refused_by_disk
                    or is_catching_up
                    or is_excused_by_process(history, record),
                    f"{history.format_location(record)}: {kind} got {record['status']} {record['reply'].get('error')}",
                )
    return result


def check_progress(history: History) -> Result:
    """Neither the durable round nor `trained_rounds` stays constant for STALL_ROUNDS, except on a full disk."""
    result, round_seconds = Result(), history.fleet["round_seconds"]
    getters = {
        "round": lambda record: record["reply"]["round"],
        "trained_rounds": lambda record: record["reply"]["counters"].get("trained_rounds"),
    }
    for node_id, (name, get_value) in itertools.product(history.nodes, getters.items()):
        for interval in _get_training_intervals(history, node_id):
            replies = select_operations(history.get_replies("status", node_id), interval)
            for value, group in itertools.groupby(replies, get_value):
                records = [
                    record
                    for record in group
                    if not _overlaps_full_disk(history, node_id, record["time"], record["end_time"])
                ]
                for first, last in _split_at_full_disk(history, node_id, records):
                    stalled_rounds = (last["time"] - first["end_time"]) / round_seconds
                    result.add_observation(
                        stalled_rounds <= STALL_ROUNDS,
                        f"{history.format_location(first)}: {name} stayed {value} for {stalled_rounds:.1f} rounds",
                    )
    return result


def _split_at_full_disk(history: History, node_id: str, records: list[Record]) -> Iterator[tuple[Record, Record]]:
    """Yield the first and the last record of each run of `records` that no full disk interrupts."""
    fills = history.get_events(node_id, "fill_disk")
    for _, group in itertools.groupby(records, lambda record: sum(fill["time"] < record["time"] for fill in fills)):
        run = list(group)
        yield run[0], run[-1]


def check_exit_status(history: History) -> Result:
    """A node exits only on a signal, and with status 0 on SIGTERM."""
    result, expected_statuses = Result(), {"SIGTERM": 0, "SIGKILL": -signal.SIGKILL}
    for record in history.get_records("exit"):
        result.add_observation(
            record["exit_status"] == expected_statuses.get(record["signal"]),
            f"{history.format_location(record)}: exit status {record['exit_status']} after signal {record['signal']}",
        )
    return result
