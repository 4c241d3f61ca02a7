"""HTTP/1.1 on a plain socket, for the framings that `tritonclient` and `http.client` do not produce."""

import contextlib
import gzip
import http.client
import json
import re
import socket
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import BinaryIO

import numpy as np

from audit.clients import REQUEST_TIMEOUT_SECONDS
from audit.history import Record
from audit.samples import Arrays, compute_signatures

JSON_LENGTH_HEADER = "Inference-Header-Content-Length"
CHUNK_BYTES = 97
SEGMENT_INTERVAL_SECONDS = 0.002


@dataclass(frozen=True)
class Request:
    path: str
    body: bytes
    headers: dict[str, str] = field(default_factory=dict)
    version: str = "1.1"

    def add_headers(self, headers: dict[str, str]) -> "Request":
        return replace(self, headers=self.headers | headers)

    def encode_head(self, framing_line: str) -> bytes:
        lines = [f"POST {self.path} HTTP/{self.version}", "Host: node", framing_line]
        return "\r\n".join([*lines, *(f"{name}: {value}" for name, value in self.headers.items()), "", ""]).encode()

    def encode_plain(self) -> bytes:
        return self.encode_head(f"Content-Length: {len(self.body)}") + self.body

    def encode_chunked(self) -> bytes:
        chunks = [*_split_bytes(self.body, CHUNK_BYTES), b""]
        return self.encode_head("Transfer-Encoding: chunked") + b"".join(b"%x\r\n%b\r\n" % (len(c), c) for c in chunks)

    def encode_compressed(self, encoding: str) -> bytes:
        body = {"gzip": gzip.compress, "deflate": zlib.compress}[encoding](self.body)
        return replace(self, body=body).add_headers({"Content-Encoding": encoding}).encode_plain()


def _split_bytes(data: bytes, size: int) -> list[bytes]:
    return [data[offset : offset + size] for offset in range(0, len(data), size)]


def _split_into_segments(data: bytes) -> list[bytes]:
    """Split within the request line, within the empty line after the headers, and before the last byte."""
    offset = data.index(b"\r\n\r\n") + 3
    return [data[:3], data[3:offset], data[offset:-1], data[-1:]]


def _lower_header_names(data: bytes) -> bytes:
    head, separator, body = data.partition(b"\r\n\r\n")
    return re.sub(rb"\r\n[^:]+:", lambda match: match[0].lower(), head) + separator + body


# Each returns the TCP segments of one request. The first is the reference for the others.
FRAMINGS: dict[str, Callable[[Request], list[bytes]]] = {
    "plain": lambda request: [request.encode_plain()],
    "segmented": lambda request: _split_into_segments(request.encode_plain()),
    "chunked": lambda request: [request.encode_chunked()],
    "gzip": lambda request: [request.encode_compressed("gzip")],
    "deflate": lambda request: [request.encode_compressed("deflate")],
    "lower case": lambda request: [_lower_header_names(request.encode_plain())],
    "expect": lambda request: [request.add_headers({"Expect": "100-continue"}).encode_plain()],
    "close": lambda request: [request.add_headers({"Connection": "close"}).encode_plain()],
    "HTTP/1.0": lambda request: [replace(request, version="1.0").encode_plain()],
}


def create_inference_request(task: str, inputs: Arrays, is_binary: bool, **fields: object) -> Request:
    """Return a request for `inputs` in their own data types. `fields` go to the top level of its JSON."""
    tensors = [
        {"name": name, "shape": list(array.shape), "datatype": f"FP{8 * array.itemsize}"}
        | ({"parameters": {"binary_data_size": array.nbytes}} if is_binary else {"data": array.ravel().tolist()})
        for name, array in inputs.items()
    ]
    header = json.dumps({"inputs": tensors, "parameters": {"binary_data_output": is_binary}, **fields}).encode()
    path = f"/v2/models/{task}/infer"
    if not is_binary:
        return Request(path, header)
    body = header + b"".join(array.tobytes() for array in inputs.values())
    return Request(path, body, {JSON_LENGTH_HEADER: str(len(header))})


def open_connection(address: str) -> socket.socket:
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), REQUEST_TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def send_segments(address: str, segments: list[bytes], response_count: int = 1) -> list[Record]:
    """Send `segments` on a new connection, and return `response_count` responses."""
    with open_connection(address) as connection:
        with contextlib.suppress(ConnectionError):  # The node may answer and close before the last segment.
            for segment in segments:
                connection.sendall(segment)
                time.sleep(SEGMENT_INTERVAL_SECONDS)
        return read_responses(connection, response_count)


def read_responses(connection: socket.socket, response_count: int) -> list[Record]:
    """Return a `status` and a `reply` for each response. The status is None if none arrives or it is malformed."""
    responses: list[Record] = []
    with connection.makefile("rb") as stream:
        try:
            while len(responses) < response_count:
                status, headers = int(stream.readline().split()[1]), http.client.parse_headers(stream)
                if status != http.client.CONTINUE:
                    responses.append({"status": status, "reply": _read_reply(stream, status, headers)})
        except (OSError, ValueError, LookupError) as error:
            responses += [{"status": None, "reply": {"error": repr(error)}}] * (response_count - len(responses))
    return responses


def _read_reply(stream: BinaryIO, status: int, headers: http.client.HTTPMessage) -> Record:
    body = stream.read(int(headers.get("Content-Length", -1)))
    if status != http.client.OK:
        return json.loads(body) if headers.get_content_type() == "application/json" else {"text": body.decode()}
    json_length = int(headers.get(JSON_LENGTH_HEADER, len(body)))
    reply = json.loads(body[:json_length])
    output = reply["outputs"][0]
    values = np.array(output.pop("data")) if "data" in output else np.frombuffer(body[json_length:], np.float32)
    return reply | {"signatures": compute_signatures(values.reshape(output["shape"]))}
