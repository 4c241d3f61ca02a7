"""Prediction requests in every framing, pipelined, malformed, unauthorised and in a burst above the overload limits.

Each `http_exchange` record holds a list of `responses`. Those with the same `request` answer the same request.
"""

import contextlib
from dataclasses import dataclass, replace

import numpy as np

from audit.clients import OUTPUT_NAMES, Target
from audit.history import Record, Recorder
from audit.raw_http import (
    FRAMINGS,
    JSON_LENGTH_HEADER,
    Request,
    create_inference_request,
    open_connection,
    read_responses,
    send_segments,
)
from audit.samples import QUERY_ROW_COUNT

BURST_CONNECTION_COUNT = 400


@dataclass(frozen=True)
class Case:
    name: str
    request: Request
    expected_status: int


def create_cases(target: Target) -> list[Case]:
    """Return valid and invalid prediction requests, with JSON and with binary tensors."""
    source, cases = target.source, []
    queries, task = source.create_queries(), source.tasks[0]
    sensor = min(source.input_shapes, key=lambda name: np.prod(source.input_shapes[name]))
    row, all_sensors = queries[sensor][:1], {name: queries[name][1:3] for name in source.input_shapes}
    variants = [
        ("one row", task, {sensor: row}, {}, 200),
        ("all sensors", task, all_sensors, {}, 200),
        ("last task", source.tasks[-1], all_sensors, {}, 200),
        ("all rows", task, {sensor: queries[sensor]}, {}, 200),
        ("FP16", task, {sensor: row.astype(np.float16)}, {}, 200),
        ("FP64", task, {sensor: row.astype(np.float64)}, {}, 200),
        ("NaN", task, {sensor: row * np.nan}, {}, 200),
        ("request id", task, {sensor: row}, {"id": 'a"b\r\n'}, 200),
        ("named output", task, {sensor: row}, {"outputs": [{"name": OUTPUT_NAMES[task]}]}, 200),
        ("unknown output", task, {sensor: row}, {"outputs": [{"name": "logits"}]}, 400),
        ("unknown model", "weather", {sensor: row}, {}, 404),
        ("unknown sensor", task, {"sonar": row}, {}, 400),
        ("no input", task, {}, {}, 400),
        ("wrong shape", task, {sensor: row[..., 1:]}, {}, 400),
        ("infinite reading", task, {sensor: row * np.inf}, {}, 400),
        ("unequal row counts", task, all_sensors | {sensor: row}, {}, 400),
        ("4,097 rows", task, {sensor: np.zeros_like(row).repeat(4097, axis=0)}, {}, 413),
    ]
    for encoding in ("JSON", "binary"):
        for name, model, inputs, fields, status in variants:
            request = create_inference_request(model, inputs, encoding == "binary", **fields)
            cases.append(Case(f"{encoding}, {name}", request, status))
    binary = create_inference_request(task, {sensor: row}, is_binary=True)
    return [
        *cases,
        Case("empty body", Request(binary.path, b""), 400),
        Case("truncated JSON", Request(binary.path, b'{"inputs": ['), 400),
        Case("truncated tensor", replace(binary, body=binary.body[:-1]), 400),
        Case("bytes after the tensor", replace(binary, body=binary.body + bytes(4)), 400),
        *(
            Case(f"JSON length {length}", binary.add_headers({JSON_LENGTH_HEADER: length}), 400)
            for length in ("-1", "ten", "5", "99999")
        ),
    ]


def create_malformed_messages(request: Request) -> dict[str, bytes]:
    """Return messages that RFC 9112 requires a server to reject."""
    length_line = f"Content-Length: {len(request.body)}"
    framing_lines = {
        "negative length": "Content-Length: -1",
        "signed length": length_line.replace(": ", ": +"),
        "two lengths": f"{length_line}\r\nContent-Length: 5",
        "space before the colon": length_line.replace(":", " :"),
        "header without a colon": f"{length_line}\r\nAccept",
        "length and chunked": f"{length_line}\r\nTransfer-Encoding: chunked",
        "no chunk size": "Transfer-Encoding: chunked",
    }
    messages = {name: request.encode_head(line) + request.body + b"\r\n" for name, line in framing_lines.items()}
    return messages | {"no request line": b"\x16\x03\x01 \r\n\r\n"}


class HttpProbe:
    def __init__(self, recorder: Recorder, target: Target, token: str | None = None) -> None:
        self._recorder, self._target = recorder, target
        self._headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self._cases = [replace(case, request=case.request.add_headers(self._headers)) for case in create_cases(target)]

    def send_all_framings(self) -> None:
        for case in self._cases:
            responses = [self._send_segments(encode_request(case.request))[0] for encode_request in FRAMINGS.values()]
            names = [f"{case.name}, {framing}" for framing in FRAMINGS]
            self._record_exchange(names, [case] * len(FRAMINGS), responses)

    def send_pipelines(self) -> None:
        """Send many requests in one segment. Each also goes on its own connection, which exposes a reordering."""
        cases = [case for case in self._cases if case.expected_status != 413]
        for chunked_index in (len(cases), 3, 0):
            messages = [
                case.request.encode_chunked() if index == chunked_index else case.request.encode_plain()
                for index, case in enumerate(cases)
            ]
            responses = self._send_segments([b"".join(messages)], len(cases))
            responses += [self._send_segments([message])[0] for message in messages]
            names = [f"{case.name}, {mode}" for mode in ("pipelined", "alone") for case in cases]
            self._record_exchange(names, cases * 2, responses)

    def send_malformed_messages(self) -> None:
        """Send each malformed message first on a connection, and again after a valid request."""
        valid_case = self._cases[0]
        for name, message in create_malformed_messages(valid_case.request).items():
            case = Case(name, valid_case.request, 400)
            self._record_exchange([name], [case], self._send_segments([message]))
            self._send_after_valid_request(case, message)

    def send_bad_tokens(self) -> None:
        """An earlier request with the token must not authorise its connection."""
        request = self._cases[0].request
        for name, headers in {"no token": {}, "wrong token": {"Authorization": "Bearer wrong"}}.items():
            case = Case(name, replace(request, headers=headers), 401)
            responses = [self._send_segments(encode_request(case.request))[0] for encode_request in FRAMINGS.values()]
            self._record_exchange([f"{name}, {framing}" for framing in FRAMINGS], [case] * len(FRAMINGS), responses)
            self._send_after_valid_request(case, case.request.encode_plain())

    def send_burst(self) -> None:
        """Complete a request on many connections at once. Each gets its own answer or 429, and the node recovers."""
        source = self._target.source
        sensor = next(iter(source.input_shapes))
        readings = source.create_queries()[sensor]
        cases = []
        for index in range(BURST_CONNECTION_COUNT):
            row_count = QUERY_ROW_COUNT if index % 4 == 0 else 1 + index % 16
            request = create_inference_request(source.tasks[0], {sensor: readings[:row_count]}, is_binary=True)
            cases.append(Case(f"burst, {row_count} rows", request.add_headers(self._headers), 200))
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(open_connection(self._target.http_address)) for _ in cases]
            for part in (slice(None, -1), slice(-1, None)):
                for connection, case in zip(connections, cases, strict=True):
                    connection.sendall(case.request.encode_plain()[part])
            responses = [read_responses(connection, 1)[0] for connection in connections]
        self._record_exchange([case.name for case in cases], cases, responses, allows_overload=True)
        self._record_exchange(["after the burst"], cases[:1], self._send_segments([cases[0].request.encode_plain()]))

    def _send_after_valid_request(self, case: Case, message: bytes) -> None:
        responses = []
        with open_connection(self._target.http_address) as connection:
            for data in (self._cases[0].request.encode_plain(), message):
                connection.sendall(data)
                responses += read_responses(connection, 1)
        self._record_exchange([f"before {case.name}", f"{case.name}, second"], [self._cases[0], case], responses)

    def _send_segments(self, segments: list[bytes], response_count: int = 1) -> list[Record]:
        return send_segments(self._target.http_address, segments, response_count)

    def _record_exchange(
        self, names: list[str], cases: list[Case], responses: list[Record], allows_overload: bool = False
    ) -> None:
        responses = [
            {"name": name, "request": case.name, "expected_status": case.expected_status, **response}
            for name, case, response in zip(names, cases, responses, strict=True)
        ]
        self._recorder.write_record(
            "http_exchange", node=self._target.node_id, responses=responses, allows_overload=allows_overload
        )
