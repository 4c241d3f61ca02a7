"""The beam management of one radio, which asks its node what to measure and tells it the result."""

import uuid
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from sheafmesh.runtime.client import BeamAdvice, NodeClient, NodeRequestError

COVERAGE = 0.95
# Full sweeps at random times show how often `beam_set` misses, which calibrates it.
FULL_SWEEP_FRACTION = 0.1
# In these frames the radio also measures `sweep_beams`, on which the model trains.
PARTIAL_SWEEP_FRACTION = 0.25


class Decision(NamedTuple):
    """The beam to use, the number that were measured to find it, and the node's answer if it gave one."""

    beam: int
    measured_count: int
    advice: BeamAdvice | None


class Radio:
    """It keeps working without its node, with full sweeps."""

    def __init__(self, client: NodeClient, beam_count: int, seed: int) -> None:
        self._client, self._beam_count, self._rng = client, beam_count, np.random.default_rng(seed)

    def select_beam(self, readings: Mapping[str, np.ndarray], measure: Callable[[np.ndarray], np.ndarray]) -> Decision:
        """Handle one frame. `readings` have one row, and `measure` returns the powers of the given beams."""
        request_id, advice, draw = uuid.uuid4().hex, None, self._rng.random()
        with suppress(NodeRequestError):
            advice = self._client.advise_beams("beam", readings, request_id, coverage=COVERAGE)
        is_sweep = draw < FULL_SWEEP_FRACTION + PARTIAL_SWEEP_FRACTION
        if advice is None or advice.is_out_of_distribution[0] or draw < FULL_SWEEP_FRACTION:
            beams = np.arange(self._beam_count)
        else:
            beams = np.flatnonzero(advice.beam_set[0])
            beams = np.union1d(beams, advice.sweep_beams[0]) if is_sweep else beams
        powers = measure(beams)
        if is_sweep or len(beams) == self._beam_count:
            with suppress(NodeRequestError):  # A label is lost if the node is down, but the link is not.
                self._client.send_feedback(request_id, {"beam": [dict(zip(beams, powers, strict=True))]})
        return Decision(int(beams[powers.argmax()]), len(beams), advice)
