"""A section of heads is sent only while three sites contribute to it."""

import pytest

from sheafmesh.sheaf.messages import decode_message
from sheafmesh.sheaf.parameters import PARAMETERS
from tests.sheaf.support import SheafNode, create_rich_nodes, run_fleet


def list_head_sections(history):
    payloads = (payload for senders in history for messages in senders for payload in messages.values())
    projections = (item for payload in payloads for item in decode_message(payload).projections)
    return [item for item in projections if item.space != "labels" and item.values.size]


@pytest.mark.parametrize("task", ["beam", "blockage"])
@pytest.mark.parametrize("site_count", [1, 2, 3])
def test_sections_need_three_sites_despite_cycles_and_restarts(site_count, task):
    nodes = create_rich_nodes(site_count, tasks=(task,)) + [SheafNode(6, seed=seed, tasks=(task,)) for seed in (8, 9)]
    for _ in range(3):
        assert bool(list_head_sections(run_fleet(nodes, round_count=4))) == (site_count == 3)
        nodes[0].restart()


def test_sections_stop_after_a_site_has_left_and_resume_when_it_returns():
    run_fleet(nodes := create_rich_nodes(), round_count=3)
    assert not list_head_sections(run_fleet(nodes[:2], round_count=PARAMETERS.max_site_age_rounds)[-1:])
    assert list_head_sections(run_fleet(nodes, round_count=2))


def test_large_site_weighs_no_more_than_the_smallest_of_the_quorum():
    history = run_fleet([SheafNode(400), SheafNode(40, seed=1), SheafNode(40, seed=2)], round_count=60)
    assert max(item.mass for item in list_head_sections(history)) <= 40


@pytest.mark.parametrize("budget_bytes", [250, 500, 700])
def test_quorum_forms_when_sections_need_fragments(budget_bytes):
    nodes = [SheafNode(14, embedding_size=48), *create_rich_nodes(embedding_size=48)]
    run_fleet(nodes, round_count=80, budget_bytes=budget_bytes)
    assert nodes[0].compute_error_ratio() < 0.9


@pytest.mark.parametrize("site_count", [1, 2, 3])
def test_label_statistics_need_three_sites(site_count):
    receiver = SheafNode(6, seed=9)
    run_fleet([receiver, *create_rich_nodes(site_count, label_count=1000, gain_deviation=0.3)], round_count=6)
    assert (receiver.label_sections["beam"] is not None) == (site_count == 3)
