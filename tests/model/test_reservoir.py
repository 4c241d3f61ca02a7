"""Requests train only in large, disjoint generations of distinct scenes, and never after a deletion."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config.schema import EncoderSettings, Settings, StorageSettings
from sheafmesh.model import reservoir
from sheafmesh.model.reservoir import MAX_GENERATION_ROW_COUNT, RequestReservoir, list_reservoir_sensors
from sheafmesh.model.rows import TrainingSet
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync import privacy
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.model import support
from tests.model.test_consistency import RADAR_CNN

CONFIG = support.build_config(("camera", "radar", "position"), ("blockage",), camera=support.CNN, radar=RADAR_CNN)
CONFIG = replace(CONFIG, settings=Settings(encoder=EncoderSettings(trains_on_requests=True)))
LABELLED_COUNT = 40


@pytest.fixture(scope="module")
def batch():
    trainer = support.create_trainer(CONFIG, samples := support.render_samples(CONFIG, LABELLED_COUNT))
    support.run_rounds(trainer, support.create_encoders(CONFIG), 1)
    indices = np.arange(LABELLED_COUNT)
    return TrainingSet(CONFIG, trainer._sensors, samples.labels, indices).load_batch(indices)


def render_requests(seed=1):
    return dict(support.render_samples(CONFIG, MAX_GENERATION_ROW_COUNT, seed).inputs)


def create_reservoir(*requests):
    result = RequestReservoir(CONFIG)
    for inputs in requests:
        result.add_rows([{name: inputs[name][[row]] for name in inputs} for row in range(len(inputs["radar"]))])
    return result


def count_added_readings(requests, batch):
    """Return the number of unlabelled readings of each sensor in one step."""
    extended = requests.extend_batch(batch, np.random.default_rng(0))
    assert extended.is_present.sum(0).tolist() == [len(part.features) for part in extended.sensors.values()]
    assert not any(scales[:, LABELLED_COUNT:].any() for _, scales, _ in extended.targets)
    return extended.is_present[LABELLED_COUNT:].sum(0).tolist()


def test_requests_train_once_they_are_too_many_to_need_a_budget(batch):
    assert privacy.compute_budget(reservoir.MIN_SCENE_COUNT) == np.inf
    inputs = render_requests()
    assert count_added_readings(create_reservoir({name: inputs[name][:349] for name in inputs}), batch) == [0] * 3
    assert count_added_readings(create_reservoir(inputs), batch) == [LABELLED_COUNT] * 3


@pytest.mark.parametrize(("scene_count", "noise"), [(5, 0), (300, 0), (5, 0.05), (40, 0.1)])
def test_repeats_of_few_scenes_do_not_train(batch, scene_count, noise):
    inputs, rng = render_requests(), np.random.default_rng(0)
    frames = inputs["radar"][np.arange(MAX_GENERATION_ROW_COUNT) % scene_count]
    inputs["radar"] = frames + noise * rng.standard_normal(frames.shape, np.float32)
    assert count_added_readings(create_reservoir(inputs, inputs), batch) == [0] * 3


@pytest.mark.parametrize(
    ("scene_count", "noise", "kind"),
    [(1, 0.01, "white"), (1, 0.3, "white"), (1, 0.05, "blurred"), (1, 0.05, "flicker"), (20, 1.2, "white")],
)
def test_noisy_frames_of_static_scenes_do_not_train(batch, scene_count, noise, kind):
    inputs, rng = render_requests(), np.random.default_rng(0)
    gains = rng.uniform(0.9, 1.1, MAX_GENERATION_ROW_COUNT) if kind == "flicker" else np.ones(MAX_GENERATION_ROW_COUNT)
    for name in ("camera", "radar"):
        frames = (inputs[name][np.arange(MAX_GENERATION_ROW_COUNT) % scene_count].T * gains).T
        offsets = rng.normal(0, noise, frames.shape)
        inputs[name] = (frames + (offsets.cumsum(axis=-1) if kind == "blurred" else offsets)).astype(np.float32)

    assert count_added_readings(create_reservoir(inputs), batch) == [0] * 3


def test_request_with_an_earlier_input_shape_is_left_out(batch):
    inputs = render_requests()
    requests = RequestReservoir(CONFIG)
    requests.add_rows([{name: rows[:1, ..., :4] for name, rows in inputs.items()}])
    requests.add_rows([{name: rows[[row]] for name, rows in inputs.items()} for row in range(511)])
    requests.add_rows([{name: rows[511:] for name, rows in inputs.items()}])

    assert count_added_readings(requests, batch) == [LABELLED_COUNT] * 3


def test_idle_scene_among_distinct_requests_is_left_out():
    inputs = render_requests()
    inputs["radar"][:100] = inputs["radar"][0] + np.random.default_rng(0).normal(0, 0.05, inputs["radar"][:100].shape)
    kept = create_reservoir(inputs)._generation.samples.inputs["radar"]
    assert len(kept) >= reservoir.MIN_SCENE_COUNT
    assert not np.isin(inputs["radar"][:100, 0, 0], kept[:, 0, 0]).any()


@pytest.mark.parametrize("value", [1.0, np.nan])
def test_constant_or_missing_position_is_left_out(batch, value):
    inputs = render_requests()
    inputs["position"][:] = value
    assert count_added_readings(create_reservoir(inputs), batch) == [LABELLED_COUNT, LABELLED_COUNT, 0]


@pytest.mark.parametrize("factor", [1e3, 1e30, np.nan])
def test_readings_far_from_the_samples_do_not_train(batch, factor):
    inputs = render_requests()
    inputs["camera"] *= factor
    assert count_added_readings(create_reservoir(inputs), batch) == [0] * 3


def test_generation_is_replaced_only_by_new_rows():
    first, repeated, second = render_requests(), render_requests(), render_requests(2)
    for name in first:
        repeated[name][:10] = second[name][:10]
    assert np.array_equal(create_reservoir(first, repeated)._generation.samples.inputs["radar"], first["radar"])
    assert np.array_equal(create_reservoir(first, second)._generation.samples.inputs["radar"], second["radar"])


def test_only_a_node_with_two_cnns_and_enough_memory_keeps_requests():
    assert list_reservoir_sensors(CONFIG) == list(CONFIG.sensors)
    for fields in (
        {"sensors": ("camera", "position")},
        {"settings": Settings()},
        {"settings": replace(CONFIG.settings, storage=StorageSettings(buffer_limit_bytes=2**20))},
    ):
        assert not list_reservoir_sensors(replace(CONFIG, **fields))


def test_node_trains_on_its_requests_until_a_deletion():
    group = {"name": "site", "node_count": 1, "sensor_sets": ["camera+radar"], "sample_count_range": [40, 40]}
    simulation = create_simulation(["encoder.trains_on_requests=true"], group=[group | {"request_rate_hz": 10}])
    deployment, host = simulation.deployment, simulation.hosts[0]
    encoders = deployment.fleet.encoders | {"camera": support.CNN, "radar": RADAR_CNN}
    deployment.fleet = replace(deployment.fleet, encoders=encoders)
    simulation.run_until(8.9)
    requests = host.node._learner._trainer.reservoir
    assert requests._generation.rows.keys() == {"camera", "radar"}

    host.node.add_request_readings(deployment.samples.render_request_inputs(0, 99, MAX_GENERATION_ROW_COUNT))
    kept = deployment.samples.render_round_samples(0, 0).select_rows(slice(1, None))
    host.node.add_samples(SampleBatch(kept.inputs, kept.labels, is_replacement=True, withdrawn_count=1))
    simulation.run_until(11.9)
    assert requests._generation is None
