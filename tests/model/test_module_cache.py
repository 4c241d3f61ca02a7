from dataclasses import replace
from unittest import mock

import numpy as np

from sheafmesh.model import compiler, network
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import Member
from sheafmesh.model.stepped import has_stepped_weights
from sheafmesh.model.validation import ALL_SENSORS
from tests.model.compiled import Compilation
from tests.model.support import build_config, render_samples, train_model
from tests.model.test_compiler import check_program, scale_model

CONFIG = build_config(("radar", "position"))


def test_successive_models_predict_like_a_new_predictor_and_copy_only_changed_members():
    model = replace(train_model(CONFIG, render_samples(CONFIG, 60), 2), config=CONFIG)
    predictor, inputs, copy_flags = Predictor(CONFIG), render_samples(CONFIG, 3, seed=1).inputs, []
    assert has_stepped_weights(model.private)
    for factor, frozen in ((0.9, model), (0.8, replace(model)), (0.7, scale_model(model, 1.1)), (0.6, model)):
        mixture = replace(scale_model(model, factor), members=(Member(frozen, {"beam": {ALL_SENSORS: factor}}),))
        with mock.patch.object(network, "Encoder", wraps=network.Encoder) as create_encoder:
            actual = predictor.predict(mixture, "beam", inputs)
        copy_flags.append(create_encoder.called)
        np.testing.assert_array_equal(actual, Predictor(CONFIG).predict(mixture, "beam", inputs))
    assert copy_flags == [True, False, True, True]


def test_one_more_centre_needs_no_new_recording():
    compilation, inputs = Compilation(CONFIG), render_samples(CONFIG, 1, seed=1).inputs
    with mock.patch.object(compiler, "record_pass", wraps=compiler.record_pass) as record_pass:
        for row_count in (60, 61):
            samples = render_samples(CONFIG, 61).select_rows(np.arange(row_count))
            check_program(compilation, train_model(CONFIG, samples, 1), "beam", inputs)
    assert record_pass.call_count == 1


def test_member_with_new_heads_keeps_its_encoders():
    model = replace(train_model(CONFIG, render_samples(CONFIG, 60), 2), config=CONFIG)
    predictor, inputs = Predictor(CONFIG), render_samples(CONFIG, 3, seed=1).inputs
    for factor in (1.0, 0.5):
        frozen = replace(model, private={**model.private, "beam": factor * model.private["beam"]})
        mixture = replace(scale_model(model, 0.9), members=(Member(frozen, {"beam": {ALL_SENSORS: 0.5}}),))
        with mock.patch.object(network, "Encoder", wraps=network.Encoder) as create_encoder:
            actual = predictor.predict(mixture, "beam", inputs)
        np.testing.assert_array_equal(actual, Predictor(CONFIG).predict(mixture, "beam", inputs))
    create_encoder.assert_not_called()


def test_member_whose_weight_keeps_returning_needs_no_further_recording():
    model = replace(train_model(CONFIG, render_samples(CONFIG, 60), 1), config=CONFIG)
    compilation, inputs = Compilation(CONFIG), render_samples(CONFIG, 1, seed=1).inputs
    with mock.patch.object(compiler, "record_pass", wraps=compiler.record_pass) as record_pass:
        for index in range(8):
            member = Member(model, {"beam": {ALL_SENSORS: index % 2 * index / 10}})
            check_program(compilation, replace(scale_model(model, 1 - index / 20), members=(member,)), "beam", inputs)
    assert record_pass.call_count == 4
