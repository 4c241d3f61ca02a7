"""Scores each node's answers on its own fixed test set, once per round, for the checks of promise 5."""

import http.client
import time

import numpy as np
import tritonclient.http as triton
from tritonclient.utils import InferenceServerException

from audit.history import Record
from audit.samples import OUTPUT_NAMES, Arrays, SampleSource

REQUEST_TIMEOUT_SECONDS = 5.0
SCORED_HORIZON_INDEX = 4  # 0.5 s, by docs/reference/tasks.md.


def compute_score(task: str, outputs: np.ndarray, labels: np.ndarray) -> float:
    """Return, in points, the score of docs/reference/tasks.md: top-1 for beams without powers, or the blocked F1."""
    if task == "beam":
        return float(100 * np.mean(outputs.argmax(axis=1) == labels))
    is_predicted, is_blocked = outputs[:, SCORED_HORIZON_INDEX] >= 0.5, labels[:, SCORED_HORIZON_INDEX] == 1
    return float(200 * np.sum(is_predicted & is_blocked) / (is_predicted.sum() + is_blocked.sum()))


def request_scores(http_address: str, source: SampleSource, test_set: Arrays) -> Record:
    """Predict `test_set` for each task of the node, and return the fields of the operation's record."""
    inputs = [
        triton.InferInput(sensor, list(test_set[sensor].shape), "FP32").set_data_from_numpy(test_set[sensor])
        for sensor in source.input_shapes
    ]
    start_time, status, reply = time.time(), 200, {"scores": {}}
    timeouts = {"connection_timeout": REQUEST_TIMEOUT_SECONDS, "network_timeout": REQUEST_TIMEOUT_SECONDS}
    with triton.InferenceServerClient(http_address, **timeouts) as client:
        try:
            for task in source.tasks:
                result = client.infer(task, inputs)
                reply["scores"][task] = compute_score(task, result.as_numpy(OUTPUT_NAMES[task]), test_set[task])
                reply["round"] = int(result.get_response()["model_version"])
        except InferenceServerException as error:
            status, reply = int(error.status() or 0) or None, {"error": error.message()}
        except (OSError, http.client.HTTPException) as error:
            status, reply = None, {"error": repr(error)}
    return {"node": source.node_id, "time": start_time, "end_time": time.time(), "status": status, "reply": reply}
