"""A request's answer or error does not depend on its framing, on its connection's other requests or on the load."""

import numpy as np

from audit.checks.answers import SIGNATURE_TOLERANCE
from audit.checks.result import Result
from audit.history import History, Record

OVERLOAD_STATUS = 429


def check_http_status(history: History) -> Result:
    """Each request gets its documented status. Only a burst may get 429 instead."""
    result, overload_count = Result(), 0
    for record in history.get_records("http_exchange"):
        for response in record["responses"]:
            is_overloaded = record["allows_overload"] and response["status"] == OVERLOAD_STATUS
            overload_count += is_overloaded
            result.add_observation(
                response["status"] == response["expected_status"] or is_overloaded,
                f"{history.format_location(record)}: {response['name']} got {response['status']} "
                f"{str(response['reply'])[:200]}, expected {response['expected_status']}",
            )
    result.notes.append(f"{overload_count} requests got {OVERLOAD_STATUS}")
    return result


def _are_replies_equal(first: Record, second: Record) -> bool:
    """Compare all fields but `encoders_in_sync`, which may change within a version."""

    def get_exact_fields(reply: Record) -> Record:
        return reply | {"signatures": None, "parameters": reply.get("parameters", {}) | {"encoders_in_sync": None}}

    return get_exact_fields(first) == get_exact_fields(second) and np.allclose(
        first.get("signatures", []), second.get("signatures", []), rtol=0, atol=SIGNATURE_TOLERANCE
    )


def check_http_equivalence(history: History) -> Result:
    """One request gets one error message, or one reply per `model_version`, however it is sent."""
    result = Result()
    for record in history.get_records("http_exchange"):
        references: dict[tuple[object, ...], Record] = {}
        for response in record["responses"]:
            key = (response["request"], response["status"], response["reply"].get("model_version"))
            reference = references.setdefault(key, response)
            if reference is not response and response["status"] not in (None, OVERLOAD_STATUS):
                result.add_observation(
                    _are_replies_equal(reference["reply"], response["reply"]),
                    f"{history.format_location(record)}: {response['name']} got {response['reply']}, "
                    f"but {reference['name']} got {reference['reply']}",
                )
    return result
