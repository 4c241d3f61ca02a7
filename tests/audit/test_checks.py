"""Each audit check passes on a valid history, and fails on a copy with one planted violation."""

import base64
import json
import os
import random
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from audit.attach import has_running_node
from audit.checks import CHANGE_CHECKS, CLIENT_CHECKS, FLEET_CHECKS, run_checks
from audit.history import History, load_history
from audit.samples import INITIAL_ROW_COUNT, QUERY_ROW_COUNT, extract_needles

REPOSITORY_ROOT = Path(__file__).parents[2]
READING = np.array([[0.1, 0.2, 0.3, 0.4]], np.float32)
ROWS = list(range(QUERY_ROW_COUNT))
EMPTY_LOG_SEQUENCER = {"is_in_sync": True, "entry_index": 1, "sequencer": "b"}
FORKED_LOG = {"is_in_sync": True, "entry_hash": "x", "trained_hash": "y"}
VALID_REPLY = {"model_version": "3", "signatures": [1.0]}
FULL_DISK = {"is_disk_full": True, "ingest": {"status": 507, "reply": {}}}
LED_BY_A, LED_BY_B = ({"links": [{"is_up": True}], "encoders": {"camera": {"sequencer": name}}} for name in "ab")
DOWN_ROUNDS = {"a": [10, 11], "b": [20, 21]}


def create_record(kind, time, **fields):
    return {"kind": kind, "time": time, **fields}


def create_operation(kind, node_id, time, reply, status=200, **fields):
    return create_record(kind, time, node=node_id, end_time=time + 0.01, status=status, reply=dict(reply), **fields)


def create_ingest(node_id, time, batch_index, added_count, sample_count, is_final=False):
    reply = {"added_count": added_count, "duplicate_count": 2 - added_count, "sample_count": sample_count}
    return create_operation("ingest", node_id, time, reply, batch=batch_index, row_count=2, is_final=is_final)


def create_round_records(node_id, round_number):
    is_in_sync = (node_id, round_number) not in [("b", 22), ("b", 23)]
    hashes = {"entry_hash": f"hash-{round_number}", "trained_hash": f"hash-{round_number + 11}"}
    encoder = {"is_in_sync": is_in_sync, "sequencer": "a", **hashes}
    encoders = {"radar": {**encoder, "entry_index": round_number if is_in_sync else 0}}
    status = {"round": round_number, "counters": {"trained_rounds": round_number}, "encoders": encoders}
    prediction = {
        "round": round_number,
        "encoders_in_sync": is_in_sync,
        "shape": [QUERY_ROW_COUNT, 32],
        "range": [0.0, 1.0],
        "picks": ROWS,
        "signatures": [float(round_number + row_index) for row_index in ROWS],
    }
    payload = base64.b64encode(random.Random(round_number).randbytes(1000)).decode()
    request = {"task": "beam", "sensors": ["radar"], "rows": ROWS}
    scores = {"round": round_number, "scores": {"beam": 90.0, "blockage": 80.0}}
    http_status = 200 if is_in_sync else 503
    return [
        create_operation("status", node_id, round_number + 0.2, status),
        create_operation("predict", node_id, round_number + 0.3, prediction, http_status, **request),
        create_operation("predict", node_id, round_number + 0.4, prediction, http_status, **request),
        create_operation("score", node_id, round_number + 0.45, scores, http_status),
        create_record("datagram", round_number + 0.5, node=node_id, size=1000, payload=payload),
    ]


def create_responses(*variants):
    """Return responses to one valid request. Each variant replaces fields of a valid response."""
    valid = {"name": "plain", "request": "one row", "expected_status": 200, "status": 200, "reply": VALID_REPLY}
    return [valid | variant for variant in variants]


def create_starts(*rounds_per_start, signature=1.0, **fields):
    """Return starts that answer once a round, with the given round numbers. None is a 503."""
    return [
        {
            "name": "restart",
            "sample_count": 4,
            "picks": ROWS,
            "ingest": {"status": 200, "reply": {"duplicate_count": INITIAL_ROW_COUNT}},
            "answers": [
                {
                    "elapsed_rounds": index,
                    "status": 503 if round_number is None else 200,
                    "reply": {"model_version": str(round_number), "signatures": [signature]},
                }
                for index, round_number in enumerate(round_numbers)
            ],
        }
        | fields
        for round_numbers in rounds_per_start
    ]


def create_node_records(node_id):
    stop_time, start_time = DOWN_ROUNDS[node_id]
    is_wiped = node_id == "b"
    signatures = {"beam": [28.0 + row_index for row_index in ROWS]}
    embeddings = {"radar": np.eye(3).tolist()}
    records = [
        create_record("node", -2, node=node_id, sensors=["radar"], tasks=["beam"], beam_count=32, beam_labels=ROWS),
        create_record("offline_ingest", -1.5, node=node_id, batch=0, row_count=2),
        create_record("secret", -1.5, node=node_id, name="batch 0", needles=extract_needles(READING)),
        create_record("event", -1, node=node_id, action="start"),
        create_ingest(node_id, 5, 1, added_count=2, sample_count=4),
        create_record("event", stop_time, node=node_id, action="stop"),
        create_record("exit", stop_time, node=node_id, signal="SIGTERM", exit_status=0),
        create_operation("status", node_id, stop_time + 0.5, {"error": "connection refused"}, status=None),
        create_record("event", start_time, node=node_id, action="start"),
        create_record("boot", start_time + 0.05, node=node_id),
        create_record("resume", start_time + 0.1, node=node_id, round=None if is_wiped else stop_time - 1),
        create_ingest(node_id, start_time + 0.2, 0, 2 if is_wiped else 0, 2 if is_wiped else 4),
        create_ingest(node_id, start_time + 0.3, 1, 2 if is_wiped else 0, 4),
        create_record(
            "export", 28.5, node=node_id, name="last", round=28, signatures=signatures, embeddings=embeddings
        ),
        create_ingest(node_id, 30, 0, added_count=0, sample_count=4, is_final=True),
        create_ingest(node_id, 30.1, 1, added_count=0, sample_count=4, is_final=True),
    ]
    if is_wiped:
        records.append(create_record("event", stop_time + 0.5, node=node_id, action="wipe", backup_time=-2))
    running_rounds = [number for number in range(30) if number not in DOWN_ROUNDS[node_id]]
    return records + [record for number in running_rounds for record in create_round_records(node_id, number)]


@pytest.fixture
def records():
    """A valid history of 30 rounds of 1 s, in which node a restarts and node b is wiped."""
    fleet = {"epoch_unix_seconds": 0, "round_seconds": 1, "budget_bytes": 2100, "disagreement_threshold": 0.05}
    expectation = {"name": "case", "expected_text": "cause"}
    return [
        create_record("fleet", -2, mode="run", **fleet),
        *create_node_records("a"),
        *create_node_records("b"),
        create_record("heal", 24, name="wipe", deadline=26),
        create_operation("peers", "a", 12, {"peers": []}, put_status=200, expected={"peers": []}),
        create_operation("correction", "a", 31, {"added_count": 0}, name="deletion", expected={"added_count": 0}),
        create_operation("revocation", "a", 29, {"keys": ["b"]}, expected={"keys": ["b"]}, is_linked=False),
        create_record("injection", 3, node="a", name="replay", datagram_count=2, before={"x": 1}, after={"x": 3}),
        create_operation("bad_request", "a", 3, {"error": "cause"}, status=400, expected_status=400, **expectation),
        create_record("bad_start", 3, node="a", exit_status=2, output="cause", **expectation),
        create_record("http_exchange", 3, node="a", allows_overload=False, responses=create_responses({}, {})),
        create_record("http_exchange", 4, node="a", allows_overload=True, responses=create_responses({"status": 429})),
        create_record("clock_steps", 31, node="a", starts=create_starts([None, 1, 2], [2, 3])),
        create_record("sensor_changes", 32, node="a", starts=create_starts([None, 29, 30], [31])),
        create_record("full_disk_starts", 33, node="a", starts=create_starts([30] * 5, **FULL_DISK)),
        create_operation("pairing", "a", 34, LED_BY_A, name="x", is_equal=True),
        create_operation("pairing", "b", 34, LED_BY_A, name="x", is_equal=True),
        create_operation("pairing", "a", 35, LED_BY_A, name="y", is_equal=False),
        create_operation("pairing", "b", 35, LED_BY_B, name="y", is_equal=False),
    ]


def select_records(records, kind, node_id, start_time, end_time):
    selected = [
        record
        for record in records
        if record["kind"] == kind and record.get("node") == node_id and start_time <= record["time"] <= end_time
    ]
    assert selected
    return selected


def encode_payload(content):
    return base64.b64encode(content).decode()


# (check, record kind, node, time range, fields to replace in the record, fields to replace in its reply)
VIOLATIONS = [
    ("rollback", "status", "a", (12, 13), {}, {"round": 8}),
    ("rollback", "predict", "b", (24, 24.35), {}, {"round": 3}),
    ("rollback", "status", "a", (29, 30), {}, {"round": 500}),
    ("resumed_round", "resume", "a", (11, 12), {"round": 8}, {}),
    ("resumed_round", "resume", "a", (11, 12), {"round": None}, {}),
    ("lost_sample", "ingest", "a", (11, 11.25), {}, {"added_count": 2, "duplicate_count": 0}),
    ("lost_sample", "ingest", "b", (30, 31), {}, {"added_count": 1, "duplicate_count": 1}),
    ("lost_sample", "ingest", "a", (30, 31), {"status": None}, {}),
    ("sample_count", "ingest", "a", (5, 5), {}, {"added_count": 1, "duplicate_count": 1}),
    ("sample_count", "ingest", "a", (30, 31), {}, {"sample_count": 3}),
    ("sample_count", "ingest", "a", (30, 31), {}, {"sample_count": 5}),
    ("availability", "predict", "a", (14, 15), {"status": 503}, {}),
    ("availability", "status", "b", (25, 26), {"status": None}, {}),
    ("availability", "ingest", "a", (5, 5), {"status": 507}, {}),
    ("progress", "status", "a", (4, 8), {}, {"round": 4}),
    ("progress", "status", "a", (4, 8), {}, {"counters": {"trained_rounds": 4}}),
    ("answer_format", "predict", "a", (4, 5), {}, {"range": [float("nan"), float("nan")]}),
    ("answer_format", "predict", "a", (4, 5), {}, {"shape": [1, 32]}),
    ("answer_format", "predict", "a", (4, 5), {"task": "blockage"}, {"shape": [32, 8], "range": [0, 1.5]}),
    ("answer_consistency", "predict", "a", (4, 4.35), {"rows": ROWS[::-1]}, {}),
    ("reconvergence", "status", "a", (24, 26), {}, {"encoders": {"radar": FORKED_LOG}}),
    ("peer_list", "peers", "a", (12, 12), {}, {"peers": ["b"]}),
    ("sample_correction", "correction", "a", (31, 31), {}, {"added_count": 1}),
    ("revocation", "revocation", "a", (29, 29), {}, {"keys": []}),
    ("revocation", "revocation", "a", (29, 29), {"is_linked": True}, {}),
    ("node_regression", "score", "b", (24, 25), {}, {"scores": {"beam": 85.8, "blockage": 80.0}}),
    ("node_regression", "score", "b", (22, 23), {"status": 200}, {"scores": {"beam": 30.0, "blockage": 80.0}}),
    ("group_regression", "score", "a", (29, 30), {}, {"scores": {"beam": 90.0, "blockage": 75.8}}),
    ("exit_status", "exit", "a", (10, 10), {"exit_status": 1}, {}),
    ("exit_status", "exit", "a", (10, 10), {"signal": None}, {}),
    ("answer_accuracy", "predict", "a", (12, 13), {}, {"picks": ROWS[::-1]}),
    ("catch_up_flag", "predict", "b", (22, 23), {"status": 200}, {}),
    ("availability", "predict", "b", (26, 27), {"status": 503}, {}),
    ("catch_up_flag", "status", "b", (22, 23), {}, {"encoders": {"radar": EMPTY_LOG_SEQUENCER}}),
    ("export", "export", "a", (28, 29), {"round": 27}, {}),
    ("disagreement", "export", "a", (28, 29), {"embeddings": {"radar": (np.eye(3) + 0.1).tolist()}}, {}),
    ("budget", "datagram", "a", (4, 5), {"size": 2073}, {}),
    ("budget", "datagram", "a", (4, 5), {"time": 5.2, "size": 1100}, {}),
    ("boot_silence", "datagram", "a", (12, 13), {"time": 12.0}, {}),
    ("boot_silence", "boot", "a", (11, 12), {"kind": "unlogged"}, {}),
    ("datagram_size", "datagram", "a", (4, 5), {"size": 1201}, {}),
    ("privacy", "datagram", "a", (4, 5), {"payload": encode_payload(b"odd" + READING.tobytes())}, {}),
    ("privacy", "datagram", "b", (4, 5), {"payload": encode_payload(READING.astype(np.float16).tobytes())}, {}),
    ("privacy", "datagram", "a", (0, 30), {"payload": encode_payload(b"plain text" * 100)}, {}),
    ("bad_datagram", "injection", "a", (3, 3), {"after": {"x": 2}}, {}),
    ("bad_datagram", "injection", "a", (3, 3), {"datagram_count": 0}, {}),
    ("bad_request", "bad_request", "a", (3, 3), {"status": 500}, {}),
    ("bad_request", "bad_request", "a", (3, 3), {}, {"error": "failed"}),
    ("bad_start", "bad_start", "a", (3, 3), {"exit_status": None}, {}),
    ("bad_start", "bad_start", "a", (3, 3), {"output": "Traceback"}, {}),
    ("http_status", "http_exchange", "a", (3, 3), {"responses": create_responses({"status": 429})}, {}),
    ("http_status", "http_exchange", "a", (3, 3), {"responses": create_responses({"expected_status": 401})}, {}),
    ("http_status", "http_exchange", "a", (4, 4), {"responses": create_responses({"status": None})}, {}),
    *(
        ("http_equivalence", "http_exchange", "a", (3, 3), {"responses": create_responses({}, {"reply": reply})}, {})
        for reply in (VALID_REPLY | {"signatures": [1.1]}, VALID_REPLY | {"id": "other"})
    ),
    *(
        ("wrong_clock", "clock_steps", "a", (31, 31), {"starts": starts}, {})
        for starts in (
            create_starts([1, 2], [1]),
            create_starts([1, 2], []),
            create_starts([1, None]),
            create_starts([1, 1, 1, 1]),
            create_starts([1, 2]) + create_starts([2], signature=1.1),
        )
    ),
    *(
        ("sensor_change", "sensor_changes", "a", (32, 32), {"starts": starts}, {})
        for starts in (
            [{"name": "exited", "answers": []}],
            create_starts([28]),
            create_starts([30] * 5),
            create_starts([30], sample_count=3),
            create_starts([30], picks=ROWS[::-1]),
            create_starts([30], ingest={"status": 409, "reply": {}}),
            create_starts([30], ingest=FULL_DISK["ingest"]),
        )
    ),
    *(
        ("full_disk_start", "full_disk_starts", "a", (33, 33), {"starts": create_starts(*rounds, **FULL_DISK)}, {})
        for rounds in ([[30], [None, None]], [[31], [30]])
    ),
    ("encoder_versions", "pairing", "a", (34, 34), {}, {"links": [{"is_up": False}]}),
    ("encoder_versions", "pairing", "a", (34, 34), {}, LED_BY_B),
    ("encoder_versions", "pairing", "a", (35, 35), {}, {"links": [{"is_up": False}]}),
    ("encoder_versions", "pairing", "a", (35, 35), {}, LED_BY_B),
]


def test_valid_history_passes_every_check(records):
    for name, result in run_checks(History(records)).items():
        assert result.observation_count > 0, name
        assert result.violations == [], name


def test_every_check_has_a_planted_violation_and_a_promise():
    check_names = {*CLIENT_CHECKS, *FLEET_CHECKS}
    assert {violation[0] for violation in VIOLATIONS} == check_names
    promises = (REPOSITORY_ROOT / "audit/promises.md").read_text()
    assert [name for name in check_names if f"`{name}`" not in promises] == []


@pytest.mark.parametrize(("check_name", "kind", "node_id", "time_range", "fields", "reply_fields"), VIOLATIONS)
def test_planted_violation_is_found(records, check_name, kind, node_id, time_range, fields, reply_fields):
    for record in select_records(records, kind, node_id, *time_range):
        record.update(fields)
        record.get("reply", {}).update(reply_fields)
    assert (CLIENT_CHECKS | FLEET_CHECKS)[check_name](History(records)).violations


def test_slow_decline_is_measured_from_the_best_baseline(records):
    for record in select_records(records, "score", "b", 15, 30):
        record["reply"]["scores"]["beam"] -= 0.4 * (record["reply"]["round"] - 15)
    violations = FLEET_CHECKS["node_regression"](History(records)).violations
    assert [violation.partition(":")[0] for violation in violations][-4:] == [f"b at round {n}" for n in range(26, 30)]


@pytest.mark.parametrize(("pause_time", "violation_count"), [(None, 2), (6, 2), (3, 0)])
def test_restart_may_catch_up_only_if_the_disk_is_outdated(records, pause_time, violation_count):
    for record in select_records(records, "predict", "a", 12, 14):
        record["status"] = 503
    if pause_time:
        records = [item for item in records if not (item.get("node") == "a" and pause_time <= item["time"] < 10)]
        records.append(create_record("event", pause_time, node="a", action="pause"))
    assert len(CLIENT_CHECKS["availability"](History(records)).violations) == violation_count


def test_restore_exempts_only_the_samples_after_the_backup(records):
    select_records(records, "event", "b", 20.5, 20.5)[0].update(action="restore", backup_time=3.0)
    violations = CLIENT_CHECKS["lost_sample"](History(records)).violations
    assert len(violations) == 1
    assert "batch 0" in violations[0]


@pytest.mark.parametrize(
    ("name", "round_number", "sample_count", "violation_count"),
    [("remove_log", 9, 4, 0), ("remove_log", 8, 4, 1), ("remove_log", 9, 3, 1), ("flip_bit", 9, 4, 1)],
)
def test_start_without_the_log_must_lose_nothing(records, name, round_number, sample_count, violation_count):
    output = f"started: durable round {round_number}, {sample_count} samples"
    select_records(records, "bad_start", "a", 3, 3)[0].update(time=10.5, name=name, exit_status=None, output=output)
    assert len(FLEET_CHECKS["bad_start"](History(records)).violations) == violation_count


def test_full_disk_exempts_a_stall_but_no_failed_prediction(records):
    records += [create_record("event", 4, node="a", action="fill_disk")]
    records += [create_record("event", 8, node="a", action="free_disk")]
    for record in select_records(records, "status", "a", 4, 8):
        record["reply"]["round"] = 3
    select_records(records, "ingest", "a", 5, 5)[0]["status"] = 507
    select_records(records, "predict", "a", 5, 6)[0]["status"] = 503
    assert CLIENT_CHECKS["progress"](History(records)).violations == []
    assert len(CLIENT_CHECKS["availability"](History(records)).violations) == 1


@pytest.mark.parametrize(("omitted_kind", "expected_status"), [(None, 0), ("injection", 1), ("fleet", 2)])
def test_check_without_observations_fails_the_command(records, tmp_path, omitted_kind, expected_status):
    lines = [json.dumps(record) + "\n" for record in records if record["kind"] != omitted_kind]
    (tmp_path / "history-0.jsonl").write_text("".join(lines))
    arguments = [sys.executable, "-m", "audit", "check", tmp_path]
    result = subprocess.run(arguments, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == expected_status


def test_audit_imports_nothing_from_the_product():
    sources = [path.read_text() for path in (REPOSITORY_ROOT / "audit").rglob("*.py")]
    assert sources
    assert not any(re.search(r"^\s*(from|import) sheafmesh", source, re.MULTILINE) for source in sources)


def test_torn_last_line_is_dropped(tmp_path):
    (tmp_path / "history-0.jsonl").write_text('{"kind": "fleet", "time": 1}\n{"kind": "fl')
    assert len(load_history([tmp_path]).get_records("fleet")) == 1


def test_attach_waits_while_the_node_list_is_missing_or_holds_only_exited_processes(tmp_path):
    nodes_path = tmp_path / "nodes.json"
    assert not has_running_node(nodes_path)
    with subprocess.Popen([sys.executable, "-c", ""]) as exited_process:
        pass
    for pid, is_running in ((None, False), (exited_process.pid, False), (os.getpid(), True)):
        nodes_path.write_text(json.dumps([{"id": "a", "pid": pid}]))
        assert has_running_node(nodes_path) == is_running


def create_change_records(records):
    """Add a pin of node a from round 3 to round 6, and a promotion."""
    for answer in select_records(records, "predict", "a", 3, 6):
        answer["reply"]["signatures"] = [0.0] * QUERY_ROW_COUNT
    times = {"pin": 3, "unpin": 6, "promotion": 8}
    return records + [create_operation("change", "a", t, {}, name=name, first_time=t) for name, t in times.items()]


@pytest.mark.parametrize(
    ("check", "kind", "time_range", "fields", "reply_fields"),
    [
        ("pin", "predict", (5, 6), {}, {"signatures": [0.01] * QUERY_ROW_COUNT}),
        ("pin", "status", (12, 13), {}, {"pinned_round": 2}),
        ("pin", "change", (6, 6), {"status": None}, {}),
        ("promotion", "status", (29, 30), {}, {"rollout": {"previous_round": 2}}),
    ],
)
def test_change_that_does_not_hold_is_found(records, check, kind, time_range, fields, reply_fields):
    records = create_change_records(records)
    result = CHANGE_CHECKS[check](History(records))
    assert result.observation_count and not result.violations
    for record in select_records(records, kind, "a", *time_range):
        record.update(fields)
        record["reply"].update(reply_fields)
    assert CHANGE_CHECKS[check](History(records)).violations


@pytest.mark.parametrize(("node_id", "end_time", "is_found"), [("a", 26, False), ("a", 25, True), ("b", 26, True)])
def test_exemption_covers_only_its_node_and_interval(records, node_id, end_time, is_found):
    select_records(records, "score", "a", 25, 26)[0]["reply"]["scores"] = {"beam": 10.0}
    records.append(create_record("exemption", 24, node=node_id, end_time=end_time))
    assert bool(FLEET_CHECKS["node_regression"](History(records)).violations) == is_found


@pytest.mark.parametrize(
    ("bound_rounds", "has_rollout", "is_found"), [(3, True, False), (2, True, True), (3, False, True)]
)
def test_catch_up_during_changes_may_last_for_the_fleets_bound(
    records, monkeypatch, bound_rounds, has_rollout, is_found
):
    monkeypatch.setattr("audit.checks.availability.CATCH_UP_ROUNDS", 2)
    select_records(records, "status", "a", 23, 24)[0]["reply"]["rollout"] = {"gain": 0} if has_rollout else None
    records[0]["mode"] = "changes"
    select_records(records, "heal", None, 24, 24)[0]["deadline"] = 24 + bound_rounds
    select_records(records, "predict", "b", 24, 24.35)[0]["status"] = 503
    assert bool(CLIENT_CHECKS["availability"](History(records)).violations) == is_found


@pytest.mark.parametrize("field", ["entry_hash", "trained_hash"])
def test_reconvergence_needs_a_common_served_entry_and_a_common_newest_entry(records, field):
    for status in select_records(records, "status", "a", 24, 26):
        status["reply"]["encoders"]["radar"][field] = "x"
    assert CLIENT_CHECKS["reconvergence"](History(records)).violations


@pytest.mark.parametrize(
    ("sources", "entry_hash", "violation_count"),
    [
        (["local", "retained"], "hash-28", 0),
        (["local"], "fork", 1),
        (["local"], "hash-25", 1),
        (["shared", "retained"], "hash-28", 2),
    ],
)
def test_disagreement_compares_the_log_entry_of_a_node_that_serves_local(records, sources, entry_hash, violation_count):
    (export,), (status,) = (select_records(records, kind, "a", 28, 29) for kind in ("export", "status"))
    export["embeddings"] = {"radar": (np.eye(3) + 0.1).tolist()}
    status["reply"]["served_sources"], status["reply"]["encoders"]["radar"]["entry_hash"] = sources, entry_hash
    assert len(FLEET_CHECKS["disagreement"](History(records)).violations) == violation_count
