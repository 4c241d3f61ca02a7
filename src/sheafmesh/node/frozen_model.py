"""The model in a slot of the mixture, and its stored form.

Its encoders are frozen. Its heads are refitted at once after a correction of labels, and at intervals under a stream.
Its sheaf keeps the sections of the round in which it was frozen, since the neighbours' new ones are in another space.
An overdue model's encoders are distilled on the node's readings, which removes what deleted labels had taught them.
"""

from collections.abc import Mapping
from dataclasses import replace

import safetensors.numpy
from msgspec import structs

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer, TrainingRows
from sheafmesh.mixture.selection import Slot
from sheafmesh.model.distillation import Distillation
from sheafmesh.model.embeddings import EmbeddingCache
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.kernel_schedule import MIN_ROW_COUNT
from sheafmesh.model.mixing import MEMORISED_LABEL_COUNT
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.reuse import renumber_rows
from sheafmesh.model.site_tracking import SiteState
from sheafmesh.model.state import LogEvidence, ModelState, TrainingPlan, TrainingResult
from sheafmesh.model.stepped import are_steps_settling, continue_steps, has_stepped_weights
from sheafmesh.model.trainer import Trainer, has_new_withdrawals
from sheafmesh.node.checkpoint import get_initial_weights
from sheafmesh.node.definition import describe_model
from sheafmesh.node.encoder_history import decode_history
from sheafmesh.node.engines import STALKS
from sheafmesh.node.local_model import (
    SharedRound,
    compute_sufficient_evidence,
    count_earned_updates,
)
from sheafmesh.node.saved_model import SavedModel, encode_arrays, encode_slot_heads, encode_slot_model
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.storage.types import FloatArray

# An encoder that could not be fetched asks for this many times the usual steps, which the round's length limits.
_STEP_COUNT_FACTOR = 5
# Arrivals of less than this fraction of the rows cause one refit in each interval (journal/busy-node.md).
MAX_UNFITTED_FRACTION = 1 / 16
REFIT_INTERVAL_ROUNDS = 4
# With a full buffer, new rows only replace old ones, and a refit cannot improve the heads of an unchanged site.
FULL_MAX_UNFITTED_FRACTION, FULL_REFIT_INTERVAL_ROUNDS = 1 / 4, 32


class FrozenModel:
    """Only the worker thread calls it. The constructor raises `ValueError` if an encoder can no longer be built.

    `result` and `records` are those of the latest `fit_heads`.
    """

    def __init__(self, config: NodeConfig, slot_id: int, slot: Slot, saved: SavedModel, sheaf_state: bytes) -> None:
        self._id, self.slot, self._saved = slot_id, slot, saved
        self._model = saved.restore_state(config)
        self.config = self._model.config or config
        self._definition = describe_model(self.config, saved.definition.digests)
        self.slot = structs.replace(slot, digests=self._definition.digests)
        self.records = encode_slot_model(slot_id, saved, sheaf_state)
        self._load_sheaf(sheaf_state)
        self._trainer: Trainer | None = None
        self._embeddings: EmbeddingCache | None = None  # Until the first fit.
        self._site: SiteState | None = None
        self._deltas: Mapping[str, FloatArray] = {}
        self._rows: TrainingRows | None = None  # Those to which the numbers in `result` refer.
        self._fitted_interval = self._fitted_row_stop = 0
        self._distillations: dict[tuple[str, int], Distillation] = {}  # By sensor and `unlearning_id`.
        self.result: TrainingResult

    @property
    def is_private(self) -> bool:
        """Whether the node has chosen these weights over those of the logs."""
        return not (self._sheaf_state or self.slot.is_fetched)

    def adopt_embeddings(self, encoders: Mapping[str, FloatArray], embeddings: EmbeddingCache | None) -> None:
        """Share the arrays of the `encoders` that have just been frozen, and save the first pass through them."""
        self._model, self._embeddings = replace(self._model, encoders=dict(encoders)), embeddings

    def list_unfetched_sensors(self, buffer: SampleBuffer) -> list[str]:
        """Return the sensors of a fetched slot that train alone, for lack of a log with enough evidence."""
        return [
            sensor
            for sensor in (self.config.sensors if self.slot.is_fetched else ())
            if self.slot.evidence.get(sensor, 0) < compute_sufficient_evidence(buffer.count_distinct_samples(sensor))
        ]

    def adopt_weights(self, sensor: str, weights: FloatArray, evidence: int, sheaf_state: bytes | None) -> None:
        """Replace an encoder by a log's, with that log's sections if they are given. The heads start anew."""
        private = self._model.private
        private = {key: private[key] for key in private.keys() & {FUSION_KEY}}
        self._model, self._site, self._deltas = replace(self._model, private=private), None, {}
        self.slot = structs.replace(self.slot, evidence=self.slot.evidence | {sensor: evidence})
        self._load_sheaf(self._sheaf_state if sheaf_state is None else sheaf_state)
        self._replace_encoders({sensor: weights})

    def create_successor(self) -> "FrozenModel":
        """Return a model like this fetched one, whose encoders train alone from their initial weights."""
        weights = ModelState(get_initial_weights(self.config), {})
        slot = structs.replace(self.slot, evidence={}, label_count=0, due_update_count=0)
        return FrozenModel(self.config, self._id, slot, SavedModel.create(slot.round, self._definition, weights), b"")

    def adopt_successor(self, successor: "FrozenModel") -> None:
        """Continue the training of `successor` in this slot, if that scores no less or has had all its updates."""
        scores = successor.result.held_out_score, self.result.held_out_score if self._rows else None
        is_as_good = scores[0] is not None and scores[1] is not None and scores[0] >= scores[1]
        if is_as_good or not successor.slot.due_update_count:
            label_count, due_count = successor.slot.label_count, successor.slot.due_update_count
            self.slot = structs.replace(self.slot, label_count=label_count, due_update_count=due_count)
            for sensor, weights in successor.result.model.encoders.items():
                self.adopt_weights(sensor, weights, 0, b"")

    def list_undistilled_logs(self, logs: Mapping[str, LogEvidence]) -> list[tuple[str, int]]:
        """Return the sensor and `unlearning_id` of each of `logs` that has retrained since the last distillation."""
        distilled_ids = self._saved.distilled_ids
        return [(name, log.unlearning_id) for name, log in logs.items() if distilled_ids.get(name) != log.unlearning_id]

    def distill_encoders(self, logs: Mapping[str, LogEvidence], shared: SharedRound) -> None:
        """Continue distilling the encoders of the retrained `logs`, each into its log's weights.

        Call `fit_heads` afterwards.
        """
        previous, self._distillations = self._distillations, {}
        if not (self._trainer and (samples := self._trainer.training_set)):
            return
        for key in self.list_undistilled_logs(logs):
            sensor, saved = key[0], self._saved
            distillation = previous.get(key) or Distillation(
                sensor, self._model.encoders[sensor], shared.encoders[sensor]
            )
            self._distillations[key] = distillation
            if (weights := distillation.train_round(samples, shared.is_late)) is not None:
                shared_encoders = (saved.shared_encoders or saved.encoders) if self.slot.entry_ids else b""
                distilled_ids = saved.distilled_ids | dict([key])
                self._saved = structs.replace(saved, distilled_ids=distilled_ids, shared_encoders=shared_encoders)
                self.adopt_weights(sensor, weights, self.slot.evidence.get(sensor, 0), None)

    def restart_steps(self, label_count: int) -> None:
        """Discard the heads and the stepped weights of a restored slot if it now has more of its labels back."""
        if label_count > self.slot.restored_label_count:
            self.slot = structs.replace(self.slot, restored_label_count=label_count)
            self._model, self._site = replace(self._model, private={}), None

    @property
    def needs_replay(self) -> bool:
        """Whether the slot is from the backup, and has no heads yet."""
        is_restored = self.slot.restored_label_count > 0 and not self._saved.distilled_ids
        return is_restored and self._model.private.keys().isdisjoint(self.config.tasks)

    def replay_steps(self, shared: SharedRound, site: SiteState | None, earlier: Mapping[str, FloatArray]) -> None:
        """Rebuild the stepped weights, which the backup omits, by repeating the steps of its `encoder_history`.

        `earlier` has the private parameters of the preceding snapshot, if any. Call `fit_heads` afterwards.
        A late job skips rounds if the node serves, or has too many labels to gain much from them.
        """
        may_skip = shared.is_serving or len(shared.buffer.samples) >= MEMORISED_LABEL_COUNT
        if may_skip and shared.is_late() and (not earlier or are_steps_settling(earlier)):
            return  # With no average to continue, `fit_heads` takes the last round's steps.
        encoders, label_count = self._model.encoders, min(self.slot.evidence.values(), default=0)
        *history, last = decode_history(self._saved.encoder_history, encoders)
        for index, weights in enumerate([*history, last._replace(served=encoders)]):
            if index < len(history) and may_skip and shared.is_late():
                continue
            self._model = replace(self._model, encoders=weights.served)
            plan = self._plan_refit(shared.buffer, site)
            plan = replace(plan, encoders=weights.start, group_counts=weights.group_counts, is_frozen=False)
            self._fit_round(shared, plan)
            self._model = replace(self._model, private=continue_steps(self._model, earlier, label_count))
            earlier = {}

    def fit_heads(self, shared: SharedRound, site: SiteState | None) -> bool:
        """Follow the rows and the current model's `site` estimate, and return whether `result` has changed.

        Without `site`, the model makes its own estimates, and refits in every round.
        """
        previous, self._site, buffer = self._site, site, shared.buffer
        if deltas := self._deltas:
            self._replace_encoders({sensor: self._model.encoders[sensor] + delta for sensor, delta in deltas.items()})
        unfetched = self.list_unfetched_sensors(buffer)
        plan = self._plan_training(buffer) if unfetched else self._plan_refit(buffer, site)
        rows = buffer.get_rows()
        previous_rows, self._rows = self._rows, rows.remove_readings()
        max_unfitted_fraction, interval_rounds = MAX_UNFITTED_FRACTION, REFIT_INTERVAL_ROUNDS
        if rows.evicted_row_count and len(rows.keys) >= MIN_ROW_COUNT:
            max_unfitted_fraction, interval_rounds = FULL_MAX_UNFITTED_FRACTION, FULL_REFIT_INTERVAL_ROUNDS
        # Consecutive slots refit in different rounds.
        interval = (shared.round + self._id * interval_rounds // 2) // interval_rounds
        has_same_site = previous is not None and site is not None and previous.estimate is site.estimate
        has_same_site &= (previous_rows or rows).get_unit_factors() == rows.get_unit_factors()
        is_complete = plan.is_frozen and not (self._trainer and self._trainer.has_pending_fit)
        if previous_rows and previous and site and has_same_site and is_complete:
            if previous.rows == site.rows and rows.added_row_count == self._fitted_row_stop:
                return False
            has_few_arrivals = rows.added_row_count - self._fitted_row_stop < max_unfitted_fraction * len(rows.keys)
            is_replaced = rows.replaced_row_count >= self._fitted_row_stop
            if has_few_arrivals and not is_replaced and (interval == self._fitted_interval or shared.is_late()):
                if self._trainer and not self.slot.is_overdue:  # A distillation trains on them.
                    self._trainer.release_outdated_samples()
                self.result = renumber_rows(self.result, previous_rows, rows)
                return True
        withdrawn_count = rows.withdrawn_row_count - (previous_rows or rows).withdrawn_row_count
        plan = replace(plan, keeps_tuning=0 < withdrawn_count < MAX_UNFITTED_FRACTION * len(rows.keys))
        self._fitted_interval, self._fitted_row_stop = interval, rows.added_row_count
        self._fit_round(shared, plan)
        self._deltas = {name: item.delta for name, item in self.result.updates.items() if name in unfetched}
        self.slot = structs.replace(self.slot, due_update_count=max(self.slot.due_update_count - bool(self._deltas), 0))
        return True

    def _fit_round(self, shared: SharedRound, plan: TrainingPlan) -> None:
        self._trainer, self._embeddings = self._trainer or shared.create_trainer(self.config, self._embeddings), None
        self._sheaf.start_round(shared.round, {}, {})
        model, coupler = self._model, self._sheaf if self._sheaf_state else shared.coupler
        # A slot that trains has only one array of weights, which must be those of its heads.
        may_defer_fit = shared.has_slow_passes and not self.list_unfetched_sensors(shared.buffer)
        if may_defer_fit:  # A costly encoder has no stepped weights, so its steps would change nothing.
            is_frozen = plan.is_frozen or not has_stepped_weights(model.private)
            plan = replace(plan, is_frozen=is_frozen, stores_weights=True)
        result = self._trainer.train_round(model.encoders, model.private, coupler, plan, may_defer_fit=may_defer_fit)
        self._model = replace(result.model, config=self.config)
        self.result = replace(result, model=self._model)
        self.records = self.records | encode_slot_heads(self._id, self._definition, self._model.private)

    def _replace_encoders(self, encoders: Mapping[str, FloatArray]) -> None:
        self._model = replace(self._model, encoders={**self._model.encoders, **encoders})
        stored = encode_arrays({**safetensors.numpy.load(self._saved.encoders), **encoders})
        self._saved = structs.replace(self._saved, encoders=stored)
        self.records = self.records | encode_slot_model(self._id, self._saved, self._sheaf_state)

    def _load_sheaf(self, state: bytes) -> None:
        self._sheaf_state = state
        self._sheaf = Sheaf(self.config, STALKS[self.config.settings.sheaf.mode], state, 0, self._model.private)

    def _plan_training(self, buffer: SampleBuffer) -> TrainingPlan:
        """New rows earn their fraction of the updates, as in LOCAL."""
        row_count, slot = len(buffer.samples), self.slot
        if new_count := count_earned_updates(row_count) * max(row_count - slot.label_count, 0) // max(row_count, 1):
            self.slot = structs.replace(slot, label_count=row_count, due_update_count=slot.due_update_count + new_count)
        return TrainingPlan(step_count=_STEP_COUNT_FACTOR * STEPS.step_count, is_frozen=not self.slot.due_update_count)

    def _plan_refit(self, buffer: SampleBuffer, site: SiteState | None) -> TrainingPlan:
        """After a withdrawal, the stepped weights start anew. A first round's are too distant, so more are averaged."""
        private, slot = self._model.private, self.slot
        has_restarted = slot.is_fetched or slot.restored_label_count > 0 or buffer.withdrawn_row_count > 0
        has_restarted |= bool(self._saved.distilled_ids)
        has_due_steps = private.keys().isdisjoint(self.config.tasks) or has_new_withdrawals(private, buffer)
        has_due_steps |= has_restarted and are_steps_settling(private)
        logs = {sensor: LogEvidence(count, count) for sensor, count in self.slot.evidence.items()}
        return TrainingPlan(
            is_frozen=not has_due_steps, has_outer_optimizer=not self.is_private, evidence=logs, site=site
        )
