"""A program holds no value that a user's code computed from the readings or at random."""

import copy
import random
import time
import warnings
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from types import MappingProxyType
from unittest import mock

import numpy as np
import pytest
import torch
from numpy.random import rand
from torch.nn import functional

from sheafmesh.model.recording import WeightStore, record_pass
from sheafmesh.runtime.server.publication import get_general_signature
from sheafmesh.tasks.guard import GuardedTask
from tests.model import idioms
from tests.model.compiled import Compilation, run_recording
from tests.model.support import create_encoders, create_trainer, run_rounds

TABLE, STATE, GENERATORS = torch.arange(5.0), torch.zeros(1), {"exploration": np.random.default_rng(0)}
LAYERS = torch.nn.Sequential(torch.nn.Identity())
LAYERS[0].generator = np.random.default_rng(0)


@dataclass(slots=True)
class Policy:
    generator: np.random.Generator

    draw_number = staticmethod(partial(GENERATORS["exploration"].uniform, 0))


def compute_alarms(outputs: torch.Tensor) -> torch.Tensor:
    values: list[float] = outputs[:, 0].tolist()
    return torch.tensor([[float(value > 1e6)] for value in values])


def count_alarms(outputs: torch.Tensor) -> int:
    values: list[float] = outputs[:, 0].tolist()
    return sum([int(value > 1e6) for value in values])


def add_alarms(outputs: torch.Tensor) -> torch.Tensor:
    return outputs + compute_alarms(outputs)


POLICY, READ_ONLY_GENERATORS = Policy(np.random.default_rng(0)), MappingProxyType(GENERATORS)
RANDOM_NUMBERS = iter(partial(random.Random(0).uniform, 0, 1), None)
NUMPY_NUMBERS = iter(np.random.default_rng(0).random, None)
with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
    SCRIPT_ALARMS, SCRIPT_COUNT, SCRIPT_METHOD = map(torch.jit.script, (compute_alarms, count_alarms, add_alarms))


def list_flags(values):
    """Return a tensor for each row, which is 0 for all readings of a recording or a check."""
    return [(row.amax() > 1e6).long() for row in values]


def read_flag_or_default(values):
    with suppress(ValueError):
        return float(list_flags(values)[0].numpy())
    return 0


def draw_with_local_import(_):
    from random import random as draw

    return draw() < 0


class PassTracker:
    def __init__(self):
        self.pass_count = 0

    def count_pass(self):
        self.pass_count += 1
        return self.pass_count < 0


HISTORY, COUNTS, TRACKER, pass_count = [], np.zeros(1), PassTracker(), 0


def count_passes(_):
    global pass_count
    pass_count += 1
    return pass_count < 0


# Each gives zeros, so no comparison of results reveals it.
VARYING_TERMS = {
    "tensor": lambda x: torch.tensor(list_flags(x))[:, None],
    "nested as_tensor": lambda x: torch.as_tensor([[flag] for flag in list_flags(x)]),
    "keyword": lambda x: torch.tensor(data=deque(list_flags(x)))[:, None],
    "asarray": lambda x: torch.asarray(list_flags(x))[:, None],
    "new_tensor": lambda x: x.new_tensor(list_flags(x))[:, None],
    "new": lambda x: x.new(list_flags(x))[:, None],
    "FloatTensor": lambda x: torch.FloatTensor(list_flags(x))[:, None],
    "LongTensor": lambda x: torch.LongTensor(list_flags(x))[:, None],
    "list as an index": lambda x: TABLE[list_flags(x), None],
    "text": lambda x: "1" in str(list_flags(x)[0]),
    "deepcopy": lambda x: copy.deepcopy(list_flags(x)[0]),
    "apply_": lambda x: torch.stack(list_flags(x)).apply_(abs)[:, None],
    "caught refusal": read_flag_or_default,
    "state of earlier readings": lambda x: STATE.add_(list_flags(x)[0]),
    "torch.rand": lambda x: torch.rand(len(x), 1) < 0,
    "bernoulli_": lambda x: torch.empty(len(x), 1).bernoulli_(0),
    "random": lambda _: random.random() < 0,
    "numpy.random": lambda _: np.random.rand() < 0,
    "imported function": lambda _: rand() < 0,
    "generator": lambda _: GENERATORS["exploration"].random() < 0,
    "generator of a submodule": lambda _: LAYERS[0].generator.random() < 0,
    "generator in a slot": lambda _: POLICY.generator.uniform() < 0,
    "generator in a read-only mapping": lambda _: READ_ONLY_GENERATORS["exploration"].uniform() < 0,
    "generator in an iterator": lambda _: next(RANDOM_NUMBERS) < 0,
    "NumPy generator in an iterator": lambda _: next(NUMPY_NUMBERS) < 0,
    "global variable": count_passes,
    "item of a global list": lambda _: HISTORY.append(0) or 0,
    "element of a global array": lambda _: np.add(COUNTS, 1, out=COUNTS)[0] < 0,
    "attribute of a global object": lambda _: TRACKER.count_pass(),
    "static method": lambda _: Policy.draw_number() < 0,
    "TorchScript": lambda x: SCRIPT_ALARMS(x),
    "TorchScript with only a view": lambda x: SCRIPT_COUNT(x),
    "tensor_split": lambda x: TABLE.tensor_split(list_flags(x)[0][None])[0].sum(),
    "tensor_split by keyword": lambda x: TABLE.tensor_split(tensor_indices_or_sections=list_flags(x)[0] + 1)[0][0],
    "local import": draw_with_local_import,
    "clock": lambda _: time.time() < 0,
}


def record_function(function, readings):
    return record_pass(lambda inputs: [function(inputs["x"])], {"x": readings}, [], WeightStore([]))


@pytest.mark.parametrize("name", VARYING_TERMS)
def test_pass_with_a_varying_constant_is_refused(name):
    with pytest.raises(ValueError, match=r"without an operator|random|outlives the pass"):
        record_function(lambda x: x + VARYING_TERMS[name](x), np.ones((2, 3), np.float32))


@pytest.mark.filterwarnings("ignore:To copy construct")
@pytest.mark.parametrize("function", [torch.tensor, torch.as_tensor, lambda x: x * torch.tensor([TABLE[1]])])
def test_constructor_that_hides_no_variable_is_recorded(function):
    recording, readings = record_function(function, np.ones((1, 3), np.float32)), np.float32([[4, 5, 6]])

    np.testing.assert_array_equal(run_recording(recording, {"x": readings}), readings)


def test_pass_that_reads_a_weight_without_an_operator_is_refused():
    weight, examples = torch.ones(()), {"x": np.ones((1, 3), np.float32)}
    with pytest.raises(ValueError, match="without an operator"):
        record_pass(lambda inputs: [inputs["x"] * torch.tensor([weight])], examples, [weight], WeightStore([weight]))


class HookTask(idioms.TensorTask):
    def convert_outputs(self, outputs):
        return outputs


class HookEncoder(idioms.Plain):
    def forward(self, readings):
        return self.convert_outputs(super().forward(readings))

    def convert_outputs(self, outputs):
        return outputs


@cache
def train_model():
    config = idioms.build_config(HookEncoder, task=HookTask)
    trainer = create_trainer(config, idioms.draw_samples(config, 40))
    return config, run_rounds(trainer, create_encoders(config), 1)[-1].model


def has_program(owner, convert_outputs):
    config, model = train_model()
    with mock.patch.object(owner, "convert_outputs", convert_outputs):
        return Compilation(config).get_program(model, "beam", idioms.draw_samples(config, 1).inputs) is not None


@pytest.mark.parametrize("owner", [HookTask, HookEncoder])
@pytest.mark.parametrize("name", ["tensor", "torch.rand", "generator", "caught refusal", None])
def test_task_or_encoder_with_a_varying_constant_gets_no_program(owner, name):
    compute_term = VARYING_TERMS.get(name, torch.zeros_like)

    assert has_program(owner, lambda _, outputs: outputs + compute_term(outputs)) == (name is None)


@pytest.mark.parametrize("name", ["tensor", "torch.rand", "generator", None])
def test_adapter_with_a_varying_constant_gets_no_program(name):
    config = idioms.build_config(adapter=idioms.InPlaceAdapter, shape=(2,))
    samples, compute_term = idioms.draw_samples(config, 40), VARYING_TERMS.get(name, torch.zeros_like)
    model = run_rounds(create_trainer(config, samples), create_encoders(config), 1)[-1].model

    with mock.patch.object(idioms.InPlaceAdapter, "forward", lambda _, readings: readings + compute_term(readings)):
        program = Compilation(config).get_program(model, "beam", {"sensor": samples.inputs["sensor"][:1]})

    assert (program is not None) == (name is None)


@pytest.mark.parametrize(("owner", "name"), [(HookTask, "convert_outputs"), (idioms.InPlaceAdapter, "forward")])
def test_method_that_is_a_torchscript_function_gets_no_program(owner, name):
    config = idioms.build_config(adapter=idioms.InPlaceAdapter, task=HookTask, shape=(2,))
    samples = idioms.draw_samples(config, 40)
    model = run_rounds(create_trainer(config, samples), create_encoders(config), 1)[-1].model
    inputs = {"sensor": samples.inputs["sensor"][:1]}
    assert Compilation(config).get_program(model, "beam", inputs)

    with mock.patch.object(owner, name, staticmethod(SCRIPT_METHOD)):
        assert Compilation(config).get_program(model, "beam", inputs) is None


class StandardizingEncoder(idioms.Plain):
    def forward(self, readings):
        return super().forward(self.standardize_frames(readings.flatten(1) - 90).view_as(readings))

    def standardize_frames(self, frames):
        return frames


@pytest.mark.parametrize(
    ("standardize_frames", "is_program_expected"),
    [
        (lambda x: (x - x.mean(1, keepdim=True)) / (x.std(1, keepdim=True) + 1e-8), False),
        (lambda x: functional.normalize(x - x.mean(1, keepdim=True)), False),
        (lambda x: (x - x.mean(1, keepdim=True)) / (x.std(1, keepdim=True) + 0.5), True),
        (lambda x: functional.layer_norm(x, x.shape[1:], eps=1e-12), True),
    ],
)
def test_encoder_that_amplifies_the_rounding_of_a_constant_frame_gets_no_program(
    standardize_frames, is_program_expected
):
    config = idioms.build_config(StandardizingEncoder, shape=(9, 23))
    samples = idioms.draw_samples(config, 40)

    with mock.patch.object(StandardizingEncoder, "standardize_frames", staticmethod(standardize_frames)):
        model = run_rounds(create_trainer(config, samples), create_encoders(config), 1)[-1].model
        program = Compilation(config).get_program(model, "beam", {"sensor": samples.inputs["sensor"][:1]})

    assert (program is not None) == is_program_expected


def build_sequential_encoder(input_shape, embedding_size):
    return torch.nn.Sequential(
        torch.nn.Conv1d(input_shape[0], 8, 1),
        torch.nn.GroupNorm(8, 8),
        torch.nn.Flatten(),
        torch.nn.Linear(8 * input_shape[1], embedding_size),
    )


@pytest.mark.parametrize(("scale", "is_program_expected"), [(0.1, True), (1e5, False)])
def test_encoder_of_standard_layers_is_checked_on_constant_frames(scale, is_program_expected):
    config = idioms.build_config(build_sequential_encoder, shape=(3, 23))
    samples = idioms.draw_samples(config, 40)
    samples.inputs["sensor"][:] *= scale
    model = run_rounds(create_trainer(config, samples), create_encoders(config), 1)[-1].model

    program = Compilation(config).get_program(model, "beam", {"sensor": samples.inputs["sensor"][:1]})

    assert (program is not None) == is_program_expected


class AttentionOverScaledFrames(idioms.Plain):
    def forward(self, readings):
        tokens = (readings / readings.abs().amax((1, 2), keepdim=True)).unsqueeze(1)
        return super().forward(functional.scaled_dot_product_attention(tokens, tokens, tokens).squeeze(1))


class GeluOfLogarithms(idioms.Plain):
    def forward(self, readings):
        return super().forward(functional.gelu(-readings.abs().log10()))


@pytest.mark.parametrize("encoder", [AttentionOverScaledFrames, GeluOfLogarithms])
def test_encoder_that_is_not_finite_for_the_zeros_of_a_missing_reading_gets_a_general_program(encoder):
    config = idioms.build_config(encoder)
    samples, signature = idioms.draw_samples(config, 40), get_general_signature(config)
    model = run_rounds(create_trainer(config, samples), create_encoders(config), 1)[-1].model

    assert Compilation(config).load_model(model, [signature], samples.inputs).get_program("beam", signature)


def test_task_that_keeps_earlier_readings_gets_no_program():
    def convert_outputs(task, outputs):
        previous_flag, task.flag = getattr(task, "flag", 0), list_flags(outputs)[0]
        return outputs + previous_flag

    assert not has_program(HookTask, convert_outputs)


def test_task_whose_result_no_operator_derives_from_the_readings_gets_no_program():
    assert not has_program(HookTask, lambda _, outputs: torch.ones(outputs.shape))


@pytest.mark.parametrize(
    "select_values",
    [
        lambda indices: TABLE.index_select(0, indices),
        lambda indices: TABLE.gather(0, indices),
        lambda indices: functional.embedding(indices, TABLE[:, None])[:, 0],
    ],
)
def test_program_refuses_a_negative_index(select_values):
    recording = record_function(lambda x: select_values(x[:, 0].long())[:, None], np.ones((1, 1), np.float32))

    assert run_recording(recording, {"x": np.float32([[3]])}) == 3
    with pytest.raises(IndexError):
        run_recording(recording, {"x": np.float32([[-1]])})


def test_task_that_keeps_state_within_another_object_gets_no_program():
    def convert_outputs(task, outputs):
        return outputs + task.tracker.count_pass()

    with (
        mock.patch.object(GuardedTask, "get_attributes", return_value={"tracker": (tracker := PassTracker())}),
        mock.patch.object(HookTask, "tracker", tracker, create=True),
    ):
        assert not has_program(HookTask, convert_outputs)


def test_program_raises_if_its_result_depends_on_the_gelu_of_infinity():
    recording = record_function(lambda x: functional.gelu(1 / x).nan_to_num(0, 1), np.ones((1, 3), np.float32))

    with pytest.raises(FloatingPointError, match="GELU"):
        run_recording(recording, {"x": np.zeros((1, 3), np.float32)})
