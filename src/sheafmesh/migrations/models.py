"""Converts the stored models of earlier releases.

A conversion happens in memory, so it also suits a reader and a full disk. The node stores all of its changes with its
next commit, in one transaction. Each step returns records of a later form unchanged.
"""

from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.migrations.definitions import upgrade_definitions, upgrade_record
from sheafmesh.migrations.early_records import PIN_FILENAME, move_private_encoders, upgrade_early_records
from sheafmesh.migrations.first_logs import upgrade_first_logs
from sheafmesh.migrations.held_out import derive_held_out_record, remove_markers, remove_pinned_markers
from sheafmesh.migrations.logs import upgrade_logs
from sheafmesh.migrations.mixtures import convert_members, move_members, upgrade_mixture
from sheafmesh.node.checkpoint import ServingState, decode_definition, decode_serving_state
from sheafmesh.node.definition import compute_encoder_digest, verify_constants
from sheafmesh.node.readiness import EncoderState, decode_encoder_states
from sheafmesh.node.slot_backup import SavedSlot, decode_backup, verify_backup
from sheafmesh.storage.types import Checkpoint, SampleBatch

CHECKPOINT_STEPS: tuple[Callable[[NodeConfig, Mapping[str, bytes]], dict[str, bytes]], ...] = (
    upgrade_early_records,
    remove_pinned_markers,
    upgrade_definitions,
    upgrade_first_logs,
    upgrade_logs,
    upgrade_mixture,
)


def upgrade_checkpoint(config: NodeConfig, checkpoint: Checkpoint, samples: SampleBatch | None = None) -> Checkpoint:
    """Return `checkpoint` in the current format. Raise `ValueError` if it cannot be converted or built again.

    A caller that trains or commits must pass the `samples` of `load_training_samples`.
    """
    records = checkpoint.records
    if samples is not None:
        records = {**records, **derive_held_out_record(config, records, samples)}
    for upgrade_records in CHECKPOINT_STEPS:
        records = upgrade_records(config, records)
    definition = decode_definition(records)
    # A node whose catch-up has stalled, for other constants than the holders', must start once it has theirs.
    states = decode_encoder_states(records, list(config.sensors))
    for sensor in config.sensors if decode_serving_state(records) is not ServingState.NEVER_SERVED else ():
        is_unchanged = definition.digests.get(sensor) == compute_encoder_digest(config.fleet, sensor)
        if is_unchanged and states[sensor] is not EncoderState.EMPTY:
            verify_constants(config.fleet, definition, sensor)
    return Checkpoint(checkpoint.round, records)


def upgrade_saved_model(config: NodeConfig, record: bytes) -> bytes:
    """Return the content of a `round-N.model` file in the current format."""
    return move_members(upgrade_record(config, remove_markers(move_private_encoders(record))))


def upgrade_saved_arrays(record: bytes) -> bytes:
    """Convert only the heads of a `round-N.model` file, which needs no encoder factory."""
    return move_members(remove_markers(record))


def delete_converted_files(data_directory: Path) -> None:
    """Delete the files whose content a commit of the converted checkpoint has stored."""
    (data_directory / PIN_FILENAME).unlink(missing_ok=True)


def upgrade_backup(config: NodeConfig, backup: bytes) -> list[SavedSlot]:
    """Return the slots in the file beside `identity_file`. Raise `ValueError` if it is damaged."""
    try:
        return decode_backup(backup)
    except msgspec.ValidationError:
        return convert_members(upgrade_record(config, verify_backup(backup)))
