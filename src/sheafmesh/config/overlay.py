"""What a node has applied of the published manifests. It is kept beside `identity_file`, and so survives a wipe."""

from pathlib import Path
from typing import Any

import msgspec

from sheafmesh.config.tables import InputError


class Overlay(msgspec.Struct, frozen=True, kw_only=True):
    """A manifest as one node reads it: the table of its fleet, and keys of its `node.toml`, which None removes.

    `manifest_id` distinguishes two manifests with one `version`.
    """

    version: int
    manifest_id: str
    fleet: dict[str, Any]
    node: dict[str, Any]
    is_promoted: bool = False

    @property
    def authority_key(self) -> object:
        return self.fleet.get("authority_key")


class Rejection(msgspec.Struct, frozen=True, kw_only=True):
    """Why `attempt_count` trials of a manifest were reverted. It is tried again later, unless `is_final`."""

    manifest_id: str
    reason: str
    attempt_count: int
    is_cut_off: bool = False
    is_final: bool = False


class Trial(msgspec.Struct, frozen=True, kw_only=True):
    """The applied overlay is not confirmed yet. `had_links` is whether a link was up under `previous`."""

    previous: Overlay | None
    had_links: bool
    start_count: int = 0


class OverlayState(msgspec.Struct, frozen=True, kw_only=True):
    """The content of the file at `get_overlay_path`."""

    applied: Overlay | None = None
    trial: Trial | None = None
    rejection: Rejection | None = None


def get_overlay_path(identity_path: Path | str) -> Path:
    """Return the file of the `OverlayState`. Its directory also holds the manifest and the weights files."""
    return Path(f"{identity_path}.published", "state.json")


def read_overlay_state(identity_path: Path | str) -> OverlayState:
    """Return the node's state, or raise `InputError`."""
    path = get_overlay_path(identity_path)
    try:
        return msgspec.json.decode(path.read_bytes(), type=OverlayState)
    except (FileNotFoundError, NotADirectoryError):
        return OverlayState()
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}; without the file, the node applies the latest manifest again") from error
