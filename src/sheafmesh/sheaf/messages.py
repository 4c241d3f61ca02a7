"""The sheaf's wire format: matrices with 8-bit values."""

from collections.abc import Iterable, Mapping
from typing import Annotated, Literal, NamedTuple, get_args

import msgspec
import numpy as np
from msgspec import Meta, Struct

from sheafmesh.sheaf.quorum import Site
from sheafmesh.tasks.stalk import Matrix

MAX_MAGNITUDE = 1e4
MAX_MASS = 1e4
MAX_VALUE_COUNT = 900  # A projection of this size, with its scales and a task name, fits in one datagram.
QUANTIZATION_LEVELS = 127

Space = Literal["features", "harmonics", "labels", "anchor"]  # An anchor is stored, and never sent.


class Projection(NamedTuple):
    """A matrix in one of a task's link spaces, and the number of labels that it stands for.

    `sites` can contribute to it. Without a quorum of them, `values` is empty.
    """

    task: str
    space: Space
    mass: float
    values: Matrix
    sites: tuple[Site, ...] = ()

    @property
    def key(self) -> tuple[str, Space]:
        """What a later projection must equal to replace this one."""
        return self.task, self.space


class Fragment(NamedTuple):
    """The bytes from `offset` on of the encoded projection whose CRC-32 is `checksum`."""

    checksum: int
    offset: Annotated[int, Meta(ge=0)]
    data: bytes


class Message(NamedTuple):
    """`log_nonces` has, by log id, the nonce of the log behind each of the sender's encoders."""

    projections: list[Projection]
    fragment: Fragment | None
    log_nonces: Mapping[int, int]


class _EncodedProjection(Struct, array_like=True, frozen=True):
    """`codes` is a row-major int8 matrix. In each row, `QUANTIZATION_LEVELS` stands for its float16 in `magnitudes`."""

    task: str
    space: Space
    mass: Annotated[float, Meta(gt=0, le=MAX_MASS)]
    magnitudes: bytes
    codes: bytes
    sites: tuple[Site, ...] = ()


class _EncodedMessage(NamedTuple):
    projections: list[_EncodedProjection]
    fragment: Fragment | None = None
    log_nonces: Mapping[int, int] = {}


_DECODER = msgspec.msgpack.Decoder(_EncodedMessage)


def is_encodable(projection: Projection) -> bool:
    """Return whether the projection has only `sites`, or 1 to `MAX_VALUE_COUNT` values below `MAX_MAGNITUDE`."""
    if not projection.values.size:
        return bool(projection.sites)
    return projection.values.size <= MAX_VALUE_COUNT and bool(np.abs(projection.values).max() < MAX_MAGNITUDE)


def encode_projection(projection: Projection) -> bytes:
    """Serialise a projection that satisfies `is_encodable`."""
    magnitudes = np.abs(projection.values).max(axis=1, keepdims=True, initial=1e-4).astype("<f2")
    codes = np.rint(projection.values / magnitudes * QUANTIZATION_LEVELS).astype(np.int8)
    mass = min(float(projection.mass), MAX_MASS)
    encoded = _EncodedProjection(*projection.key, mass, magnitudes.tobytes(), codes.tobytes(), projection.sites)
    return msgspec.msgpack.encode(encoded)


def encode_message(
    encoded_projections: Iterable[bytes],
    fragment: Fragment | None = None,
    log_nonces: Mapping[int, int] | None = None,
) -> bytes:
    """Join results of `encode_projection`."""
    projections = [msgspec.Raw(item) for item in encoded_projections]
    optional_fields = (fragment, log_nonces) if log_nonces else (fragment,) if fragment else ()
    return msgspec.msgpack.encode((projections, *optional_fields))


def decode_message(payload: bytes) -> Message:
    """Return the message in `payload`. Raise `ValueError` if it is malformed or a value is out of range."""
    try:
        encoded, fragment, log_nonces = _DECODER.decode(payload)
        if len({(item.task, item.space) for item in encoded}) < len(encoded):
            raise ValueError("a task's space occurs twice")
        return Message([_decode_projection(item) for item in encoded], fragment, log_nonces)
    except (msgspec.DecodeError, ValueError) as error:
        raise ValueError(f"invalid sheaf message: {error}") from error


def decode_stored_projections(payload: bytes) -> list[Projection]:
    """Decode a stored message. Its `sites` are outdated, and are dropped with any unknown space or field."""
    items = msgspec.msgpack.decode(payload)[-1]  # Releases before 0.6.0 stored a number before them.
    field_count = _EncodedProjection.__struct_fields__.index("sites")
    items = [item[:field_count] for item in items if item[1] in get_args(Space)]
    return decode_message(msgspec.msgpack.encode((items,))).projections


def _decode_projection(item: _EncodedProjection) -> Projection:
    if not (item.codes and item.magnitudes):
        if item.codes or item.magnitudes or not item.sites:
            raise ValueError(f"task {item.task!r:.80} has a projection with empty codes or magnitudes")
        return Projection(item.task, item.space, item.mass, np.zeros((0, 0)), item.sites)
    magnitudes = np.frombuffer(item.magnitudes, "<f2")
    if not (np.isfinite(magnitudes).all() and np.abs(magnitudes).max() <= MAX_MAGNITUDE):
        raise ValueError(f"task {item.task!r:.80} has a magnitude that is NaN or above {MAX_MAGNITUDE:g}")
    codes = np.frombuffer(item.codes, np.int8).reshape(len(magnitudes), -1)
    scales = magnitudes.astype(np.float64)[:, None] / QUANTIZATION_LEVELS
    return Projection(item.task, item.space, item.mass, codes * scales, item.sites)
