"""Carries a node's `Selection` from commit to commit, together with the operator's requests.

Invariant: `selection` is that of the last successful commit. A request takes effect with the next commit that is
prepared, and is dropped if that commit fails.
"""

import logging
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec import structs

from sheafmesh.config import NodeConfig
from sheafmesh.model.ensemble import add_members
from sheafmesh.model.state import ModelState
from sheafmesh.model.validation import TaskScore, compute_mean_score
from sheafmesh.node import checkpoint
from sheafmesh.node.candidates import CandidateTrainer, RoundCandidates
from sheafmesh.node.definition import get_log_ids, list_usable_sensors
from sheafmesh.node.ensemble_trainer import Ensemble
from sheafmesh.node.gains import Gain
from sheafmesh.node.local_model import SharedRound
from sheafmesh.node.reports import Report
from sheafmesh.node.rollout import GainPool
from sheafmesh.node.saved_model import PinnedModel
from sheafmesh.node.selection import (
    SELECTION,
    MeshState,
    Selection,
    Source,
    blend_models,
    is_favorable,
    list_passed_gains,
    select_candidate,
)
from sheafmesh.node.status import MeshGain, RolloutStatus, ServedModel
from sheafmesh.node.substitute_model import ServedLogs

_UNDECIDABLE_ROLLOUT_ACTION = (
    "the rollout has too few independent labelled rows to exclude a loss so far, and consecutive frames have none: "
    "set validation_file in node.toml, or run `sheafmesh models promote`"
)

_logger = logging.getLogger(__name__)


class _Choice(NamedTuple):
    """What one commit holds."""

    selection: Selection
    records: Mapping[str, bytes]
    pinned_model: ModelState | None
    fitted: RoundCandidates = RoundCandidates({})
    pooled_gains: tuple[Gain, ...] = (Gain(), Gain())


class Selector:
    """Starts from a checkpoint's converted `records`. It belongs to the event loop, and `trainer` to the worker."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]) -> None:
        self._config, self._own_digests = config, {sensor: digests[sensor] for sensor in config.sensors}
        selection, pinned_model = checkpoint.decode_selection(records), None
        if selection.pinned_round is not None:
            try:
                pinned_model = PinnedModel.restore(config, records[checkpoint.PINNED_RECORD]).model
            except ValueError as error:
                _logger.error("node %s answers no prediction until it is unpinned: %s", config.id, error)
        self._retained_round, self._retained_digests = 0, self._own_digests
        if selection.is_rollout_open:
            self._load_rollout(records)
        own_records = checkpoint.select_selection_records(records, digests)
        self._durable = self._committing = _Choice(selection, own_records, pinned_model)
        self._requested_pin: tuple[PinnedModel | None] | None = None
        self._is_promotion_requested = self._is_promotion_deferrable = self._is_request_committing = False
        self.gain_pool = GainPool(config, digests, records.get(checkpoint.GAINS_RECORD))
        self.trainer = CandidateTrainer(config, digests, records)

    @property
    def selection(self) -> Selection:
        return self._durable.selection

    @property
    def has_pending_request(self) -> bool:
        """Whether a request is neither durable nor dropped yet."""
        return self._requested_pin is not None or self._is_promotion_requested or self._is_request_committing

    @property
    def prepared_selection(self) -> Selection:
        """The choice of the latest `prepare_commit`."""
        return self._committing.selection

    @property
    def rollout_evidence(self) -> dict[str, int]:
        """For each sensor in an open rollout, the evidence of its RETAINED encoder, or 0 if there is none."""
        sensors = self._new_sensors if self.selection.is_rollout_open else ()
        return {sensor: self.selection.evidence.get(sensor, 0) for sensor in sensors}

    @property
    def retained_log_ids(self) -> dict[str, int]:
        """The log of each RETAINED encoder that an open rollout replaces, unless it is a substitute or withdrawn."""
        is_omitted = self.selection.is_substitute or self.selection.is_trial_undone
        log_ids = {} if is_omitted else get_log_ids(self._retained_digests)
        return {sensor: log_ids[sensor] for sensor in self.rollout_evidence if sensor in log_ids}

    @property
    def _new_sensors(self) -> tuple[str, ...]:
        return tuple(name for name, digest in self._own_digests.items() if self._retained_digests.get(name) != digest)

    @property
    def has_new_heads(self) -> bool:
        """Whether the last commit's trained candidate has heads."""
        compared = self._durable.fitted.observation.retained
        return compared is not None and compared.has_heads

    def request_pin(self, pinned: PinnedModel | None) -> None:
        """Pin a model, or remove the pin for None."""
        self._requested_pin = (pinned,)

    def request_promotion(self, is_deferrable: bool) -> bool:
        """End the rollout once the new encoders are ready, whatever they score. Return whether one is open.

        Unless `is_deferrable`, the request is dropped if the next commit cannot end the rollout.
        """
        self._is_promotion_deferrable = is_deferrable
        self._is_promotion_requested = self.selection.is_rollout_open
        return self._is_promotion_requested

    def prepare_training(self, served: ServedLogs) -> Callable[[SharedRound], RoundCandidates]:
        """Return the function that fits a round's candidates. Those of a failed commit are kept as well."""
        is_blend_pending = self._committing.selection.blend_round_count > self.selection.blend_round_count
        selection = (self._committing if is_blend_pending else self._durable).selection
        is_decided = selection.has_finished_rollout or self._config.settings.encoder.rollout == "immediate"
        return partial(self.trainer.train_round, selection, ServedLogs() if is_decided else served)

    def prepare_commit(
        self, fitted: RoundCandidates, mesh: MeshState, reports: Sequence[Report]
    ) -> dict[str, bytes | None]:
        """Choose among `fitted`, and return the record changes. `mesh.pooled_gains` is computed from `reports`."""
        previous, pinned_model, observation = self.selection, self._durable.pinned_model, fitted.observation
        pin_record = self._durable.records.get(checkpoint.PINNED_RECORD)
        self._is_request_committing = self.has_pending_request
        if self._requested_pin:
            pinned_round, pinned_model, pin_record = self._requested_pin[0] or (None, None, None)
            previous = structs.replace(previous, pinned_round=pinned_round)
        if is_promotion_requested := self._is_promotion_requested:
            previous = structs.replace(previous, is_promoted=True, pre_trial_digests=self._retained_digests)
        if fitted.substitute and observation.substitute and observation.substitute.is_attested:
            digests = checkpoint.decode_retained_model(fitted.substitute[1]).definition.digests
            previous = structs.replace(previous, pre_trial_digests=digests)
        self._requested_pin, self._is_promotion_requested = None, False
        if self._committing.selection.blend_round_count > previous.blend_round_count:
            observation = observation._replace(has_jumped=True)
        if compared := observation.retained if previous.is_rollout_open else None:
            is_reported = not (compared.is_undone or previous.is_substitute or mesh.is_retained_weak)
            pooled_gains = self.gain_pool.add_own_gains(self._retained_digests, compared.gains, reports, is_reported)
            mesh = mesh._replace(pooled_gains=pooled_gains)
        selection = select_candidate(previous, observation, mesh)
        if is_promotion_requested and selection.is_promoted and not self._is_promotion_deferrable:
            digests = self.selection.pre_trial_digests
            selection = structs.replace(selection, is_promoted=False, pre_trial_digests=digests)
        if compared and not selection.is_rollout_open:
            self.gain_pool.finish_rollout(mesh.pooled_gains, list_passed_gains(compared, mesh))
            is_rollback = previous.is_trial_undone or compared.is_undone
            selection = structs.replace(selection, pre_trial_digests={} if is_rollback else self._retained_digests)
        fitted = fitted.retain_substitute() if selection.is_rollout_open else fitted
        # The members are those of the candidate that `previous` names.
        if not (
            previous.is_rollout_open if selection.is_rollout_open else fitted.ensemble.digests == self._own_digests
        ):
            fitted = fitted._replace(ensemble=Ensemble())
        kept = {selection.trained_source, *selection.unpinned_sources}
        if observation.local and observation.local.is_log_weaker:
            kept.add(Source.LOCAL)
        optional = {checkpoint.PINNED_RECORD: pin_record, checkpoint.GAINS_RECORD: self.gain_pool.record}
        records = {key: value for source in kept for key, value in fitted.records.get(source, {}).items()}
        records |= {key: value for key, value in optional.items() if value}
        records |= {**fitted.ensemble.records, **fitted.trainer_records}
        records[checkpoint.SELECTION_RECORD] = msgspec.msgpack.encode(selection)
        self._committing = _Choice(selection, records, pinned_model, fitted, mesh.pooled_gains)
        return checkpoint.list_changes(self._durable.records, records)

    def finish_commit(self, is_durable: bool) -> None:
        """Take the outcome of the commit from `prepare_commit`."""
        self._is_request_committing = False
        if is_durable:
            if (sources := self._committing.selection.sources) != self.selection.sources:
                _logger.info("node %s selects the model: %s", self._config.id, " and ".join(sources))
            if self._committing.selection.is_rollout_open and not self.selection.is_rollout_open:
                self._load_rollout(self._committing.records)
            self._durable = self._committing

    def get_model(self) -> ModelState | None:
        """Return the model that the last commit names, or None if it has no head."""
        return self._get_chosen_model(self._durable)

    def has_prepared_model(self) -> bool:
        """Return whether the commit from `prepare_commit` names a model."""
        return self._get_chosen_model(self._committing) is not None

    def get_prepared_members(self) -> bytes | None:
        """Return the prepared `MEMBERS_RECORD`, which may be empty, or None while the backup may have other members."""
        records = self._committing.records
        if not self._committing.fitted.candidates or checkpoint.PENDING_MEMBERS_RECORD in records:
            return None
        return records.get(checkpoint.MEMBERS_RECORD, b"")

    @staticmethod
    def _get_chosen_model(choice: _Choice) -> ModelState | None:
        if choice.selection.pinned_round is not None:
            return choice.pinned_model
        models = [choice.fitted.candidates[source].model for source in choice.selection.sources]
        model = blend_models(*models) if len(models) > 1 else models[0]
        ensemble = choice.fitted.ensemble
        return add_members(model, ensemble.members, ensemble.weights) if model.private else None

    def create_served_model(self, round_number: int, model: ModelState, is_log_in_sync: bool) -> ServedModel:
        """Describe `model`, which the commit of `round_number` names."""
        sources, pinned_round = self.selection.sources, self.selection.pinned_round
        score = compute_mean_score(self.get_task_scores().values()) if pinned_round is None else None
        earlier_models = checkpoint.list_earlier_models(self._durable.records) if pinned_round is None else ()
        if sources == (Source.SHARED,) and any(item.source is Source.RETAINED for item in earlier_models):
            sources += (Source.RETAINED,)
        is_in_sync = is_log_in_sync and sources == (Source.SHARED,)
        private_sensors = checkpoint.list_private_sensors(self._durable.records, self._own_digests)
        return ServedModel(
            round_number, model, is_in_sync, score, pinned_round, sources, private_sensors, earlier_models
        )

    def get_task_scores(self) -> Mapping[str, TaskScore]:
        """Return the scores of the candidate that serves, or that would serve without the pin."""
        fitted, sources = self._durable.fitted, self.selection.unpinned_sources
        candidate = fitted.candidates.get(sources[0])
        scores = fitted.blend_scores if len(sources) > 1 else candidate.task_scores if candidate else {}
        return {**scores, **fitted.ensemble.task_scores}

    def get_mesh_gain(self) -> MeshGain | None:
        """Return the trained candidate's gain over training alone, which is 0 for LOCAL."""
        if (gain := self._durable.fitted.baseline_gain) is None:
            return None
        return MeshGain(points=gain.points * (self.selection.trained_source is Source.SHARED), margin=gain.margin)

    def get_rollout_status(self) -> RolloutStatus | None:
        """Return the progress of the open rollout, if there is one."""
        if not self.selection.is_rollout_open:
            return None
        held_out, arrivals = self._durable.pooled_gains
        compared, row_count = self._durable.fitted.observation.retained, max(held_out.row_count, arrivals.row_count)
        is_inconclusive = not self.selection.passed_round_count and any(
            is_favorable(pooled) and pooled.row_count >= SELECTION.min_rollout_row_count and not own.is_negative
            for own, pooled in zip(compared.gains if compared else (), (held_out, arrivals), strict=False)
        )
        is_inconclusive |= row_count < SELECTION.min_rollout_row_count
        is_undecidable = compared and not compared.is_validated and is_inconclusive
        return RolloutStatus(
            sensors=self._new_sensors,
            previous_round=self._retained_round,
            gain=held_out.points if held_out.row_count else None,
            row_count=round(held_out.row_count),
            arrival_gain=arrivals.points if arrivals.row_count else None,
            arrival_row_count=round(arrivals.row_count),
            required_action=_UNDECIDABLE_ROLLOUT_ACTION if is_undecidable else None,
        )

    def _load_rollout(self, records: Mapping[str, bytes]) -> None:
        saved = checkpoint.decode_whole_retained_model(records)
        sensors = list_usable_sensors(self._config, saved.definition)
        self._retained_round = saved.round
        self._retained_digests = {sensor: saved.definition.digests[sensor] for sensor in sensors}
