import numpy as np

from sheafmesh.model.folding import create_folding
from sheafmesh.model.steps import LocalOptimizer
from tests.sync.log.radar_fleet import create_star, probe_encoder, store_site_samples
from tests.sync.log.support import count_events, get_log_weights, get_relay, is_agreed, run_round


def test_holders_of_a_wide_encoder_step_within_its_folding_and_agree_after_it_ends(monkeypatch):
    deltas, take_deltas = [], LocalOptimizer.take_deltas
    monkeypatch.setattr(LocalOptimizer, "take_deltas", lambda item: deltas.append(take_deltas(item)) or deltas[-1])
    simulation = create_star(3, {"hidden_sizes": [256, 256]}, budget_bytes=16_000)
    for host in simulation.hosts.values():
        store_site_samples(host, 100)
    run_round(simulation, 1)
    hub, group_counts = simulation.hosts[0], []
    initial_accuracy = probe_encoder(hub, get_log_weights(hub, "radar"), 0)
    for round_number in range(2, 17):
        run_round(simulation, round_number)
        relay = get_relay(simulation, 0, "radar")
        group_counts.append(relay.state.position.head.fields.progress.group_count)
        if round_number == 5:
            folding, delta = create_folding(relay.store.codec.layout, 128), next(filter(None, deltas[::-1]))["radar"]
            assert np.linalg.norm(folding.fold_vector(delta)) > 0.999 * np.linalg.norm(delta) > 0

    assert group_counts[3] == 128
    assert group_counts[-3:] == [0, 0, 0]
    assert is_agreed(simulation, "radar")
    assert count_events(simulation, "refused_sums") == 0
    assert probe_encoder(hub, get_log_weights(hub, "radar"), 0) > initial_accuracy + 5
