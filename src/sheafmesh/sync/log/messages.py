"""The messages of the log engine. A payload is a MessagePack list of them.

A receiver skips messages of an unknown kind and unknown trailing fields, so a later release can add both.
"""

from collections.abc import Iterable, Mapping
from functools import cached_property
from itertools import accumulate, islice
from typing import Annotated, get_args

import msgspec

from sheafmesh.mesh.identity import SIGNATURE_BYTES
from sheafmesh.sync.cohort import CohortSummary
from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.entry import FRACTION_UNITS, MAX_COUNT, Count, EntryId, Fraction, Hash, Kind, ObjectKey
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.ledger import Ledger
from sheafmesh.sync.log.order import HeadSummary
from sheafmesh.sync.log.parameters import CATCH_UP
from sheafmesh.sync.log.return_times import ReturnTimes
from sheafmesh.sync.log.tally import Tally

CHUNK_BYTES = 1095
# With these limits, a request fits in one datagram.
MAX_SPAN_COUNT = 32
MAX_RUN_COUNT = 96
_CHUNK_INDEX_COUNT = 2**16
# How many sums with factors a node may send for one log in a round.
MAX_SUM_COUNT = 8
# The surveys of this many entries can be on their way to the sequencer.
MAX_SURVEY_COUNT = 5

ChunkIndex = Annotated[int, msgspec.Meta(ge=0, lt=_CHUNK_INDEX_COUNT)]
# `route.py` defines paths and links.
Path = Annotated[bytes, msgspec.Meta(max_length=64)]
FailedLinks = Annotated[
    tuple[Annotated[bytes, msgspec.Meta(min_length=2, max_length=4)], ...], msgspec.Meta(max_length=2)
]


class Message(msgspec.Struct, array_like=True, frozen=True):
    """`modality` is the log's id, a 32-bit digest of the sensor and its encoder."""

    modality: Count


class Announcement(Message, tag=0, frozen=True, dict=True):
    """The sender follows this head, whose chunks come next if it `is_pushed`. `FloodPosition` defines the depths."""

    term_id: Count
    entry_index: Count
    origin: Count
    ledger: Ledger
    support: Count
    term: Count
    round: Count
    depth: Count
    holder_depth: Count
    path_delay: Fraction = 0
    fetch_depth: Count = 0
    is_at_head: bool = False  # The sender is a holder that needs no backlog.
    is_pushed: bool = False
    one_way_rounds: Count = 0
    path: Path = b""
    is_busy: bool = False  # The sender has little budget left, so another source is better.

    @cached_property
    def summary(self) -> HeadSummary:
        return HeadSummary(self.origin, self.ledger, self.support, self.term, self.term_id, self.round)

    @cached_property
    def key(self) -> ObjectKey:
        return Kind.ENTRY, self.term_id, self.entry_index


class Span(msgspec.Struct, array_like=True, frozen=True):
    """`object_count` objects with consecutive indices, and the chunks that are requested of each.

    `run_lengths` count requested and skipped chunks in turn, from chunk 0. The unlisted last run has all the rest.
    """

    key: ObjectKey
    object_count: Count = 1
    run_lengths: Annotated[tuple[ChunkIndex, ...], msgspec.Meta(max_length=MAX_RUN_COUNT + 1)] = ()


class Request(Message, tag=1, frozen=True):
    """Names all that the sender asks of the receiver. `attempt` counts its requests for the receiver's head.

    The receiver sends chunks only if it `has_credit`, and an announcement if it `needs_answer`.
    """

    spans: tuple[Span, ...]
    attempt: Count = 0
    standing_span: Span | None = None  # Entries that may not exist yet.
    has_credit: bool = True
    needs_answer: bool = False
    needs_snapshot: bool = False
    is_essential: bool = False  # Whether the standing span is served without admission.


class EntryQuery(Message, tag=8, frozen=True):
    """The sender lacks this entry, and its source has not sent it. If it `is_reply`, the sender can send it."""

    key: ObjectKey
    is_reply: bool = False


class SumRequest(Message, tag=2, frozen=True):
    """Grants an offer if it `is_first`, or else asks for the sum's missing chunks. The span's key has the grant id."""

    sum_name: Count
    span: Span
    is_first: bool


class Chunk(Message, tag=3, frozen=True):
    """A part of an object, in answer to request number `attempt`. `checksum` covers the whole object."""

    key: ObjectKey
    checksum: Count
    chunk_index: ChunkIndex
    chunk_count: ChunkIndex
    attempt: Count
    data: bytes


class SubtreeStatistics(msgspec.Struct, array_like=True, frozen=True):
    """What a subtree reports to the sequencer. It steers steps, entry sizes, deadlines, snapshots and handovers."""

    holder_count: Count = 0
    overloaded_count: Count = 0  # Of the children whose chunks wait for their parent's budget.
    needs_snapshot: bool = False
    best_holder: tuple[int, str] | None = None  # Its score as a sequencer, and its id.
    labels: LabelSummary = LabelSummary()  # Of the holders that train from the head.
    max_factor_bytes: Count | None = None  # What the worst relay can carry, if it is overloaded or has a slow uplink.
    waiting_count: Count = 0  # The most neighbours that wait for backlog at one congested relay.
    tally: Tally = Tally()
    is_serving_early: bool = False  # A holder serves a snapshot that will not be active soon.
    cohort: CohortSummary = CohortSummary()
    return_times: ReturnTimes = ReturnTimes()
    flapping_count: Count = 0  # Of the holders behind flapping links.

    def merge(self, other: "SubtreeStatistics") -> "SubtreeStatistics":
        """Return the statistics of both subtrees."""
        return SubtreeStatistics(
            self.holder_count + other.holder_count,
            self.overloaded_count + other.overloaded_count,
            self.needs_snapshot or other.needs_snapshot,
            max(filter(None, (self.best_holder, other.best_holder)), default=None),
            self.labels.merge(other.labels),
            min(filter(None, (self.max_factor_bytes, other.max_factor_bytes)), default=None),
            max(self.waiting_count, other.waiting_count),
            self.tally.merge(other.tally),
            self.is_serving_early or other.is_serving_early,
            self.cohort.merge(other.cohort),
            self.return_times.merge(other.return_times),
            self.flapping_count + other.flapping_count,
        )


class Offer(Message, tag=4, frozen=True):
    """The sender will soon have a sum of about `weight` on `basis_hash`, and the reports of `holder_count` holders.

    `timeout` is how long an answer can take on this link. An offer that `is_repeated` has no other route, and is
    granted even if the receiver has none.
    """

    sum_name: Count
    basis_hash: Hash
    weight: Count = 0
    holder_count: Count = 0
    timeout: Annotated[int, msgspec.Meta(ge=0, le=FRACTION_UNITS)] = 0
    is_repeated: bool = False
    failed_links: FailedLinks = ()


class Rejection(Message, tag=5, frozen=True):
    """The sender cannot pass the offered sum on, or withdraws its own offer."""

    sum_name: Count
    failed_links: FailedLinks = ()


class Release(Message, tag=22, frozen=True):
    """The sender has closed this grant without its sum, and will never accept that."""

    grant_id: Count


class RouteQuery(Message, tag=20, frozen=True):
    """The sender needs a route that avoids `failed_links`. The query may be passed on `hop_limit` times."""

    head_hash: Hash
    failed_links: FailedLinks
    hop_limit: Count


class Route(Message, tag=21, frozen=True):
    """The sender's route: the reply to a `RouteQuery`, or a part of a route wave."""

    head_hash: Hash
    path_delay: Fraction
    path: Path
    is_reply: bool


class RivalReport(Message, tag=6, frozen=True):
    """A node below the sender has heard of `head`, which is on a lesser branch. It travels up to the sequencer."""

    head: Announcement


class Complaint(Message, tag=16, frozen=True):
    """The sender has refused a sum or a survey of the receiver, or else a trace has found its last sum opposed."""

    is_refusal: bool


class RevertOrder(Message, tag=17, frozen=True):
    """An operator's order of `round`, to return to the restore point `entry_id`, which is from `point_round`.

    A branch without that point takes its latest one up to that index and that round. The first node adds the round.
    """

    round: Count
    entry_id: EntryId
    signature: Annotated[bytes, msgspec.Meta(min_length=SIGNATURE_BYTES, max_length=SIGNATURE_BYTES)]
    point_round: Count = MAX_COUNT


class DeletionReport(Message, tag=7, frozen=True):
    """The deletion records that the ledger of the receiver's head has not applied."""

    records: tuple[Deletion, ...]


class TransferMessage(Message, tag=24, frozen=True):
    """A message of the snapshots' transfer. Its `payload` names the log, so `modality` is 0."""

    payload: msgspec.Raw


class Sum(msgspec.Struct, array_like=True, frozen=True):
    """The members' factors. `oldest_round` is the earliest round of an entry that one of them trained from.

    `late_weight` is the part of `weight` that was trained from an earlier entry than that of the basis.
    """

    weight: Count
    contributor_count: Count
    oldest_round: Count
    factor: bytes
    late_weight: Count = 0


class Survey(msgspec.Struct, array_like=True, frozen=True):
    """The reports that some holders have made for one entry."""

    entry_index: Count
    term_id: Count
    statistics: SubtreeStatistics


class SumBody(msgspec.Struct, array_like=True, frozen=True):
    """The object behind an offer. Its `factors` are the sender's update of `round` in the stream of `stream_index`."""

    surveys: Annotated[tuple[Survey, ...], msgspec.Meta(max_length=MAX_SURVEY_COUNT)]
    factors: Sum | None = None
    round: Count = 0
    stream_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_SUM_COUNT)] = 0


AnyMessage = (
    Announcement
    | Request
    | EntryQuery
    | SumRequest
    | Chunk
    | Offer
    | Rejection
    | Release
    | RouteQuery
    | Route
    | RivalReport
    | DeletionReport
    | Complaint
    | RevertOrder
    | TransferMessage
)


class _MessagePrefix(msgspec.Struct, array_like=True):
    tag: int


_KNOWN_TAGS = {kind.__struct_config__.tag for kind in get_args(AnyMessage)}
_split_payload = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode
_decode_prefix = msgspec.msgpack.Decoder(_MessagePrefix).decode
_decode_message = msgspec.msgpack.Decoder(AnyMessage).decode
_decode_known_messages = msgspec.msgpack.Decoder(list[AnyMessage]).decode
encode_messages = msgspec.msgpack.Encoder().encode
decode_sum_body = msgspec.msgpack.Decoder(SumBody).decode


def decode_messages(payload: bytes) -> list[AnyMessage]:
    """Return the messages of known kinds in `payload`, or raise `ValueError` if one of them is malformed."""
    try:
        return _decode_known_messages(payload)
    except msgspec.ValidationError:
        return [_decode_message(data) for data in _split_payload(payload) if _decode_prefix(data).tag in _KNOWN_TAGS]


def create_spans(masks: Mapping[ObjectKey, int]) -> tuple[Span, ...]:
    """Return the spans for the chunk mask of each object, as many as fit in a request. They name no other chunk."""
    spans: list[Span] = []
    run_count = 0
    for key, mask in masks.items():
        last = spans[-1] if spans and mask == -1 and not spans[-1].run_lengths else None
        if last is not None and key == (*last.key[:2], last.key[2] + last.object_count):
            spans[-1] = Span(last.key, last.object_count + 1)
        else:
            spans.append(Span(key, 1, _encode_runs(mask, max(3, MAX_RUN_COUNT - run_count))))
            run_count += len(spans[-1].run_lengths)
    return tuple(spans[:MAX_SPAN_COUNT])


def expand_spans(spans: Iterable[Span]) -> dict[ObjectKey, int]:
    """Return the chunk mask of each object in `spans`, up to a limit."""
    items = (
        ((span.key[0], span.key[1], span.key[2] + offset), mask)
        for span in islice(spans, MAX_SPAN_COUNT)
        for mask in [_decode_runs(span.run_lengths)]
        for offset in range(span.object_count)
    )
    return dict(islice(items, 2 * CATCH_UP.max_object_count))


def _encode_runs(mask: int, max_run_count: int) -> tuple[int, ...]:
    """If `mask` has more runs, the result ends with a requested one, and skips the rest."""
    run_lengths: list[int] = []
    while mask != -1:
        if len(run_lengths) >= max_run_count and len(run_lengths) % 2:
            break
        run_lengths.append((~mask & (mask + 1)).bit_length() - 1)
        mask = ~(mask >> run_lengths[-1])
    return tuple(run_lengths)


def _decode_runs(run_lengths: Iterable[int]) -> int:
    mask = -1
    for end_index in accumulate(run_lengths):
        mask ^= -1 << min(end_index, _CHUNK_INDEX_COUNT)
    return mask
