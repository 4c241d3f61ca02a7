"""Promise 4 for each holder: it serves the others' encoder in every round, unless no path could have brought it.

In each probed round, the most common copy of an encoder is the reference. A holder beyond the threshold from it is a
violation if working links (`paths.py`) have given each of both sides `FETCH_ROUNDS` to fetch the other's entry.
docs/testing/reports.md lists the exemptions.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.testbed.checkers.paths import BoolArray, WorkingPaths
from sheafmesh.testbed.checkers.precision import format_against_limit
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import EncoderCopy, Finding, LogState, decode_nodes
from sheafmesh.testbed.record.probes import compute_distance

FETCH_ROUNDS = 4
# An entry is served for this long, so its age exceeds its delay by less.
STATED_PERIOD_ROUNDS = 3


class Excess(NamedTuple):
    """A holder's copy beyond the threshold. `contact_rounds` counts those in which it could have fetched the entry."""

    round: int
    sensor: str
    node: int
    distance: float
    contact_rounds: int
    is_exempt: bool


def check_agreement(run: Run) -> Iterable[Finding]:
    """Find each holder, encoder and probed round with a copy beyond the threshold, although a path has reached it."""
    threshold = run.deployment.fleet.disagreement_threshold
    for excess in list_excesses(run):
        if not excess.is_exempt:
            distance = format_against_limit(excess.distance, threshold, "{:.{digits}f}", 3)
            detail = (
                f"has a {excess.sensor} encoder that is {distance} from the most common copy, although it had "
                f"{excess.contact_rounds} rounds to fetch that; the threshold is {threshold}"
            )
            yield Finding("agreement", excess.round, excess.node, detail)


def list_excesses(run: Run) -> Iterator[Excess]:
    """Yield the copies that are beyond the threshold from the most common one, exempt or not."""
    probes: defaultdict[tuple[str, int], list[EncoderCopy]] = defaultdict(list)
    for copy in run.observations.copies:
        probes[copy.summary.sensor, copy.summary.round].append(copy)
    paths = WorkingPaths(run)
    logs = {sensor: _LogHistory(run, paths, sensor) for sensor in run.deployment.fleet.encoders}
    for (name, _), probe in sorted(probes.items()):
        yield from _compare_copies(probe, logs[name.removeprefix("new ")], run.deployment.fleet.disagreement_threshold)


class _LogHistory:
    """What the holders of one sensor have reported about their logs. Its arrays have one element for each node."""

    def __init__(self, run: Run, paths: WorkingPaths, sensor: str) -> None:
        self._run, self._paths = run, paths
        self._node_count = run.scenario.node_count
        self._states_by_round: defaultdict[int, list[LogState]] = defaultdict(list)
        self._states_by_trained_hash: defaultdict[str, list[LogState]] = defaultdict(list)
        for state in run.observations.log_states:
            if state.sensor == sensor:
                self._states_by_round[state.round].append(state)
                self._states_by_trained_hash[state.trained_hash].append(state)

    def find_sources(self, nodes: Sequence[int], round_number: int) -> dict[int, list[int]]:
        """Return, by round, the holders that had just trained from the entry that `nodes` serve in `round_number`."""
        node_set, counts = set(nodes), Counter[str]()
        for state in self._states_by_round[round_number]:
            counts[state.entry_hash] += len(node_set.intersection(decode_nodes(state.nodes)))
        entry_hash = max(sorted(+counts), key=counts.__getitem__, default="")
        # A cluster reads each status at some time within its round, and a simulation at the start.
        status_rounds = int(self._run.manifest.mode == "cluster")
        sources: dict[int, list[int]] = {}
        for state in self._states_by_trained_hash[entry_hash]:
            sources.setdefault(state.round + status_rounds, []).extend(decode_nodes(state.nodes))
        return sources

    def find_exempt_nodes(self, sources: dict[int, list[int]], delay_rounds: int, round_number: int) -> BoolArray:
        """Return the nodes that may lack the entry of `sources` in that round."""
        is_exempt = self.count_contact_rounds(sources, round_number) < FETCH_ROUNDS
        if is_exempt.all():
            return is_exempt
        is_healing = self._find_healing_nodes(sources[min(sources)], delay_rounds, round_number)
        return is_exempt | is_healing | self._find_impaired_nodes(round_number)

    def count_contact_rounds(self, sources: dict[int, list[int]], round_number: int) -> NDArray[np.int64]:
        """Return in how many rounds since its start each node could have fetched an entry.

        It can fetch from the `sources`, and from a node that has had `FETCH_ROUNDS` itself.
        """
        counts, has_entry = np.zeros(self._node_count, np.int64), np.zeros(self._node_count, bool)
        for number in range(min(sources, default=round_number), round_number):
            is_running, components = self._paths.is_running[number], self._paths.get_components(number)
            has_entry[sources.get(number, [])] = True
            has_entry = (has_entry | (counts >= FETCH_ROUNDS)) & is_running
            counts = (counts + np.isin(components, components[has_entry])) * is_running
        return counts

    def _find_healing_nodes(self, source_nodes: Sequence[int], delay_rounds: int, round_number: int) -> BoolArray:
        """Return who is within the bound after an outage that outlasted `delay_rounds`, or that needs a snapshot.

        An outage is a time in which no working path leads to most of `source_nodes`.
        """
        bound_start = round_number - self._run.schedule.catch_up_bound_rounds
        needs_snapshot = self._find_flagged_nodes("needs_snapshot", range(round_number - 2, round_number + 2))
        outage_rounds, is_healing = np.zeros(self._node_count, np.int64), np.zeros(self._node_count, bool)
        for number in range(max(0, bound_start - delay_rounds), round_number):
            components = self._paths.get_components(number)
            is_cut_off = components != np.bincount(components[source_nodes]).argmax()
            outage_rounds = (outage_rounds + 1) * (is_cut_off | ~self._paths.is_running[number])
            if number >= bound_start:
                is_healing |= outage_rounds > np.where(needs_snapshot, 0, delay_rounds)
        return is_healing

    def _find_impaired_nodes(self, round_number: int) -> BoolArray:
        """Return the holders whose job is late, or whose arithmetic the testbed has corrupted within the bound."""
        is_impaired = self._find_flagged_nodes("is_late", range(round_number, round_number + 2))
        for event in self._run.scenario.events:
            bound_start = round_number - self._run.schedule.catch_up_bound_rounds
            if event.kind == "faulty_compute" and event.start_time <= round_number and bound_start < event.end_time:
                is_impaired[self._run.deployment.city.list_targets(event)] = True
        return is_impaired

    def _find_flagged_nodes(self, flag: str, rounds: range) -> BoolArray:
        is_flagged = np.zeros(self._node_count, bool)
        for number in rounds:
            for state in self._states_by_round[number]:
                is_flagged[decode_nodes(state.nodes)] |= getattr(state, flag)
        return is_flagged


def _compare_copies(probe: Sequence[EncoderCopy], log: _LogHistory, threshold: float) -> Iterator[Excess]:
    summaries, round_number = {copy.digest: copy.summary for copy in probe}, probe[0].summary.round
    holders: defaultdict[int, list[int]] = defaultdict(list)
    for copy in probe:
        holders[copy.digest] += decode_nodes(copy.nodes)

    reference, *others = sorted(holders, key=lambda digest: (-len(holders[digest]), digest))
    distances = {digest: compute_distance(summaries[digest], summaries[reference]) for digest in others}
    distant_digests = [digest for digest in others if distances[digest] > threshold]
    if not distant_digests:
        return
    sources = log.find_sources(holders[reference], round_number)
    delay_rounds = _estimate_delay_rounds(sources, round_number)
    contact_rounds = log.count_contact_rounds(sources, round_number)
    is_exempt = log.find_exempt_nodes(sources, delay_rounds, round_number)
    for digest in distant_digests:
        is_reference_exempt = False
        if not is_exempt[holders[digest]].all():  # The reference's holders may be the ones that are behind.
            own_sources = log.find_sources(holders[digest], round_number)
            min_delay_rounds = min(delay_rounds, _estimate_delay_rounds(own_sources, round_number))
            is_other_exempt = log.find_exempt_nodes(own_sources, min_delay_rounds, round_number)
            is_reference_exempt = bool(is_other_exempt[holders[reference]].all())
        for node in holders[digest]:
            sensor, is_node_exempt = summaries[digest].sensor, bool(is_exempt[node]) or is_reference_exempt
            yield Excess(round_number, sensor, node, distances[digest], int(contact_rounds[node]), is_node_exempt)


def _estimate_delay_rounds(sources: dict[int, list[int]], round_number: int) -> int:
    """Return the least delay that an entry can have had if it is served in `round_number`."""
    age_rounds = round_number - min(sources, default=round_number)
    return max(FETCH_ROUNDS, age_rounds - STATED_PERIOD_ROUNDS + 1)
