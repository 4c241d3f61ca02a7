"""What a node has applied of the published manifests. It is kept beside `identity_file`, and so survives a wipe."""

import json
from pathlib import Path
from typing import Any

import msgspec

from sheafmesh.config.encoder_history import EncoderHistory
from sheafmesh.config.tables import InputError


class Overlay(msgspec.Struct, frozen=True, kw_only=True):
    """A manifest as one node reads it: the table of its fleet, and keys of its `node.toml`, which None removes.

    `manifest_id` distinguishes two manifests with one `version`. With `is_promoted`, a rollout of `promoted_sensors`
    ends whatever it scores. An earlier release wrote none of the fields after `is_promoted`. The node relays
    replaced logs until it and its neighbours have the files `awaited_file_ids`, and the logs `lagging_digests` while
    several holders have not applied the manifest. `default_keys` has the values that its `node.toml` lacks.
    """

    version: int
    manifest_id: str
    fleet: dict[str, Any]
    node: dict[str, Any]
    is_promoted: bool = False
    node_id: str | None = None
    promoted_sensors: tuple[str, ...] | None = None
    encoder_histories: dict[str, EncoderHistory] | None = None
    earlier_fleets: tuple[dict[str, Any], ...] = ()
    awaited_file_ids: tuple[str, ...] = ()
    default_keys: dict[str, Any] = {}
    lagging_digests: tuple[str, ...] = ()

    def belongs_to(self, authority_key: object, node_id: object) -> bool:
        """Return whether the overlay was built for this node, and not for an earlier one on its machine."""
        return self.fleet.get("authority_key") == authority_key and self.node_id in (None, node_id)


class Rejection(msgspec.Struct, frozen=True, kw_only=True):
    """Why `attempt_count` trials of a manifest were reverted. It is tried again later.

    `readdressed_peer_ids` are those of the last trial.
    """

    manifest_id: str
    reason: str
    attempt_count: int
    is_cut_off: bool = False
    readdressed_peer_ids: tuple[str, ...] = ()


class Trial(msgspec.Struct, frozen=True, kw_only=True):
    """The applied overlay is not confirmed yet. `had_links` is whether a link was up under `previous`.

    The node reached `readdressed_peer_ids` at their addresses under `previous`, so they must answer at their new ones.
    """

    previous: Overlay | None
    had_links: bool
    start_count: int = 0
    readdressed_peer_ids: tuple[str, ...] = ()


class OverlayState(msgspec.Struct, frozen=True, kw_only=True):
    """The content of the file at `get_overlay_path`."""

    applied: Overlay | None = None
    trial: Trial | None = None
    rejection: Rejection | None = None


def get_overlay_path(identity_path: Path | str) -> Path:
    """Return the file of the `OverlayState`. Its directory also holds the manifest and the weights files."""
    return Path(f"{identity_path}.published", "state.json")


def encode_overlay_state(state: OverlayState) -> bytes:
    """Return the file's content. Unlike msgspec, `json` keeps `inf` and `nan`."""
    return json.dumps(msgspec.to_builtins(state)).encode()


def read_overlay_state(identity_path: Path | str) -> OverlayState:
    """Return the node's state, or raise `InputError`."""
    path = get_overlay_path(identity_path)
    try:
        return msgspec.convert(json.loads(path.read_bytes()), OverlayState)
    except (FileNotFoundError, NotADirectoryError):
        return OverlayState()
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {error}; without the file, the node applies the latest manifest again") from error
