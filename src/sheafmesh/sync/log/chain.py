"""A holder's chain of entries, its durable records, and its replay into weights.

Invariant: the weights after an entry are a function of that entry's hash, bit for bit, whether they were reached by
replay from genesis, after leaving another branch, or from a snapshot.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

import msgspec

from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.factored import AnyReplica, FactoredReplica
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryId, Term
from sheafmesh.sync.log.restore_points import RestorePoint, RestorePoints, add_point, find_point, select_current_points
from sheafmesh.sync.log.retraining import erase_weights
from sheafmesh.sync.log.store import derive_basis
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.outer import Replica, apply_entry
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot

_decode_base_record = msgspec.msgpack.Decoder(tuple[bytes, bytes]).decode


@dataclass(frozen=True, eq=False)
class Chain:
    """Consecutive entries from a snapshot entry on. `snapshot` holds the weights after the first; genesis has none."""

    entries: tuple[Entry, ...] = (GENESIS,)
    snapshot: bytes = b""

    @property
    def base(self) -> Entry:
        return self.entries[0]

    @property
    def tip(self) -> Entry:
        return self.entries[-1]

    @cached_property
    def offsets(self) -> dict[bytes, int]:
        """The offset of each entry, by hash."""
        return {entry.hash: offset for offset, entry in enumerate(self.entries)}

    @cached_property
    def terms(self) -> tuple[Term, ...]:
        """The terms of the tip and of its recent ancestors, oldest first."""
        terms = ((entry.fields.term_start_index, entry.term_id) for entry in self.entries if entry is not GENESIS)
        return tuple(dict.fromkeys((*self.base.fields.recent_terms, *terms)))

    def has_ancestor(self, entry_id: EntryId) -> bool:
        """Return whether the tip is that entry or descends from it. One of this log that precedes `terms` counts."""
        log_nonce, term_id, index = entry_id
        own_id = next(
            (own_id for start_index, own_id in reversed(self.terms) if index and start_index <= index), term_id
        )
        return (log_nonce, term_id) == (self.tip.fields.log_nonce, own_id) and index <= self.tip.index

    def has_proven_ancestor(self, entry_id: EntryId) -> bool:
        """Return `has_ancestor`, but false for an entry that precedes `terms`."""
        return any(start_index <= entry_id[2] for start_index, _ in self.terms) and self.has_ancestor(entry_id)

    def append_entries(self, entries: Sequence[Entry]) -> "Chain":
        """Return the chain in which `entries` replace all that follows their parent."""
        return Chain((*self.entries[: self.offsets[entries[0].fields.parent] + 1], *entries), self.snapshot)

    def truncate_after(self, entry: Entry) -> "Chain":
        """Return the chain that ends at `entry`."""
        return Chain(self.entries[: self.offsets[entry.hash] + 1], self.snapshot)

    def replace_base(self, base: Entry, snapshot: bytes) -> "Chain":
        """Return the chain without the entries before the snapshot entry `base`."""
        return Chain(self.entries[self.offsets[base.hash] :], snapshot)

    def encode_changes(self, sensor: str, stored: "Chain") -> dict[str, bytes | None]:
        """Return the record changes that turn the `stored` chain into this one."""
        changes: dict[str, bytes | None] = {}
        if self.base.hash != stored.base.hash or self.snapshot != stored.snapshot:
            changes[f"{sensor}/chain/base"] = msgspec.msgpack.encode((self.base.data, self.snapshot))
        entries, stored_entries = ({entry.hash: entry for entry in chain.entries[1:]} for chain in (self, stored))
        changes |= {
            f"{sensor}/chain/{entry.index}": None for key, entry in stored_entries.items() if key not in entries
        }
        changes |= {
            f"{sensor}/chain/{entry.index}": entry.data for key, entry in entries.items() if key not in stored_entries
        }
        return changes

    @classmethod
    def decode(cls, sensor: str, records: Mapping[str, bytes]) -> "Chain":
        """Return the chain that `records` hold for `sensor`."""
        base_record = records.get(f"{sensor}/chain/base")
        base_data, snapshot = _decode_base_record(base_record) if base_record else (GENESIS.data, b"")
        entries = [Entry.decode(base_data)]
        while (data := records.get(f"{sensor}/chain/{entries[-1].index + 1}")) is not None:
            entries.append(Entry.decode(data))
        return cls(tuple(entries), snapshot)


@dataclass(frozen=True)
class Replay:
    """The state at the tip of `chain`. `rejected` is the entry at which the replay stopped, if one did not fit.

    It `is_confirmed` once a quorum's digest has matched, so that no later difference is due to a downloaded snapshot.
    `weights.py` sets the last two fields.
    """

    chain: Chain
    replica: AnyReplica
    rejected: Entry | None = None
    points: RestorePoints = ()
    is_confirmed: bool = False
    is_repaired: bool = False
    is_miscomputed: bool = False

    @property
    def is_diverged(self) -> bool:
        """Whether a quorum of holders has computed other weights for the tip."""
        return self.rejected is not None and self.rejected.fields.parent_digest not in (None, self.replica.digest)


def replay_chain(
    chain: Chain,
    previous: Replay | None,
    codec: FactorCodec,
    initial_weights: FloatArray,
    points: RestorePoints = (),
    adds_points: bool = True,
    first_verified_index: int = 0,
) -> Replay:
    """Compute the state at the tip of `chain`, continuing from `previous` if that is on it.

    The returned chain starts at the latest snapshot entry, and ends before an entry that does not fit the state.
    A revert takes its weights from `points`. Unless it `adds_points`, the replay encodes no further ones.
    It ignores the digests in the entries before `first_verified_index`.
    """
    offset = chain.offsets.get(previous.chain.tip.hash) if previous and previous.rejected is None else None
    if previous is not None and offset is not None:
        replica, is_confirmed = previous.replica, previous.is_confirmed
        if base_offset := chain.offsets.get(previous.chain.base.hash):  # The next snapshot depends on the latest one.
            chain, offset = chain.replace_base(previous.chain.base, previous.chain.snapshot), offset - base_offset
    else:
        offset, is_confirmed = 0, False
        replica = decode_snapshot(chain.snapshot, codec.layout) if chain.snapshot else Replica.create(initial_weights)
    points = tuple(point for point in points if chain.has_ancestor(point.entry_id))
    points = select_current_points(points, chain.entries[offset])
    intermediate: Replica | None = None  # Nothing else refers to its arrays.
    for parent, entry in zip(chain.entries[offset:], chain.entries[offset + 1 :], strict=False):
        checks = entry.fields.checks
        restored = find_point(points, checks.restored_index)
        try:
            if entry.index >= first_verified_index and entry.fields.parent_digest not in (None, replica.digest):
                raise ValueError("a quorum of holders computed other weights for the parent")
            is_confirmed |= entry.fields.parent_digest is not None
            if checks.restored_index and restored is None:
                raise ValueError(f"this holder lacks restore point {checks.restored_index}")
            if parent is GENESIS and entry.fields.state_rank:
                replica = FactoredReplica.create(initial_weights, codec.layout, entry.fields.state_rank)
            if (factor := entry.fields.factor) and isinstance(replica, FactoredReplica):
                replica = replica.apply_entry(codec, factor, derive_basis(codec, parent), entry.fields.progress)
            elif factor and isinstance(replica, Replica):
                basis, is_in_place = derive_basis(codec, parent), replica is intermediate
                replica = intermediate = apply_entry(replica, codec, factor, basis, entry.fields.progress, is_in_place)
        except ValueError:
            return Replay(chain.truncate_after(parent), replica, entry, points, is_confirmed)
        if restored is not None:
            replica = decode_snapshot(restored.snapshot, codec.layout)
        if is_unlearning := _starts_unlearning(entry, parent):
            replica, points = erase_weights(replica, initial_weights, codec.layout, entry.fields.progress), ()
        if restored is not None and not is_unlearning:
            chain = chain.replace_base(entry, restored.snapshot)
        elif entry.is_snapshot:
            replica = replica.restore_anchor() if entry.fields.restores_anchor else replica
            snapshot = encode_snapshot(replica, codec.layout, chain.snapshot, entry.fields.is_snapshot_fine)
            chain = chain.replace_base(entry, snapshot)
            replica = decode_snapshot(chain.snapshot, codec.layout)
        if adds_points and checks.point_index == entry.index:
            snapshot = chain.snapshot if entry.is_snapshot else encode_snapshot(replica, codec.layout, chain.snapshot)
            point = RestorePoint(entry.id, entry.fields.round, snapshot, entry.fields.progress.retraining_round)
            points = add_point(points, point, checks.good_index)
    return Replay(chain, replica, None, points, is_confirmed)


def _starts_unlearning(entry: Entry, parent: Entry) -> bool:
    """Return whether `entry` restarts the schedule for a deletion. No revert may return to the weights before that."""
    old, new = parent.fields.progress, entry.fields.progress
    return new.retraining_round != old.retraining_round
