"""Finds the rows on which a user's task, adapter or encoder raises an exception."""

from collections.abc import Callable, Iterator
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig

ResultT = TypeVar("ResultT")
RowIndices = NDArray[np.intp]
USER_ERRORS = (Exception, SystemExit)


def is_user_factory(factory: str) -> bool:
    """Return whether the `factory` of an encoder or an adapter names code outside this package."""
    return not factory.startswith("sheafmesh.")


def has_user_code(config: NodeConfig, sensor: str) -> bool:
    """Return whether the readings of `sensor` pass through a user's adapter or encoder."""
    definitions = (config.adapters.get(sensor), config.fleet.encoders[sensor])
    return any(is_user_factory(definition.factory) for definition in definitions if definition)


def describe_error(error: BaseException) -> str:
    """Return the type and the message of `error`."""
    return f"{type(error).__name__}: {error}"


def isolate_failures(
    function: Callable[[RowIndices], ResultT], rows: RowIndices, on_failure: Callable[[RowIndices, str], None]
) -> Iterator[tuple[RowIndices, ResultT]]:
    """Yield the results of `function` for the parts of `rows` on which it raises nothing, found by bisection."""
    if not len(rows):
        return
    try:
        result = function(rows)
    except USER_ERRORS as error:
        reason = describe_error(error)
    else:
        yield rows, result
        return
    if len(rows) == 1:
        on_failure(rows, reason)
        return
    for half in np.array_split(rows, 2):
        yield from isolate_failures(function, half, on_failure)
