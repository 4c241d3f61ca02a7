"""`revocations.json`: the file that `enroll` writes, the body of `/v1/revocations`, and a node's durable copies."""

import logging
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Annotated

import msgspec

from sheafmesh.config import InputError, NodeConfig, Section
from sheafmesh.mesh.revocation import Revocation
from sheafmesh.storage.errors import select_error_type
from sheafmesh.storage.files import replace_file, sync_path

REVOCATIONS_FILENAME = "revocations.json"

_logger = logging.getLogger(__name__)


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


def read_revocations(config: NodeConfig, add_revocations: Callable[[list[Revocation]], object]) -> None:
    """Pass each of the node's copies to `add_revocations`, which may raise `ValueError`. Log an unusable one."""
    for path in filter(Path.exists, _list_copy_paths(config)):
        try:
            add_revocations(decode_revocations(path.read_bytes()))
        except (OSError, ValueError) as error:
            _logger.error("%s is unusable; the other copy and the neighbours supply the revocations: %s", path, error)


def write_revocations(config: NodeConfig, revocations: Sequence[Revocation]) -> None:
    """Replace the node's copies durably, or raise `StorageError` after attempting each."""
    failures: list[tuple[Path, OSError]] = []
    for path in _list_copy_paths(config):
        try:
            replace_file(path, encode_revocations(revocations))
            sync_path(path.parent)
        except OSError as error:
            failures.append((path, error))
    if failures:
        path, cause = failures[0]
        raise select_error_type(cause)(f"cannot write {path}: {cause.strerror}") from cause


def _list_copy_paths(config: NodeConfig) -> list[Path]:
    """One copy survives a restore or a wipe of the data directory, and the other a redeployed configuration."""
    identity_path = Path(config.identity_file)
    return [Path(config.data_directory, REVOCATIONS_FILENAME), identity_path.with_suffix(f".{REVOCATIONS_FILENAME}")]
