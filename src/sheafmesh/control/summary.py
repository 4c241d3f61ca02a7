"""A summary of any number of nodes that fits in one datagram. Merging two summaries of disjoint nodes adds them."""

import zlib
from collections import Counter
from collections.abc import Mapping
from itertools import groupby
from math import inf
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

SCORE_BIN_COUNT = 10
MAX_LISTED_COUNT = 8
MAX_ENCODED_BYTES = 1100
_MAX_DECODED_BYTES = 2**16
OTHER_KEY = "other"
_DIGEST_LENGTH = 8
# The strings that most summaries have. Changing it changes the protocol.
_DICTIONARY = b"0.5.0 camera lidar radar position previous pinned quarantined not ready cut off late behind manifest"

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


class RankedNode(NamedTuple):
    """A node among the worst. A lower `rank` is a more severe `problem`, and `score` breaks ties."""

    rank: int
    score: int | None
    id: str
    problem: str


class FleetSummary(msgspec.Struct, frozen=True, array_like=True):
    """`encoders` counts the nodes that serve each encoder, `scored_encoders` those that have a live score, and
    `encoder_points` adds those scores. `unreachable_ids` are configured peers whose link is down. A later release may
    append fields.
    """

    node_count: Count = 0
    problems: dict[str, Count] = {}
    releases: dict[str, Count] = {}
    manifest_versions: dict[str, Count] = {}
    encoders: dict[str, Count] = {}
    scored_encoders: dict[str, Count] = {}
    encoder_points: dict[str, Count] = {}
    score_bins: dict[str, Count] = {}
    worst_nodes: tuple[RankedNode, ...] = ()
    quarantined_ids: tuple[str, ...] = ()
    unreachable_ids: tuple[str, ...] = ()


_COUNT_FIELDS = FleetSummary.__struct_fields__[1:8]


def name_encoder(sensor: str, digest: str) -> str:
    """Return the key of an encoder in a summary."""
    return f"{sensor} {digest[:_DIGEST_LENGTH]}"


def merge_summaries(left: FleetSummary, right: FleetSummary) -> FleetSummary:
    """Return the summary of the nodes of both."""
    counts = [_add_counts(getattr(left, name), getattr(right, name)) for name in _COUNT_FIELDS]
    merged = FleetSummary(
        left.node_count + right.node_count,
        worst_nodes=_select_worst_nodes({*left.worst_nodes, *right.worst_nodes}),
        quarantined_ids=tuple(sorted({*left.quarantined_ids, *right.quarantined_ids})[:MAX_LISTED_COUNT]),
        unreachable_ids=tuple(sorted({*left.unreachable_ids, *right.unreachable_ids})[:MAX_LISTED_COUNT]),
    )
    return replace(merged, **dict(zip(_COUNT_FIELDS, counts, strict=True)))


def encode_summary(summary: FleetSummary) -> bytes:
    """Return at most `MAX_ENCODED_BYTES`. If needed, the lists are cut and then rare keys count as `OTHER_KEY`."""
    listed_count, key_count = MAX_LISTED_COUNT, max(len(getattr(summary, name)) for name in _COUNT_FIELDS)
    while True:
        compressor = zlib.compressobj(9, wbits=-zlib.MAX_WBITS, zdict=_DICTIONARY)
        data = compressor.compress(msgspec.msgpack.encode(summary)) + compressor.flush()
        if len(data) <= MAX_ENCODED_BYTES:
            return data
        if listed_count > 2 or not key_count:
            listed_count //= 2
            names = ("worst_nodes", "quarantined_ids", "unreachable_ids")
            summary = replace(summary, **{name: getattr(summary, name)[:listed_count] for name in names})
        else:
            key_count = key_count * 3 // 4
            summary = _limit_keys(summary, key_count)


def decode_summary(data: bytes) -> FleetSummary:
    """Raise `ValueError` if `data` is invalid."""
    try:
        decompressor = zlib.decompressobj(-zlib.MAX_WBITS, _DICTIONARY)
        return msgspec.msgpack.decode(decompressor.decompress(data, _MAX_DECODED_BYTES), type=FleetSummary)
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(f"the summary is invalid: {error}") from error


def _select_worst_nodes(nodes: set[RankedNode]) -> tuple[RankedNode, ...]:
    """The problems take turns, so that a frequent one hides no other. Healthy nodes fill the remaining rows."""
    groups = groupby(sorted(nodes, key=_get_order_key), lambda node: node.rank)
    turns = {node: (not node.problem, index, node.rank) for _, group in groups for index, node in enumerate(group)}
    return tuple(sorted(sorted(turns, key=turns.__getitem__)[:MAX_LISTED_COUNT], key=_get_order_key))


def _get_order_key(node: RankedNode) -> tuple[int, float, str]:
    return node.rank, inf if node.score is None else node.score, node.id


def _add_counts(left: Mapping[str, int], right: Mapping[str, int]) -> dict[str, int]:
    total = Counter(left)
    total.update(right)
    return dict(total)


def _limit_keys(summary: FleetSummary, key_count: int) -> FleetSummary:
    changes = {}
    for name in _COUNT_FIELDS:
        ranking = summary.encoders if "encoder" in name else getattr(summary, name)
        kept_keys = dict(Counter(ranking).most_common(key_count))
        changes[name] = counts = Counter[str]()
        for key, count in getattr(summary, name).items():
            counts[key if key in kept_keys else OTHER_KEY] += count
    return replace(summary, **{name: dict(counts) for name, counts in changes.items()})
