"""An open-loop client of `advise_beams` and its feedback."""

import asyncio
import gc
import secrets
import time
from collections import Counter, deque
from dataclasses import dataclass, field
from functools import partial

import msgspec
import numpy as np

from sheafmesh.runtime.client import encode_inference_request

OUTPUT_NAMES = ("scores", "beam_set", "is_out_of_distribution", "sweep_beams")
SWEEP_SIZE, FULL_SWEEP_INTERVAL = 8, 10
ADVICE_CONNECTION_COUNT = 64
MAX_BACKLOG_SECONDS = 1.0  # A request that has waited this long for a connection is dropped.
DRAIN_TIMEOUT_SECONDS = 15.0
MAX_TIMED_RATE_HZ = 1000  # Above it, the client needs a core of its own.
ID_PLACEHOLDER = "x" * 16


@dataclass
class RouteRecord:
    """The outcomes of one route. A latency counts from when the request was due, and only for a status of 200."""

    statuses: Counter = field(default_factory=Counter)
    latencies_seconds: list = field(default_factory=list)
    answer_times: list = field(default_factory=list)

    def compute_latency_ms(self, quantile):
        """Any other outcome counts as an infinite latency."""
        failures = [np.inf] * (self.statuses.total() - self.statuses[200])
        return 1000 * float(np.quantile([*self.latencies_seconds, *failures], quantile, method="higher"))


class _Connection(asyncio.Protocol):
    def __init__(self, pool):
        self._pool, self._buffer, self.request = pool, b"", None

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self._buffer += data
        head, separator, body = self._buffer.partition(b"\r\n\r\n")
        if separator and len(body) >= int(head.partition(b"\nContent-Length: ")[2].partition(b"\r")[0]):
            self._buffer = b""
            self._pool.finish_request(self, int(head[9:12]), body)

    def connection_lost(self, error):
        self._pool.remove_connection(self)


class ConnectionPool:
    """Sends each request on an idle connection, and keeps `size` connections open."""

    def __init__(self, address, size):
        self.record, self._address, self._size = RouteRecord(), address, size
        self._connections, self._idle_connections, self._queue = set(), [], deque()

    @property
    def is_busy(self):
        return len(self._idle_connections) < len(self._connections)

    async def open_connections(self):
        try:
            while len(self._connections) < self._size:
                create_connection = asyncio.get_running_loop().create_connection
                _, connection = await create_connection(partial(_Connection, self), *self._address)
                self._connections.add(connection)
                self._idle_connections.append(connection)
        except OSError:  # The node is restarting.
            pass

    def close_connections(self):
        self.record.statuses["dropped"] += len(self._queue)
        for connection in list(self._connections):
            connection.transport.abort()

    def submit_request(self, due_time, data, on_answer):
        self._queue.append((due_time, data, on_answer))
        self._send_queued_requests()

    def finish_request(self, connection, status, body):
        (due_time, _, on_answer), connection.request = connection.request, None
        self._idle_connections.append(connection)
        self.record.statuses[status] += 1
        if status == 200:
            self.record.answer_times.append(now := time.monotonic())
            self.record.latencies_seconds.append(now - due_time)
            on_answer(body)
        self._send_queued_requests()

    def remove_connection(self, connection):
        self._connections.discard(connection)
        if connection.request:
            self.record.statuses["reset"] += 1
        elif connection in self._idle_connections:
            self._idle_connections.remove(connection)

    def _send_queued_requests(self):
        while self._queue and self._queue[0][0] < time.monotonic() - MAX_BACKLOG_SECONDS:
            self._queue.popleft()
            self.record.statuses["dropped"] += 1
        while self._queue and self._idle_connections:
            connection = self._idle_connections.pop()
            connection.request = self._queue.popleft()
            connection.transport.write(connection.request[1])


class RadioLoad:
    """Asks for advice on the rows of `samples` in turn. `stored_rows` has the row of each acknowledged sample id.

    Feedback has the powers of the advised sweep, and the labels of `other_tasks`.
    """

    def __init__(self, http_address, samples, feedback_connection_count, other_tasks=()):
        host, _, port = http_address.partition(":")
        self.advice = ConnectionPool((host, int(port)), ADVICE_CONNECTION_COUNT)
        self.feedback = ConnectionPool((host, int(port)), feedback_connection_count)
        self.stored_rows, self._samples, self._sends_feedback = {}, samples, feedback_connection_count > 0
        self._other_tasks = other_tasks
        self._decibels = np.round(10 * np.log10(samples.labels["beam"].clip(min=1e-4), dtype=float) - 60, 2)
        first_row = samples.select_rows(slice(1)).inputs
        body, headers = encode_inference_request(first_row, ID_PLACEHOLDER, OUTPUT_NAMES)
        reading_bytes = sum(readings.nbytes for readings in first_row.values())
        request = _encode_request("/v2/models/beam/infer", body, headers)[:-reading_bytes]
        self._request_parts, self._id_prefix = request.split(ID_PLACEHOLDER.encode()), secrets.token_hex(4)

    async def send_requests(self, rate_hz, duration_seconds):
        gc.collect()
        gc.freeze()  # A collection of the client's older objects would count as the node's latency.
        pools = self.advice, self.feedback
        await asyncio.gather(*(pool.open_connections() for pool in pools))
        start_time, request_count = time.monotonic(), 0
        while (now := time.monotonic()) < start_time + duration_seconds:
            while (due_time := start_time + request_count / rate_hz) <= now:
                self._request_advice(request_count, due_time)
                request_count += 1
            for pool in pools:
                await pool.open_connections()
            # A timer has a resolution of 1 ms, which would count as the node's latency.
            await asyncio.sleep(0 if rate_hz > MAX_TIMED_RATE_HZ else max(due_time - time.monotonic(), 0.001))
        while any(pool.is_busy for pool in pools) and time.monotonic() < now + DRAIN_TIMEOUT_SECONDS:
            await asyncio.sleep(0.01)
        for pool in pools:
            pool.close_connections()
        await asyncio.sleep(0)

    def _request_advice(self, number, due_time):
        row, request_id = number % len(self._samples), f"{self._id_prefix}{number:08}"
        readings = (values[row].tobytes() for values in self._samples.inputs.values())
        data = b"".join([request_id.encode().join(self._request_parts), *readings])
        self.advice.submit_request(due_time, data, partial(self._send_feedback, row, request_id))

    def _send_feedback(self, row, request_id, advice_body):
        if not self._sends_feedback:
            return
        powers = self._decibels[row].tolist()
        sweep = np.frombuffer(advice_body[-4 * SWEEP_SIZE :], "<i4").tolist()
        beams = sweep if row % FULL_SWEEP_INTERVAL else range(len(powers))
        labels = {task: self._samples.labels[task][row : row + 1].tolist() for task in self._other_tasks}
        labels["beam"] = [{beam: powers[beam] for beam in beams}]
        body = msgspec.json.encode({"id": request_id, "labels": labels})
        data = _encode_request("/v1/feedback", body, {})
        self.feedback.submit_request(time.monotonic(), data, partial(self._record_sample, row))

    def _record_sample(self, row, feedback_body):
        (sample_id,) = msgspec.json.decode(feedback_body)["sample_ids"]
        self.stored_rows[sample_id] = row


def _encode_request(path, body, headers):
    fields = {"Host": "localhost", "Content-Length": len(body), **headers}
    lines = [f"POST {path} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items()), "", ""]
    return "\r\n".join(lines).encode() + body
