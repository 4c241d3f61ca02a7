"""The intervals in which a node may refuse predictions, because it catches up from an empty or outdated disk."""

import math
from collections.abc import Sequence
from itertools import pairwise

from sheafmesh.testbed.plan import Interval, Plan
from sheafmesh.testbed.record.format import DiskState

# The readiness limits that docs/guarantees.md states. They are not imported: a node must not set its own limits.
MAX_CURRENT_DISK_AGE_ROUNDS = 4.0
STATED_TIMEOUT_ROUNDS = 6.0
STATED_CONTACT_ROUNDS = 1.5


def list_outdated_boots(disks: Sequence[DiskState], start_times: Sequence[float], plan: Plan, node: int) -> list[float]:
    """Return the `start_times` of `node` with a disk that is empty or outdated by any clock that the node may follow.

    Other nodes' wrong clocks count too: mesh time may have followed one before the start, or while the node waits for a
    neighbour's time.
    """
    scenario, outdated_times = plan.city.scenario, []
    steps = [event for event in scenario.events if event.kind == "clock_step"]
    for time in start_times:
        lead_seconds = sum(abs(step.factor or 0.0) for step in steps if step.start_time <= time + STATED_TIMEOUT_ROUNDS)
        stored_round = next((disk.checkpoint_round for disk in reversed(disks) if disk.time <= time), None)
        offsets_seconds = (0.0, plan.get_clock_offset_seconds(node, time), lead_seconds)
        clock_times = [time + offset / scenario.round_seconds for offset in offsets_seconds]
        if stored_round is None:
            is_current = all(value == time <= 0 for value in clock_times)
        else:
            is_current = all(0 <= value - stored_round <= MAX_CURRENT_DISK_AGE_ROUNDS for value in clock_times)
        if not is_current:
            outdated_times.append(time)
    return outdated_times


def list_catch_up_intervals(
    boot_times: Sequence[float],
    start_times: Sequence[float],
    refusal_times: Sequence[float],
    in_sync_times: Sequence[float],
    bound_rounds: int,
) -> list[Interval]:
    """Return the rounds among one node's `refusal_times` that a catch-up exempts.

    A catch-up lasts from one of `boot_times` until the node reports that it is in sync. Before that, the node may serve
    after its timeout and refuse again when it reaches the fleet. Each of `start_times` within a catch-up allows
    `bound_rounds` rounds of refusals in total, until the next start. Heals and resumptions allow none.
    """
    refused_rounds = {math.floor(time) for time in refusal_times}
    intervals: list[Interval] = []
    for boot_time in boot_times:
        end_time = min(
            (time for time in in_sync_times if time > boot_time + 1 and time not in refused_rounds), default=math.inf
        )
        starts = [time for time in start_times if boot_time <= time < end_time]
        for start_time, next_time in pairwise([*starts, end_time]):
            rounds = sorted({math.floor(time) for time in refusal_times if start_time <= time < next_time})
            intervals += [(max(number, start_time), number + 1) for number in rounds[:bound_rounds]]
    return intervals
