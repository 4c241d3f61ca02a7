"""A radio for each node: it requests predictions with ids, labels them, and reads back what the node has stored."""

import http.client
import io
import json
import random
import threading
import time
import zlib

import numpy as np

from audit.clients import REQUEST_TIMEOUT_SECONDS, RETRY_INTERVAL_SECONDS, Target, send_request
from audit.history import Record, Recorder
from audit.samples import Arrays, encode_archive

FEEDBACK_PER_ROUND = 1.5
LISTING_INTERVAL_ROUNDS = 15
REPETITION_PROBABILITY, DELETION_PROBABILITY = 0.1, 0.01
FINAL_LISTING_TIMEOUT_SECONDS = 30
PAGE_ROW_COUNT = 2000
EXPORT_PATH = f"/v1/samples/export?limit={PAGE_ROW_COUNT}"
_LOAD_LOCK = threading.Lock()  # `np.load` is not thread-safe in Python 3.11.


def compute_row_digest(arrays: Arrays, sensors: list[str], row_index: int, beam_index: int) -> str:
    readings = b"".join(arrays[sensor][row_index].astype(np.float32).tobytes() for sensor in sensors)
    return f"{zlib.crc32(readings):08x}/{beam_index}"


class FeedbackClient:
    """Sends one node's requests in sequence, so that its `feedback`, `deletion` and `listing` records never overlap."""

    def __init__(self, target: Target, recorder: Recorder, round_seconds: float) -> None:
        self._target, self._recorder, self._round_seconds = target, recorder, round_seconds
        self._generator = random.Random(f"{target.source.seed}/{target.node_id}/feedback")
        self._sensors = list(target.source.input_shapes)
        self._acknowledged_rows: dict[str, Arrays] = {}

    def run_until_stopped(self, stop_event: threading.Event) -> None:
        """List the stored feedback after each restart of a process, every LISTING_INTERVAL_ROUNDS, and at the end."""
        frame_index, listed_processes, listing_time = 0, None, 0.0
        while not stop_event.wait(self._generator.expovariate(FEEDBACK_PER_ROUND / self._round_seconds)):
            frame_index += 1
            self._label_frame(frame_index, stop_event)
            processes = self._target.process_generation
            is_listing_due = processes != listed_processes or time.time() > listing_time
            if is_listing_due and self._list_feedback(is_final=False):
                listed_processes, listing_time = processes, time.time() + LISTING_INTERVAL_ROUNDS * self._round_seconds
        deadline = time.time() + FINAL_LISTING_TIMEOUT_SECONDS
        while not self._list_feedback(is_final=True) and time.time() < deadline:
            time.sleep(RETRY_INTERVAL_SECONDS)

    def _label_frame(self, frame_index: int, stop_event: threading.Event) -> None:
        rows, request_id = self._target.source.create_batch(-1 - frame_index), f"frame-{frame_index}"
        inputs = [
            {"name": name, "shape": rows[name].shape, "datatype": "FP32", "data": rows[name].ravel().tolist()}
            for name in self._sensors
        ]
        prediction = self._send_json(
            "POST", "/v2/models/" + self._target.source.tasks[0] + "/infer", id=request_id, inputs=inputs
        )
        if prediction["status"] not in (200, 503):
            return
        labels = {task: rows[task].tolist() for task in self._target.source.tasks}
        beams = labels.get("beam", [-1] * len(rows["id"]))
        digests = [compute_row_digest(rows, self._sensors, index, beam) for index, beam in enumerate(beams)]

        def send_feedback() -> Record:
            while True:
                operation = self._send_json("POST", "/v1/feedback", id=request_id, labels=labels)
                self._recorder.write_record(
                    "feedback", request_id=request_id, request_time=prediction["time"], digests=digests, **operation
                )
                if operation["status"] not in (None, 503, 507) or stop_event.wait(RETRY_INTERVAL_SECONDS):
                    return operation

        time.sleep(self._generator.random() * 0.2 * self._round_seconds)
        if (operation := send_feedback())["status"] != 200:
            return
        for index, sample_id in enumerate(operation["reply"]["sample_ids"]):
            self._acknowledged_rows[sample_id] = {name: values[index] for name, values in rows.items()}
        if (draw := self._generator.random()) < DELETION_PROBABILITY:
            sample_ids = operation["reply"]["sample_ids"][:1]
            del self._acknowledged_rows[sample_ids[0]]
            deletion = self._send_json("DELETE", "/v1/samples", id=sample_ids)
            self._recorder.write_record("deletion", sample_ids=sample_ids, **deletion)
        if draw < REPETITION_PROBABILITY:
            send_feedback()

    def _send_json(self, method: str, path: str, **fields: object) -> Record:
        return send_request(self._target, method, path, json.dumps(fields).encode())

    def _list_feedback(self, is_final: bool) -> bool:
        """Record the digest of each exported sample that came from feedback. Return whether the node answered."""
        start_time = time.time()
        connection = http.client.HTTPConnection(self._target.http_address, timeout=REQUEST_TIMEOUT_SECONDS)
        digests, path = {}, EXPORT_PATH
        try:
            while True:
                connection.request("GET", path)
                if (response := connection.getresponse()).status != 200:
                    return False
                content = io.BytesIO(response.read())
                with _LOAD_LOCK:
                    arrays = dict(np.load(content))
                digests |= self._compute_digests(arrays)
                if len(arrays["id"]) < PAGE_ROW_COUNT:
                    break
                path = f"{EXPORT_PATH}&after={response.getheader('Sheafmesh-Last-Sequence')}"
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()
        times = {"time": start_time, "end_time": time.time()}
        self._recorder.write_record("listing", node=self._target.node_id, digests=digests, is_final=is_final, **times)
        return self._supply_rows([sample_id for sample_id in self._acknowledged_rows if sample_id not in digests])

    def _supply_rows(self, sample_ids: list[str]) -> bool:
        """A wiped or restored node needs its samples again. The history already shows that they were missing."""
        if not sample_ids:
            return True
        rows = [self._acknowledged_rows[sample_id] for sample_id in sample_ids]
        batch = {name: np.stack([row[name] for row in rows]) for name in rows[0]} | {"id": np.array(sample_ids)}
        return send_request(self._target, "POST", "/v1/samples", encode_archive(batch))["status"] == 200

    def _compute_digests(self, arrays: Arrays) -> dict[str, str]:
        beams = arrays["beam"].argmax(axis=1) if "beam" in arrays else np.full(len(arrays["id"]), -1)
        return {
            str(sample_id): compute_row_digest(arrays, self._sensors, index, beams[index])
            for index, sample_id in enumerate(arrays["id"])
            if not sample_id.startswith("audit-")
        }
