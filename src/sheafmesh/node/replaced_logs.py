"""Gets back the encoders that a rollout replaces, for a node whose disk is empty or outdated.

The other holders name the logs that they serve. If one of the node's `earlier_fleets` defines such an encoder, the node
fetches a snapshot of that log. Until it has one with enough evidence, it trains the encoder alone. One that is
withdrawn is never fetched. A definition comes from a peer only if the holders reject the new encoder.
"""

import logging
import math
from collections.abc import Callable, Collection, Mapping
from functools import cached_property
from typing import NamedTuple

from sheafmesh.config import NodeConfig
from sheafmesh.mixture.acceptance import MIN_GAIN_POINTS
from sheafmesh.mixture.selection import Origin, Slot
from sheafmesh.model.state import ModelState, TrainingResult
from sheafmesh.node.checkpoint import get_initial_weights, list_replaced_definitions
from sheafmesh.node.definition import ModelDefinition, apply_definition, get_log_ids
from sheafmesh.node.frozen_model import FrozenModel
from sheafmesh.node.local_model import SharedRound, compute_sufficient_evidence
from sheafmesh.node.peer_definitions import decode_definitions, get_definition_id
from sheafmesh.node.saved_model import SavedModel
from sheafmesh.node.snapshot_search import LogSnapshot
from sheafmesh.node.stored_logs import decode_log_snapshot
from sheafmesh.node.withdrawals import is_withdrawn_by_manifest

# A node with fewer labels than this depends on a log that has learned from this many times as many.
_SUFFICIENT_LABEL_COUNT = 200
_LOG_EVIDENCE_FACTOR = 2
# A node that has lost a retained LOCAL serves the logs' weights while it has under this fraction of its samples.
_MIN_LOCAL_ROW_FRACTION = 0.5

_logger = logging.getLogger(__name__)


class ServedLogs(NamedTuple):
    """`log_ids` are the logs that other holders serve in place of this node's, while it has no verified copy of those.

    `required_evidence` is, by sensor, that of an encoder that is as trained as theirs. The node has fetched
    `snapshots`, which are by log id. `is_overdue` once the reconvergence bound has passed since the start, and
    `is_timed_out` once the wait for a holder has. `is_unreached` if the node has peers, but reaches no holder.
    `loss_points` is the least score of a new encoder minus its replaced one's on other holders. They retain the logs
    `retained_log_ids`, by sensor.
    """

    log_ids: Collection[int] = ()
    is_disk_outdated: bool = False
    is_overdue: bool = False
    required_evidence: Mapping[str, float] = {}
    is_unreached: bool = False
    is_timed_out: bool = False
    loss_points: float = 0.0
    snapshots: Mapping[int, LogSnapshot] = {}
    retained_log_ids: Mapping[str, int] = {}


class ReplacedLogs:
    """Only the worker thread calls it. `required_logs` has the least evidence of each missing snapshot, by log id.

    The node must not serve while it `is_fetching`. It accepts a new log that costs other holders up to
    `tolerated_loss_points`, since training alone would cost it more. If the replaced model was a LOCAL that its score
    had selected, `local_row_count` is the number of its samples, and else 0.
    """

    def __init__(self, config: NodeConfig, digests: Mapping[str, str]) -> None:
        self._config, self._digests = config, digests
        self._pending: FrozenModel | None = None
        self._successor: FrozenModel | None = None
        self.local_row_count = 0
        self._peer_definition: tuple[Mapping[str, int], ModelDefinition | None] = {}, None
        self.required_logs: Mapping[int, float] = {}
        self.is_fetching, self.tolerated_loss_points = False, 0.0

    def fetch_model(
        self, slot_id: int, served: ServedLogs, shared: SharedRound, is_better: Callable[[TrainingResult], bool]
    ) -> FrozenModel | None:
        """Return the model that the other holders serve, once it is fetched or trained.

        A node that reaches no holder tries the latest earlier definition, and returns that model if it `is_better`.
        """
        other_ids = set(served.log_ids) - set(get_log_ids(self._digests).values())
        definitions = self._definitions if other_ids or served.is_unreached else []
        attested = [item for item in definitions if other_ids & set(get_log_ids(item.digests).values())]
        definition = next(iter(attested or (definitions if served.is_unreached else ())), None)
        model, self._pending, self.required_logs = self._pending, None, {}
        self.is_fetching, self.tolerated_loss_points = False, 0.0
        if other_ids and not attested and (peer_definition := self._fetch_definition(served)):
            definition, attested = peer_definition, [peer_definition]
        if definition is None:
            return None
        if model is None or model.slot.digests != definition.digests:
            weights = get_initial_weights(apply_definition(self._config, definition))
            saved = SavedModel.create(shared.round, definition, ModelState(weights, {}))
            slot = Slot(round=shared.round, origin=Origin.ROLLOUT, digests=definition.digests, is_fetched=True)
            model = FrozenModel(self._config, slot_id, slot, saved, b"")
        self.update_encoders(model, served, shared)
        model.fit_heads(shared, None)
        is_alone = bool(model.list_unfetched_sensors(shared.buffer))
        self.tolerated_loss_points = _estimate_loss_alone(shared) if is_alone else 0.0
        is_declined = -served.loss_points < self.tolerated_loss_points
        if attested:
            is_due = not is_declined and (served.is_overdue or not (is_alone and model.slot.due_update_count))
        else:
            is_due = served.is_timed_out and is_better(model.result)
        if is_due and model.result.model.private:
            return model
        self._pending, self.is_fetching = model, bool(attested) and not (is_declined and served.is_overdue)
        return None

    def update_encoders(self, model: FrozenModel, served: ServedLogs, shared: SharedRound) -> None:
        """Replace each encoder of `model` that has under half of the evidence of the other holders' or of its log."""
        successor, self._successor = self._successor, None
        if not (model.slot.is_fetched or served.is_disk_outdated or self.required_logs):
            return
        row_count = len(shared.buffer.samples)
        lacks_local_rows = 0 < row_count < _MIN_LOCAL_ROW_FRACTION * self.local_row_count
        if model.slot.is_fetched and self.local_row_count and not lacks_local_rows:  # It trains alone, as LOCAL did.
            self.required_logs = {}
            if row_count and any(model.slot.evidence.values()):  # The fetched weights serve meanwhile.
                self._successor = successor or model.create_successor()
                self._successor.fit_heads(shared, None)
                model.adopt_successor(self._successor)
            return
        required_logs = {}
        for sensor, log_id in get_log_ids(model.slot.digests).items():
            own, log = model.slot.evidence.get(sensor, 0), shared.plan.evidence.get(sensor)
            sufficient = max(compute_sufficient_evidence(shared.buffer.count_distinct_samples(sensor)), 1)
            required = max(served.required_evidence.get(sensor, 0), sufficient)
            if model.is_private and own >= sufficient:
                continue
            if model.slot.digests[sensor] == self._digests[sensor]:
                if log and log.learned >= max(2 * own, sufficient):
                    model.adopt_weights(sensor, shared.encoders[sensor], round(log.learned), None)
            elif (snapshot := served.snapshots.get(log_id)) and snapshot.evidence >= max(own + 1, sufficient):
                try:
                    weights, sheaf_state = decode_log_snapshot(model.config, sensor, snapshot)
                except ValueError as error:
                    _logger.warning("node %s has fetched an invalid %s snapshot: %s", self._config.id, sensor, error)
                else:
                    model.adopt_weights(sensor, weights, snapshot.evidence, sheaf_state)
            elif 2 * own < required:
                required_logs[log_id] = required
        self.required_logs = required_logs

    def _fetch_definition(self, served: ServedLogs) -> ModelDefinition | None:
        """Return the definition that the other holders retain, once it has arrived."""
        log_ids = served.retained_log_ids
        if self._peer_definition[0] == log_ids:
            return self._peer_definition[1]
        if not log_ids or served.loss_points >= MIN_GAIN_POINTS:
            return None
        required_logs = dict.fromkeys(map(get_definition_id, log_ids.values()), 0.0)
        if not required_logs.keys() <= served.snapshots.keys():
            self.required_logs = required_logs
            return None
        self._peer_definition = log_ids, None
        try:
            definition = decode_definitions(self._config, log_ids, served.snapshots)
        except ValueError as error:
            _logger.warning("node %s has fetched an invalid encoder definition: %s", self._config.id, error)
            return None
        if not is_withdrawn_by_manifest(self._config, definition.digests):
            self._peer_definition = log_ids, definition
        return self._peer_definition[1]

    @cached_property
    def _definitions(self) -> list[ModelDefinition]:
        return list_replaced_definitions(self._config, self._digests)[0]


def _estimate_loss_alone(shared: SharedRound) -> float:
    """Return the points that a node which depends on its logs must expect to lose by training alone, or else 0."""
    counts = {sensor: shared.buffer.count_distinct_samples(sensor) for sensor in shared.plan.evidence}
    depends_on_logs = all(
        count < _SUFFICIENT_LABEL_COUNT and shared.plan.evidence[sensor].learned >= _LOG_EVIDENCE_FACTOR * count
        for sensor, count in counts.items()
    )
    return 100 / math.sqrt(max([1, *counts.values()])) if depends_on_logs else 0.0
