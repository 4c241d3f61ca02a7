import msgspec
import numpy as np
import pytest

from sheafmesh.node.engines import STALKS
from sheafmesh.sheaf.coupling import MESSAGE_OVERHEAD_BYTES, Sheaf
from sheafmesh.sheaf.messages import (
    MAX_MAGNITUDE,
    MAX_MASS,
    Projection,
    decode_message,
    encode_message,
    encode_projection,
)
from tests.sheaf.support import EMBEDDING_SIZE, TASKS, SheafNode, create_rich_nodes, run_fleet

MODES = ("procrustes", "frozen", "gradient")
POOR_LABEL_COUNT = 14


def encode_head(values, mass=100.0):
    return encode_message([encode_projection(Projection("beam", "harmonics", mass, values))])


@pytest.mark.parametrize(
    "options",
    [{}, {"yaw": 0.15}, {"codebook": np.random.default_rng(0).permutation(32)}, {"beam_count": 40}],
    ids=["equal", "turned", "permuted", "other beam count"],
)
def test_few_label_node_gains_from_neighbors_with_any_codebook(options):
    poor = SheafNode(POOR_LABEL_COUNT)
    run_fleet([poor, *create_rich_nodes(**options)])
    assert poor.compute_error_ratio() < 0.7


@pytest.mark.parametrize("task", TASKS)
def test_every_task_is_coupled(task):
    poor = SheafNode(12, tasks=(task,))
    run_fleet([poor, *create_rich_nodes(tasks=(task,))])
    assert poor.compute_error_ratio(task) < 0.9
    assert all(weight > 0 for weight in poor.sheaf.get_link_weights().values())


def test_frozen_maps_gain_only_with_equal_codebooks():
    ratios = []
    for codebook in (None, np.random.default_rng(0).permutation(32)):
        poor = SheafNode(POOR_LABEL_COUNT, mode="frozen", codebook=codebook)
        run_fleet([poor, *create_rich_nodes(mode="frozen")])
        ratios.append(poor.compute_error_ratio())
    assert ratios[0] < 0.7 < 0.95 < ratios[1]


def test_gradient_mode_pulls_toward_the_neighbors():
    poor = SheafNode(POOR_LABEL_COUNT, mode="gradient")
    run_fleet([poor, *create_rich_nodes(mode="gradient")])
    assert poor.compute_error_ratio() < 0.98


def test_sections_cross_five_hops_of_nodes_without_the_task_or_the_labels():
    poor = SheafNode(POOR_LABEL_COUNT, gain_deviation=0.1)
    relays = [SheafNode(10, tasks=(task,)) for task in ("blockage", "beam", "speed", "blockage")]
    links = [(index, index + 1) for index in range(5)] + [(5, 6), (5, 7), (6, 7)]
    run_fleet([poor, *relays, *create_rich_nodes(label_count=1000, gain_deviation=0.1)], links, round_count=50)
    assert poor.compute_error_ratio() < 0.75
    assert poor.label_sections["beam"].shape == (3, 32)


@pytest.mark.usefixtures("any_quorum")
def test_data_rich_nodes_lose_nothing():
    nodes = [SheafNode(400, yaw=0.2), SheafNode(45), SheafNode(50, seed=1)]
    run_fleet(nodes)
    assert nodes[0].compute_error_ratio() < 1.01


def test_neighbors_with_random_labels_contribute_nothing():
    poor, others = SheafNode(POOR_LABEL_COUNT), create_rich_nodes()
    for node in others:
        node.set_samples(*np.random.default_rng(node.seed).uniform(-0.7, 0.7, (2, 200)))
    run_fleet([poor, *others])
    assert poor.compute_error_ratio() == 1


@pytest.mark.parametrize("magnitude", [10, 0.99 * MAX_MAGNITUDE])
def test_useless_section_earns_no_weight(magnitude):
    node = SheafNode(30)
    values = np.random.default_rng(0).uniform(-magnitude, magnitude, (14, EMBEDDING_SIZE))
    node.run_round(0, ["peer"], {"peer": encode_head(values, MAX_MASS)})
    assert node.compute_error_ratio() < 1.05


def test_gain_survives_a_long_partition_and_a_restart():
    poor = SheafNode(POOR_LABEL_COUNT, gain_deviation=0.1)
    run_fleet([poor, *create_rich_nodes(label_count=400, gain_deviation=0.1)])
    ratio, label_section = poor.compute_error_ratio(), poor.label_sections["beam"]
    for round_number in range(30, 330):
        poor.run_round(round_number, ["1", "2", "3"])
    poor.restart()
    poor.run_round(330, [])
    assert poor.compute_error_ratio() == pytest.approx(ratio, abs=0.02)
    assert poor.label_sections["beam"] == pytest.approx(label_section, abs=0.05)


def test_node_of_release_0_1_0_keeps_its_gain_until_its_neighbors_are_upgraded():
    link = {"seed": 1, "payload": b"version 1", "received_round": 5, "sent_round": 5}
    state = msgspec.msgpack.encode({"axis": {"order": list(range(32))}, "links": {"peer": link}})
    node = SheafNode(POOR_LABEL_COUNT)
    node.sheaf = Sheaf(node.config, STALKS["procrustes"], state, 0, {"beam": SheafNode().fits["beam"].head})
    for round_number in range(6, 30):
        node.run_round(round_number, ["peer"])
    node.restart()
    node.run_round(30, ["peer"])
    assert node.compute_error_ratio() < 0.3
    run_fleet([node, SheafNode(10)], round_count=10)
    assert node.compute_error_ratio() == 1


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("angles", [np.zeros(1), np.zeros(3), np.zeros(60), np.array([-0.5, 0.5] * 30)])
@pytest.mark.usefixtures("single_site_quorum")
def test_degenerate_samples_give_finite_heads(mode, angles):
    node = SheafNode(mode=mode, tasks=tuple(TASKS))
    node.set_samples(angles)
    run_fleet([node, *create_rich_nodes(1, mode=mode, tasks=tuple(TASKS))], round_count=4)
    assert all(np.isfinite(head).all() for head in node.heads.values())


def test_non_finite_fit_is_returned_unchanged_and_not_sent():
    node = SheafNode()
    node.fits["beam"].head[0, 0] = np.nan
    assert node.run_round(0, ["peer"]) == {"peer": encode_message([])}
    assert node.heads["beam"] is node.fits["beam"].head


@pytest.mark.parametrize("mode", MODES)
def test_projection_with_another_feature_count_is_ignored(mode):
    node = SheafNode(20, mode=mode)
    node.run_round(0, ["peer"], {"peer": encode_head(np.ones((3, EMBEDDING_SIZE + 1)))})
    assert node.heads["beam"] == pytest.approx(node.fits["beam"].head, abs=1e-4)


def test_off_mode_sends_nothing_and_ignores_messages():
    node = SheafNode(POOR_LABEL_COUNT, mode="off")
    history = run_fleet([node, *create_rich_nodes()], round_count=3)
    assert [messages[0] for messages in history] == [{}] * 3
    assert node.compute_error_ratio() == 1


@pytest.mark.usefixtures("single_site_quorum")
def test_small_budget_rotates_over_all_links_and_all_tasks():
    node, peer_ids, budget_bytes = SheafNode(tasks=tuple(TASKS), embedding_size=64), list("abcdef"), 2_500
    payloads = dict.fromkeys(peer_ids, b"")
    for round_number in range(12):
        messages = node.run_round(round_number, peer_ids, budget_bytes=budget_bytes)
        assert sum(len(payload) + MESSAGE_OVERHEAD_BYTES for payload in messages.values()) <= budget_bytes
        payloads |= {peer_id: payloads[peer_id] + payload for peer_id, payload in messages.items()}
    assert all(task.encode() in payload for payload in payloads.values() for task in TASKS)


@pytest.mark.usefixtures("single_site_quorum")
def test_state_stays_bounded_while_links_change():
    node, payload, sizes = SheafNode(), SheafNode().run_round(0, ["node"])["node"], []
    for round_number in range(100, 200):
        node.run_round(round_number, [str(round_number)], {str(round_number): payload})
        sizes.append(len(node.sheaf.encode_state()))
    assert max(sizes) < 1_200


def create_partial_drives(**options):
    """Return 4 nodes, each with one drive over a quarter of the road."""
    nodes = [SheafNode(seed=index, **options) for index in range(4)]
    for index, node in enumerate(nodes):
        node.set_samples(np.linspace(-0.7, -0.35, 50) + 0.35 * index)
    return nodes


def test_shared_antenna_protects_drives_without_a_common_scene_also_after_a_restart():
    ratios = []
    for peer_ids in (tuple("0123"), ()):
        run_fleet(nodes := create_partial_drives(shared_antenna_peer_ids=peer_ids), round_count=60)
        nodes[0].restart()
        nodes[0].run_round(60, [])
        ratios.append([node.compute_error_ratio() for node in nodes])
    assert max(ratios[0]) < 1.1 < min(ratios[1])


def test_node_with_one_partial_drive_is_not_harmed_by_other_antennas():
    node = create_partial_drives()[1]
    run_fleet([node, *create_rich_nodes(yaw=0.2)])
    assert node.compute_error_ratio() < 1.05


def test_wrongly_listed_antenna_earns_no_weight_from_a_data_rich_node():
    options = {"shared_antenna_peer_ids": tuple("0123")}
    node = SheafNode(**options)
    run_fleet([node, *create_rich_nodes(yaw=0.3, **options)])
    assert node.compute_error_ratio() < 1.05


@pytest.mark.usefixtures("single_site_quorum")
def test_node_that_is_catching_up_relays_but_does_not_contribute():
    node, payload = SheafNode(), SheafNode(seed=1).run_round(0, ["node"])["node"]
    assert node.run_round(0, ["peer"], is_serving=False) == {"peer": encode_message([])}
    (relayed,) = decode_message(node.run_round(1, ["peer"], {"peer": payload}, is_serving=False)["peer"]).projections
    assert relayed.mass < decode_message(payload).projections[0].mass


@pytest.mark.usefixtures("any_quorum")
def test_side_that_is_cut_off_from_the_rich_sites_keeps_their_section_also_across_a_restart():
    poor, partial = SheafNode(POOR_LABEL_COUNT), SheafNode(seed=9)
    partial.set_samples(np.random.default_rng(0).uniform(-0.7, -0.2, 40))
    partial.fits["beam"].targets[:] += np.random.default_rng(1).normal(0, 0.15, (40, 32)).astype(np.float32)
    run_fleet([poor, partial, *create_rich_nodes()])
    ratio = poor.compute_error_ratio()
    for _ in range(2):
        run_fleet([poor, partial], round_count=200)
        poor.restart()
    assert poor.compute_error_ratio() < ratio + 0.03


@pytest.mark.usefixtures("any_quorum")
def test_noise_does_not_accumulate_where_no_contributor_has_labels():
    poor, partial = SheafNode(POOR_LABEL_COUNT), SheafNode(seed=9)
    partial.set_samples(np.random.default_rng(0).uniform(-0.7, -0.2, 40))
    run_fleet([poor, partial], round_count=600)
    assert poor.compute_error_ratio() < 1.05
