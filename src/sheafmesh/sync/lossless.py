"""The log's outer optimizer in one process: low-rank entries with no noise, loss or delay."""

from functools import reduce
from operator import add

from sheafmesh.model.state import EncoderLayout, EncoderUpdate
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync import outer
from sheafmesh.sync.feedback import ErrorFeedback
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import Progress


class LosslessLog:
    """One encoder's replica, whose entries have factors of `entry_bytes`."""

    def __init__(self, layout: EncoderLayout, initial_weights: FloatArray, entry_bytes: float) -> None:
        self.replica, self.progress = outer.Replica.create(initial_weights), Progress()
        self._codec = FactorCodec(layout)
        self._entry_bytes = max(int(entry_bytes), self._codec.minimum_bytes)
        self._basis = self._codec.derive_basis(b"", 0, self._entry_bytes)
        self._pretrained_fraction = outer.compute_pretrained_fraction(self.replica.weights)
        self._feedback: dict[int, ErrorFeedback] = {}

    def append_entry(self, updates: dict[int, EncoderUpdate]) -> None:
        """Apply the mean of each node's update."""
        codec, basis, factors, weight = self._codec, self._basis, [], 0
        for index, update in updates.items():
            feedback = self._feedback.setdefault(index, ErrorFeedback(codec))
            feedback.compute_residual()
            delta, node_weight = outer.weigh_update(feedback.add_residual(update, basis))
            factors.append(codec.project(delta, basis))
            weight += node_weight
        labels = reduce(LabelSummary.merge, map(LabelSummary.from_update, updates.values()))
        self.progress = labels.advance_progress(self.progress, weight)
        plan = compute_step_plan(self.progress, weight=weight)
        factor = outer.build_entry_factor(codec, reduce(add, factors), weight, basis, plan, self._pretrained_fraction)
        self.replica = outer.apply_entry(self.replica, codec, factor, basis, self.progress)
        self._basis = codec.derive_basis(factor, basis.index + 1, self._entry_bytes)
