"""Log entries. An entry is named by the hash of its bytes and names its parent, so a hash identifies a whole chain."""

import hashlib
import zlib
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cached_property
from math import floor
from typing import Annotated

import msgspec

from sheafmesh.sync.cohort import CohortRule
from sheafmesh.sync.log.ledger import Ledger
from sheafmesh.sync.log.order import HeadSummary
from sheafmesh.sync.log.parameters import ACTIVATION, CATCH_UP, ELECTION, STEP
from sheafmesh.sync.progress import Progress

HASH_BYTES = 8
# A `Fraction` is a duration in units of 1 / FRACTION_UNITS round.
FRACTION_UNITS = 1000
MAX_FRACTION = 2**16 - 1
MAX_COUNT = 2**62 - 1

Hash = Annotated[bytes, msgspec.Meta(min_length=HASH_BYTES, max_length=HASH_BYTES)]
Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNT)]
Fraction = Annotated[int, msgspec.Meta(ge=0, le=MAX_FRACTION)]


class Kind(IntEnum):
    """What a transferred object is. A header is an entry without its factor."""

    HEADER = 0
    ENTRY = 1
    SNAPSHOT = 2
    SUM = 3


# The kind, a scope and the entry's index. The scope is a `term_id`, the start of an entry's hash, or a sum's grant id.
ObjectKey = tuple[Kind, Count, Count]
# The index of a term's first entry, and its `term_id`.
Term = tuple[Count, Count]
# An entry's `log_nonce`, `term_id` and index, from which a chain tells whether it is an ancestor.
EntryId = tuple[Count, Count, Count]


class EntryChecks(msgspec.Struct, array_like=True, frozen=True, kw_only=True):
    """What an entry carries for the defences against faulty nodes (`tally.py`). An index of 0 stands for none."""

    size_level: Count | None = None  # The usual size of an update, once a survey has reported it.
    point_index: Count = 0  # Of the latest restore point, which may be this entry.
    good_index: Count = 0  # Of the latest restore point that the holders have approved.
    restored_index: Count = 0  # Of the restore point whose weights this entry restores.
    order_round: Count = 0  # Of the latest `RevertOrder` that this branch has applied.
    trace_end_index: Count = 0
    total_norm: Count = 0  # Of the sum behind this entry's step, before `trace_end_index`.
    is_disputed: bool = False  # Whether holders differ on the parent's weights, and no digest has a majority.


class StepTiming(msgspec.Struct, array_like=True, frozen=True, kw_only=True):
    """When the step after an entry ends (`schedule.py`). `slot` and `max_step` count from the entry's append."""

    append_phase: Annotated[int, msgspec.Meta(ge=0, lt=FRACTION_UNITS)] = 0
    slot: Fraction = 0  # By which most members' sums can be at the sequencer.
    max_step: Fraction = 0  # After which the sequencer waits for no quorum.
    cohort_weight: Count = 0  # What the members are expected to contribute.

    @property
    def slot_rounds(self) -> float:
        return self.slot / FRACTION_UNITS

    @property
    def max_step_rounds(self) -> float:
        return self.max_step / FRACTION_UNITS


class EntryFields(msgspec.Struct, array_like=True, frozen=True, kw_only=True, dict=True):
    """The encoded content of an entry. The defaults are the genesis entry."""

    index: Count = 0
    origin: Count = MAX_COUNT  # In the first entries of a log, when its first entry was appended; then 0.
    parent: Hash = bytes(HASH_BYTES)
    parent_digest: Count | None = None  # Of the parent's weights, if a quorum of holders agreed on it.
    round: Count = 0
    term: Count = 0
    term_start_index: Count = 0
    sequencer: str = ""
    successor: str | None = None  # The holder that is to append the next entry instead of the sequencer.
    weight: Count = 0
    progress: Progress = Progress()
    support: Count = 0  # The sum over all entries of 1 and of the labels that moved the weights.
    contributor_count: Count = 0  # Up to protocol version 5, the mean over recent entries.
    mean_holder_count: Count = 0  # Over recent statistics.
    snapshot_index: Count = 0  # Of the latest snapshot entry, which may be this one.
    logged_bytes: Count = 0  # Of the factors after that snapshot entry.
    next_factor_bytes: Count = 0
    unused_mean_path_delay: Fraction = 0  # Of protocol versions up to 5, like the next field.
    unused_mean_lag: Fraction = 0
    factor: bytes = b""
    term_nonce: Count = 0  # Random, since a sequencer whose disk was restored can repeat a term's number.
    ledger: Ledger = Ledger()
    previous_term_id: Count = 0  # Of the entry before `term_start_index`.
    recent_terms: tuple[Term, ...] = ()  # Only in a snapshot entry, which replaces its ancestors.
    holder_count: Count = 0  # Of this entry's survey.
    restores_anchor: bool = False  # Whether this snapshot entry omits the deviation from the anchor.
    is_resigning: bool = False  # Whether the sequencer asks for a successor, since a failing link has cut it off.
    checks: EntryChecks = EntryChecks()
    # The number of rounds after this one in which the sequencer appends no entry, since a relay is congested.
    skipped_round_count: Annotated[int, msgspec.Meta(ge=0, lt=CATCH_UP.congested_interval)] = 0
    # Only stored entries of protocol version 5 set these five fields. The unused ones keep the others' positions.
    unused_silence_counts: bytes | None = None
    unused_unlimited_count: Count = 0
    unused_survey_count: Count = 0
    is_snapshot_fine: bool = False  # See `encode_snapshot`.
    unused_withheld_rate: float | None = None
    # The rounds until the holders serve this entry, and for how long delays remain shorter (`activation.py`).
    activation_delay: Annotated[int, msgspec.Meta(ge=0, le=ACTIVATION.max_delay_rounds)] = 0
    young_round_count: Count = 0
    undelayed_step_count: Count = 0
    timing: StepTiming = StepTiming()
    cohort: CohortRule = CohortRule()  # Who contributes to the step after this entry.
    handover_count: Count = 0  # Since the last election.
    state_rank: Count = 0  # The same in all entries of a log. If it is not 0, the replicas are `FactoredReplica`.

    @cached_property
    def append_time(self) -> float:
        return self.round + self.timing.append_phase / FRACTION_UNITS

    @cached_property
    def earliest_next_time(self) -> float:
        """When the next entry may be appended: at the start of a round, or a round after a sampled cohort's entry."""
        min_rounds = ELECTION.min_first_step_rounds if self.index == self.term_start_index else 0.0
        round_start = floor(self.append_time + min_rounds) + 1 + self.skipped_round_count
        return max(round_start, self.append_time + STEP.min_sampled_step_rounds * self.cohort.is_cohort_sampled)

    @cached_property
    def latest_next_time(self) -> float:
        """The time at which a working sequencer appends the next entry even without a quorum."""
        return max(self.earliest_next_time, self.append_time + self.timing.max_step_rounds)

    @cached_property
    def extra_step_rounds(self) -> float:
        """How much longer than a round the next step may take. Every timeout for the next entry is that much longer."""
        return max(0.0, self.latest_next_time - self.append_time - 1)

    @property
    def is_slow(self) -> bool:
        """Whether the members' sums need more than a round, so that time limits the steps and not the budget."""
        return self.timing.slot > FRACTION_UNITS

    @property
    def lacks_most_holders(self) -> bool:
        """Whether this entry's survey or step shows that most holders do not reach its sequencer."""
        return 2 * self.holder_count < self.mean_holder_count or 4 * self.weight < self.timing.cohort_weight

    @property
    def is_broadcast(self) -> bool:
        """Whether nodes send this entry with each announcement. It starts a term, and is small without a step."""
        return self.index == self.term_start_index and not self.weight

    @property
    def log_nonce(self) -> int:
        """Drawn for a log's first entry. It is 0 in the logs of the first releases."""
        return self.ledger.pool.holder_id


_DECODER = msgspec.msgpack.Decoder(EntryFields)
_HEADER_DECODER = msgspec.msgpack.Decoder(tuple[Hash, EntryFields])


@dataclass(frozen=True)
class Entry:
    """An entry with its encoding and its hash. The fields of one that `is_header` lack the factor."""

    fields: EntryFields = field(compare=False)
    data: bytes = field(compare=False)
    hash: bytes
    is_header: bool = False

    @classmethod
    def create(cls, fields: EntryFields) -> "Entry":
        """Encode `fields`."""
        data = msgspec.msgpack.encode(fields)
        return cls(fields, data, _compute_hash(data))

    @classmethod
    def decode(cls, data: bytes) -> "Entry":
        """Parse `data`, or raise `ValueError`."""
        return GENESIS if data == GENESIS.data else cls(_DECODER.decode(data), data, _compute_hash(data))

    @classmethod
    def decode_header(cls, data: bytes) -> "Entry":
        """Parse the result of `encode_header`, or raise `ValueError`."""
        entry_hash, fields = _HEADER_DECODER.decode(data)
        return cls(fields, data, entry_hash, is_header=True)

    def encode_header(self) -> bytes:
        """Return what a relay needs to add sums on this entry's basis."""
        fields = msgspec.structs.replace(self.fields, factor=b"", recent_terms=())
        return msgspec.msgpack.encode((self.hash, fields))

    @property
    def index(self) -> int:
        return self.fields.index

    @property
    def is_snapshot(self) -> bool:
        """Whether every holder rounds its weights to the snapshot grid after applying this entry."""
        return self.fields.snapshot_index == self.fields.index

    @cached_property
    def summary(self) -> HeadSummary:
        fields = self.fields
        return HeadSummary(fields.origin, fields.ledger, fields.support, fields.term, self.term_id, fields.round)

    @cached_property
    def term_id(self) -> int:
        """Identifies the term. With an index, it names an entry before that entry's hash is known."""
        return zlib.crc32(msgspec.msgpack.encode((self.fields.term, self.fields.sequencer, self.fields.term_nonce)))

    @cached_property
    def key(self) -> ObjectKey:
        return Kind.ENTRY, self.term_id, self.index

    @property
    def id(self) -> EntryId:
        return self.fields.log_nonce, self.term_id, self.index

    def is_in_term_of(self, other: "Entry") -> bool:
        """Return whether one sequencer appended both entries without interruption."""
        return self.term_id == other.term_id


def get_hash_key(entry_hash: bytes, index: int) -> ObjectKey:
    """Return the key of an entry whose term is not known."""
    return Kind.ENTRY, int.from_bytes(entry_hash[:4]), index


def _compute_hash(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=HASH_BYTES).digest()


# Stored logs name the hash of these bytes, so they stay as they were before any field was appended.
_GENESIS_DATA = bytes.fromhex(
    "dc001400cf3fffffffffffffffc4080000000000000000c0000000a0c0009900000000000000009491646464c20000000000000000c400"
)
GENESIS = Entry(EntryFields(), _GENESIS_DATA, _compute_hash(_GENESIS_DATA))
