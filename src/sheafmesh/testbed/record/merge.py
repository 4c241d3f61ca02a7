"""Merges the parts of all shards into one record. The result does not depend on the order of shards or parts."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from sheafmesh.config import InputError
from sheafmesh.testbed.record.format import (
    RECORD_DIRECTORY_NAME,
    TABLE_COLUMNS,
    Block,
    IntTable,
    Manifest,
    decode_table,
    read_blocks,
    read_manifest,
)

LINK_TABLES = ("delivered", "applied")
LIST_FIELDS = [name for name in Block.__struct_fields__ if name not in ("is_last", "tables", "links", "totals")]
LINK_KEY_BASE = 1 << 20


@dataclass
class InterruptedPart:
    """A part whose process died. It lacks what was observed after `last_round` of these links."""

    last_round: int
    link_keys: IntTable


@dataclass
class Record:
    """All observations of a run. In `tables`, a link is `sender * LINK_KEY_BASE + receiver`."""

    manifest: Manifest
    observations: Block = field(default_factory=Block)
    tables: dict[str, IntTable] = field(default_factory=dict)
    interrupted_parts: list[InterruptedPart] = field(default_factory=list)
    unfinished_shards: list[int] = field(default_factory=list)
    missing_shards: list[int] = field(default_factory=list)


def load_record(directories: Sequence[Path]) -> Record:
    """Read the shards in `directories`. Raise `InputError` unless they are distinct shards of one run."""
    manifests = [read_manifest(directory) for directory in directories]
    record = Record(msgspec.structs.replace(manifests[0], shard_index=0))
    shard_directories: dict[int, Path] = {}
    for directory, manifest in zip(directories, manifests, strict=True):
        for name in ("mode", "scenario", "overrides", "speed", "shard_count", "epoch_unix_seconds"):
            if getattr(manifest, name) != getattr(record.manifest, name):
                raise InputError(f"{directory} and {directories[0]} are not shards of one run: {name} differs")
        if manifest.shard_index in shard_directories:
            other = shard_directories[manifest.shard_index]
            raise InputError(f"{directory} and {other} both hold shard_index {manifest.shard_index}")
        shard_directories[manifest.shard_index] = directory
    record.unfinished_shards = sorted(manifest.shard_index for manifest in manifests if manifest.is_running)
    record.missing_shards = sorted(set(range(record.manifest.shard_count)) - set(shard_directories))

    tables: defaultdict[str, list[IntTable]] = defaultdict(list)
    for directory in directories:
        for path in (directory / RECORD_DIRECTORY_NAME).glob("*.part"):
            _merge_part(record, tables, path)
    for name, columns in TABLE_COLUMNS.items():
        record.tables[name] = np.concatenate([np.empty((0, len(columns)), np.int64), *tables.pop(name, [])])
    observations = record.observations
    observations.process_events.sort()
    observations.disks.sort(key=lambda disk: (disk.time, disk.node))
    observations.scores.sort(key=lambda score: (score.round, score.node))
    observations.probes.sort(key=msgspec.structs.astuple)
    observations.copies.sort(key=lambda copy: (copy.summary.round, copy.summary.sensor, copy.nodes))
    observations.log_states.sort()
    return record


def _merge_part(record: Record, tables: defaultdict[str, list[IntTable]], path: Path) -> None:
    link_keys = np.empty(0, np.int64)
    totals: Counter[str] = Counter(record.observations.totals)
    last_delivery_round, is_complete = None, False
    for block in read_blocks(path):
        new_keys = [sender * LINK_KEY_BASE + receiver for sender, receiver in block.links]
        link_keys = np.concatenate([link_keys, np.array(new_keys, np.int64)])
        for name, data in block.tables.items():
            table = decode_table(name, data)
            if name in LINK_TABLES:
                table[:, 1] = link_keys[table[:, 1]]
            if name == "delivered":
                last_delivery_round = int(table[:, 0].max())
            tables[name].append(table)
        for name in LIST_FIELDS:
            getattr(record.observations, name).extend(getattr(block, name))
        totals.update(block.totals)
        is_complete = block.is_last
    record.observations.totals = dict(totals)
    if not is_complete:
        interrupted_links = link_keys if last_delivery_round is not None else link_keys[:0]
        record.interrupted_parts.append(InterruptedPart(last_delivery_round or 0, interrupted_links))
