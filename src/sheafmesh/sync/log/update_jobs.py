"""Jobs that only take local steps, for an entry that has missed the round's job.

In a deep mesh, each log's entries arrive at any phase of a round, while a node fits and commits its model once a
round. A member whose sum would be late after the next round's job therefore runs an *update job* at once. It trains on
the rows of the last round, and changes nothing that the node serves or stores except the privacy account.

Invariants:
- An update job only extends the last round's chain. After a fork, a revert or a retraining, the round's job decides.
- It never starts if the next round's job would then miss its round.
"""

from collections.abc import Callable, Mapping

from sheafmesh.model.state import EncoderUpdate, UpdatePlan
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.holder import Holder
from sheafmesh.sync.log.parameters import SUMS
from sheafmesh.sync.plan import compute_step_plan


class UpdateJobs:
    """One node's update jobs. `holders` is the engine's own mapping."""

    def __init__(self, holders: Mapping[str, Holder], channel: Channel) -> None:
        self._holders = holders
        self._channel = channel
        self._base_entries: dict[str, Entry] = {}  # For each sensor, that of the latest job.

    def get_deadline(self) -> float | None:
        """Return the earliest time at which a member's sum is due without an update, if there is one."""
        return min(self._list_deadlines().values(), default=None)

    def is_worthwhile(self, deadline: float, round_number: int, training_time: float, time: float) -> bool:
        """Return whether to start one now, if the job of `round_number` starts at `training_time`."""
        job_rounds = self._channel.training_rounds
        has_time = time + 2 * job_rounds < round_number + SUMS.latest_job_end_phase
        return has_time and training_time > time and training_time + job_rounds > deadline

    def start_job(self) -> Callable[[], UpdatePlan | None]:
        """Return the function, for the worker thread, that computes the weights to train from."""
        sensors = self._list_deadlines()
        functions = {sensor: holder.start_update(sensor in sensors) for sensor, holder in self._holders.items()}
        self._base_entries |= {sensor: self._holders[sensor].head for sensor in sensors}
        last_updates = {sensor: self._holders[sensor].last_update for sensor in sensors}

        def create_plan() -> UpdatePlan | None:
            replays = {sensor: replay for sensor, function in functions.items() if (replay := function())}
            if len(replays) < len(functions):
                return None
            tips = {sensor: replays[sensor].chain.tip for sensor in sensors}
            return UpdatePlan(
                {sensor: replay.replica.weights for sensor, replay in replays.items()},
                max(compute_step_plan(tip.fields.progress).local_step_count for tip in tips.values()),
                {sensor: update for sensor, update in last_updates.items() if update},
                {sensor: tip.hash.hex() for sensor, tip in tips.items()},
            )

        return create_plan

    def finish_job(self, updates: Mapping[str, EncoderUpdate], time: float) -> None:
        """Contribute the job's updates. The round's job makes up for a sensor without one."""
        for sensor, update in updates.items():
            self._holders[sensor].finish_update(self._base_entries[sensor], update, time)

    def _list_deadlines(self) -> dict[str, float]:
        return {
            sensor: deadline
            for sensor, holder in self._holders.items()
            if (deadline := holder.get_update_deadline()) is not None and self._base_entries.get(sensor) != holder.head
        }
