import random
import zlib
from functools import reduce

import msgspec
import pytest

from sheafmesh.control.figures import describe_results, summarize_results
from sheafmesh.control.fragments import FRAGMENT_BYTES
from sheafmesh.control.node_states import decode_states, encode_state
from sheafmesh.control.summary import (
    MAX_SITE_COUNT,
    FleetSummary,
    RankedNode,
    decode_summary,
    encode_summary,
    merge_summaries,
    omit_displaced_nodes,
    select_worst_nodes,
    sum_node_sets,
)


def summarize_node(rng, name_length):
    node_id, score = rng.randbytes(name_length // 2).hex(), rng.randrange(101)
    encoder = f"camera {rng.randbytes(name_length // 12).hex()}"
    nodes = summarize_results(True, {"served": {"score": {"mean": score, "margin": 10}}, "alone": {}, "gain": {}})
    return FleetSummary(
        1,
        groups={node_id[:3]: nodes},
        areas={node_id: nodes},
        node_states=encode_state(node_id, 0, score, -score),
        encoders={encoder: 1},
        scored_encoders={encoder: 1},
        encoder_points={encoder: score},
        worst_nodes=(RankedNode(rng.randrange(3), score, node_id, node_id * 2),),
        quarantined_ids=(node_id,),
        unreachable_ids=(node_id[::-1],),
    )


def test_merge_does_not_depend_on_the_order():
    rng = random.Random(0)
    parts = [summarize_node(rng, 8) for _ in range(50)]
    total = reduce(merge_summaries, parts)
    assert total == reduce(merge_summaries, parts[::-1]) == decode_summary(encode_summary(total, 8 * FRAGMENT_BYTES))
    nodes = sorted(part.worst_nodes[0] for part in parts)
    by_turn = sorted(nodes, key=lambda node: sum(other.rank == node.rank and other < node for other in nodes))
    assert list(total.worst_nodes) == sorted(by_turn[:MAX_SITE_COUNT])


def test_summary_of_unlike_nodes_fits_a_datagram_with_its_totals():
    rng = random.Random(1)
    total = reduce(merge_summaries, [summarize_node(rng, 48) for _ in range(500)])
    data = encode_summary(total, FRAGMENT_BYTES)
    assert len(data) <= FRAGMENT_BYTES
    decoded = decode_summary(data)
    assert decoded.node_count == sum(decoded.encoders.values()) == 500
    assert sum(decoded.encoder_points.values()) == sum(total.encoder_points.values())
    assert sum_node_sets(decoded.groups) == sum_node_sets(decoded.areas) == sum_node_sets(total.groups)
    assert next(decode_states(decoded.node_states))[2:] == (0, 0)
    assert decoded.node_states and total.node_states.startswith(decoded.node_states)
    assert decoded.worst_nodes[0] == total.worst_nodes[0]


def test_late_part_omits_only_nodes_that_the_total_would_drop():
    rng = random.Random(2)
    early, late = (reduce(merge_summaries, [summarize_node(rng, 8) for _ in range(count)]) for count in (300, 40))
    trimmed = omit_displaced_nodes(late, total := merge_summaries(early, late))
    assert merge_summaries(early, trimmed) == total
    assert len(trimmed.worst_nodes) < len(late.worst_nodes) / 2
    assert len(trimmed.node_states) < len(late.node_states) / 2


def test_margin_of_a_mean_shrinks_with_the_nodes_down_to_the_bias_of_the_baseline():
    estimates = {"score": {"mean": 5.0, "margin": 20.0}}
    nodes = summarize_results(True, {"served": estimates, "alone": {}, "gain": estimates})
    results = describe_results(sum_node_sets(dict.fromkeys(map(str, range(10_000)), nodes)))
    assert results["served"]["score"] == {"mean": 5.0, "margin": 0.2, "node_count": 10_000}
    assert results["gain"]["score"]["margin"] > 1


def test_later_fields_are_skipped_and_invalid_data_is_refused():
    fields = msgspec.to_builtins(FleetSummary(3), builtin_types=[bytes])
    assert decode_summary(zlib.compress(msgspec.msgpack.encode([*fields, "later"]), wbits=-15)).node_count == 3
    for data in (b"\xff", zlib.compress(msgspec.msgpack.encode([-1]), wbits=-15)):
        with pytest.raises(ValueError, match="the summary is invalid"):
            decode_summary(data)


@pytest.mark.parametrize("seed", range(3))
def test_frequent_problem_hides_no_other(seed):
    nodes = [RankedNode(5, 90, f"late-{index}", "late") for index in range(20)]
    nodes += [RankedNode(8, 10, "sick", "scoring badly"), RankedNode(11, 5, "healthy", "")]
    random.Random(seed).shuffle(nodes)
    total = reduce(merge_summaries, (FleetSummary(1, worst_nodes=(node,)) for node in nodes))
    assert [node.problem for node in select_worst_nodes(total.worst_nodes, 8)] == ["late"] * 7 + ["scoring badly"]
