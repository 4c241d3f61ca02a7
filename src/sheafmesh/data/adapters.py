"""Private adapters, which convert a node's own format of a sensor to the one that the fleet's encoder takes."""

import functools
from collections.abc import Sequence
from copy import deepcopy

import msgspec
import torch
from torch import Tensor, nn

from sheafmesh.config import VARIABLE_LENGTH, AdapterDefinition, NodeConfig
from sheafmesh.data.factories import (
    import_factory,
    restore_import_seeds,
    seed_global_generators,
    verify_equal_builds,
)
from sheafmesh.data.independence import RowDependenceError, verify_independent_rows
from sheafmesh.data.module_copy import copy_module
from sheafmesh.data.readings import (
    EXAMPLE_LENGTH,
    create_example_readings,
    describe_example_length,
    matches_input_shape,
)
from sheafmesh.tasks.isolation import USER_ERRORS

MAX_CACHED_ADAPTERS = 32
# A last axis of up to this size in a vector or a table holds different quantities, such as x, y, z and intensity.
MAX_COLUMN_COUNT = 7
RGB_AND_RGBA_SIZES = {3, 4}


class ColumnMixingError(ValueError):
    """The default adapter would average different quantities."""


class ResizingAdapter(nn.Module):
    """Permutes the axes of a reading, resamples each axis to its size in `output_shape`, and converts the units."""

    def __init__(self, output_shape: Sequence[int], axes: Sequence[int], scale: float, offset: float) -> None:
        super().__init__()
        self.output_shape, self.axes, self.scale, self.offset = tuple(output_shape), tuple(axes), scale, offset

    def forward(self, readings: Tensor) -> Tensor:
        values = readings.permute(0, *(axis + 1 for axis in self.axes))
        for axis, size in enumerate(self.output_shape, 1):
            if size not in (VARIABLE_LENGTH, values.shape[axis]):
                values = values.movedim(axis, -1)
                mode = "area" if size < values.shape[-1] else "linear"
                resampled = nn.functional.interpolate(values.reshape(-1, 1, values.shape[-1]), size, mode=mode)
                values = resampled.reshape(*values.shape[:-1], size).movedim(-1, axis)
        return values * self.scale + self.offset


def build_resizing_adapter(
    input_shape: Sequence[int],
    encoder_input_shape: Sequence[int],
    axes: Sequence[int] | None = None,
    scale: float = 1.0,
    offset: float = 0.0,
    mixes_columns: bool = False,
) -> nn.Module:
    """Return the default adapter. `axes = [2, 0, 1]` moves the channels of an image from last to first."""
    axes = range(len(input_shape)) if axes is None else axes
    if len(input_shape) != len(encoder_input_shape) or sorted(axes) != list(range(len(input_shape))):
        raise ValueError(f"axes {list(axes)} do not map it to the axes of {list(encoder_input_shape)}")
    if input_shape[0] == VARIABLE_LENGTH and (axes[0], encoder_input_shape[0]) != (0, VARIABLE_LENGTH):
        raise ValueError("a variable length cannot be resampled")
    for axis, encoder_size in enumerate(encoder_input_shape):
        sizes = {input_shape[axes[axis]], encoder_size}
        is_columns = axis == len(input_shape) - 1 <= 1 and 0 < min(sizes) < max(sizes) <= MAX_COLUMN_COUNT
        if not mixes_columns and (is_columns or sizes == RGB_AND_RGBA_SIZES):
            raise ColumnMixingError(
                f"resampling {input_shape[axes[axis]]} columns or channels to {encoder_size} would mix them; "
                "send only those that the encoder takes, select them in your own factory, or set mixes_columns"
            )
    return ResizingAdapter(encoder_input_shape, axes, scale, offset)


def get_adapter(config: NodeConfig, sensor: str) -> nn.Module | None:
    """Return the node's float64 adapter for `sensor`, if it has one. Raise `ValueError` if it is unusable."""
    if sensor not in config.adapters:
        return None
    encoder = config.fleet.encoders[sensor]
    uses_import_seed = encoder.inherited is not None and encoder.inherited.rules.uses_import_seed
    fields = (sensor, config.adapters[sensor], encoder.input_shape, uses_import_seed)
    return _build_adapter(msgspec.msgpack.encode(fields))


@functools.lru_cache(MAX_CACHED_ADAPTERS)
def _build_adapter(cache_key: bytes) -> nn.Module:
    sensor, definition, output_shape, uses_import_seed = msgspec.msgpack.decode(
        cache_key, type=tuple[str, AdapterDefinition, tuple[int, ...], bool]
    )
    prefix = f"adapters.{sensor}.factory {definition.factory!r}"
    example_length = definition.example_length or EXAMPLE_LENGTH
    try:
        factory = import_factory(definition.factory)

        def call_factory() -> nn.Module:
            with seed_global_generators(sensor):
                if uses_import_seed:
                    restore_import_seeds(definition.factory, includes_torch=True)
                module: nn.Module = factory(definition.input_shape, output_shape, **deepcopy(definition.arguments))
            module.double().requires_grad_(False).eval()
            return module

        adapter = call_factory()
        example = torch.from_numpy(create_example_readings(definition.input_shape, 2, example_length)).double()
        verify_equal_builds(adapter, call_factory(), example)
        shape = tuple(adapter(example.clone()).shape)
        if matches_input_shape(shape, (2, *output_shape)):
            _verify_adapter_rows(adapter, example)
    except USER_ERRORS as error:  # The factory and the module are the user's code.
        hint = describe_example_length(definition.input_shape, example_length)
        raise ValueError(f"{prefix} failed for input_shape {list(definition.input_shape)}: {error}{hint}") from error
    if not matches_input_shape(shape, (2, *output_shape)):
        raise ValueError(f"{prefix} maps 2 rows to shape {shape}, expected {(2, *output_shape)} for the encoder")
    return adapter


def _verify_adapter_rows(adapter: nn.Module, example: Tensor) -> None:
    try:
        verify_independent_rows(copy_module(adapter), example.uniform_(generator=torch.Generator().manual_seed(0)))
    except RowDependenceError:
        raise
    except USER_ERRORS:  # An adapter may refuse random values as implausible.
        return
