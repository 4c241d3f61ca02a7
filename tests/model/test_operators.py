"""Each operator of a program agrees with PyTorch on special values, in each dtype, or leaves the request to PyTorch."""

import re
from contextlib import suppress

import numpy as np
import pytest
import torch

from sheafmesh.executor.kernels import KERNEL_BUILDERS
from sheafmesh.executor.native import bind_instructions
from sheafmesh.executor.operators import NUMPY_OPERATORS
from sheafmesh.model import recording
from sheafmesh.model.translation import build_steps, get_operator_name
from tests.model.operator_cases import CASES, SHAPE, SIGNED_CASES, UNSUPPORTED_CASES

SPECIAL_VALUES = (0.0, -0.0, 1, -1, 0.1, 0.5, 2, -3, np.nan, np.inf, -np.inf)
FINITE_COUNT = 8
DTYPES = (np.float32, np.float64, np.float16, np.int64, np.uint8, np.bool_)
TOLERANCES = {np.dtype(np.float16): 1e-2}


def list_outputs(function, inputs):
    result = function(*inputs.values())
    return list(result) if isinstance(result, tuple) else [result]


def record_case(function, dtype):
    """Return a function that runs the steps. They are recorded for ones, so that no other value is stored."""
    examples = {name: np.ones(SHAPE, dtype) for name in "xy"}
    result = recording.record_pass(
        lambda inputs: list_outputs(function, inputs), examples, [], recording.WeightStore([])
    )
    calls = bind_instructions(result.steps)

    def run_steps(inputs):
        for name, values in inputs.items():
            result.inputs[name][...] = values
        for call in calls:
            call()
        return result.outputs

    return run_steps


def compute_expected(function, inputs):
    """Return PyTorch's results, or None if it raises."""
    try:
        return [item.numpy() for item in list_outputs(function, {key: torch.tensor(inputs[key]) for key in inputs})]
    except (RuntimeError, TypeError):
        return None


def draw_inputs(dtype):
    """Yield ordinary values, finite special ones, a few and then many of any special ones, and negative zeros."""
    generator = np.random.default_rng(0)

    def draw_special(count):
        return generator.choice(SPECIAL_VALUES[:count], (2, *SHAPE))

    pairs = [ordinary := generator.integers(1, 200, (2, *SHAPE)) / 32 + 1, draw_special(FINITE_COUNT)]
    if np.dtype(dtype).kind == "f":
        sparse = np.where(generator.random(ordinary.shape) < 0.03, draw_special(None), ordinary - 4)
        pairs += [sparse, draw_special(None), -0.0 * ordinary]
    else:
        pairs = [values.astype(np.int64) for values in pairs]
    for values in pairs:
        yield dict(zip("xy", values.astype(dtype), strict=True))


def assert_results_agree(actual, expected, compares_signs):
    for values, expected_values in zip(actual, expected, strict=True):
        assert (values.dtype, values.shape) == (expected_values.dtype, expected_values.shape)
        tolerance = TOLERANCES.get(values.dtype, 1e-4) * (values.dtype.kind == "f")
        np.testing.assert_allclose(values, expected_values, tolerance, tolerance)
        if compares_signs:
            is_zero = (values == 0) & (expected_values == 0)
            np.testing.assert_array_equal(np.signbit(values[is_zero]), np.signbit(expected_values[is_zero]))


@pytest.mark.parametrize("name", CASES)
def test_operator_agrees_with_pytorch(name):
    function, comparison_count = CASES[name], 0
    for dtype in DTYPES:
        if compute_expected(function, next(draw_inputs(dtype))) is None:
            continue
        if dtype is not np.float32 and re.search("(layer|group|batch)_norm", name):  # They have only native steps.
            with pytest.raises(ValueError, match="no implementation"):
                record_case(function, dtype)
            continue
        for variant in (function, torch.inference_mode()(function)):
            run_steps = record_case(variant, dtype)
            for index, inputs in enumerate(draw_inputs(dtype)):
                expected = compute_expected(variant, inputs)
                try:
                    actual = run_steps(inputs)
                except (ArithmeticError, ValueError):
                    # The trainer answers. That is allowed for integers, and for non-finite values of few operators.
                    assert (
                        dtype is not np.float32 or expected is None or (index > 1 and re.search("attention|gelu", name))
                    )
                    continue
                assert expected is not None, f"PyTorch raises for {dtype} and input {index}"
                assert_results_agree(actual, expected, name in SIGNED_CASES and dtype is not np.float16)
                comparison_count += 1

    assert comparison_count


@pytest.mark.parametrize("name", UNSUPPORTED_CASES)
@pytest.mark.parametrize("mode", [torch.no_grad, torch.inference_mode])
def test_unsupported_option_or_result_fails_for_any_values(name, mode):
    inputs = next(draw_inputs(np.float32))
    assert compute_expected(UNSUPPORTED_CASES[name], inputs)

    with pytest.raises(ValueError, match=r"implement|inputs' values"):
        record_case(mode()(UNSUPPORTED_CASES[name]), np.float32)(inputs)


def test_cases_cover_every_operator_and_each_of_its_arguments(monkeypatch):
    parameters, arguments = set(), set()

    def record_arguments(operator, args, kwargs, *others):
        name, names = get_operator_name(operator), [item.name for item in operator._schema.arguments]
        parameters.update((name, item) for item in names)
        arguments.update((name, item) for item in (*names[: len(args)], *kwargs))
        return build_steps(operator, args, kwargs, *others)

    monkeypatch.setattr(recording, "build_steps", record_arguments)
    for name, function in (CASES | UNSUPPORTED_CASES).items():
        dtype = np.int64 if name.startswith("bitwise") else np.float32
        with suppress(ValueError):
            record_case(function, dtype)

    assert {name for name, _ in arguments} == NUMPY_OPERATORS.keys() | KERNEL_BUILDERS.keys()
    assert {item for _, item in parameters - arguments} <= {
        "dtype",
        "layout",
        "device",
        "pin_memory",
        "non_blocking",
        "memory_format",
    }
