"""Prediction requests of one row whose bodies differ only in their readings, and in an id of one length.

The first one is decoded and validated in full. For the others, that work is done once for a whole batch, which halves
the server's time in Python (journal/serving-throughput.md). So is the encoding of their responses.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.tensors import ID_PREFIX, Headers, InferenceRequest, are_values_usable
from sheafmesh.runtime.server.publication import LoadedModel
from sheafmesh.storage.types import FloatArray, Readings


def has_row_format(request: InferenceRequest, body: bytes) -> bool:
    """Return whether `request` is one binary FP32 row, whose response is its id, a constant and binary outputs."""
    is_binary = all(request.advice_request.outputs.values()) if request.advice_request else request.is_binary_output
    is_plain = is_binary and not request.class_count and request.row_count == 1 and bool(request.binary_tensors)
    id_match = ID_PREFIX.match(body)
    return is_plain and request.id == (id_match[1].decode() if id_match else None)


class RowFormat:
    """The format of `body`, which was decoded as `request`. It is valid for as long as `model` is served."""

    def __init__(self, config: NodeConfig, model: LoadedModel, request: InferenceRequest, body: bytes) -> None:
        self.config, self.model, self.request = config, model, request
        self.flops = model.description.count_flops(request.inputs)
        self._json_bytes = len(body) - sum(rows.nbytes for rows in request.inputs.values())
        id_match = ID_PREFIX.match(body)
        self._id_span = id_match.span(1) if id_match else (0, 0)
        self._constant_json = body[self._id_span[1] : self._json_bytes]
        self._dtype = np.dtype(
            {
                "names": [sensor for sensor, _, _ in request.binary_tensors],
                "formats": [np.dtype(("<f4", tuple(shape[1:]))) for _, _, shape in request.binary_tensors],
                "offsets": [self._json_bytes + start for _, start, _ in request.binary_tensors],
                "itemsize": len(body),
            }
        )
        self._response_heads: dict[bool, tuple[bytes, Headers]] = {}  # By `is_in_sync`.

    def matches_body(self, body: bytes) -> bool:
        """Return whether a `body` of this format's size has its JSON, and only usable readings."""
        if self._id_span[1] and not ((match := ID_PREFIX.match(body)) and match.span(1) == self._id_span):
            return False
        return body.startswith(self._constant_json, self._id_span[1]) and are_values_usable(body, self._json_bytes)

    def decode_bodies(self, bodies: Sequence[bytes]) -> dict[str, Readings]:
        """Return the readings of matching `bodies`, with one row for each."""
        records = np.frombuffer(b"".join(bodies), self._dtype)
        return {sensor: records[sensor] for sensor in self.request.inputs}

    def decode_row(self, body: bytes) -> tuple[str, dict[str, Readings]]:
        """Return the id and the readings of a matching `body`. They keep no other request in memory."""
        request_id = body[self._id_span[0] : self._id_span[1]].decode()
        return request_id, tensors.view_binary_tensors(self.request, body[self._json_bytes :])

    def encode_responses(
        self, bodies: Sequence[bytes], values: FloatArray, advice_outputs: Mapping[str, NDArray[Any]], is_in_sync: bool
    ) -> tuple[list[bytes], Headers]:
        """Return the answer to each of `bodies` from its row of `values` and of `advice_outputs`, and their headers."""
        arrays = {**advice_outputs, self.request.output_name: self.request.select_output(values)}
        names = self.request.advice_request.outputs if self.request.advice_request else arrays
        parts = [np.ascontiguousarray(arrays[name]).reshape(len(values), -1).view(np.uint8) for name in names]
        data = np.concatenate(parts, axis=1)
        if is_in_sync not in self._response_heads:
            first_outputs = {name: rows[:1] for name, rows in advice_outputs.items()}
            request, round_number = replace(self.request, id=None), self.model.description.round
            body, _ = tensors.encode_inference_response(request, values[:1], round_number, is_in_sync, first_outputs)
            json_data = body[: -data.shape[1]]
            if self._id_span[1]:  # The response starts as the request does, up to the end of the id.
                json_data = b'",' + json_data.removeprefix(b"{")
            headers = tensors.build_binary_headers(self._id_span[1] + len(json_data))
            self._response_heads[is_in_sync] = json_data, headers
        (json_data, headers), id_end = self._response_heads[is_in_sync], self._id_span[1]
        return [body[:id_end] + json_data + row.tobytes() for body, row in zip(bodies, data, strict=True)], headers
