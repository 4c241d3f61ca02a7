"""Mesh time: fractional rounds since the fleet epoch.

The wall clock is read once, at boot; after that, time advances with the monotonic clock. The boot estimate is
*unconfirmed* until a neighbour corroborates it, and a node exchanges updates only with a confirmed clock.

Invariants:
- A confirmed clock never goes backward. It follows any confirmed neighbour that is ahead; a received time is never
  later than its sender's clock, so the fleet cannot run ahead of its fastest member.
- Only a datagram that is provably recent confirms a clock or sets it back, so a delay never passes for a clock error.
- An unconfirmed time never moves a confirmed clock, so a wrong wall clock does not spread.
- A clock that a confirmed neighbour contradicts corroborates no other, until its node has waited for that neighbour.
- A clock that has passed the epoch never returns to before it, where its node would wait instead of answering.
- Of two unconfirmed clocks that disagree, the earlier wins, since a confirmed clock can still be corrected forward.
  The later wins if its node has a durable round after the earlier time, or if the earlier is only a lower bound.
  A round that no neighbour confirmed does not count against two wall clocks that agree.
- The later of them wins only once it announces a refusal, and it first waits for a third clock that would correct it.
"""

from enum import IntEnum
from math import inf

# Two estimates that are this close corroborate each other. Only a datagram that is at most this old can confirm one.
_AGREEMENT_ROUNDS = 1.0
# How long two unconfirmed clocks that disagree wait for a third.
_CONFLICT_TIMEOUT_ROUNDS = 3.0
# How long the earlier of them waits for the later to give way.
_YIELD_TIMEOUT_ROUNDS = 4.0
# A fleet may boot this long before its epoch, and then waits. An earlier wall clock is wrong, and is read as the epoch.
_MAX_EPOCH_WAIT_SECONDS = 900.0


class ClockState(IntEnum):
    """How far a node's mesh time can be trusted."""

    UNCONFIRMED = 0
    CONFIRMED = 1
    LOWER_BOUND = 2
    """The wall clock was before the durable round or long before the epoch, and the time was raised to that."""
    CONTRADICTED = 3
    """Announced in place of UNCONFIRMED while a confirmed clock nearby differs, or has not told its time yet."""
    REFUSING = 4
    """Announced in place of UNCONFIRMED after the conflict timeout, if no received earlier time can be taken."""
    REFUSING_LOWER_BOUND = 5
    """The same, in place of LOWER_BOUND."""
    CONTRADICTED_LOWER_BOUND = 6
    """Like CONTRADICTED, in place of LOWER_BOUND."""


_CONTRADICTED_STATES = (ClockState.CONTRADICTED, ClockState.CONTRADICTED_LOWER_BOUND)
_LOWER_BOUND_STATES = (ClockState.LOWER_BOUND, ClockState.REFUSING_LOWER_BOUND, ClockState.CONTRADICTED_LOWER_BOUND)


class MeshClock:
    """Maps monotonic seconds to mesh time."""

    def __init__(
        self,
        round_seconds: float,
        wall_time: float,
        durable_round: int | None,
        now: float,
        confirmed_round: int | None = None,
    ) -> None:
        """`confirmed_round` is the last durable round with a confirmed clock, if that is not `durable_round`."""
        self._round_seconds = round_seconds
        self._boot_seconds = now
        self._earliest_time = durable_round or 0
        is_early_boot = durable_round is None and wall_time * round_seconds >= -_MAX_EPOCH_WAIT_SECONDS
        self._boot_time = wall_time if is_early_boot else max(wall_time, self._earliest_time)
        self.state = ClockState.UNCONFIRMED if self._boot_time == wall_time else ClockState.LOWER_BOUND
        self._wall_time = wall_time
        self.confirmed_round = self._earliest_time if confirmed_round is None else confirmed_round
        self._yield_at = inf
        self._min_peer_boot_time = inf  # `_boot_time` by the earliest of the peers' wall clocks that can be taken.
        self._is_contradicted = self._has_refused_time = False

    def continue_from(self, previous: "MeshClock") -> None:
        """Replace the boot estimate by the time and the state of the clock from before a reload."""
        self._boot_time, self.state = previous.get_time(self._boot_seconds), previous.state
        self._wall_time = previous._wall_time + self._boot_time - previous._boot_time

    @property
    def is_confirmed(self) -> bool:
        """Whether a neighbour has corroborated or replaced the boot estimate."""
        return self.state is ClockState.CONFIRMED

    def get_announced_state(self, now: float) -> ClockState:
        """Return the state for a datagram's header."""
        is_conflict_expired = self._is_conflict_expired(now)
        is_refusing = self._has_refused_time and is_conflict_expired and self._min_peer_boot_time >= self._boot_time
        is_lower_bound = self.state is ClockState.LOWER_BOUND
        if self.is_confirmed:
            return self.state
        if self._is_contradicted and not is_conflict_expired:
            return ClockState.CONTRADICTED_LOWER_BOUND if is_lower_bound else ClockState.CONTRADICTED
        if is_refusing:
            return ClockState.REFUSING_LOWER_BOUND if is_lower_bound else ClockState.REFUSING
        return self.state

    def get_boot_time(self) -> float | None:
        """Return the mesh time of the boot, or None while the only estimate is a wall clock that must be wrong."""
        return None if self.state is ClockState.LOWER_BOUND else self._boot_time

    def get_time(self, now: float) -> float:
        """Return the mesh time at monotonic second `now`."""
        return self._boot_time + (now - self._boot_seconds) / self._round_seconds

    def get_seconds(self, time: float) -> float:
        """Return a monotonic second at which the mesh time has reached `time`, despite rounding."""
        return self._boot_seconds + (time - self._boot_time + 1e-7) * self._round_seconds

    def observe_introduction(self, peer_state: ClockState) -> None:
        """Take a neighbour's state from a bare introduction, which has no time."""
        self._is_contradicted |= peer_state in (ClockState.CONFIRMED, *_CONTRADICTED_STATES)

    def observe_peer_time(self, peer_time: float, peer_state: ClockState, max_age_rounds: float, now: float) -> None:
        """Take a neighbour's time from a datagram that was sent at most `max_age_rounds` ago."""
        lead = peer_time - self.get_time(now)
        is_agreeing, is_peer_confirmed = abs(lead) < _AGREEMENT_ROUNDS, peer_state is ClockState.CONFIRMED
        if is_agreeing and peer_state in _CONTRADICTED_STATES:
            self._is_contradicted = True
            return
        if self.is_confirmed or max_age_rounds >= _AGREEMENT_ROUNDS:
            if is_peer_confirmed:
                self._boot_time += max(lead, 0.0)
                self._is_contradicted |= not is_agreeing
            return
        is_conflict_expired = self._is_conflict_expired(now)
        if is_agreeing and (is_peer_confirmed or not self._is_contradicted or is_conflict_expired):
            self._confirm_time(max(lead, 0.0))
            return
        if peer_time < 0 <= self.get_time(now):
            self._has_refused_time = True
            return
        if is_peer_confirmed:
            self._confirm_time(lead)
        elif not is_agreeing:
            self._resolve_conflict(peer_time, peer_state, now)

    def _resolve_conflict(self, peer_time: float, peer_state: ClockState, now: float) -> None:
        """Take a recent time from an unconfirmed clock that disagrees with this one."""
        lead, is_conflict_expired = peer_time - self.get_time(now), self._is_conflict_expired(now)
        agrees_with_wall_clock = abs(lead + self._boot_time - self._wall_time) < _AGREEMENT_ROUNDS
        earliest_time = self.confirmed_round if agrees_with_wall_clock else self._earliest_time
        is_possible = peer_time >= earliest_time and peer_state not in _LOWER_BOUND_STATES
        if is_possible:
            self._min_peer_boot_time = min(self._min_peer_boot_time, self._boot_time + lead)
        min_lead = self._min_peer_boot_time - self._boot_time
        if is_conflict_expired and min_lead < 0:
            self._confirm_time(min_lead)
        elif lead < 0:
            self._has_refused_time |= not is_possible
        else:
            self._yield_at = min(self._yield_at, now + _YIELD_TIMEOUT_ROUNDS * self._round_seconds)
            # A later clock that has refused nothing may not have heard this one, however long the wait was.
            is_refused = peer_state in (ClockState.REFUSING, ClockState.REFUSING_LOWER_BOUND)
            if is_refused and is_conflict_expired and self.state is ClockState.LOWER_BOUND:
                self._confirm_time(min_lead if is_possible else lead)
            elif is_refused and now > self._yield_at:
                self._confirm_time(lead)

    def _is_conflict_expired(self, now: float) -> bool:
        return now > self._boot_seconds + _CONFLICT_TIMEOUT_ROUNDS * self._round_seconds

    def _confirm_time(self, step: float) -> None:
        self.state = ClockState.CONFIRMED
        self._boot_time += step
