"""Prediction requests of one row whose bodies differ only in their readings.

The first one is decoded and validated in full. For the others, that work is done once for a whole batch, which halves
the server's time in Python (journal/serving-throughput.md).
"""

from collections.abc import Sequence

import numpy as np

from sheafmesh.runtime.http.tensors import InferenceRequest, are_values_usable
from sheafmesh.runtime.server.publication import LoadedModel
from sheafmesh.storage.types import Readings


def has_row_format(request: InferenceRequest) -> bool:
    """Return whether `request` is one binary FP32 row without an id, whose response is a constant and its values."""
    is_plain = request.id is None and not request.class_count and not request.advice_request
    return is_plain and request.row_count == 1 and request.is_binary_output and bool(request.binary_tensors)


class RowFormat:
    """The format of `body`, which was decoded as `request`. It is valid for as long as `model` is served."""

    def __init__(self, model: LoadedModel, request: InferenceRequest, body: bytes) -> None:
        self.model, self.request, self.flops = model, request, model.description.count_flops(request.inputs)
        json_bytes = len(body) - sum(rows.nbytes for rows in request.inputs.values())
        self._json_data = body[:json_bytes]
        self._dtype = np.dtype(
            {
                "names": [sensor for sensor, _, _ in request.binary_tensors],
                "formats": [np.dtype(("<f4", tuple(shape[1:]))) for _, _, shape in request.binary_tensors],
                "offsets": [json_bytes + start for _, start, _ in request.binary_tensors],
                "itemsize": len(body),
            }
        )

    def matches_body(self, body: bytes) -> bool:
        """Return whether a `body` of this format's size has its JSON, and only usable readings."""
        return body.startswith(self._json_data) and are_values_usable(body, len(self._json_data))

    def decode_bodies(self, bodies: Sequence[bytes]) -> dict[str, Readings]:
        """Return the readings of matching `bodies`, with one row for each."""
        records = np.frombuffer(b"".join(bodies), self._dtype)
        return {sensor: records[sensor] for sensor in self.request.inputs}
