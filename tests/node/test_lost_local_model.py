"""A node whose LOCAL is far better than SHARED, through the loss of its disk."""

import pytest

from sheafmesh.mixture.selection import Source
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import local_model
from sheafmesh.testbed.scoring import score_model
from tests.node.test_candidates import create_line, render_samples, untrained_log  # noqa: F401
from tests.sync.log.support import run_round


@pytest.mark.usefixtures("untrained_log")
@pytest.mark.parametrize("fault", ["wipe", "old_disk", "wipe_and_crash"])
def test_node_that_loses_its_local_model_retrains_it_before_it_answers(fault, monkeypatch):
    simulation = create_line(2000)
    host, samples = simulation.hosts[0], render_samples(simulation, 1000)
    run_round(simulation, 25)
    image, shared_points = host.store.copy_image(), score_model(host.config, host.node.served.model, samples).points
    run_round(simulation, 70)
    local_points = score_model(host.config, host.node.served.model, samples).points
    assert host.node.served.sources == (Source.LOCAL,)
    assert local_points > shared_points + 5

    host.replace_disk(image if fault == "old_disk" else None)
    host.start_process()
    served_models = []
    if fault == "wipe_and_crash":  # Late jobs leave the recovery unfinished until the crash.
        monkeypatch.setattr(Trainer, "is_late", lambda _: simulation.time < 74)
    for round_number in range(71, 100):
        run_round(simulation, round_number)
        served_models += [host.node.served] if host.node.served else []
        if fault == "wipe_and_crash" and round_number == 73:
            assert host.get_status().is_catching_up
            host.kill_process()
            host.start_process()

    assert len(served_models) >= 5
    assert all(Source.LOCAL in item.sources for item in served_models)
    first_points = score_model(host.config, served_models[0].model, samples).points
    assert first_points > (local_points + shared_points) / 2


@pytest.mark.usefixtures("untrained_log")
@pytest.mark.parametrize("fault", ["wipe_in_stream", "recent_backup"])
def test_recovery_does_not_wait_for_the_updates_of_new_samples(fault, monkeypatch):
    monkeypatch.setattr(local_model, "LOCAL", local_model.LocalParameters(max_recovery_update_count=8))
    simulation = create_line(500)
    host, samples = simulation.hosts[0], render_samples(simulation, 6000)
    run_round(simulation, 1)
    host.node.set_validation_samples(samples)
    run_round(simulation, 60)
    assert host.node.served.sources == (Source.LOCAL,)
    if fault == "recent_backup":
        host.store_samples(range(10_000, 16_000), samples)
        run_round(simulation, 61)
    image = host.store.copy_image() if fault == "recent_backup" else None
    run_round(simulation, 64)

    host.replace_disk(image)
    host.start_process()
    for index in range(12):
        if image is None:
            rows = range(400 * index, 400 * index + 400)
            host.store_samples(
                range(10_000 + rows.start, 10_000 + rows.stop), samples.select_rows(slice(rows.start, rows.stop))
            )
        run_round(simulation, 65 + index)

    assert host.node.served


@pytest.mark.usefixtures("untrained_log")
def test_timely_jobs_retrain_a_lost_local_model_within_the_catch_up():
    """Its 145 updates would take 10 rounds at the rate of a node that serves."""
    simulation = create_line(2000)
    host = simulation.hosts[0]
    run_round(simulation, 70)
    assert host.node.served.sources == (Source.LOCAL,)

    host.replace_disk()
    host.start_process()
    run_round(simulation, 76)

    assert host.node.served and Source.LOCAL in host.node.served.sources


@pytest.mark.usefixtures("untrained_log")
def test_rounds_before_the_samples_return_take_no_updates_of_the_recovery(monkeypatch):
    simulation = create_line(2000)
    host, samples = simulation.hosts[0], render_samples(simulation, 1000)
    run_round(simulation, 25)
    shared_points = score_model(host.config, host.node.served.model, samples).points
    run_round(simulation, 70)
    local_points = score_model(host.config, host.node.served.model, samples).points
    assert local_points > shared_points + 5

    with monkeypatch.context() as patch:
        patch.setattr(type(host), "_ingest_samples", lambda *_: None)
        host.replace_disk()
        host.start_process()
        run_round(simulation, 74)
        assert not host.node.served
    run_round(simulation, 82)

    assert Source.LOCAL in host.node.served.sources
    assert score_model(host.config, host.node.served.model, samples).points > (local_points + shared_points) / 2
