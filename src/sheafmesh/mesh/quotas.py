"""Shares of the budget for the control traffic that other parties can cause.

Anyone can replay an introduction, a link request or a datagram for an earlier boot, and a node cannot tell the first
copy from an original until its reply is answered. So these replies are bounded in total. Active links and links on
standby have a quota each. Later copies and addresses that never answer share a third, and cannot use up the other two.
"""

from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from sheafmesh.config import FleetDefinition
from sheafmesh.mesh.budget import BudgetWindow
from sheafmesh.mesh.paths import PATHS


@dataclass(frozen=True)
class ReplyParameters:
    """journal/bugs/replays-exhaust-budget.md gives the reasons for the values."""

    link_budget_fraction: float = 0.04
    """The quota of the active links, and that of the links on standby."""
    unresponsive_budget_fraction: float = 0.02
    max_unanswered_count: int = 3
    """An address is unresponsive after this many probes in a row without a response."""
    address_timeout_rounds: float = 16.0
    max_address_count: int = 4096


REPLIES = ReplyParameters()


class ByteQuota:
    """Admits at most `limit_bytes` in any window of one round."""

    def __init__(self, limit_bytes: float, round_seconds: float) -> None:
        self.limit_bytes = int(limit_bytes)
        self._window = BudgetWindow(self.limit_bytes, round_seconds)

    def admit_bytes(self, byte_count: int, now: float, reserved_bytes: int = 0) -> bool:
        """Charge `byte_count` bytes if they leave `reserved_bytes` free, and return whether they did."""
        self._window.advance_time(now)
        if is_admitted := self._window.used_bytes + byte_count + reserved_bytes <= self.limit_bytes:
            self._window.charge_bytes(byte_count)
            self._window.advance_time(now)
        return is_admitted


class _AddressState(NamedTuple):
    unanswered_count: int = 0
    probed_rounds: float = -inf
    requested_rounds: float = -inf


class ReplyLimiter:
    """Admits the replies to datagrams that may be replays. Each is charged as `reply_bytes`."""

    def __init__(self, fleet: FleetDefinition, reply_bytes: int) -> None:
        self._round_seconds = fleet.round_seconds
        self._reply_bytes = reply_bytes
        link_bytes = REPLIES.link_budget_fraction * fleet.budget_bytes
        # Unresponsive addresses leave each link one of its probes.
        unresponsive_bytes = min(
            REPLIES.unresponsive_budget_fraction * fleet.budget_bytes, (PATHS.max_probe_count - 1) * reply_bytes
        )
        self._active_quota, self._standby_quota, self._unresponsive_quota = (
            ByteQuota(max(limit_bytes, reply_bytes), fleet.round_seconds)
            for limit_bytes in (link_bytes, link_bytes, unresponsive_bytes)
        )
        self._addresses: dict[str, _AddressState] = {}

    def admit_reply(self, now: float) -> bool:
        """Return whether an active link may send a reply other than a probe."""
        return self._active_quota.admit_bytes(self._reply_bytes, now)

    def admit_probe(self, address: str, is_link_active: bool, now: float, is_replay: bool = False) -> bool:
        """Return whether a probe may be sent. An address has one node, so its interval covers all links."""
        monotonic_rounds = now / self._round_seconds
        state = self._addresses.pop(address, _AddressState())
        if monotonic_rounds - state.requested_rounds > REPLIES.address_timeout_rounds:
            state = _AddressState()
        quota = self._active_quota if is_link_active else self._standby_quota
        if is_replay or state.unanswered_count >= REPLIES.max_unanswered_count:
            quota = self._unresponsive_quota
        is_due = monotonic_rounds - state.probed_rounds >= PATHS.probe_interval_rounds
        if is_admitted := is_due and quota.admit_bytes(self._reply_bytes, now):
            state = _AddressState(state.unanswered_count + 1, monotonic_rounds)
        if state.unanswered_count:
            self._addresses[address] = state._replace(requested_rounds=monotonic_rounds)
        if len(self._addresses) > REPLIES.max_address_count:
            del self._addresses[next(iter(self._addresses))]
        return is_admitted

    def record_response(self, address: str) -> None:
        """Note that a probe of `address` was answered."""
        self._addresses.pop(address, None)
