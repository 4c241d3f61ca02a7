"""Decides whether the operator has withdrawn an encoder of a model that the node has served.

The applied manifest says so. Without one, the node's own history and its earlier fleet files do. A file may be a draft
that no node has run, so a return to it counts only if this node has served it, or once another holder attests the
rollback. A holder that has reached the configured encoder by a rollout from the served one attests none.
"""

import re
from collections.abc import Mapping, Sequence
from enum import IntEnum

from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.config.encoder_history import EncoderHistory
from sheafmesh.mixture.selection import Digests, Selection, Slot, change_encoders
from sheafmesh.node.definition import get_log_ids, list_earlier_definitions

_DIGEST_PATTERN = re.compile("(?:[0-9a-f]{2})+")


class Withdrawal(IntEnum):
    """The state of a model, which is the highest of its sensors' states."""

    NONE = 0
    # The configured encoder is the restored one. It replaces the model without a comparison.
    ROLLED_BACK = 1
    # The configured encoder is unproven, and the model may not stand in for the one that it must be compared with.
    SUPERSEDED = 2


def find_withdrawal(
    config: NodeConfig, digests: Digests, selection: Selection, served: Digests, trained: Digests
) -> Withdrawal:
    """Return the state of the model with the encoders `served`.

    The node's last commit has trained the encoders `trained`, and it is configured with `digests`.
    """
    is_in_rollback = selection.rollback_evidence is not None  # Its restored encoders have left `history`.
    states = [Withdrawal.NONE]
    for sensor, digest in served.items():
        if digests.get(sensor, digest) == digest:
            continue
        own_digests = _list_sensor_digests([item for item, _ in selection.history] + [trained] * is_in_rollback, sensor)
        published = (config.encoder_histories or {}).get(sensor)
        if published and _is_ordered_by_manifest(config, sensor, published, digest):
            restored = published.withdrawn.get(digest)
            # The restored encoder never won its rollout here, so other holders may still serve the one before it.
            is_skipped = restored not in own_digests and not set(own_digests).isdisjoint(published.digests)
            states.append(Withdrawal.SUPERSEDED if restored and is_skipped else _classify(restored, digests[sensor]))
            continue
        sequence = [*own_digests, digest, *_list_sensor_digests([trained] * is_in_rollback, sensor), digests[sensor]]
        states.append(_classify(EncoderHistory().add_digests(sequence).withdrawn.get(digest), digests[sensor]))
        restored = _find_restored_by_files(config, sensor, digest, digests[sensor])
        if restored in (*own_digests, *config.served_digests):
            states.append(_classify(restored, digests[sensor]))
    return max(states)


def list_unproven_sensors(
    config: NodeConfig, digests: Digests, selection: Selection, served: Digests, trained: Digests
) -> tuple[str, ...]:
    """Return the sensors whose `served` encoder is replaced, but not withdrawn. See `find_withdrawal`."""
    return tuple(
        sensor
        for sensor, digest in served.items()
        if digests.get(sensor, digest) != digest
        if find_withdrawal(config, digests, selection, {sensor: digest}, trained) is Withdrawal.NONE
    )


def list_sensors_withdrawn_by_files(config: NodeConfig, digests: Digests, served: Digests) -> list[str]:
    """Return the sensors whose `served` encoder the earlier fleet files withdraw, unless they have a draft."""
    return [
        sensor
        for sensor, digest in served.items()
        if digests.get(sensor, digest) != digest and _find_restored_by_files(config, sensor, digest, digests[sensor])
    ]


def list_superseded_log_ids(config: NodeConfig, digests: Digests, selection: Selection) -> dict[str, set[int]]:
    """Return, for each of `digests` that the node has never left, the logs of the encoders that it served earlier."""
    earlier_digests = [*config.served_digests, *(digest for item, _ in selection.history for digest in item.values())]
    # The file of `served_digests` may be damaged.
    log_ids = set(get_log_ids({item: item for item in earlier_digests if _DIGEST_PATTERN.fullmatch(item)}).values())
    return {sensor: log_ids for sensor, digest in digests.items() if digest not in config.served_digests}


def start_rollback(
    selection: Selection, digests: Digests, replaced: Slot | None, unproven_sensors: tuple[str, ...]
) -> Selection:
    """Return `change_encoders` for a withdrawal. A later change to the withdrawn encoders is a new rollout."""
    selection = change_encoders(selection, digests, replaced, True, unproven_sensors)
    if selection.replaced_id is None:
        return selection
    withdrawn = selection.slots[selection.replaced_id].digests
    return replace(selection, history=tuple(item for item in selection.history if item[0] != withdrawn))


def is_withdrawn_by_manifest(config: NodeConfig, digests: Mapping[str, str]) -> bool:
    """Return whether the applied manifest withdraws one of `digests`, which are by sensor."""
    histories = config.encoder_histories or {}
    return any(digest in histories[sensor].withdrawn for sensor, digest in digests.items() if sensor in histories)


def _is_ordered_by_manifest(config: NodeConfig, sensor: str, published: EncoderHistory, digest: str) -> bool:
    """A manifest knows nothing of the time before its first encoder, and takes a return to that time for a change.

    After such a return, it takes a further change to its first encoder for a rollback.
    """
    if digest not in published.withdrawn:
        return digest in published.digests[1:]
    file_digests, first_digest = _list_file_digests(config, sensor), published.digests[0]
    earlier_digests = set(file_digests[: file_digests.index(first_digest)] if first_digest in file_digests else ())
    if published.withdrawn[digest] == first_digest:
        return earlier_digests.isdisjoint([*published.digests, *published.withdrawn])
    return digest not in earlier_digests


def _find_restored_by_files(config: NodeConfig, sensor: str, digest: str, configured: str) -> str | None:
    """Return the encoder that the files restore in place of `digest`, if no manifest has the sensor's history."""
    if sensor in (config.encoder_histories or {}):
        return None
    file_digests = _list_file_digests(config, sensor)
    sequence = file_digests if digest in file_digests else [*file_digests, digest]
    return EncoderHistory().add_digests([*sequence, configured]).withdrawn.get(digest)


def _list_file_digests(config: NodeConfig, sensor: str) -> list[str]:
    definitions = list_earlier_definitions(config.omit_published_fleets())
    return _list_sensor_digests([item.digests for item in reversed(definitions)], sensor)


def _list_sensor_digests(models: Sequence[Mapping[str, str]], sensor: str) -> list[str]:
    return [digests[sensor] for digests in models if sensor in digests]


def _classify(restored: str | None, configured: str) -> Withdrawal:
    if restored is None:
        return Withdrawal.NONE
    return Withdrawal.ROLLED_BACK if restored == configured else Withdrawal.SUPERSEDED
