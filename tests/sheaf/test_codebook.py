from dataclasses import replace

import numpy as np
import pytest
import torch

from sheafmesh.model.code_head import load_code_head
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.export import export_model
from sheafmesh.model.kernel_head import SHARED
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.served_head import fit_served_head
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.ordering import estimate_beam_order
from sheafmesh.tasks.beam.stalk import WIN_RATIO, BeamStalk
from sheafmesh.tasks.features import TaskFeatures, scale_task_features
from tests.sheaf.support import compute_features, compute_powers, create_config

CONFIG = create_config()
GAIN_DEVIATION = 0.1
IDENTITY = np.arange(32)
CODEBOOKS = {
    "equal": IDENTITY,
    "shifted": np.roll(IDENTITY, 11),
    "reversed": IDENTITY[::-1],
    "permuted": np.random.default_rng(0).permutation(32),
}


class FixedCoupler:
    def __init__(self, section):
        self.section = section

    def couple_head(self, task, fit, labels):
        return fit.head

    def couple_labels(self, task, labels):
        return self.section


def draw_samples(count, seed, codebook=IDENTITY, hardware_seed=0, is_index=False):
    """Return samples from a road 12 m from the antenna, with noisy positions in degrees, and their features."""
    rng = np.random.default_rng(seed)
    along_m, across_m = rng.uniform(-15, 15, count), rng.uniform(11, 14, count)
    angles = along_m / np.hypot(along_m, across_m)
    position = (np.column_stack([along_m, across_m]) + rng.normal(0, 0.8, (count, 2))) / 111_320 + [33.42, -111.93]
    powers = compute_powers(angles, 32, GAIN_DEVIATION, hardware_seed)[:, codebook]
    labels = np.ascontiguousarray(powers == 1 if is_index else powers, np.float32)
    features = compute_features(angles + rng.normal(0, 0.08, count))
    return SampleBatch({"position": position}, {"beam": labels}), torch.tensor(features, dtype=torch.float32)


def compute_section(**options):
    return BeamStalk().compute_contribution(draw_samples(2_000, 1_000, **options)[0].labels["beam"])


def predict_beams(samples, features, section, test_inputs, test_features, sensors=("position",)):
    task_features = {
        SHARED: TaskFeatures(np.arange(len(features)), features, features[:, None, None, :-1].repeat(1, 1, 3, 1))
    }
    private = fit_served_head(CONFIG, "beam", task_features, samples, FixedCoupler(section)).encode_arrays("beam")
    outputs = scale_task_features(get_tasks(CONFIG)["beam"], test_features) @ torch.tensor(private["beam"]).T
    inputs = {sensor: torch.tensor(values) for sensor, values in test_inputs.items()}
    return load_code_head("beam", sensors, private)(outputs, inputs).numpy()


def compute_top_1(section, label_count=15, sensors=("position",), **options):
    test, test_features = draw_samples(1_000, 2_000, **options)
    outputs = [
        predict_beams(*draw_samples(label_count, seed, **options), section, test.inputs, test_features, sensors)
        for seed in range(8)
    ]
    return 100 * np.mean(np.argmax(outputs, axis=2) == test.labels["beam"].argmax(axis=1))


@pytest.mark.parametrize("is_index", [False, True])
def test_code_head_beats_the_linear_head_on_few_labels(is_index):
    assert compute_top_1(None, is_index=is_index) > compute_top_1(None, sensors=(), is_index=is_index) + 5


@pytest.mark.parametrize("codebook", CODEBOOKS)
def test_section_of_the_same_hardware_gains_under_any_numbering(codebook):
    section = compute_section(codebook=np.random.default_rng(1).permutation(32))
    assert compute_top_1(section, codebook=CODEBOOKS[codebook]) > compute_top_1(None, codebook=CODEBOOKS[codebook]) + 3


def test_section_gains_on_index_labels():
    assert compute_top_1(compute_section(is_index=True), is_index=True) > compute_top_1(None, is_index=True) + 3


@pytest.mark.parametrize("hardware_seed", [1, 2, 3])
def test_section_of_other_hardware_does_no_harm(hardware_seed):
    assert compute_top_1(compute_section(hardware_seed=hardware_seed)) > compute_top_1(None) - 1


@pytest.mark.parametrize("codebook", CODEBOOKS)
def test_sections_of_one_hardware_are_aligned(codebook):
    section = compute_section()
    aligned = BeamStalk().align_section(compute_section(codebook=CODEBOOKS[codebook]), section)
    assert np.corrcoef(aligned.ravel(), section.ravel())[0, 1] > 0.95


@pytest.mark.parametrize("label_count", [50, 500, 4_000])
def test_regular_codebook_contributes_nothing(label_count):
    """Its statistics would gain nothing, and their support would show how the antenna is turned."""
    assert (
        BeamStalk().compute_contribution(compute_powers(np.random.default_rng(0).uniform(-0.5, 0.8, label_count)))
        is None
    )


def test_isolated_label_does_not_show_in_the_contribution():
    powers = compute_powers(np.append(np.random.default_rng(0).uniform(-0.7, 0.2, 500), 0.8), 32, GAIN_DEVIATION)
    contribution = BeamStalk().compute_contribution(powers)
    assert contribution[WIN_RATIO].any()
    assert not contribution[WIN_RATIO:, powers[-1].argmax()].any()


def test_row_without_a_reading_gets_the_linear_outputs():
    (samples, features), (test, test_features) = draw_samples(20, 0), draw_samples(2, 1)
    samples.inputs["position"][3] = test.inputs["position"][0] = np.nan
    outputs, linear = (
        predict_beams(samples, features, None, test.inputs, test_features, sensors) for sensors in (["position"], [])
    )
    assert np.isfinite(outputs).all()
    assert (outputs == linear).all(axis=1).tolist() == [True, False]


@pytest.mark.parametrize("position_scale", [0, 1])
@pytest.mark.parametrize("label_count", [1, 5, 60])
def test_constant_labels_and_readings_give_finite_outputs(label_count, position_scale):
    samples, features = draw_samples(label_count, 0)
    samples.labels["beam"][:], samples.inputs["position"][:] = 1, position_scale * samples.inputs["position"]
    assert np.isfinite(predict_beams(samples, features, compute_section(), samples.inputs, features)).all()


@pytest.mark.parametrize("seed", range(3))
def test_planted_beam_permutation_is_recovered(seed):
    rng = np.random.default_rng(seed)
    codebook = rng.permutation(32)
    order = estimate_beam_order(compute_powers(rng.uniform(-0.9, 0.9, 60))[:, codebook], IDENTITY)
    assert set(np.diff(codebook[order]) % 32) in ({1}, {31})


def test_noisy_beams_in_angular_order_keep_their_numbering():
    rng = np.random.default_rng(0)
    powers = compute_powers(rng.uniform(-0.7, 0.7, 20)) * rng.uniform(0.7, 1.3, (20, 32))
    assert estimate_beam_order(powers, IDENTITY).tolist() == list(range(32))


def test_node_serves_and_exports_its_code_head_on_positions_in_degrees(tmp_path):
    (samples, _), (test, _) = draw_samples(20, 0), draw_samples(300, 1)
    trainer = Trainer(CONFIG, 0)
    trainer.add_samples(samples)
    model = trainer.train_round({"position": create_initial_weights(CONFIG.fleet, "position")}, {}, None).model
    test.inputs["position"][0] = np.nan
    scores = Predictor(CONFIG).predict(model, "beam", test.inputs)
    linear = replace(model, private={key: array for key, array in model.private.items() if "code/" not in key})
    linear_scores, labels = Predictor(CONFIG).predict(linear, "beam", test.inputs), test.labels["beam"]
    assert np.mean(scores.argmax(axis=1) == labels.argmax(axis=1)) > np.mean(
        linear_scores.argmax(axis=1) == labels.argmax(axis=1)
    )
    export_model(CONFIG, model, tmp_path / "model.pt2")
    exported = torch.export.load(tmp_path / "model.pt2").module()({"position": torch.tensor(test.inputs["position"])})
    np.testing.assert_allclose(exported["beam"], scores, atol=1e-4)
