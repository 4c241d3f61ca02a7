"""Overlapping `restore_disk` events in the simulator."""

from sheafmesh.testbed.simulator.simulation import create_simulation


def test_each_restore_returns_the_disk_of_its_own_first_round(monkeypatch):
    events = [{"kind": "restore_disk", "round_range": rounds, "targets": ["a"]} for rounds in ([3, 18], [11, 13])]
    simulation = create_simulation(group=[{"name": "a", "node_count": 1}], event=events)
    host, restored_rounds = simulation.hosts[0], []

    def record_restore(image, replace_disk=host.replace_disk):
        replace_disk(image)
        restored_rounds.append(host.store.load_checkpoint().round)

    monkeypatch.setattr(host, "replace_disk", record_restore)
    simulation.run_until(20)

    assert restored_rounds == [11, 3]
