"""Published manifests and orders reach every node and never go back, and a withdrawn encoder stays withdrawn."""

import math

from audit.checks.availability import select_operations
from audit.checks.result import Result
from audit.history import History, Record

TRIAL_ROUNDS, RELOAD_ROUNDS = 12, 10  # By docs/operations/publishing.md.


def _get_manifest(status: Record) -> Record:
    return status["reply"].get("manifest") or {"version": 0, "applied_version": 0, "state": "applied"}


def check_manifest_spread(history: History) -> Result:
    """By the deadline each node has applied the manifest, also if it was down, cut off or wiped."""
    result = Result()
    for spread in history.get_records("spread"):
        delays = []
        for node_id in history.nodes:
            applied_times = (
                status["time"]
                for status in select_operations(history.get_replies("status", node_id), (spread["time"], math.inf))
                if _get_manifest(status).items() >= {"applied_version": spread["version"], "state": "applied"}.items()
            )
            applied_time = next(applied_times, math.inf)
            delays.append((applied_time - spread["time"]) / history.fleet["round_seconds"])
            message = f"{node_id} applied manifest {spread['version']} {delays[-1]:.1f} rounds after '{spread['name']}'"
            result.add_observation(applied_time <= spread["deadline"], message)
        result.notes.append(f"{spread['name']}: {max(delays):.1f} rounds")
    return result


def check_manifest_order(history: History) -> Result:
    """A node's version never falls, nor that of a manifest which has passed its trial, even after a wipe."""
    result = Result()
    for node_id in history.nodes:
        reports = [(status, _get_manifest(status)) for status in history.get_replies("status", node_id)]
        reports += [(record, record["reply"]) for record in history.get_replies("publication", node_id)]
        first_times: dict[tuple[str, int], float] = {}
        for record, manifest in sorted(reports, key=lambda report: report[0]["end_time"]):
            missed = [key for key, time in first_times.items() if time < record["time"] and manifest[key[0]] < key[1]]
            result.add_observation(not missed, f"{history.format_location(record)}: {manifest} after {missed}")
            first_times.setdefault(("version", manifest["version"]), record["end_time"])
            if manifest["state"] == "applied":
                first_times.setdefault(("applied_version", manifest["applied_version"]), record["end_time"])
    return result


def check_cut_off_trial(history: History) -> Result:
    """A node that a manifest cuts off rejects it and regains a link, within the trial and one reload."""
    result = Result()
    for trial in history.get_records("cut_off_trial"):
        statuses = history.get_replies("status", trial["node"])
        statuses = [status for status in statuses if _get_manifest(status)["version"] == trial["version"]]
        trial_times = [status["time"] for status in statuses if _get_manifest(status)["state"] == "trial"]
        revert_times = [
            status["time"]
            for status in statuses
            if _get_manifest(status)["state"] == "rejected" and any(link["is_up"] for link in status["reply"]["links"])
        ]
        round_count = (min(revert_times, default=math.inf) - min(trial_times, default=0)) / history.fleet[
            "round_seconds"
        ]
        message = f"{history.format_location(trial)}: had a link again {round_count:.1f} rounds after its trial began"
        result.add_observation(round_count <= TRIAL_ROUNDS + RELOAD_ROUNDS, message)
        result.notes.append(message)
    return result


def check_withdrawn_encoder(history: History) -> Result:
    """Only the group gets a canary. After its abort no ready node has it as its encoder or in a retained model."""
    result = Result()
    for withdrawal in history.get_records("withdrawal"):
        sensor, stable_digest = withdrawal["sensor"], withdrawal["stable_digest"]
        for node_id, node in history.nodes.items():
            if sensor not in node["sensors"]:
                continue
            had_canary = withdrawal["canary_digests"][node_id] != stable_digest
            result.add_observation(had_canary == (node_id in withdrawal["group"]), f"{node_id}: canary {had_canary}")
            statuses = history.get_replies("status", node_id)
            replies = (status["reply"] for status in statuses)
            canary_rounds = [
                r["round"] or 0 for r in replies if r["encoder_digests"][sensor] != stable_digest and not r["rollout"]
            ]
            for status in select_operations(statuses, (withdrawal["time"], math.inf)):
                reply = status["reply"]
                is_retained = sensor in (reply["rollout"] or {}).get("sensors", []) or any(
                    model["source"] == "retained" and model["round"] in canary_rounds
                    for model in reply["earlier_models"]
                )
                result.add_observation(
                    reply["encoder_digests"][sensor] == stable_digest and not (reply["is_ready"] and is_retained),
                    f"{history.format_location(status)}: {sensor} is {reply['encoder_digests'][sensor]}, "
                    f"with rollout {reply['rollout']} and earlier models {reply['earlier_models']}",
                )
    return result


def check_weights_file(history: History) -> Result:
    """At the end, all holders of the sensor follow the log of one new encoder, which needs the published file."""
    result = Result()
    for transfer in history.get_records("file_transfer"):
        sensor = transfer["sensor"]
        replies = [history.get_replies("status", node_id)[-1]["reply"] for node_id in history.nodes]
        holders = [reply for reply in replies if sensor in reply["encoders"]]
        states = {(reply["encoder_digests"][sensor], reply["encoders"][sensor]["entry_index"] > 0) for reply in holders}
        digest, has_entries = min(states)
        result.add_observation(
            len(states) == 1 and has_entries and digest != transfer["previous_digest"],
            f"the holders of {sensor} end with the (digest, has entries) of {states}",
        )
    return result


def check_revert(history: History) -> Result:
    """Every holder has applied the operator's order, also behind a partition and after a kill."""
    result, records = Result(), history.get_records("revert")
    order_rounds = [
        record["reply"].get("encoders", {}).get(record["sensor"], {}).get("applied_order_round", 0)
        for record in records
    ]
    for record, order_round in zip(records, order_rounds, strict=True):
        message = f"{history.format_location(record)}: applied_order_round is {order_round}, among {order_rounds}"
        result.add_observation(0 < order_round == max(order_rounds), message)
    return result


def check_command(history: History) -> Result:
    """The operator's commands have their documented exit statuses."""
    result = Result()
    for record in history.get_records("command"):
        result.add_observation(
            record["exit_status"] == record["expected_status"],
            f"{history.format_location(record)}: {record['arguments']} exited with {record['exit_status']}: "
            f"{record['output']}",
        )
    return result
