"""The checks of audit/promises.md. Each is a pure function of a history."""

from collections.abc import Callable

from audit.checks import (
    answers,
    availability,
    changes,
    durability,
    exchanges,
    feedback,
    manifests,
    network,
    refusals,
    regression,
    restarts,
)
from audit.checks.result import Result
from audit.history import History

Check = Callable[[History], Result]

CLIENT_CHECKS: dict[str, Check] = {
    "rollback": durability.check_rollback,
    "resumed_round": durability.check_resumed_round,
    "lost_sample": durability.check_lost_sample,
    "sample_count": durability.check_sample_count,
    "availability": availability.check_availability,
    "progress": availability.check_progress,
    "answer_format": answers.check_answer_format,
    "answer_consistency": answers.check_answer_consistency,
    "reconvergence": network.check_reconvergence,
}
# These need the proxies, the labels or the processes of `python -m audit run`.
FLEET_CHECKS: dict[str, Check] = {
    "peer_list": durability.check_peer_list,
    "sample_correction": durability.check_sample_correction,
    "revocation": durability.check_revocation,
    "exit_status": availability.check_exit_status,
    "answer_accuracy": answers.check_answer_accuracy,
    "group_regression": regression.check_group_regression,
    "node_regression": regression.check_node_regression,
    "catch_up_flag": answers.check_catch_up_flag,
    "export": answers.check_export,
    "disagreement": network.check_disagreement,
    "budget": network.check_budget,
    "boot_silence": network.check_boot_silence,
    "datagram_size": network.check_datagram_size,
    "privacy": network.check_privacy,
    "bad_datagram": refusals.check_bad_datagram,
    "bad_request": refusals.check_bad_request,
    "bad_start": refusals.check_bad_start,
    "http_status": exchanges.check_http_status,
    "http_equivalence": exchanges.check_http_equivalence,
    "wrong_clock": restarts.check_wrong_clock,
    "sensor_change": restarts.check_sensor_change,
    "full_disk_start": restarts.check_full_disk_start,
    "encoder_versions": refusals.check_encoder_versions,
}
# `python -m audit changes` has these, and the fleet's checks that need no probe of `run` and no unbroken log.
CHANGE_CHECKS: dict[str, Check] = {"pin": changes.check_pin, "promotion": changes.check_promotion}
OPERATION_CHECKS: dict[str, Check] = {
    "lost_feedback": feedback.check_lost_feedback,
    "deleted_feedback": feedback.check_deleted_feedback,
    "feedback_retry": feedback.check_feedback_retry,
    "feedback_status": feedback.check_feedback_status,
    "manifest_spread": manifests.check_manifest_spread,
    "manifest_order": manifests.check_manifest_order,
    "cut_off_trial": manifests.check_cut_off_trial,
    "withdrawn_encoder": manifests.check_withdrawn_encoder,
    "weights_file": manifests.check_weights_file,
    "revert": manifests.check_revert,
    "command": manifests.check_command,
}
_ROLLOUT_CHECK_NAMES = ("exit_status", "group_regression", "node_regression", "budget")
_SHARED_CHECK_NAMES = ("sample_correction", "revocation", *_ROLLOUT_CHECK_NAMES)
_OPERATION_CHECK_NAMES = (
    "revocation",
    "answer_accuracy",
    "bad_request",
    "datagram_size",
    "privacy",
    *_ROLLOUT_CHECK_NAMES,
)
CHECKS_BY_MODE = {
    "attach": CLIENT_CHECKS,
    "run": CLIENT_CHECKS | FLEET_CHECKS,
    "changes": CLIENT_CHECKS | CHANGE_CHECKS | {name: FLEET_CHECKS[name] for name in _SHARED_CHECK_NAMES},
    "operate": CLIENT_CHECKS | OPERATION_CHECKS | {name: FLEET_CHECKS[name] for name in _OPERATION_CHECK_NAMES},
    "rollout": CLIENT_CHECKS | {name: FLEET_CHECKS[name] for name in _ROLLOUT_CHECK_NAMES},
}
# Links between machines have no proxy.
CHECKS_BY_MODE["shard"] = {name: check for name, check in CHECKS_BY_MODE["changes"].items() if name != "budget"}


def run_checks(history: History) -> dict[str, Result]:
    return {name: check(history) for name, check in CHECKS_BY_MODE[history.fleet["mode"]].items()}
