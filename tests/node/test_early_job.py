"""A node that resumes into a rollout starts the next round's job early. That round still has the latest samples."""

import dataclasses

from tests.node.lone_node import change_fleet, create_noisy_samples


def test_round_after_a_resumption_is_fitted_to_a_relabelling_that_preceded_it(start_node):
    lone = start_node("shared")
    lone.run_rounds(2)
    lone.restart_node(change_fleet(lone.config, seed=5))
    node = lone.node
    lone.store.write_commit(node.take_commit(lone.now))
    node.finish_commit(lone.now)
    node.finish_job(node.take_job(lone.now)(), lone.now)
    assert lone.measure_accuracy(node.served.model) > 80

    batch = create_noisy_samples(lone.config, 500, seed=0)
    labels = {"beam": batch.labels["beam"][:, [1, 2, 3, 0, *range(4, batch.labels["beam"].shape[1])]]}
    node.add_samples(dataclasses.replace(batch, labels=labels, is_replacement=True, withdrawn_count=500), 500)

    assert lone.measure_accuracy(lone.run_rounds(1)[0].model) < 20
