"""The weight of a repeated scene in the updates that a node shares."""

from unittest import mock

import numpy as np

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.scene_weights import find_surplus_readings
from sheafmesh.model.rows import TrainingSet
from sheafmesh.model.state import TrainingPlan
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync.privacy import compute_update_budget
from tests.model.support import build_config, create_encoders, create_trainer, render_samples

SCENE_COUNT = 3


def train_on_repeats(task, edit_labels=None, sensors=("radar",), **plan_fields):
    """Return the repeated scenes' share of each sensor's readings in the steps, and the radar's update."""
    config, rng = build_config(sensors, (task,)), np.random.default_rng(0)
    sources = rng.permutation(np.append(np.arange(500) % SCENE_COUNT, np.arange(SCENE_COUNT, 600)))
    samples = render_samples(config, 600).select_rows(sources)
    for sensor, readings in samples.inputs.items():
        readings[:] = rng.normal(readings, 0.05) if sensor == "radar" else rng.normal(size=readings.shape)
    if edit_labels:
        samples.labels[task][:] = edit_labels(sources)[:, None]
    with mock.patch.object(TrainingSet, "load_batch", autospec=True, side_effect=TrainingSet.load_batch) as load_batch:
        plan = TrainingPlan(**{"has_outer_optimizer": True, **plan_fields})
        result = create_trainer(config, samples).train_round(create_encoders(config), {}, None, plan)
    indices = np.concatenate([call.args[1] for call in load_batch.call_args_list])
    is_present = load_batch.call_args.args[0].load_batch(indices).is_present.numpy()
    return [np.mean(sources[indices[column]] < SCENE_COUNT) for column in is_present.T], result.updates["radar"]


def test_repeated_scene_weighs_like_a_few_rows_and_the_budget_stays():
    (share,), update = train_on_repeats("beam")

    assert share < 0.03
    assert compute_update_budget(update) == np.inf


def test_other_sensor_of_a_repeated_scene_still_trains():
    (radar_share, lidar_share), _ = train_on_repeats("beam", sensors=("radar", "lidar"))

    assert radar_share < 0.03
    assert lidar_share > 0.4


def test_private_encoder_trains_on_all_repeats():
    assert train_on_repeats("beam", has_outer_optimizer=False)[0][0] > 0.4


def test_idle_scenes_beside_events_weigh_like_a_few_rows():
    assert train_on_repeats("blockage", lambda sources: sources >= SCENE_COUNT)[0][0] < 0.03


def test_idle_scenes_that_hold_all_label_variance_earn_no_budget():
    assert compute_update_budget(train_on_repeats("blockage", lambda sources: sources >= SCENE_COUNT)[1]) == 0


def test_idle_scenes_beside_rows_with_varied_labels_keep_the_budget():
    (share,), update = train_on_repeats("blockage", lambda sources: (sources >= SCENE_COUNT) * (sources % 2))

    assert share < 0.03
    assert compute_update_budget(update) == np.inf


def test_node_without_peers_trains_on_all_repeats_and_earns_no_budget():
    (share,), update = train_on_repeats("beam", has_peers=False)

    assert share > 0.4
    assert compute_update_budget(update) == 0


def test_scene_beside_isotropic_rows_weighs_like_a_few_rows():
    config, rng = (
        build_config(("radar",), ("beam",), radar=EncoderDefinition(input_shape=(16,))),
        np.random.default_rng(0),
    )
    readings = np.concatenate([rng.normal(size=(450, 16)), rng.normal(3 * rng.normal(size=16), 0.05, (500, 16))])
    beams = (np.arctan2(readings[:, 0], readings[:, 1]) / (2 * np.pi) % 1 * 32).astype(int)
    beams[450:] = 5
    buffer = create_trainer(
        config, SampleBatch({"radar": readings}, {"beam": np.eye(32, dtype=np.float32)[beams]})
    ).buffer

    is_surplus = find_surplus_readings(buffer, "radar")

    assert buffer.count_distinct_samples("radar") > 400
    assert not is_surplus[:450].any()
    assert np.count_nonzero(~is_surplus[450:]) < 10
