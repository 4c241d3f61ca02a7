"""The invariants that limit what a link reveals. `benchmarks/sheaf_ablation.py` scores actual reconstructions."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.model.state import ModelState
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.sheaf.messages import decode_message, encode_message
from sheafmesh.sheaf.stalks import MIN_SENDING_LABELS
from tests.sheaf.support import BUDGET_BYTES, TEST_ANGLES, SheafNode, couple_star, find_secret


def find_revealed_beams(node, secret):
    """Return the beams whose head rows influence the link's message."""
    node.run_round(0, {"peer": secret})
    beams = set()
    for beam in range(node.config.beam_count):
        head = np.zeros_like(node.heads["beam"])
        head[beam] = 1
        payload = node.sheaf.build_messages(ModelState({}, {"beam": head}), BUDGET_BYTES)["peer"]
        if decode_message(payload).projections["beam"].values.any():
            beams.add(beam)
    return beams


@pytest.mark.parametrize("side", [-1, 1])
@pytest.mark.parametrize("yaw", [-0.25, 0, 0.2])
@pytest.mark.parametrize("codebook", [None, np.random.default_rng(0).permutation(32)], ids=["ordered", "permuted"])
def test_link_covers_best_beam_of_under_40_percent_of_scenes(side, yaw, codebook):
    node = SheafNode(yaw=yaw, codebook=codebook)
    revealed_beams = find_revealed_beams(node, find_secret(side))
    assert len(revealed_beams) == 12
    assert 0.2 < np.isin(node.compute_powers(TEST_ANGLES).argmax(axis=1), list(revealed_beams)).mean() < 0.4


def test_sector_does_not_move_inward_even_across_restart():
    node, secret = SheafNode(yaw=0.1), find_secret(1)
    initial_beams = find_revealed_beams(node, secret)
    node.sheaf = Sheaf(node.config, node.sheaf.encode_state())
    node.yaw = -0.05
    node.set_samples(np.linspace(-0.7, 0.7, 400))
    assert find_revealed_beams(node, secret) == initial_beams


def test_sector_is_withheld_once_the_traffic_has_moved_far_from_it():
    node, secrets = SheafNode(yaw=0.15), {"left": find_secret(-1), "right": find_secret(1)}
    node.run_round(0, secrets)
    node.yaw = -0.15
    node.set_samples(np.linspace(-0.7, 0.7, 200))
    messages = node.run_round(1, secrets)
    assert [peer_id for peer_id in secrets if decode_message(messages[peer_id]).projections] == ["left"]


def test_sector_moves_outward_when_traffic_enters_it():
    node, secret = SheafNode(yaw=-0.2), find_secret(1)
    initial_beams = find_revealed_beams(node, secret)
    node.yaw = 0.05
    node.set_samples(np.linspace(-0.7, 0.7, 200))
    assert find_revealed_beams(node, secret) == {(beam + 4) % 32 for beam in initial_beams}


def test_sector_is_placed_again_after_labels_quadruple():
    node, secret = SheafNode(angles=np.linspace(0.4, 0.7, 40)), find_secret(1)
    initial_beams = find_revealed_beams(node, secret)
    node.set_samples(np.linspace(-0.7, 0.7, 160))
    assert find_revealed_beams(node, secret) == find_revealed_beams(SheafNode(160), secret) != initial_beams


def test_neighbor_cannot_change_sending_map():
    node = SheafNode(50)
    expected_beams = find_revealed_beams(node, find_secret(1))
    secrets = couple_star(node, [SheafNode(yaw=-0.25)])
    assert find_revealed_beams(node, secrets["peer-0"]) == expected_beams


@pytest.mark.parametrize("task", ["beam", "blockage"])
def test_head_is_sent_only_while_it_has_enough_labels(task):
    node = SheafNode(tasks=(task,))
    for round_number, (surplus, expected_tasks) in enumerate([(-1, []), (0, [task]), (-1, [])]):
        node.set_samples(np.linspace(-0.7, 0.7, MIN_SENDING_LABELS + surplus))
        assert (
            list(decode_message(node.run_round(round_number, {"peer": b"secret"})["peer"]).projections)
            == expected_tasks
        )


def test_margin_grows_with_the_width_of_the_main_lobe():
    wide, narrow = SheafNode(), SheafNode()
    narrow.fits["beam"] = replace(narrow.fits["beam"], targets=narrow.fits["beam"].targets ** 8)
    secret = find_secret(1)
    assert find_revealed_beams(wide, secret) == {(beam + 3) % 32 for beam in find_revealed_beams(narrow, secret)}


def test_noise_floor_in_labels_does_not_wrap_sector_around_into_the_busy_beams():
    node, secret = SheafNode(), find_secret(1)
    node.fits["beam"] = replace(node.fits["beam"], targets=node.fits["beam"].targets + 1)
    assert not find_revealed_beams(node, secret) & set(range(5, 21))


@pytest.mark.parametrize("side", [-1, 1])
@pytest.mark.parametrize("shift_beams", [-3, 1, 4])
def test_message_does_not_depend_on_how_the_antenna_is_turned(side, shift_beams):
    secrets = {"peer": find_secret(side)}
    expected, turned = (
        decode_message(SheafNode(yaw=shift * 2 / 32).run_round(0, secrets)["peer"]).projections["beam"]
        for shift in (0, shift_beams)
    )
    assert replace(turned, values=None) == replace(expected, values=None)
    assert np.linalg.norm(turned.values - expected.values) < 0.01 * np.linalg.norm(expected.values)


def test_only_peers_that_share_the_antenna_get_the_sector_position():
    node, secret = SheafNode(shared_antenna_peer_ids=("listed",)), find_secret(1)
    messages = node.run_round(0, {"listed": secret, "other": find_secret(1, 1)})
    edges = {peer_id: decode_message(payload).projections["beam"].edge_beam for peer_id, payload in messages.items()}
    assert edges["other"] is None
    assert find_revealed_beams(node, secret) == {(edges["listed"] + offset) % 32 for offset in range(12)}


def test_relay_passes_the_sector_position_only_to_peers_that_share_the_antenna():
    secrets = {peer_id: find_secret(1, index) for index, peer_id in enumerate(["source", "listed", "other"])}
    payload = SheafNode(shared_antenna_peer_ids=("relay",)).run_round(0, {"relay": secrets["source"]})["relay"]
    relay = SheafNode(tasks=("blockage",), shared_antenna_peer_ids=("source", "listed"))
    messages = relay.run_round(1, secrets, {"source": payload})
    original, listed, other = (
        decode_message(item).projections["beam"] for item in (payload, messages["listed"], messages["other"])
    )
    assert listed.edge_beam == original.edge_beam is not None
    assert other.edge_beam is None


def test_relay_does_not_pass_on_the_sector_position_of_an_unlisted_source():
    secrets = {"source": find_secret(1), "listed": find_secret(1, 1)}
    payload = SheafNode(shared_antenna_peer_ids=("relay",)).run_round(0, {"relay": secrets["source"]})["relay"]
    relay = SheafNode(tasks=("blockage",), shared_antenna_peer_ids=("listed",))
    messages = relay.run_round(1, secrets, {"source": payload})
    assert decode_message(messages["listed"]).projections["beam"].edge_beam is None


def test_message_does_not_depend_on_the_sector_position_that_an_unlisted_peer_sends():
    node, secrets = SheafNode(), {"peer": find_secret(1)}
    node.set_samples(np.linspace(-0.7, 0.7, 50), is_shuffled=False)
    projection = decode_message(SheafNode().run_round(0, secrets)["peer"]).projections["beam"]
    payloads = [encode_message([replace(projection, edge_beam=edge_beam)]) for edge_beam in (None, *range(0, 32, 2))]
    assert len({node.run_round(1, secrets, {"peer": payload})["peer"] for payload in payloads}) == 1


@pytest.mark.parametrize("side", [-1, 1])
def test_message_does_not_reveal_the_codebook(side):
    secrets, codebook = {"peer": find_secret(side)}, np.random.default_rng(0).permutation(32)
    permuted = decode_message(SheafNode(codebook=codebook).run_round(0, secrets)["peer"]).projections["beam"]
    # The learned order may be reversed, which exchanges the sides.
    ordered = [SheafNode().run_round(0, {"peer": find_secret(other_side)})["peer"] for other_side in (-1, 1)]
    errors = [np.linalg.norm(decode_message(item).projections["beam"].values - permuted.values) for item in ordered]
    assert permuted.edge_beam is None
    # The order of the outermost beams, which no sample covers, is only approximate.
    assert min(errors) < 0.15 * np.linalg.norm(permuted.values)
