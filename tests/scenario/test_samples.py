import numpy as np
import pytest

from sheafmesh.config import InputError
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.city import City
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.input_shifts import shift_batch
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.scoring import render_test_samples
from sheafmesh.testbed.synthetic_samples import SyntheticSamples


def build_source(kind=None, **keys):
    group = {"name": "a", "node_count": 1, "sensor_sets": ["radar+position"], "sample_rate_per_round": 3}
    events = [{"kind": kind, "round_range": [10, 19], "targets": ["a"], **keys}] if kind else []
    return SyntheticSamples(
        City(parse_scenario({"group": [group | {"sample_count_range": [200, 200]}], "event": events}))
    )


def test_samples_are_numbered_in_order_of_arrival():
    source = build_source()
    assert source.get_sample_count(0, 99) == pytest.approx(200 + 3 * 99, abs=55)
    assert [number for r in range(31) for number in source.get_sample_range(0, r)] == [
        *range(source.get_sample_count(0, 30))
    ]
    expected = build_source().render_round_samples(0, 12).inputs["radar"]
    assert len(expected)
    assert np.array_equal(
        source.render_training_samples(0, 30).inputs["radar"][source.get_sample_range(0, 12)], expected
    )


def test_training_validation_and_test_samples_share_no_row():
    group = {"name": "a", "node_count": 1, "sensor_sets": ["position"], "sample_rate_per_round": 3}
    deployment = Deployment(parse_scenario({"group": [group]}))
    site = deployment.samples.get_site(0, 30)
    test_samples = render_test_samples(deployment.build_node_config(0), site, deployment.scenario.seed)
    validation_batches = [deployment.samples.render_validation_samples(0, number, 200) for number in (0, 30)]
    batches = (deployment.samples.render_training_samples(0, 30), *validation_batches, test_samples)
    assert len({row.tobytes() for batch in batches for row in batch.inputs["position"]}) == sum(map(len, batches))


def test_drift_is_steady_and_stays():
    half, whole = build_source("drift", fraction=0.5), build_source("drift")
    start, end = whole.get_site(0, 0).yaw_rad, whole.get_site(0, 20).yaw_rad
    progress = [(half.get_site(0, time).yaw_rad - start) / (end - start) for time in (10, 15, 20, 90)]
    assert progress == pytest.approx([0, 0.25, 0.5, 0.5])
    assert np.array_equal(
        half.render_round_samples(0, 0).labels["beam"], build_source().render_round_samples(0, 0).labels["beam"]
    )


def test_dead_sensor_affects_the_first_sensor_inside_the_range():
    source = build_source("dead_sensor")
    assert [np.isnan(source.render_request_inputs(0, r, 2)["radar"]).all() for r in (9, 10, 19, 20)] == [0, 1, 1, 0]
    inputs = source.render_training_samples(0, 30).inputs
    assert np.isnan(inputs["radar"][:, 0, 0]).sum() == source.get_sample_count(0, 19) - source.get_sample_count(0, 9)
    assert np.isfinite(inputs["position"]).all()


def test_bad_labels_are_unrelated_to_the_true_ones():
    bad, good = (source.render_round_samples(0, 0) for source in (build_source("bad_labels"), build_source()))
    assert np.array_equal(bad.inputs["radar"], good.inputs["radar"])
    assert (bad.labels["beam"].argmax(axis=1) == good.labels["beam"].argmax(axis=1)).mean() < 0.1
    assert (bad.labels["blockage"] == good.labels["blockage"]).mean() == pytest.approx(0.5, abs=0.05)


def build_deployment(events=(), **keys):
    group = {"node_count": 2, "sensor_sets": ["radar+position", "camera"], "sample_rate_per_round": 30, **keys}
    return Deployment(parse_scenario({"group": [group | {"name": name} for name in "ab"], "event": list(events)}))


def render_radar_readings(deployment, index, round_number):
    """Return the round's training samples, requests, validation samples and test samples."""
    source, config = deployment.samples, deployment.build_node_config(index)
    evaluation = source.get_evaluation(config, round_number + 1)
    return [
        source.render_round_samples(index, round_number).inputs["radar"],
        source.render_request_inputs(index, round_number, 5)["radar"],
        evaluation.render_folds()[0][0].inputs["radar"],
        evaluation.render_test_samples().inputs["radar"],
    ]


SHIFT = {"kind": "input_shift", "round_range": [10, 19], "sensor": "radar", "factor": 0.25, "offset": 2}


@pytest.mark.parametrize("index", [0, 2])
@pytest.mark.parametrize(("round_number", "is_shifted"), [(9, False), (10, True), (19, True), (20, False)])
def test_input_shift_changes_all_readings_of_its_sensor_in_the_whole_fleet(index, round_number, is_shifted):
    shifted, original = build_deployment([SHIFT]), build_deployment()

    pairs = zip(*(render_radar_readings(item, index, round_number) for item in (shifted, original)), strict=True)

    for readings, original_readings in pairs:
        np.testing.assert_allclose(readings, 0.25 * original_readings + 2 if is_shifted else original_readings)
    batch, original_batch = (item.samples.render_round_samples(index, round_number) for item in (shifted, original))
    assert np.array_equal(batch.inputs["position"], original_batch.inputs["position"])
    assert np.array_equal(batch.labels["beam"], original_batch.labels["beam"])
    digests = {
        item.samples.get_evaluation(item.build_node_config(index), round_number + 1).compute_digest()
        for item in (shifted, original)
    }
    assert len(digests) == 1 + is_shifted


def test_input_shift_rounds_and_saturates_integer_readings():
    (event,) = build_deployment([SHIFT | {"factor": 2, "offset": -20.2}]).scenario.events
    batch = SampleBatch({"radar": np.array([[0, 50, 200]], np.uint8)}, {})

    readings = shift_batch(batch, [event], np.random.default_rng(0)).inputs["radar"]

    assert (readings.dtype, readings.tolist()) == (np.uint8, [[0, 80, 255]])


@pytest.mark.parametrize(
    ("event", "message"),
    [
        (SHIFT | {"sensor": "lidar"}, "sensor = 'lidar', but no target has that sensor"),
        ({"kind": "input_shift", "round_range": [1, 2], "factor": 1}, "needs a sensor"),
        ({"kind": "pause", "round_range": [1, 2]}, "needs targets"),
        ({"kind": "pause", "round_range": [1, 2], "targets": ["a"], "noise": 3}, "takes no noise, but noise = 3"),
    ],
)
def test_event_with_a_missing_or_misplaced_key_is_refused(event, message):
    with pytest.raises(InputError, match=message):
        build_deployment([event]).samples.get_sample_count(0, 0)


def test_partial_sweeps_keep_some_relative_powers_of_each_arriving_label():
    partial, whole = build_deployment(swept_beam_count=8).samples, build_deployment().samples
    powers, whole_powers = (source.render_round_samples(0, 5).labels["beam"] for source in (partial, whole))

    is_swept = np.isfinite(powers)
    assert set(is_swept.sum(axis=1)) == {8}
    assert is_swept.any(axis=0).mean() > 0.9
    peaks = whole_powers.max(axis=1, where=is_swept, initial=0, keepdims=True)
    np.testing.assert_allclose(powers[is_swept], (whole_powers / peaks)[is_swept], rtol=1e-5)
    assert np.isfinite(partial.render_round_samples(0, 0).labels["beam"]).all()
