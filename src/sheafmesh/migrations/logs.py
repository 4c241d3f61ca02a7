"""Converts the logs that protocol versions 2 to 4 stored, whose entries have no ledger.

Every field that the replay reads is kept, so the weights stay the same, bit for bit. The entries' hashes change.
"""

import math
import re
from collections.abc import Mapping
from typing import Any

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.deletion_tracker import TrackerRecord, get_tracker_key
from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryFields
from sheafmesh.sync.log.ledger import Credit, Ledger
from sheafmesh.sync.progress import UNITS, AveragingRule, Progress

# The fields of version 4, in their stored order. Versions 2 and 3 stored a prefix of them.
_ENTRY_FIELDS = """index origin parent parent_digest round term term_start_index sequencer successor weight progress
    support contributor_count mean_holder_count snapshot_index logged_bytes next_factor_bytes mean_path_delay
    mean_lag factor term_nonce min_evidence_level log_nonce present_label_count term_start_round deletion_round
    recent_terms holder_count departure_index unshared_count restores_anchor is_resigning unshared_start"""
_PROGRESS_FIELDS = """step_count scaled_evidence_root coverage mean_label_count mean_holder_weight scaled_mean_weight
    last_stored_weight known_stored_weight anchoring known_withdrawn_weight fleet_weight fresh_percentage
    valid_percentage known_recent_weight scaled_root_deficit reliable_percentage displaced_weight"""
_LOG_KEY = re.compile(r"(.+)/log/(?:base|\d+)")
_WITHDRAWALS_KEY = re.compile(r"(.+)/withdrawals")


def upgrade_logs(config: NodeConfig, records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return `records` with each log, and each count of withdrawn samples, in the current format."""
    upgraded = dict(records)
    for key, value in records.items():
        if match := _WITHDRAWALS_KEY.fullmatch(key):
            label_count, withdrawn_count = [*msgspec.msgpack.decode(value), 0][1:3]  # Version 2 lacks the second.
            record = TrackerRecord(label_count, withdrawn_count, label_count)
            upgraded[get_tracker_key(match[1])] = msgspec.msgpack.encode(record)
        if match or _LOG_KEY.fullmatch(key):
            del upgraded[key]
    for prefix in {match[1] for match in map(_LOG_KEY.fullmatch, records) if match}:
        changes = _convert_chain(prefix, records).encode_changes(prefix, Chain())
        upgraded |= {key: value for key, value in changes.items() if value is not None}
    return upgraded


def _convert_chain(prefix: str, records: Mapping[str, bytes]) -> Chain:
    entries, snapshot = [GENESIS], b""
    if base_record := records.get(f"{prefix}/log/base"):
        base_data, snapshot = msgspec.msgpack.decode(base_record, type=tuple[bytes, bytes])
        entries = [GENESIS if base_data == GENESIS.data else _convert_entry(base_data, None)]
    while (data := records.get(f"{prefix}/log/{entries[-1].index + 1}")) is not None:
        entries.append(_convert_entry(data, entries[-1]))
    return Chain(tuple(entries), snapshot)


def _convert_entry(data: bytes, parent: Entry | None) -> Entry:
    fields = dict(zip(_ENTRY_FIELDS.split(), msgspec.msgpack.decode(data), strict=False))
    progress = dict(zip(_PROGRESS_FIELDS.split(), fields["progress"], strict=False))
    fields["ledger"] = _create_ledger(fields | progress)
    progress["averaging_rule"] = create_averaging_rule(progress.get("fresh_percentage"))
    fields["progress"] = [progress.get(field.name, field.default) for field in msgspec.structs.fields(Progress)]
    if parent is not None:
        fields["parent"] = parent.hash
    converted = EntryFields(**{name: fields[name] for name in EntryFields.__struct_fields__ if name in fields})
    return Entry.decode(msgspec.msgpack.encode(converted))


def create_averaging_rule(fresh_percentage: int | None) -> AveragingRule:
    """Return the rule of an entry of release 0.4.0, or of an earlier release, which has no `fresh_percentage`."""
    if fresh_percentage is None:
        return AveragingRule(step_count=15, base_rate=0.01, max_rate=0.03, rate_factor=1.0)
    return AveragingRule(step_count=10, base_rate=0.01, max_rate=0.03, rate_factor=fresh_percentage / 100)


def _create_ledger(fields: Mapping[str, Any]) -> Ledger:
    """The pool gets the remaining evidence, and one record for the deletions that counted for other branches too."""
    root = fields["scaled_evidence_root"] / UNITS
    remaining_root = root - fields.get("scaled_root_deficit", 0) / UNITS
    label_count = math.floor(min(remaining_root**2, root**2 * fields.get("valid_percentage", 100) / 100))
    shared_count = math.floor(root**2) - label_count - fields.get("unshared_count", 0)
    deletion = Deletion(fields.get("log_nonce", 0))
    if shared_count > 0:
        deletion = Deletion(deletion.holder_id, fields.get("deletion_round", 0), label_count, shared_count)
    return Ledger(Credit(deletion, label_count, fields.get("present_label_count", 0)))
