"""Mesh time: fractional rounds since the fleet epoch.

The wall clock is read once, at boot; after that, time advances with the monotonic clock. The boot estimate is
*unconfirmed* until a neighbour corroborates it, and a node exchanges updates only with a confirmed clock.

Invariants:
- A confirmed clock never goes backward. It follows any confirmed neighbour that is ahead; a received time is never
  later than its sender's clock, so the fleet cannot run ahead of its fastest member.
- An unconfirmed time never moves a confirmed clock, so a wrong wall clock does not spread.
- A clock that has passed the epoch never returns to before it, where its node would wait instead of answering.
- Of two unconfirmed clocks that disagree, the earlier wins, since a confirmed clock can still be corrected forward.
  The later wins only if its node has a durable round after the earlier time.
"""

from math import inf

# Two estimates that are this close corroborate each other.
_AGREEMENT_ROUNDS = 1.0
# A wall clock that is at most this far past the durable round is trusted without waiting for a neighbour.
_PLAUSIBLE_DOWNTIME_ROUNDS = 4.0
# How long a node with any other wall clock waits for a neighbour before it reports its own estimate.
_LISTEN_ROUNDS = 0.7
# How long two unconfirmed clocks that disagree wait for a third.
_CONFLICT_TIMEOUT_ROUNDS = 3.0
# How long the earlier of them waits for the later to give way.
_YIELD_TIMEOUT_ROUNDS = 4.0
# A neighbour's time that is further behind than this shows a wrong wall clock, not a delayed datagram.
_MAX_REPLAY_AGE_ROUNDS = 64.0
# A time that a delay could explain counts when it is repeated this much later. A pause's backlog arrives all at once.
_REPETITION_ROUNDS = 0.4
# A fleet may boot this long before its epoch, and then waits. An earlier wall clock is wrong, and is read as the epoch.
MAX_EPOCH_WAIT_SECONDS = 900.0


class MeshClock:
    """Maps monotonic seconds to mesh time."""

    def __init__(self, round_seconds: float, wall_time: float, durable_round: int | None, now: float) -> None:
        self._round_seconds = round_seconds
        self._boot_seconds = now
        self._earliest_time = durable_round or 0
        is_early_boot = durable_round is None and wall_time * round_seconds >= -MAX_EPOCH_WAIT_SECONDS
        self._boot_time = wall_time if is_early_boot else max(wall_time, self._earliest_time)
        is_plausible = durable_round is not None and 0 <= wall_time - durable_round <= _PLAUSIBLE_DOWNTIME_ROUNDS
        self._yield_at = inf
        self._first_lag = (-inf, now)
        self._is_contradicted = False
        self.is_confirmed = False
        self.reportable_at = -inf if is_plausible else now + _LISTEN_ROUNDS * round_seconds

    def get_time(self, now: float) -> float:
        """Return the mesh time at monotonic second `now`."""
        return self._boot_time + (now - self._boot_seconds) / self._round_seconds

    def get_seconds(self, time: float) -> float:
        """Return a monotonic second at which the mesh time has reached `time`, despite rounding."""
        return self._boot_seconds + (time - self._boot_time + 1e-7) * self._round_seconds

    def observe_peer_time(self, peer_time: float, is_peer_confirmed: bool, is_current: bool, now: float) -> None:
        """Take a neighbour's time, which may be a replayed one unless `is_current`."""
        lead = peer_time - self.get_time(now)
        if self.is_confirmed:
            if is_peer_confirmed:
                self._boot_time += max(lead, 0.0)
            return
        conflict_deadline = self._boot_seconds + _CONFLICT_TIMEOUT_ROUNDS * self._round_seconds
        if abs(lead) < _AGREEMENT_ROUNDS and (
            is_peer_confirmed or not self._is_contradicted or now > conflict_deadline
        ):
            self._confirm_time(max(lead, 0.0))
            return
        if peer_time < 0 <= self.get_time(now) or self._is_possible_delay(-lead, now):
            return
        if is_current and lead > 0:
            self._yield_at = min(self._yield_at, now + _YIELD_TIMEOUT_ROUNDS * self._round_seconds)
        is_yielding = now > self._yield_at if lead > 0 else now > conflict_deadline and peer_time >= self._earliest_time
        if is_current and (is_peer_confirmed or is_yielding):
            self._confirm_time(lead)
        elif is_peer_confirmed:
            self._is_contradicted = True
            if not -_MAX_REPLAY_AGE_ROUNDS < lead < 0:
                self._boot_time += lead

    def _is_possible_delay(self, lag: float, now: float) -> bool:
        """Return whether a time `lag` rounds behind may have been sent since boot, and has not been repeated."""
        if not _AGREEMENT_ROUNDS <= lag <= (now - self._boot_seconds) / self._round_seconds:
            return False
        if abs(lag - self._first_lag[0]) > _REPETITION_ROUNDS:
            self._first_lag = (lag, now)
        return now - self._first_lag[1] < _REPETITION_ROUNDS * self._round_seconds

    def _confirm_time(self, step: float) -> None:
        self.is_confirmed = True
        self.reportable_at = -inf
        self._boot_time += step
