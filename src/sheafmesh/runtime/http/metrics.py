"""The trainer's Prometheus metrics, which are read from the node at each scrape."""

from collections.abc import Iterator, Mapping

import msgspec
from prometheus_client import CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from sheafmesh.node.status import NodeStatus
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.monitoring.mesh_status import list_result_metrics
from sheafmesh.sync.engine import FaultStatus

_ALERTED_COUNTS = {"failed_commits": 0, "reverts": 0}


class NodeMetrics(Collector):
    """The metrics of one node."""

    def __init__(self, driver: NodeDriver) -> None:
        self._driver = driver
        self._registry = CollectorRegistry()
        ProcessCollector(registry=self._registry)
        self._registry.register(self)

    def render_metrics(self, status: NodeStatus) -> bytes:
        """Return the body of `GET /metrics` for a node with this `status`."""
        self._status = status
        return generate_latest(self._registry)

    def collect(self) -> Iterator[Metric]:
        """Yield the node's current values; prometheus_client calls this."""
        status = self._status
        yield _build_family(GaugeMetricFamily, "node_info", "The node's id.", "node", {status.id: 1})
        for name, description, value in self._list_gauges(status):
            if value is not None:
                yield GaugeMetricFamily(f"sheafmesh_{name}", description, value)
        links, encoders = status.links, status.encoders.items()
        link_states = {link.peer_id: link.is_up for link in links}
        if not links and (self._driver.config.candidates or self._driver.config.max_guest_links):
            link_states[""] = False  # A node without links needs a series, or no alert on the maximum covers it.
        for name, description, label, values in (
            ("link_up", "1 if the peer was heard recently.", "peer", link_states),
            ("sheaf_weight", "Coupling weight.", "peer", {link.peer_id: link.sheaf_weight for link in links}),
            ("encoder_in_sync", "1 if the encoder is caught up.", "sensor", {s: e.is_in_sync for s, e in encoders}),
            ("sensor_fault", "1 while stuck or silent.", "sensor", dict.fromkeys(status.sensor_faults, 1)),
            ("encoder_term", "Term of the encoder's sequencer.", "sensor", {s: e.term for s, e in encoders}),
            ("encoder_entry_index", "Served log entry.", "sensor", {s: e.entry_index for s, e in encoders}),
        ):
            yield _build_family(GaugeMetricFamily, name, description, label, values)
        yield from _list_fault_metrics(status.faults)
        yield from list_result_metrics("sheafmesh_result", [], {(): msgspec.to_builtins(status.results)})
        task_metrics = GaugeMetricFamily("sheafmesh_task_metric", "Held-out metrics.", labels=["task", "metric"])
        for task, score in status.task_scores.items():
            for name, value in score.metrics.items():
                task_metrics.add_metric([task, name], value)
        yield task_metrics
        unsent_counts = dict(self._driver.udp_socket.dropped_counts)
        for name, description, label, counts in (
            ("refusals", "Refused datagrams and updates.", "reason", status.refusals),
            ("events", "The counters of the node's status.", "event", _ALERTED_COUNTS | status.counters),
            ("unsent_datagrams", "Datagrams that failed to leave.", "reason", unsent_counts),
        ):
            yield _build_family(CounterMetricFamily, name, description, label, counts)
        evicted_count = self._driver.manifest.evicted_sample_count
        yield CounterMetricFamily("sheafmesh_evicted_samples", "Samples deleted by evict_oldest.", evicted_count)

    def _list_gauges(self, status: NodeStatus) -> list[tuple[str, str, float | None]]:
        config, manifest = self._driver.config, self._driver.manifest
        storage, gain, rollout = config.settings.storage, status.mesh_gain, status.rollout
        return [
            ("round_seconds", "Length of a round.", config.fleet.round_seconds),
            ("clock_confirmed", "1 if neighbours corroborate the round clock.", status.is_clock_confirmed),
            ("live_score", "The served model's score on recent new labels.", status.live_score),
            ("live_score_margin", "Its 95% margin of error.", status.live_score_margin),
            ("live_score_drop", "Largest significant drop of a task's live score.", status.live_score_drop),
            ("input_shift", "1 if the newest labelled readings are unlike the others.", status.has_input_shift),
            ("suspected_move", "1 if the labels show an undeclared move.", status.site.suspected_move is not None),
            ("held_out_score", "Score on the node's held-out labels.", status.held_out_score),
            ("held_out_score_margin", "Its 95% margin of error.", status.held_out_score_margin),
            ("mesh_gain", "Score minus that of training alone.", gain.points if gain else None),
            ("mesh_gain_margin", "Its 95% margin of error.", gain.margin if gain else None),
            ("late_round_fraction", "Late fraction of the last 20 rounds.", status.late_round_fraction),
            ("manifest_version", "Version of the applied manifest; 0 for none.", status.manifest.applied_version),
            ("manifest_rejected", "1 if the latest manifest cannot be applied.", status.manifest.state == "rejected"),
            ("pinned_round", "Round of the pinned model.", status.pinned_round),
            ("rollout", "1 while the previous encoders serve.", rollout is not None),
            ("rollout_gain", "New model's score minus the served one's.", rollout.gain if rollout else None),
            ("budget_bytes", "Most bytes that the node may send in a round.", status.budget_bytes),
            ("window_bytes", "Bytes sent during the last round length.", status.window_bytes),
            ("samples", "Stored samples.", manifest.sample_count),
            ("sample_bytes", "Size of the stored samples.", manifest.sample_bytes),
            ("sample_limit_bytes", "Limit on sheafmesh_sample_bytes.", storage.sample_limit_bytes),
            ("sample_eviction_enabled", "1 under evict_oldest.", storage.sample_overflow == "evict_oldest"),
        ]


def _list_fault_metrics(faults: Mapping[str, FaultStatus]) -> list[Metric]:
    """A series exists only while its finding does."""
    quarantined = GaugeMetricFamily("sheafmesh_quarantined", "1 while in quarantine.", labels=["sensor", "fault"])
    refused = GaugeMetricFamily("sheafmesh_peer_sums_refused", "1 after a refused sum.", labels=["sensor", "peer"])
    disputed = GaugeMetricFamily("sheafmesh_encoder_disputed", "1 if no two holders agree.", labels=["sensor"])
    for sensor, status in faults.items():
        if status.quarantine:
            quarantined.add_metric([sensor, status.quarantine.value], 1)
        for peer_id in status.refused_peers:
            refused.add_metric([sensor, peer_id], 1)
        if status.is_disputed:
            disputed.add_metric([sensor], 1)
    return [quarantined, refused, disputed]


def _build_family(
    family_type: type[GaugeMetricFamily | CounterMetricFamily],
    name: str,
    description: str,
    label: str,
    values: Mapping[str, float | None],
) -> Metric:
    family = family_type(f"sheafmesh_{name}", description, labels=[label])
    for label_value, value in values.items():
        if value is not None:
            family.add_metric([label_value], value)
    return family
