"""Each check of `python -m audit operate` passes on a valid history, and fails with one planted violation."""

import pytest

from audit.checks import CHECKS_BY_MODE, OPERATION_CHECKS
from audit.history import History

CHECKS = CHECKS_BY_MODE["operate"]


def create_record(kind, time, **fields):
    return {"kind": kind, "time": time, "end_time": time + 0.01, "node": "a", "status": 200, "reply": {}, **fields}


def create_manifest(version, applied_version, state="applied"):
    return {"version": version, "applied_version": applied_version, "state": state}


def create_status(round_number):
    """Manifest 1 is a canary, 2 aborts it, and 3 cuts the node off."""
    manifests = {0: (0, 0), 5: (1, 1), 10: (2, 2), 20: (3, 3, "trial"), 33: (3, 2, "rejected")}
    manifest = create_manifest(*manifests[max(first_round for first_round in manifests if first_round <= round_number)])
    reply = {
        "round": round_number,
        "counters": {"trained_rounds": round_number},
        "is_ready": True,
        "manifest": manifest,
        "links": [{"is_up": manifest["state"] != "trial"}],
        "encoders": {"radar": {"entry_index": round_number}},
        "encoder_digests": {"radar": "canary" if manifest["version"] == 1 else "stable"},
        "rollout": None,
        "earlier_models": [{"source": "retained", "round": 3}],
    }
    return create_record("status", round_number, reply=reply)


def create_feedback(time, added_count, status=200):
    reply = {"added_count": added_count, "sample_ids": ["x", "y"]}
    fields = {"request_id": "frame", "request_time": 2.9, "digests": ["1", "2"]}
    return create_record("feedback", time, status=status, reply=reply, **fields)


@pytest.fixture
def records():
    withdrawal = {"sensor": "radar", "stable_digest": "stable", "canary_digests": {"a": "canary"}, "group": ["a"]}
    return [
        create_record("fleet", -1, mode="operate", epoch_unix_seconds=0, round_seconds=1, budget_bytes=1000),
        create_record("node", -1, sensors=["radar"]),
        create_record("event", -0.5, action="start"),
        *map(create_status, range(60)),
        *(create_record("predict", number + 0.5, reply={"round": number}) for number in range(60)),
        create_feedback(3, added_count=2),
        create_record("listing", 4, digests={"x": "1", "y": "2"}, is_final=False),
        create_record("deletion", 5, sample_ids=["y"]),
        create_feedback(6, added_count=0),
        create_record("event", 7.5, action="kill_server"),
        create_record("predict", 7.495, status=None),
        create_feedback(8, added_count=0, status=404),
        create_record("event", 12.2, action="kill_trainer"),
        create_feedback(12.195, added_count=0, status=503),
        create_feedback(13, added_count=0, status=None) | {"reply": {"error": "TimeoutError('timed out')"}},
        create_record("resume", 14),
        create_feedback(16, added_count=0, status=404),
        create_record("listing", 58, digests={"x": "1"}, is_final=True),
        create_record("publication", 9.5, reply=create_manifest(2, 1, "pending")),
        create_record("spread", 9.6, name="abort", version=2, deadline=12),
        create_record("withdrawal", 11, **withdrawal),
        create_record("cut_off_trial", 19, version=3),
        create_record("file_transfer", 40, end_time=45, sensor="radar", previous_digest="first", budget_bytes=500),
        *(create_record("datagram", time, size=size) for time, size in ((41, 1200), (50, 900))),
        *(
            create_record("revert", time, sensor="radar", reply={"encoders": {"radar": {"applied_order_round": 50}}})
            for time in (55, 56)
        ),
        create_record("command", 9, arguments="publish", exit_status=0, expected_status=0, output=""),
    ]


# (check, kind of record, inclusive time range, replaced fields, replaced fields of the reply)
VIOLATIONS = {
    "lost row": ("lost_feedback", "listing", (58, 58), {"digests": {}}, {}),
    "row lost before its deletion": ("lost_feedback", "listing", (4, 4), {"digests": {"x": "1"}}, {}),
    "other readings": ("lost_feedback", "listing", (58, 58), {"digests": {"x": "3"}}, {}),
    "no final listing": ("lost_feedback", "listing", (58, 58), {"is_final": False}, {}),
    "deleted row returns": ("deleted_feedback", "listing", (58, 58), {"digests": {"x": "1", "y": "2"}}, {}),
    "retry stores a row": ("feedback_retry", "feedback", (6, 6), {}, {"added_count": 1}),
    "row under two ids": ("feedback_retry", "listing", (58, 58), {"digests": {"x": "1", "z": "1"}}, {}),
    "id forgotten without a restart": ("feedback_status", "feedback", (6, 6), {"status": 404}, {}),
    "refusal in place of a wait": ("feedback_status", "feedback", (13, 13), {"status": 503}, {}),
    "timeout with a trainer": ("feedback_status", "feedback", (16, 16), {"status": None}, {"error": "TimeoutError"}),
    "refusal without a trainer": ("availability", "predict", (13, 14), {"status": 503}, {}),
    "reset after the server's kill": ("availability", "predict", (8, 9), {"status": None}, {}),
    "refusal by the next server": ("availability", "predict", (7.5, 7.5), {"status": 503}, {}),
    "stall after the trainer's start": ("progress", "status", (15, 19), {}, {"round": 15}),
    "late manifest": ("manifest_spread", "status", (10, 12), {}, {"manifest": create_manifest(2, 1, "pending")}),
    "earlier version": ("manifest_order", "status", (40, 40), {}, {"manifest": create_manifest(2, 2)}),
    "earlier applied version": ("manifest_order", "status", (15, 15), {}, {"manifest": create_manifest(2, 1)}),
    "lost publication": ("manifest_order", "status", (10, 10), {}, {"manifest": create_manifest(1, 1)}),
    "late link": ("cut_off_trial", "status", (33, 45), {}, {"links": []}),
    "no revert": ("cut_off_trial", "status", (33, 60), {}, {"manifest": create_manifest(3, 3, "trial")}),
    "canary returns": ("withdrawn_encoder", "status", (30, 30), {}, {"encoder_digests": {"radar": "canary"}}),
    "canary in a rollout": ("withdrawn_encoder", "status", (30, 30), {}, {"rollout": {"sensors": ["radar"]}}),
    "canary in the mixture": (
        "withdrawn_encoder",
        "status",
        (30, 30),
        {},
        {"earlier_models": [{"source": "retained", "round": 7}]},
    ),
    "canary outside its group": ("withdrawn_encoder", "withdrawal", (11, 11), {"group": []}, {}),
    "unchanged encoder": ("weights_file", "status", (59, 59), {}, {"encoder_digests": {"radar": "first"}}),
    "over both budgets": ("budget", "datagram", (41, 41), {"size": 1500}, {}),
    "file budget without a file": ("budget", "datagram", (50, 50), {"size": 1200}, {}),
    "missed order": ("revert", "revert", (56, 56), {}, {"encoders": {"radar": {"applied_order_round": 0}}}),
    "failed command": ("command", "command", (9, 9), {"exit_status": 1}, {}),
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_planted_violation_is_found(records, name):
    check, kind, (start_time, end_time), fields, reply_fields = VIOLATIONS[name]
    result = CHECKS[check](History(records))
    assert result.observation_count and not result.violations
    for record in records:
        if record["kind"] == kind and start_time <= record["time"] <= end_time:
            record.update(fields)
            record["reply"].update(reply_fields)
    assert CHECKS[check](History(records)).violations


def test_each_operation_check_has_a_planted_violation():
    assert set(OPERATION_CHECKS) <= {check for check, *_ in VIOLATIONS.values()}


@pytest.mark.parametrize(
    ("deletion_time", "model_round", "is_found"), [(11.2, 11, False), (12, 11, True), (10.9, 11, True)]
)
@pytest.mark.parametrize("action", ["kill_trainer", "pause_trainer"])
def test_model_without_a_trainer_may_end_two_rounds_after_a_deletion(
    records, action, deletion_time, model_round, is_found
):
    next(record for record in records if record.get("action") == "kill_trainer")["action"] = action
    records[:] = [record for record in records if record["kind"] != "feedback"]
    predictions = {record["time"]: record for record in records if record["kind"] == "predict"}
    predictions[12.5]["reply"]["round"], predictions[13.5]["status"] = model_round, 503
    records.append(create_record("deletion", deletion_time, sample_ids=["x"]))
    assert bool(CHECKS["availability"](History(records)).violations) == is_found
