from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.sheaf.messages import decode_message
from sheafmesh.sheaf.parameters import PARAMETERS
from sheafmesh.sheaf.spaces import HarmonicSpace
from sheafmesh.tasks.beam.stalk import BeamStalk
from tests.sheaf.support import TASKS, TEST_ANGLES, SheafNode, compute_features, create_rich_nodes, run_fleet

pytestmark = pytest.mark.usefixtures("single_site_quorum")


def send_sections(node):
    return {item.space: item.values for item in decode_message(node.run_round(0, ["peer"])["peer"]).projections}


def test_sent_subspace_does_not_show_which_of_its_directions_is_the_head():
    section = send_sections(SheafNode(tasks=("speed",)))["features"]
    assert section @ section.T == pytest.approx(np.eye(len(section)), abs=0.02)


def test_sent_phases_are_independent_of_the_antenna_and_of_the_previous_message():
    node = SheafNode()
    fit, history = node.fits["beam"], run_fleet([node, SheafNode(10)], round_count=60)
    exact = BeamStalk().compute_harmonics(fit.targets, 7).T @ fit.head[:, :-1]
    sent = [decode_message(messages[0]["1"]).projections[0].values for messages in history]
    correlations = [np.corrcoef(item.ravel(), exact.ravel())[0, 1] for item in sent]
    assert abs(np.mean(correlations)) < 0.1 < np.std(correlations)


def test_head_of_least_norm_from_a_link_picks_wrong_beams():
    nodes = create_rich_nodes()
    section = decode_message(run_fleet(nodes)[-1][0]["1"]).projections[0].values
    basis = BeamStalk().compute_harmonics(nodes[0].fits["beam"].targets, 7)[:, : len(section)]
    picks = (compute_features(TEST_ANGLES)[:, :-1] @ (basis @ section).T).argmax(axis=1)
    assert nodes[0].compute_targets("beam", TEST_ANGLES)[np.arange(len(picks)), picks].mean() < 0.4


@pytest.mark.parametrize("task", TASKS)
def test_node_with_few_labels_contributes_nothing(task):
    options = {"tasks": (task,), "gain_deviation": 0.1}
    assert not send_sections(SheafNode(PARAMETERS.min_contribution_rows - 1, **options))
    assert send_sections(SheafNode(PARAMETERS.min_contribution_rows, **options))


def test_one_new_label_does_not_change_the_contribution():
    fit = SheafNode(202).fits["beam"]
    shorter = replace(fit, features=fit.features[:-1], targets=fit.targets[:-1])
    sections = []
    for item in (fit, shorter):
        node = SheafNode()
        node.fits["beam"] = item
        node.fits["beam"].__dict__["compute_explained_variance"] = lambda: 1.0
        sections.append(send_sections(node)["harmonics"])
    assert np.array_equal(*sections)


def test_first_harmonics_are_mostly_noise():
    """The message of a node that has heard from nobody is its contribution alone."""
    node = SheafNode()
    fit, sent = node.fits["beam"], send_sections(node)["harmonics"]
    exact = BeamStalk().compute_harmonics(fit.targets, 7).T @ fit.head[:, :-1]
    assert np.corrcoef(HarmonicSpace(14).align_section(sent, exact).ravel(), exact.ravel())[0, 1] ** 2 < 0.45


def test_first_subspace_misses_much_of_the_head():
    fractions = []
    for seed in range(20):
        node = SheafNode(tasks=("speed",), seed=seed)
        head = node.fits["speed"].head[0, :-1]
        fractions.append(np.square(send_sections(node)["features"] @ head).sum() / np.square(head).sum())
    assert np.mean(fractions) < 0.7


def test_noise_depends_on_the_private_head_and_not_only_on_the_seed():
    first, second = (send_sections(SheafNode(count, tasks=("speed",)))["features"] for count in (200, 201))
    assert np.square(first @ second.T).sum() / len(first) < 0.5


def test_peer_on_a_shared_antenna_gets_the_same_messages_as_without_the_listing():
    histories = [
        run_fleet([SheafNode(seed=index, shared_antenna_peer_ids=peer_ids) for index in range(3)], round_count=10)
        for peer_ids in ((), tuple("012"))
    ]
    assert histories[0][-1][0]["1"] and histories[0] == histories[1]
