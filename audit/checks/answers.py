"""Predictions are well-formed, a function of the reported round, accurate, and equal to the exported model's."""

import math

import numpy as np

from audit.checks.result import Result
from audit.history import History
from audit.samples import BLOCKAGE_HORIZON_COUNT, QUERY_ROW_COUNT

SIGNATURE_TOLERANCE = 1e-3  # Rounding in float32, summed over a row. One round of training changes far more.
BEAM_TOLERANCE = 2
MIN_ACCURACY = 0.5  # A head that does not match its encoders scores about 0.15.


def check_answer_format(history: History) -> Result:
    """An answer has one finite row per request row, and probabilities lie in [0, 1]."""
    result = Result()
    for record in history.get_replies("predict"):
        reply, is_beam = record["reply"], record["task"] == "beam"
        width = history.nodes[record["node"]]["beam_count"] if is_beam else BLOCKAGE_HORIZON_COUNT
        low, high = reply["range"]
        result.add_observation(
            reply["shape"] == [len(record["rows"]), width]
            and (math.isfinite(low + high) if is_beam else 0 <= low <= high <= 1),
            f"{history.format_location(record)}: {record['task']} of shape {reply['shape']} in [{low}, {high}]",
        )
    return result


def check_answer_consistency(history: History) -> Result:
    """One `model_version` gives one answer per row: in any batch, and whether a sensor is omitted or NaN."""
    result, first_signatures = Result(), {}
    for record in history.get_replies("predict"):
        reply = record["reply"]
        model_key = (record["node"], record["task"], reply["round"], frozenset(record["sensors"]))
        for row_index, signature in zip(record["rows"], reply["signatures"], strict=False):
            if (expected := first_signatures.get((model_key, row_index))) is None:
                first_signatures[model_key, row_index] = signature
            else:
                result.add_observation(
                    abs(signature - expected) <= SIGNATURE_TOLERANCE,
                    f"{history.format_location(record)}: version {reply['round']} gave signatures {expected:.4f} and "
                    f"{signature:.4f} for {record['task']} row {row_index} of {record['sensors']}",
                )
    return result


def check_answer_accuracy(history: History) -> Result:
    """No fault makes a node pick wrong beams for the full set of query rows."""
    result, accuracies = Result(), []
    for record in history.get_replies("predict"):
        if record["task"] == "beam" and len(record["rows"]) == QUERY_ROW_COUNT:
            errors = np.subtract(record["reply"]["picks"], history.nodes[record["node"]]["beam_labels"])
            accuracies.append(np.mean(np.abs(errors) <= BEAM_TOLERANCE))
            result.add_observation(
                accuracies[-1] >= MIN_ACCURACY, f"{history.format_location(record)}: accuracy {accuracies[-1]:.2f}"
            )
    if accuracies:
        result.notes.append(f"accuracy: lowest {min(accuracies):.2f}, median {np.median(accuracies):.2f}")
    return result


def check_catch_up_first(history: History) -> Result:
    """A connected node that starts on an old or empty disk catches up before it answers."""
    result = Result()
    for node_id in history.nodes:
        for event in history.get_events(node_id, "wipe", "restore"):
            replies = [reply for reply in history.get_replies("predict", node_id) if reply["time"] > event["time"]]
            synced_replies = (reply for reply in replies if reply["reply"]["encoders_in_sync"])
            sync_time = next((reply["time"] for reply in synced_replies), math.inf)
            early_rounds = [reply["reply"]["round"] for reply in replies if reply["time"] < sync_time]
            result.add_observation(
                not early_rounds,
                f"{history.format_location(event)}: after the {event['action']}, {len(early_rounds)} answers from "
                f"rounds {sorted(set(early_rounds))} had encoders_in_sync false",
            )
    return result


def check_export(history: History) -> Result:
    """An exported model predicts what the node answered with the same round."""
    result = Result()
    for export in history.get_records("export"):
        node = history.nodes[export["node"]]
        for record in history.get_replies("predict", export["node"]):
            if record["reply"]["round"] == export["round"] and set(record["sensors"]) == set(node["sensors"]):
                expected = np.take(export["signatures"][record["task"]], record["rows"])
                error = np.abs(expected - record["reply"]["signatures"]).max()
                result.add_observation(
                    error <= SIGNATURE_TOLERANCE,
                    f"{history.format_location(record)}: {record['task']} differs from the export by {error:.4f}",
                )
    return result
