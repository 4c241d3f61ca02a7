"""Combines the server's tallies and the jobs' measurements into the `results` of a node's status."""

from collections import deque
from collections.abc import Mapping
from math import hypot

from msgspec.structs import replace

from sheafmesh.control.figures import BASELINE_ERRORS
from sheafmesh.model.validation import compute_mean_margin, compute_mean_score
from sheafmesh.node.live_score import LiveScores
from sheafmesh.node.results.estimates import TallyWindow
from sheafmesh.node.results.measurement import RoundMeasurements
from sheafmesh.node.results.status import Estimate, Results
from sheafmesh.serving.outcomes import Tallies, add_tallies
from sheafmesh.tasks import SCORE_METRIC

MAX_PENDING_REPORT_COUNT = 4_096


class ResultLedger:
    """Belongs to the event loop. `totals` and `label_count` cover all rounds since the start.

    A figure comes from the server's answers if it has any, and otherwise from the job's replay of the new labels.
    """

    def __init__(self) -> None:
        self._reports: deque[Tallies] = deque(maxlen=MAX_PENDING_REPORT_COUNT)
        self._answered, self._replayed = TallyWindow(), TallyWindow()
        self._results: Results | None = None
        self.measurements = RoundMeasurements()
        self.totals: Tallies = {}
        self.label_count = 0

    def add_server_report(self, tallies: Tallies) -> None:
        """Count `tallies` in the next round. Any thread may call it."""
        self._reports.append(tallies)

    def add_round(self, round_number: int, measurements: RoundMeasurements) -> None:
        """Take the `measurements` of a finished job."""
        answered: Tallies = {}
        while self._reports:
            answered = add_tallies(answered, self._reports.popleft())
        self._answered.add_round(round_number, answered)
        self._replayed.add_round(round_number, measurements.tallies)
        self.totals = add_tallies(self.totals, {**measurements.tallies, **answered})
        self.label_count += measurements.new_row_count
        self.measurements, self._results = measurements, None

    def get_results(self, live_score: Estimate | None) -> Results:
        """Return the estimates after the last round. A gain's margin includes the error of the baseline itself."""
        if self._results is None:
            alone, gain = self.measurements.comparison
            self._results = Results(
                served=self._replayed.estimate_figures() | self._answered.estimate_figures(),
                alone=_add_baseline_errors(alone),
                gain=_add_baseline_errors(gain),
                baseline=self.measurements.baseline_state,
            )
        scores = {SCORE_METRIC: live_score} if live_score else {}
        return replace(self._results, served={**scores, **self._results.served})


def compute_live_estimate(live: LiveScores, task_count: int) -> Estimate | None:
    """Return the live score of a node with `task_count` tasks."""
    scores = live.scores.values()
    mean, margin = compute_mean_score(scores), compute_mean_margin(scores, task_count)
    return None if mean is None else Estimate(mean, margin or 0.0, max(score.row_count for score in scores))


def _add_baseline_errors(estimates: Mapping[str, Estimate]) -> dict[str, Estimate]:
    return {
        figure: Estimate(item.mean, hypot(item.margin, BASELINE_ERRORS[figure].node_margin), item.row_count)
        for figure, item in estimates.items()
    }
