"""How many bytes a log sends down: the size of the next factor, and whether the next step must be a long one.

Both follow from what relays observe on their own links. No count of waiting holders passes from one relay to the
next, so a catch-up slows the log only if a single relay feeds a large part of the fleet.
"""

from math import inf

from sheafmesh.config import FleetDefinition
from sheafmesh.sync.log.entry import FRACTION_UNITS, EntryFields
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.parameters import ENTRIES
from sheafmesh.sync.log.return_times import ReturnTimes
from sheafmesh.sync.plan import PARAMETERS as PLAN
from sheafmesh.sync.progress import Progress


def compute_modality_budget_bytes(fleet: FleetDefinition) -> float:
    """Return the budget divided by the number of logs that a node holds or relays."""
    return fleet.budget_bytes / len({*fleet.encoders, *(fleet.relayed_logs or ())})


def compute_max_factor_bytes(modality_budget_bytes: float) -> float:
    """Return the size that a log's factors reach unless links or relays limit it."""
    return ENTRIES.factor_budget_fraction * modality_budget_bytes - ENTRIES.factor_overhead_bytes


def is_hub_congested(parent: EntryFields, statistics: SubtreeStatistics) -> bool:
    """Return whether so many holders wait at one congested relay that the log must leave its budget to them."""
    is_early = parent.progress.step_count < ENTRIES.early_step_count
    min_fraction = ENTRIES.early_waiting_fraction if is_early else ENTRIES.waiting_fraction
    return statistics.waiting_count > min_fraction * max(statistics.holder_count, parent.mean_holder_count)


def choose_factor_bytes(
    parent: EntryFields,
    progress: Progress,
    statistics: SubtreeStatistics,
    punctual_weight: int,
    max_bytes: float,
) -> float:
    """Increase the size gradually, and decrease it for late sums, slow paths and overloaded links.

    The result can be below the codec's least size. It is while a hub is congested, and starts again after that.
    """
    if is_hub_congested(parent, statistics):
        return 0
    holder_count = max(1, statistics.holder_count, parent.mean_holder_count)
    factor_bytes = _grow_factor_bytes(parent, progress, statistics.overloaded_count > 0, max_bytes)
    cohort_weight = parent.timing.cohort_weight
    punctual_fraction = min(1.0, punctual_weight / cohort_weight) if cohort_weight else 1.0
    # Smaller entries do not mend failing links, so late sums alone never take them below `reduced_bytes`.
    reduced_bytes = ENTRIES.reduced_factor_fraction * max_bytes
    punctual_bytes = max(reduced_bytes, factor_bytes * punctual_fraction)
    least_path_bytes = min(reduced_bytes, ENTRIES.latency_bound_factor_bytes)
    path_bytes = max(least_path_bytes, _compute_path_limit_bytes(parent, statistics.return_times))
    factor_bytes = min(factor_bytes, punctual_bytes, path_bytes)
    if statistics.max_factor_bytes is not None:
        return min(factor_bytes, statistics.max_factor_bytes)
    return factor_bytes * (1 - ENTRIES.overload_gain * min(1.0, statistics.overloaded_count / holder_count))


def _compute_path_limit_bytes(parent: EntryFields, return_times: ReturnTimes) -> float:
    """Return the size at which a step fits in its round. A path's delay grows almost in proportion to the size."""
    if not (return_times.delay_sum and return_times.total_value):
        return inf
    mean_delay_rounds = return_times.delay_sum / return_times.total_value / FRACTION_UNITS
    max_delay_rounds = ENTRIES.max_path_delay_rounds * (ENTRIES.new_log_delay_fraction if parent.origin else 1.0)
    return parent.next_factor_bytes * max_delay_rounds / mean_delay_rounds


def _grow_factor_bytes(parent: EntryFields, progress: Progress, is_overloaded: bool, max_bytes: float) -> float:
    is_early = progress.step_count < ENTRIES.early_step_count
    initial_bytes = ENTRIES.initial_factor_fraction * max_bytes
    factor_bytes, increase_bytes = float(parent.next_factor_bytes), ENTRIES.increase_fraction * max_bytes
    # A new log has not been overloaded yet, so it must find the limit slowly.
    if progress.step_count <= PLAN.full_rate_step_count and not (is_overloaded or parent.origin):
        increase_bytes += ENTRIES.early_recovery_fraction * (max_bytes - factor_bytes - increase_bytes)
    else:  # Overload is reported several entries late, so a small size grows in proportion to itself.
        increase_bytes *= min(1.0, factor_bytes / initial_bytes)
        if is_early and not is_overloaded:
            missing_bytes = ENTRIES.reduced_factor_fraction * max_bytes - factor_bytes
            increase_bytes = max(increase_bytes, ENTRIES.early_recovery_fraction * missing_bytes)
    factor_bytes = min(max_bytes, factor_bytes + increase_bytes)
    has_restarted = is_early and progress.step_count < parent.progress.step_count
    is_size_unknown = not parent.next_factor_bytes or parent.skipped_round_count > 0
    return max(factor_bytes, initial_bytes) if has_restarted or is_size_unknown else factor_bytes
