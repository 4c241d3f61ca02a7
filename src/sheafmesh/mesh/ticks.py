"""An upper bound on a datagram's age that depends on no wall clock.

Each datagram carries the sender's monotonic clock, its *tick*. From the ticks that it has received, a node knows a
lower bound on its peer's present tick, and echoes that bound. The peer subtracts the echo from its own clock. The
result is the datagram's age plus the shortest recent delay in the other direction.
"""

from dataclasses import dataclass
from math import floor, inf

from sheafmesh.mesh.wire import TICK_MODULUS, TICKS_PER_ROUND

# Two monotonic clocks are assumed to differ in rate by at most this fraction.
_MAX_RATE_DIFFERENCE = 2e-4


def compute_tick(monotonic_rounds: float) -> int:
    """Return the tick of a monotonic clock that reads `monotonic_rounds`."""
    return floor(monotonic_rounds * TICKS_PER_ROUND) % TICK_MODULUS


def compute_max_age_rounds(echoed_tick: int, monotonic_rounds: float) -> float:
    """Return the greatest possible age of a datagram with `echoed_tick` that is received at `monotonic_rounds`."""
    return _subtract_ticks(monotonic_rounds * TICKS_PER_ROUND, echoed_tick) / TICKS_PER_ROUND


@dataclass(frozen=True, slots=True)
class PeerClock:
    """A peer's monotonic clock had reached `tick` when this node's read `received_rounds`."""

    tick: int
    received_rounds: float

    def compute_echo(self, monotonic_rounds: float) -> int:
        """Return a tick that the peer's clock has reached at `monotonic_rounds`."""
        elapsed_ticks = (monotonic_rounds - self.received_rounds) * TICKS_PER_ROUND
        return floor(self.tick + (1 - _MAX_RATE_DIFFERENCE) * elapsed_ticks) % TICK_MODULUS

    def merge_tick(self, tick: int, monotonic_rounds: float, max_age_rounds: float = inf) -> "PeerClock":
        """Return the greater of this bound and that of a `tick` received at `monotonic_rounds`.

        This bound is dropped if it leads `tick` by a round more than `max_age_rounds`: the peer's clock stood still.
        """
        lead_rounds = _subtract_ticks(self.compute_echo(monotonic_rounds), tick) / TICKS_PER_ROUND
        return self if 0 <= lead_rounds <= max_age_rounds + 1 else PeerClock(tick, monotonic_rounds)


def _subtract_ticks(first: float, second: float) -> float:
    return (first - second + TICK_MODULUS / 2) % TICK_MODULUS - TICK_MODULUS / 2
