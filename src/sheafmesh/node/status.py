"""What a node reports about itself."""

from dataclasses import dataclass
from math import inf
from typing import Literal

from msgspec import Struct

from sheafmesh.mixture.selection import Source
from sheafmesh.model.state import ModelState
from sheafmesh.model.validation import TaskScore
from sheafmesh.node.results.status import Results, SensorFault
from sheafmesh.node.site_status import SiteStatus
from sheafmesh.sync.engine import EncoderStatus, FaultStatus


class EarlierModel(Struct, frozen=True, kw_only=True):
    """A frozen model in the served mixture: the `round` of its encoders, and its share of the outputs of each task.

    Its `source` is SHARED if the node's logs descend from those encoders, and otherwise RETAINED.
    """

    round: int
    source: Source
    weights: dict[str, float]


@dataclass(frozen=True)
class ServedModel:
    """The model of the latest durable round. It is immutable, so any thread may read it.

    `is_in_sync` only if it and its `earlier_models` are SHARED alone, and every encoder is in sync with its log.
    For `private_sensors`, it does not have the log's weights.
    """

    round: int
    model: ModelState
    is_in_sync: bool
    score: float | None = None
    pinned_round: int | None = None
    sources: tuple[Source, ...] = (Source.SHARED,)
    private_sensors: tuple[str, ...] = ()
    earlier_models: tuple[EarlierModel, ...] = ()
    in_sync_deadline: float = inf

    def has_task(self, task: str) -> bool:
        """Return whether the model answers predictions for `task`."""
        return task in self.model.private

    def is_in_sync_at(self, now: float) -> bool:
        """Return `encoders_in_sync` for an answer at monotonic second `now`, even if the node's timers are overdue."""
        return self.is_in_sync and now <= self.in_sync_deadline


class LinkStatus(Struct, frozen=True, kw_only=True):
    """One configured peer."""

    peer_id: str
    address: str
    is_up: bool
    sheaf_weight: float | None


class RolloutStatus(Struct, frozen=True, kw_only=True):
    """The node trains new encoders for `sensors`, and mixes them with the encoders of `previous_round`.

    `gain` is the new model's score minus the replaced one's, pooled over the nodes nearby with the weight `row_count`.
    It is measured on held-out rows, and `arrival_gain` on the node's new samples. `required_action` is set while the
    rows are too few to end the rollout. The replaced model lacks `added_sensors`. `score` is that of the new model
    alone, on this node's untrained rows.
    """

    sensors: tuple[str, ...]
    added_sensors: tuple[str, ...] = ()
    previous_round: int
    gain: float | None
    row_count: int
    arrival_gain: float | None
    arrival_row_count: int
    score: float | None = None
    required_action: str | None = None


class MeshGain(Struct, frozen=True, kw_only=True):
    """The node's score minus that of a model trained on its samples alone, and the 95% margin of that."""

    points: float
    margin: float


class ManifestStatus(Struct, frozen=True, kw_only=True):
    """The latest manifest that the node has and the one that it runs; 0 for none. `detail` explains `state`."""

    version: int = 0
    applied_version: int = 0
    state: Literal["applied", "pending", "trial", "rejected"] = "applied"
    detail: str | None = None


class NodeStatus(Struct, frozen=True, kw_only=True):
    """The body of `GET /v1/status`. `round` is durable, and None until this incarnation commits or serves one."""

    id: str
    round: int | None
    is_ready: bool
    unavailable_tasks: tuple[str, ...] = ()
    is_catching_up: bool = False
    is_clock_confirmed: bool
    sensors: tuple[str, ...]
    tasks: tuple[str, ...]
    sample_count: int
    held_out_score: float | None
    budget_bytes: int
    window_bytes: int
    links: tuple[LinkStatus, ...]
    encoders: dict[str, EncoderStatus]
    refusals: dict[str, int]
    counters: dict[str, int]
    held_out_score_margin: float | None = None
    task_scores: dict[str, TaskScore] = {}
    faults: dict[str, FaultStatus] = {}
    encoder_digests: dict[str, str] = {}
    served_sources: tuple[Source, ...] = ()
    earlier_models: tuple[EarlierModel, ...] = ()
    rollout: RolloutStatus | None = None
    pinned_round: int | None = None
    manifest: ManifestStatus = ManifestStatus()
    round_lead: int = 0
    late_round_fraction: float = 0.0
    mesh_gain: MeshGain | None = None
    results: Results = Results()
    sensor_faults: dict[str, SensorFault] = {}
    live_score: float | None = None
    live_score_margin: float | None = None
    live_score_drop: float | None = None
    has_input_shift: bool = False
    site: SiteStatus = SiteStatus()
    live_task_scores: dict[str, TaskScore] = {}
