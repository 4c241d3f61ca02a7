import msgspec
import pytest

from sheafmesh.node.checkpoint import restore_model
from sheafmesh.node.core import Node
from sheafmesh.sync.log import chain
from sheafmesh.testbed.simulator.serving_invariants import ServingInvariants
from sheafmesh.testbed.simulator.simulation import create_simulation


def create_pair(engine="log", observer=None):
    return create_simulation(
        [f"encoder.sync={engine}"], observer, group=[{"name": "n", "node_count": 2, "sensor_sets": ["radar"]}]
    )


def create_node(simulation, config):
    return Node(
        config, simulation.deployment.get_identity(0), simulation.hosts[0].store.load_checkpoint(), bytes(8), 0.0, 0.0
    )


@pytest.mark.parametrize("engine", ["log", "gossip", "none"])
def test_checkpoint_restores_the_served_model(engine):
    simulation = create_pair(engine)
    simulation.run_until(7.99)
    host = simulation.hosts[0]
    checkpoint, served = host.store.load_checkpoint(), host.node.served
    restored = restore_model(host.config, checkpoint)
    assert checkpoint.round == served.round == 7
    for actual, expected in ((restored.encoders, served.model.encoders), (restored.private, served.model.private)):
        assert {name: array.tobytes() for name, array in actual.items()} == {
            name: array.tobytes() for name, array in expected.items()
        }


def test_node_that_boots_before_the_epoch_fits_its_first_model_at_once_and_commits_it_at_the_epoch():
    simulation = create_pair()
    host = simulation.hosts[0]
    simulation.run_until(-0.01)
    counters = host.get_status().counters
    assert (counters["trained_rounds"], counters.get("commits", 0), host.node.served) == (1, 0, None)
    simulation.run_until(0.99)
    assert (host.get_status().counters["trained_rounds"], host.node.served.round) == (1, 0)


def test_checkpoint_of_another_fleet_is_refused():
    simulation = create_pair()
    simulation.run_until(2)
    config = simulation.hosts[0].config
    other_fleet = msgspec.structs.replace(config.fleet, name="other")
    with pytest.raises(ValueError, match=r"holds a checkpoint with fleet\.name"):
        create_node(simulation, msgspec.structs.replace(config, fleet=other_fleet))


def test_small_budget_is_refused_with_a_minimum_that_is_accepted():
    simulation = create_pair()
    host = simulation.hosts[0]

    def create_with_budget(budget_bytes):
        fleet = msgspec.structs.replace(host.config.fleet, budget_bytes=budget_bytes)
        return create_node(simulation, msgspec.structs.replace(host.config, fleet=fleet))

    with pytest.raises(ValueError, match=r"budget_bytes is 1000, .* needs at least \d+") as error:
        create_with_budget(1000)
    minimum_bytes = int(str(error.value).split("at least ")[1].split()[0])
    assert create_with_budget(minimum_bytes).get_status(0.0).budget_bytes == minimum_bytes


@pytest.mark.parametrize("engine", ["log", "gossip", "none"])
def test_restart_within_a_round_serves_the_same_model_under_the_same_version(engine):
    invariants = ServingInvariants()
    simulation = create_pair(engine, invariants)
    simulation.run_until(7.8)
    host = simulation.hosts[0]
    before = host.node.served
    host.kill_process()
    host.start_process()
    simulation.run_until(7.99)
    assert host.node.served.round == before.round == 7
    assert host.node.served.model.private["beam"].tobytes() == before.model.private["beam"].tobytes()
    simulation.run_until(8.99)
    assert host.node.served.round == 8
    assert not invariants.failures


def test_restart_within_a_round_applies_each_stored_entry_once(monkeypatch):
    simulation = create_pair()
    simulation.run_until(7.8)
    applied_indices, apply_entry = [], chain.apply_entry

    def record_entry(*arguments):
        applied_indices.append(arguments[4])
        return apply_entry(*arguments)

    monkeypatch.setattr(chain, "apply_entry", record_entry)
    for host in simulation.hosts.values():
        host.kill_process()
    simulation.hosts[0].start_process()
    simulation.run_until(8.99)
    assert simulation.hosts[0].node.served.round == 8
    assert len(applied_indices) == len(set(applied_indices)) > 3


def test_rounds_that_a_fast_clock_reported_are_not_reused_and_mesh_time_catches_up():
    invariants = ServingInvariants()
    simulation = create_pair(observer=invariants)
    simulation.run_until(5)
    host = simulation.hosts[0]
    host.kill_process()
    host.clock_offset_seconds, simulation.blocked_links = 35, {(0, 1), (1, 0)}
    host.start_process()
    simulation.run_until(7)
    assert host.node.served.round >= 9
    simulation.blocked_links = set()
    versions = []
    for round_number in range(8, 44):
        simulation.run_until(round_number + 0.99)
        versions.append(host.node.served.round)
    assert not invariants.failures
    assert all(earlier < later for earlier, later in zip(versions, versions[2:], strict=False))
    assert versions[-2:] == [42, 43]


def test_model_that_a_full_disk_keeps_in_service_is_marked_as_out_of_sync():
    simulation = create_pair()
    simulation.run_until(8)
    host = simulation.hosts[0]
    assert host.node.served.is_in_sync
    host.is_disk_full = True
    simulation.run_until(11)
    assert (host.node.served.round, host.node.served.is_in_sync) == (7, False)


def test_first_job_that_ends_in_the_next_round_commits_that_round_once():
    simulation = create_pair()
    simulation.run_until(5)
    host = simulation.hosts[0]
    host.kill_process()
    simulation.run_until(6.99)
    host.start_process()
    simulation.run_until(7.99)
    assert (host.get_status().round, host.get_status().counters["commits"]) == (7, 1)
