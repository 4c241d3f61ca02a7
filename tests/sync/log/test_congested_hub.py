"""The protocol at a congested hub. The nodes run the log engine without training, with messages of their real sizes."""

from collections import Counter

import pytest
from msgspec.structs import replace

from benchmarks.protocol_model.numerics import compute_snapshot_bytes
from sheafmesh.config import EncoderDefinition
from sheafmesh.model.state import count_parameters
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.limits import compute_healing_budget_bytes
from sheafmesh.sync.bound import compute_hub_transfer_rounds, compute_reconvergence_bound_rounds
from sheafmesh.sync.log.parameters import CATCH_UP, ELECTION
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.simulation import Simulation
from tests.sync.log.support import run_round

ALL_SENSORS = "camera+lidar+radar+position"
# The bound's terms for detection, an election and the snapshot's request.
FIXED_BOUND_ROUNDS = 12

pytestmark = pytest.mark.usefixtures("engine_hosts")


def create_healed_star(leaf_count, sensors, heal_round=45):
    """Return a lossless star at the end of a partition of all its links. Node 0 is the hub."""
    group = {"sensor_sets": [sensors], "packet_loss": 0}
    groups = [
        group | {"name": "hub", "node_count": 1, "sample_count_range": [800, 800]},
        group | {"name": "n", "node_count": leaf_count, "sample_count_range": [450, 450]},
    ]
    scenario = parse_scenario({"group": groups, "round_count": 1000, "budget_bytes": 32_000})
    deployment = Deployment(scenario, ["encoder.privacy=off"])
    if sensors == "radar":
        encoder = EncoderDefinition(input_shape=(32,), arguments={"hidden_sizes": [280, 280]})
        deployment.fleet = replace(deployment.fleet, encoders={"radar": encoder})
    deployment.city.get_neighbors = lambda index, time: [0] if index else list(range(1, leaf_count + 1))
    deployment.city.is_linked = lambda sender, receiver, time: not max(3, heal_round - 30) <= time < heal_round
    observer = Observer()
    observer.counts = Counter()
    simulation = Simulation(deployment, observer)
    simulation.run_until(heal_round)
    return simulation


def run_until_agreement(simulation):
    """Return the number of rounds after which all holders of each sensor serve one entry."""
    heal_round = int(simulation.time)
    for round_count in range(1, 80):
        run_round(simulation, heal_round + round_count - 1)
        statuses = [host.engine.get_status() for host in simulation.hosts.values()]
        if all(len({status[sensor].entry_hash for status in statuses}) == 1 for sensor in statuses[0]):
            return round_count
    pytest.fail(f"the holders serve different entries {round_count} rounds after the heal")


@pytest.mark.parametrize(
    ("leaf_count", "sensors", "heal_round"),
    [(8, ALL_SENSORS, 20), (12, ALL_SENSORS, 45), (12, "radar", 45), (16, "radar", 20), (16, "radar", 45)],
)
def test_hub_heals_within_the_bound_for_the_actual_size_of_its_snapshots(leaf_count, sensors, heal_round):
    simulation = create_healed_star(leaf_count, sensors, heal_round)
    fleet, layouts = simulation.deployment.fleet, get_layouts(simulation.deployment.fleet)
    snapshot_bytes = sum(compute_snapshot_bytes(count_parameters(layout)) for layout in layouts.values())
    transfer_rounds = compute_hub_transfer_rounds(fleet, snapshot_bytes, len(layouts), leaf_count)
    assert run_until_agreement(simulation) <= FIXED_BOUND_ROUNDS + transfer_rounds


def create_star_at_least_budget(leaf_count, is_healing_budget, cut_rounds):
    """Return a star with the default encoder for 32 values, at the end of a partition during `cut_rounds`."""

    def create_deployment(budget_bytes):
        group = {"name": "n", "node_count": 1 + leaf_count, "sensor_sets": ["radar"], "packet_loss": 0}
        scenario = parse_scenario({"group": [group], "round_count": 1000, "budget_bytes": budget_bytes})
        deployment = Deployment(scenario, ["encoder.privacy=off"])
        deployment.fleet = replace(deployment.fleet, encoders={"radar": EncoderDefinition(input_shape=(32,))})
        return deployment

    config = create_deployment(32_000).build_node_config(0)
    deployment = create_deployment(compute_healing_budget_bytes(config, leaf_count) if is_healing_budget else 2900)
    deployment.city.get_neighbors = lambda index, time: [0] if index else list(range(1, leaf_count + 1))
    deployment.city.is_linked = lambda sender, receiver, time: int(time) not in cut_rounds
    observer = Observer()
    observer.counts = Counter()
    simulation = Simulation(deployment, observer)
    simulation.run_until(cut_rounds.stop)
    return simulation


@pytest.mark.parametrize("cut_rounds", [range(10, 18), range(30, 60)], ids=["early", "long"])
@pytest.mark.parametrize("leaf_count", [2, 4, 5, 8])
def test_hub_heals_within_the_bound_at_the_least_budget_that_enroll_accepts(leaf_count, cut_rounds):
    simulation = create_star_at_least_budget(leaf_count, True, cut_rounds)
    fleet = simulation.deployment.fleet
    bound_rounds = compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), 2, branch_count=leaf_count)
    assert run_until_agreement(simulation) <= bound_rounds


def test_hub_heals_at_the_least_budget_with_which_it_starts():
    assert run_until_agreement(create_star_at_least_budget(4, False, range(10, 18))) < 50


def test_eight_leaves_with_four_sensors_heal_within_the_usual_bound():
    simulation = create_healed_star(8, ALL_SENSORS)
    fleet = simulation.deployment.fleet
    assert run_until_agreement(simulation) <= compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), 2)


def test_skipped_rounds_cause_no_election_and_no_loss_of_sync():
    simulation = create_healed_star(12, "radar")
    run_round(simulation, 49)
    hub, election_count = simulation.hosts[0].engine, simulation.observer.counts["elections"]
    first_index = hub.get_status()["radar"].head_index
    for round_number in range(50, 50 + 3 * CATCH_UP.congested_interval):
        run_round(simulation, round_number)
        assert hub.get_status()["radar"].is_in_sync
    assert hub.get_status()["radar"].head_index == first_index + 3
    assert simulation.observer.counts["elections"] == election_count


def test_every_round_has_an_entry_again_after_the_heal():
    simulation = create_healed_star(8, "radar")
    run_until_agreement(simulation)
    simulation.run_until(simulation.time + 2 * CATCH_UP.congested_interval)
    first_index = simulation.hosts[0].engine.get_status()["radar"].head_index
    simulation.run_until(simulation.time + 5)
    assert simulation.hosts[0].engine.get_status()["radar"].head_index == first_index + 5


def test_sequencer_that_fails_in_a_skipped_round_is_replaced():
    simulation = create_healed_star(12, "radar")
    run_round(simulation, 51)
    simulation.hosts[0].kill_process()
    simulation.run_until(simulation.time + CATCH_UP.congested_interval + ELECTION.max_partition_timeout_rounds)
    assert all(host.engine.get_status()["radar"].sequencer == host.id for host in list(simulation.hosts.values())[1:])
