"""The baseline: the model that the node would have without the mesh, trained on a small part of its CPU.

It takes the updates of a node that has no peers, and after its first ones is fitted only in some rounds. It never
serves, sends or stores anything. Pretrained encoders that are too costly to train twice keep their weights.
journal/operator-results.md compares it with nodes that really run alone.
"""

import zlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from math import ceil

from sheafmesh.config import NodeConfig
from sheafmesh.model.budget_scheduler import BudgetScheduler
from sheafmesh.model.cost import BACKWARD_COST_RATIO
from sheafmesh.model.parameters import LIMITS, STEPS
from sheafmesh.model.rows import TrainingSet
from sheafmesh.model.state import ModelState
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import checkpoint
from sheafmesh.node.private_logs import PrivateLogs
from sheafmesh.node.results.status import BaselineState
from sheafmesh.storage.types import FloatArray


@dataclass(frozen=True)
class BaselineParameters:
    """journal/operator-results.md gives the reasons for the values."""

    start_round_count: int = 32
    """It leaves the first rounds after a start to the node's own training and catch-up."""
    min_new_row_count: int = 4
    """The first fit waits for this many new rows, without which nothing could be compared."""
    first_update_count: int = 16
    start_group_count: int = 8
    """In a large fleet, the nodes take their first updates in this many groups, one after the other. The first group
    is a random sample that gives the fleet's gain early, and machines with many nodes see no peak of load."""
    max_interval_rounds: int = 16
    max_postponed_round_count: int = 7
    """Of any fit, while the node is busy."""
    rows_per_interval_round: int = 50
    """A node with few rows changes with each new one, and its fits are cheap. So it waits one round for this many."""
    max_round_fraction: float = 0.1
    """Of a round at the nominal speed, for the steps of one job, and again for its embedding passes."""
    mean_round_fraction: float = 0.02
    """The same for all jobs together, after the first updates."""
    max_update_round_count: int = 4
    """Pretrained encoders stay frozen if one update would take more jobs."""
    max_slow_chunk_rows: int = 32
    """A pass stops only between chunks. Slow user code whose counted cost allows larger ones gets no baseline."""
    restart_fraction: float = 0.2
    """Of the rows. It starts anew once this many have been deleted or relabelled."""


BASELINE = BaselineParameters()


class Baseline:
    """Only the worker thread calls it."""

    def __init__(self, config: NodeConfig, get_job_time: Callable[[], float]) -> None:
        self._config = config
        self._round_flops = config.fleet.round_seconds * LIMITS.nominal_flops_per_second
        # A pass that a head depends on ends at `first_embedding_deadline_rounds`.
        self._scheduler = BudgetScheduler(
            config.fleet.round_seconds,
            get_job_time,
            BASELINE.max_round_fraction,
            LIMITS.first_embedding_deadline_rounds,
        )
        self._wait_round_count, self._fit_count = BASELINE.start_round_count, 0
        self._fitted_row_count: int | None = None
        start_group = zlib.crc32(config.id.encode()) % BASELINE.start_group_count
        self._group_wait_round_count = start_group * (BASELINE.first_update_count + 1)
        self._restart_training(0)

    def _restart_training(self, withdrawn_count: int) -> None:
        self.state, self._withdrawn_count = BaselineState.WAITING, withdrawn_count
        self._logs, self._update_count = PrivateLogs(self._config), 0
        self._weights: Mapping[str, FloatArray] = {}
        self._private: Mapping[str, FloatArray] = {}
        self._trainer: Trainer | None = None

    def train_round(self, shared: Trainer, is_busy: bool, is_fleet_large: bool = False) -> ModelState | None:
        """Do the work that is due after the round of the `shared` trainer.

        Return the baseline if this round has fitted it on the same rows, and it has had its first updates.
        """
        buffer, samples = shared.buffer, shared.training_set
        if buffer.withdrawn_row_count - self._withdrawn_count >= BASELINE.restart_fraction * len(buffer.samples):
            self._restart_training(buffer.withdrawn_row_count)
        if self._fitted_row_count is None:
            self._fitted_row_count = buffer.added_row_count
        self._wait_round_count -= 1
        min_row_count = BASELINE.min_new_row_count if self.state is BaselineState.WAITING else 1
        has_new_rows = buffer.added_row_count - self._fitted_row_count >= min_row_count
        is_due = self._wait_round_count <= (-BASELINE.max_postponed_round_count if is_busy else 0)
        if samples is None or not is_due or not (has_new_rows or self._trainer):
            return None
        if (
            self.state is BaselineState.WAITING
            and is_fleet_large
            and -self._wait_round_count < self._group_wait_round_count
        ):
            return None
        if shared.is_user_code_slow() and samples.get_cost().get_chunk_rows() > BASELINE.max_slow_chunk_rows:
            return None
        is_frozen = self._is_too_costly(samples)
        model, is_complete = self._fit_model(shared, is_frozen)
        self._fitted_row_count, self._wait_round_count = buffer.added_row_count, 1
        if not is_complete or not (is_frozen or self._update_count > BASELINE.first_update_count):
            self.state = BaselineState.TRAINING if self.state is BaselineState.WAITING else self.state
            return None
        self.state = BaselineState.PRETRAINED if is_frozen else BaselineState.TRAINED
        if not is_frozen:  # A frozen one needs its embeddings again, and is fitted in every round.
            self._trainer = None  # It would keep rows in memory that the buffer has dropped.
            affordable_rounds = self._scheduler.counted_rounds / BASELINE.mean_round_fraction
            interval_rounds = min(len(buffer.samples) / BASELINE.rows_per_interval_round, BASELINE.max_interval_rounds)
            self._wait_round_count = ceil(max(interval_rounds, affordable_rounds))
        return model

    def _is_too_costly(self, samples: TrainingSet) -> bool:
        cost = samples.get_cost()
        update_flops = STEPS.step_count * samples.choose_row_count(cost) * (1 + BACKWARD_COST_RATIO) * cost.flops
        max_flops = BASELINE.max_update_round_count * BASELINE.max_round_fraction * self._round_flops
        return update_flops > max_flops and max(samples.sensors.values(), key=lambda rows: rows.cost).is_fine_tuned

    def _fit_model(self, shared: Trainer, is_frozen: bool) -> tuple[ModelState, bool]:
        """Fit the heads, and continue the next update. Also return whether no part of either is left."""
        self._fit_count += 1
        is_resumed = self._trainer is not None and not self._trainer.has_sufficient_embeddings
        trainer = self._trainer = self._trainer or Trainer(
            self._config, self._fit_count, self._scheduler, shared.buffer
        )
        trainer.share_inputs(shared)
        self._weights = self._weights or checkpoint.get_initial_weights(self._config)
        plan = self._logs.create_plan(self._weights, () if is_frozen else self._config.sensors, is_frozen or is_resumed)
        result = trainer.train_round(self._weights, self._private, None, plan)
        self._private = result.model.private
        if result.updates:
            self._weights = self._logs.apply_updates(self._weights, result.updates, len(shared.buffer.samples))
            self._update_count += 1
        return result.model, trainer.has_sufficient_embeddings and (plan.is_frozen or bool(result.updates))
