"""The part of the results that a round's job computes."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import TrainingRows
from sheafmesh.model.cost import add_costs
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.state import ModelState
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.live_score import LiveScores, find_new_rows
from sheafmesh.node.results.baseline import BASELINE, Baseline
from sheafmesh.node.results.comparison import MAX_ROUND_ROW_COUNT, Comparison, ComparisonWindow
from sheafmesh.node.results.estimates import MIN_GROUP_COUNT
from sheafmesh.node.results.sensors import find_sensor_faults
from sheafmesh.node.results.status import BaselineState, SensorFault
from sheafmesh.serving.outcomes import BeamSetReplay, Tallies, Tally, add_tallies, tally_rows
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.task import BeamTask

COMPARISON_INTERVAL_ROUNDS = 8


class RoundMeasurements(NamedTuple):
    """`tallies` are of the round's new rows, as the served model would have answered them."""

    tallies: Mapping[str, Tally] = {}
    comparison: Comparison = Comparison()
    baseline_state: BaselineState = BaselineState.WAITING
    sensor_faults: Mapping[str, SensorFault] = {}
    new_row_count: int = 0


class ResultMeter:
    """Only the worker thread calls it. `get_job_time` is `Scheduler.get_time` of the round's job."""

    def __init__(self, config: NodeConfig, get_job_time: Callable[[], float] = float) -> None:
        self._config, self._tasks = config, get_tasks(config)
        self._replays = {
            name: BeamSetReplay(task.layout) for name, task in self._tasks.items() if isinstance(task, BeamTask)
        }
        self._baseline, self._window = Baseline(config, get_job_time), ComparisonWindow(config)
        self._unpaired_model: ModelState | None = None
        self._is_fit_pending = False
        self._rows: TrainingRows | None = None
        self._comparison, self._comparison_round = Comparison(), 0
        self._sensor_faults: Mapping[str, SensorFault] = {}

    def measure_round(
        self,
        round_number: int,
        trainer: Trainer,
        served_model: ModelState | None,
        live: LiveScores,
        is_busy: bool,
        is_fleet_large: bool = False,
    ) -> RoundMeasurements:
        """Call it after the round of `trainer`. `served_model` is from the previous one, and has predicted `live`."""
        previous, rows = self._rows, trainer.buffer.get_rows()
        self._rows, new_row_count = rows.remove_readings(), 0
        has_new_rows = previous is None or rows.keys is not previous.keys
        if previous and rows.withdrawn_row_count != previous.withdrawn_row_count:
            self._window, self._comparison, self._unpaired_model = ComparisonWindow(self._config), Comparison(), None
        if self._unpaired_model and served_model and not self._is_fit_pending:
            self._window.set_models(served_model, self._unpaired_model)
        if has_new_rows:
            self._sensor_faults = find_sensor_faults(self._config, trainer.buffer, self._sensor_faults)
        if previous and has_new_rows:
            new_rows = {name: find_new_rows(name, previous, rows) for name in self._tasks}
            new_row_count = max(map(len, new_rows.values()))
            self._window.add_rows(round_number, rows, new_rows, self._choose_row_count(trainer))
        baseline = self._baseline.train_round(trainer, is_busy, is_fleet_large) if served_model else None
        if not self._is_fit_pending:  # A fit that takes several rounds has the rows of its first.
            self._unpaired_model = baseline
        self._is_fit_pending = trainer.has_pending_fit
        interval_rounds = COMPARISON_INTERVAL_ROUNDS if self._comparison.gain else MIN_GROUP_COUNT
        if abs(round_number - self._comparison_round) >= interval_rounds and self._window.has_rows:
            self._comparison, self._comparison_round = self._window.compare_models(round_number), round_number
        tallies = self._replay_predictions(live)
        return RoundMeasurements(tallies, self._comparison, self._baseline.state, self._sensor_faults, new_row_count)

    def _choose_row_count(self, trainer: Trainer) -> int:
        """Return how many rows both models can predict in the baseline's part of a round."""
        if trainer.training_set is None:
            return 0
        row_flops = add_costs(rows.uncached_cost for rows in trainer.training_set.sensors.values()).flops
        round_flops = self._config.fleet.round_seconds * LIMITS.nominal_flops_per_second
        return min(max(int(BASELINE.mean_round_fraction * round_flops / row_flops), 1), MAX_ROUND_ROW_COUNT)

    def _replay_predictions(self, live: LiveScores) -> Tallies:
        tallies: Tallies = {}
        for name in sorted(self._replays.keys() & live.new_predictions.keys()):
            tallies = add_tallies(tallies, tally_rows(self._replays[name].replay_rows(*live.new_predictions[name])))
        return tallies
