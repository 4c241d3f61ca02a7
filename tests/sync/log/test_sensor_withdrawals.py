"""A deletion at a node with two sensors reaches the logs of the deleted readings, and no other."""

import numpy as np
import pytest

from sheafmesh.data.loading import load_training_samples
from sheafmesh.model.state import TrainingPlan
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.model.support import build_config, create_encoders, create_trainer, render_samples
from tests.sync.log.support import create_line, get_relay, run_round

SENSORS = ("camera", "radar")


def select_sensor(samples, sensor):
    return SampleBatch({sensor: samples.inputs[sensor]}, samples.labels)


def create_trained_host():
    """Return a simulation whose only node has the radar samples 0 to 199, and the camera samples 200 to 399."""
    simulation = create_line(["camera+radar"], sample_count=0)
    host = simulation.hosts[0]
    for start, sensor in ((0, "radar"), (200, "camera")):
        host.store_samples(range(start, start + 200), select_sensor(render_samples(host.config, 200, start), sensor))
    run_round(simulation, 10)
    return simulation, host


def list_retrained_sensors(simulation):
    heads = {sensor: get_relay(simulation, 0, sensor).state.position.head for sensor in SENSORS}
    return [sensor for sensor, head in heads.items() if head.fields.progress.retraining_round]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("remaining_count", [0, 1, 40])
def test_deletion_retrains_only_the_log_of_the_deleted_readings(remaining_count, is_restarted):
    simulation, host = create_trained_host()
    selection = SampleSelection(ids=[str(number) for number in range(remaining_count, 200)])
    host.edit_samples(lambda store: store.delete_samples(selection))
    if is_restarted:
        host.restart_process()
    run_round(simulation, 22)

    assert list_retrained_sensors(simulation) == ["radar"]


def test_relabelling_retrains_only_the_log_of_the_relabelled_readings():
    simulation, host = create_trained_host()
    sample_ids, samples = host.store.export_samples(SampleSelection(), limit=200)
    labels = {"beam": np.roll(samples.labels["beam"], 5, axis=1)}
    host.edit_samples(lambda store: store.relabel_samples(sample_ids, labels))
    run_round(simulation, 16)

    assert list_retrained_sensors(simulation) == ["radar"]


def test_withdrawals_of_an_earlier_release_count_for_every_sensor():
    _, host = create_trained_host()
    with host.store._begin_write() as manifest:
        manifest.count_withdrawals(7, min_sequence=0)
    host.store.delete_samples(SampleSelection(ids=["0", "1", "200"]))
    buffer = create_trainer(host.config, load_training_samples(host.config, host.store)).buffer

    assert [buffer.count_withdrawn_samples(sensor) for sensor in SENSORS] == [8, 9]


def test_sensor_without_readings_gets_an_update_without_labels_only_for_a_log():
    config = build_config(SENSORS, ("beam",))
    trainer = create_trainer(config, select_sensor(render_samples(config, 64), "camera"))
    encoders, plan = create_encoders(config), TrainingPlan(good_weights=dict.fromkeys(SENSORS))
    updates = trainer.train_round(encoders, {}, None, plan).updates

    assert updates["camera"].delta.any()
    assert (updates["radar"].label_count, updates["radar"].readings, updates["radar"].delta.any()) == (0, None, False)
    assert list(trainer.train_round(encoders, {}, None).updates) == ["camera"]
