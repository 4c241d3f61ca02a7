"""Writes a node's history from its status. It polls, so a node whose job or commit hangs still leaves a record."""

import asyncio
import logging
import statistics
from collections import defaultdict
from collections.abc import Mapping
from importlib.metadata import version

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.config.paths import get_external_path
from sheafmesh.history.pages import MAX_TIME, MINUTE_SECONDS, Event
from sheafmesh.history.store import HistoryStore
from sheafmesh.node.problems import Status, list_node_problems
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.monitoring.events import EventDetector
from sheafmesh.serving.outcomes import POWER_LOSS, Tallies, Tally
from sheafmesh.tasks import SCORE_METRIC

logger = logging.getLogger(__name__)

HISTORY_EXTENSION = "history"
POLL_INTERVAL_ROUNDS = 0.5
MAX_POLL_INTERVAL_SECONDS = 15.0


class _MinuteAccumulator:
    """The figures of the minute that starts at `time`. `counts` and `tallies` are the node's totals before it."""

    def __init__(self, time: int, counts: Mapping[str, float], tallies: Tallies) -> None:
        self.time, self._first_counts, self._first_tallies = time, counts, tallies
        self.counts, self.tallies = counts, tallies
        self._samples = defaultdict[str, list[float]](list)

    def add_status(self, status: Status, label_count: int, tallies: Tallies) -> None:
        counters, gains = status["counters"], status["results"]["gain"]
        self.tallies = tallies
        self.counts = {
            "label_count": label_count,
            "commit_count": counters.get("commits", 0),
            "late_round_count": counters.get("late_rounds", 0),
            "sent_kilobytes": counters["sent_bytes"] // 1000,
        }
        samples = {
            "score": status["live_score"],
            "score_gain": gains.get(SCORE_METRIC, {}).get("mean"),
            "power_loss_gain_db": gains.get(POWER_LOSS, {}).get("mean"),
            "up_link_count": sum(link["is_up"] for link in status["links"]),
            "ready_fraction": status["is_ready"],
            "healthy_fraction": not list_node_problems(status),
        }
        for name, value in samples.items():
            if value is not None:
                self._samples[name].append(value)

    def compute_figures(self) -> dict[str, float]:
        """Return the known ones of the history's columns, and some others."""
        figures = {name: statistics.fmean(values) for name, values in self._samples.items()}
        figures |= {f"min_{name}": min(values) for name, values in self._samples.items()}
        figures |= {name: count - self._first_counts.get(name, 0) for name, count in self.counts.items()}
        for name, tally in self.tallies.items():
            first = self._first_tallies.get(name, Tally())
            if tally.row_count > first.row_count:
                figures[name] = (tally.total - first.total) / (tally.row_count - first.row_count)
        return figures


class HistoryRecorder:
    """One serves all drivers of a process. Its files are beside `identity_file`, and outlast a wipe or a restore."""

    def __init__(self, config: NodeConfig) -> None:
        self._node_id = config.id
        self._store = HistoryStore(get_external_path(config, HISTORY_EXTENSION))
        self._detector = EventDetector(config.fleet.round_seconds)
        self._has_started = self._has_write_failed = False

    async def record_until_stopped(self, driver: NodeDriver) -> None:
        """Let the driver's node answer from the history, and add to that until the driver stops."""
        driver.node.control.history.store = self._store
        time = _read_time(driver)
        self._detector.start_incarnation(time)
        self._add_event(Event(int(time), *self._describe_start(driver, time)))
        minute, self._has_started = _MinuteAccumulator(_get_minute(time), {}, {}), True
        interval_seconds = min(POLL_INTERVAL_ROUNDS * driver.config.fleet.round_seconds, MAX_POLL_INTERVAL_SECONDS)
        while not driver.stopped.done():
            await self._write_records()
            await asyncio.wait([driver.stopped], timeout=interval_seconds)
            if _get_minute(time := _read_time(driver)) != minute.time:
                self._store.close_minute()
                minute = _MinuteAccumulator(_get_minute(time), minute.counts, minute.tallies)
            self._observe_node(driver, minute, time)
        self._store.close_minute()
        if error := None if driver.stopped.cancelled() else driver.stopped.exception():
            self._add_event(Event(int(time), "failure", f"{type(error).__name__}; see the node's log"))
        elif not driver.needs_successor:
            self._add_event(Event(int(time), "stop", "on request"))
        await self._write_records()

    def _describe_start(self, driver: NodeDriver, time: float) -> tuple[str, str]:
        if self._has_started:
            return "reload", "within its process"
        parts = [f"release {version('sheafmesh')}"]
        if end := self._store.get_stored_end():
            cause = "a stop" if end.kind == "stop" else "a crash or a power cut"
            parts.append(f"after {cause}, {max(time - end.time, 0):,.0f} s since its last record")
        if driver.manifest.round is None:
            parts.append("without a stored model")
        return "start", ", ".join(parts)

    def _observe_node(self, driver: NodeDriver, minute: _MinuteAccumulator, time: float) -> None:
        node = driver.node
        status = msgspec.to_builtins(node.get_status(read_node_seconds()))
        minute.add_status(status, node.results.label_count, node.results.totals)
        self._store.set_open_minute(minute.time, minute.compute_figures())
        for event in self._detector.observe_status(status, frozenset(peer.id for peer in driver.peers), time):
            self._add_event(event)

    def _add_event(self, event: Event) -> None:
        logger.info("node %s: %s: %s", self._node_id, event.kind, event.detail)
        self._store.add_event(event)

    async def _write_records(self) -> None:
        """A failed write keeps the records in memory for the next one."""
        if write_records := self._store.prepare_write():
            try:
                (await asyncio.to_thread(write_records))()
            except OSError as error:
                if not self._has_write_failed:
                    logger.warning("node %s cannot store its history, and keeps it in memory: %s", self._node_id, error)
                self._has_write_failed = True
            else:
                self._has_write_failed = False


def _read_time(driver: NodeDriver) -> float:
    """Return the Unix time by the mesh's clock, on which all nodes agree whatever their own clocks show."""
    fleet = driver.config.fleet
    mesh_time = driver.node.control.get_mesh_time(read_node_seconds())
    return min(max(fleet.epoch_unix_seconds + mesh_time * fleet.round_seconds, 0), MAX_TIME - 1)


def _get_minute(time: float) -> int:
    return int(time) // MINUTE_SECONDS * MINUTE_SECONDS
