"""A summary of any number of nodes that fits in a few datagrams. Merging two summaries of disjoint nodes adds them."""

import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from functools import reduce
from itertools import groupby
from math import inf
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from sheafmesh.control.figures import Count, NodeSet, keep_main_figures, merge_node_sets
from sheafmesh.control.node_states import MAX_STATE_COUNT, PARTIAL_STATE_COUNT, intersect_states, select_worst_states

SCORE_BIN_COUNT = 10
MAX_LISTED_COUNT = 8
MAX_SITE_COUNT = 24  # Of `worst_nodes` and `unreachable_ids`.
MAX_SET_NAME_LENGTH = 48
_STATES_PER_LISTED_NODE = 8  # In a summary that has been cut.
_MAX_DECODED_BYTES = 2**18
OTHER_KEY = "other"
OTHER_SET_NAME = "(other)"
_DIGEST_LENGTH = 8
# The strings that most summaries have. Changing it changes the protocol.
_DICTIONARY = (
    b"previous pinned quarantined not ready catching up cut off late in of its recent rounds behind manifest sensor "
    b"scoring badly it has only labels; the mesh adds points may not explain its labels "
    b"0.5.0 0.6.0 camera lidar radar position healthy"
)


class RankedNode(NamedTuple):
    """A node among the worst. A lower `rank` is a more severe `problem`, and `score` breaks ties.

    `reason` is the likely cause of a low score.
    """

    rank: int
    score: int | None
    id: str
    problem: str
    reason: str = ""


class FleetSummary(msgspec.Struct, frozen=True, array_like=True):
    """`encoders` counts the nodes that serve each encoder, `scored_encoders` those that have a live score, and
    `encoder_points` adds those scores. `unreachable_ids` are configured peers whose link is down. Each node is in one
    of `groups`, and in one of `areas` if it has an area. A later release may append fields.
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
    groups: dict[str, NodeSet] = {}
    areas: dict[str, NodeSet] = {}
    node_states: bytes = b""


_COUNT_FIELDS = FleetSummary.__struct_fields__[1:8]


def name_encoder(sensor: str, digest: str) -> str:
    """Return the key of an encoder in a summary."""
    return f"{sensor} {digest[:_DIGEST_LENGTH]}"


def merge_summaries(left: FleetSummary, right: FleetSummary) -> FleetSummary:
    """Return the summary of the nodes of both."""
    counts = [_add_counts(getattr(left, name), getattr(right, name)) for name in _COUNT_FIELDS]
    node_count = left.node_count + right.node_count
    state_count = MAX_STATE_COUNT if node_count <= MAX_STATE_COUNT else PARTIAL_STATE_COUNT
    merged = FleetSummary(
        node_count,
        worst_nodes=select_worst_nodes({*left.worst_nodes, *right.worst_nodes}, MAX_SITE_COUNT),
        quarantined_ids=tuple(sorted({*left.quarantined_ids, *right.quarantined_ids})[:MAX_LISTED_COUNT]),
        unreachable_ids=tuple(sorted({*left.unreachable_ids, *right.unreachable_ids})[:MAX_SITE_COUNT]),
        groups=_add_sets([*left.groups.items(), *right.groups.items()]),
        areas=_add_sets([*left.areas.items(), *right.areas.items()]),
        node_states=select_worst_states(left.node_states + right.node_states, state_count),
    )
    return replace(merged, **dict(zip(_COUNT_FIELDS, counts, strict=True)))


def omit_displaced_nodes(part: FleetSummary, total: FleetSummary) -> FleetSummary:
    """Return `part` without the entries of its lists that are not in those of `total`, which includes it."""
    return replace(
        part,
        worst_nodes=tuple(node for node in part.worst_nodes if node in total.worst_nodes),
        unreachable_ids=tuple(node_id for node_id in part.unreachable_ids if node_id in total.unreachable_ids),
        node_states=intersect_states(part.node_states, total.node_states),
    )


def encode_summary(summary: FleetSummary, max_bytes: int) -> bytes:
    """Return the most detailed version of `summary` that fits in `max_bytes`. Each version has the same totals."""
    for version in _iterate_versions(summary):
        compressor = zlib.compressobj(9, wbits=-zlib.MAX_WBITS, zdict=_DICTIONARY)
        if len(data := compressor.compress(msgspec.msgpack.encode(version)) + compressor.flush()) <= max_bytes:
            break
    return data


def decode_summary(data: bytes) -> FleetSummary:
    """Raise `ValueError` if `data` is invalid."""
    try:
        decompressor = zlib.decompressobj(-zlib.MAX_WBITS, _DICTIONARY)
        return msgspec.msgpack.decode(decompressor.decompress(data, _MAX_DECODED_BYTES), type=FleetSummary)
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(f"the summary is invalid: {error}") from error


def select_worst_nodes(nodes: Iterable[RankedNode], count: int) -> tuple[RankedNode, ...]:
    """The problems take turns, so that a frequent one hides no other. Healthy nodes fill the remaining rows."""
    groups = groupby(sorted(nodes, key=_get_order_key), lambda node: node.rank)
    turns = {node: (not node.problem, index, node.rank) for _, group in groups for index, node in enumerate(group)}
    return tuple(sorted(sorted(turns, key=turns.__getitem__)[:count], key=_get_order_key))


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


def _add_sets(items: Iterable[tuple[str, NodeSet]]) -> dict[str, NodeSet]:
    sets: dict[str, NodeSet] = {}
    for name, nodes in items:
        sets[name] = merge_node_sets(sets[name], nodes) if name in sets else nodes
    return sets


def sum_node_sets(sets: Mapping[str, NodeSet]) -> NodeSet:
    """Return the set of all their nodes."""
    return reduce(merge_node_sets, sets.values(), NodeSet())


def _iterate_versions(summary: FleetSummary) -> Iterator[FleetSummary]:
    """Yield `summary`, and then ever smaller versions. Rare keys and small sets are merged last."""
    yield summary
    yield (summary := _limit_lists(summary, MAX_LISTED_COUNT))
    yield (summary := replace(summary, areas={name: keep_main_figures(item) for name, item in summary.areas.items()}))
    yield (summary := _limit_lists(summary, 2))
    key_count = max(len(getattr(summary, name)) for name in (*_COUNT_FIELDS, "groups", "areas"))
    while key_count:
        key_count = key_count * 3 // 4
        groups, areas = _limit_sets(summary.groups, key_count), _limit_sets(summary.areas, key_count)
        yield (summary := replace(_limit_keys(summary, key_count), groups=groups, areas=areas))
    yield _limit_lists(summary, 0)


def _limit_lists(summary: FleetSummary, count: int) -> FleetSummary:
    return replace(
        summary,
        worst_nodes=select_worst_nodes(summary.worst_nodes, count),
        quarantined_ids=summary.quarantined_ids[:count],
        unreachable_ids=summary.unreachable_ids[:count],
        node_states=select_worst_states(summary.node_states, _STATES_PER_LISTED_NODE * count),
    )


def _limit_sets(sets: Mapping[str, NodeSet], count: int) -> dict[str, NodeSet]:
    kept_names = set(sorted(sets, key=lambda name: -sets[name].node_count)[:count])
    return _add_sets((name if name in kept_names else OTHER_SET_NAME, nodes) for name, nodes in sets.items())
