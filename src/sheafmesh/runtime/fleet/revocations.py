"""`revocations.json`: the file that `enroll` writes, the body of `/v1/revocations`, and a node's durable copy."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec

from sheafmesh.config import InputError, Section
from sheafmesh.mesh.revocation import Revocation
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import replace_file, sync_path

REVOCATIONS_FILENAME = "revocations.json"


class _Record(Section, frozen=True, kw_only=True):
    public_key: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
    signature: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{128}\Z")]


class _Document(Section, frozen=True, kw_only=True):
    revocations: list[_Record]


def encode_revocations(revocations: Iterable[Revocation]) -> bytes:
    """Return the JSON document."""
    records = [_Record(public_key=key.hex(), signature=signature.hex()) for key, signature in revocations]
    return msgspec.json.format(msgspec.json.encode(_Document(revocations=records))) + b"\n"


def decode_revocations(content: bytes) -> list[Revocation]:
    """Parse the JSON document, or raise `InputError`. The signatures are not verified."""
    try:
        records = msgspec.json.decode(content, type=_Document).revocations
    except ValueError as error:
        raise InputError(f"expected the content of {REVOCATIONS_FILENAME}: {error!s:.200}") from error
    return [Revocation(bytes.fromhex(record.public_key), bytes.fromhex(record.signature)) for record in records]


def write_revocations(directory: Path, revocations: Iterable[Revocation]) -> None:
    """Replace the file in `directory` durably, or raise `StorageError`."""
    try:
        replace_file(directory / REVOCATIONS_FILENAME, encode_revocations(revocations))
        sync_path(directory)
    except OSError as error:
        raise StorageError(f"cannot write {directory / REVOCATIONS_FILENAME}: {error.strerror}") from error
