"""Each log's figures, from the shards' records.

The *main branch* ends in the head that most holders follow. A holder *agrees* if its chain ends in one of that
branch's last `MAX_LAG` + 1 entries, or in a later one. It is *identical* if it serves the very entry that
most holders serve.
"""

import time
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.protocol_model.recording import TICKS_PER_ROUND, EntryRecord, RoundRecord

MAX_LAG = 2
AGREED_FRACTION = 0.99
# The first election and the first surveys take this many rounds, which the summary omits.
WARM_UP_ROUNDS = 5
EVENT_NAMES = ("elections", "handovers", "branch_switches", "snapshot_downloads", "redundant_chunks")


class LogHistory:
    """All that is known of one sensor's log. The lists are by round."""

    def __init__(self):
        self.entries: dict[str, EntryRecord] = {}
        self.arrivals = defaultdict(Counter)
        self.main_hash = ""
        self.holder_counts, self.depth_sums = [], []
        self.agreed_fractions, self.target_counts = [], []

    def add_round(self, records):
        head_counts, tip_counts, target_counts = Counter(), Counter(), Counter()
        served_counts, target_served_counts = Counter(), Counter()
        for record in records:
            self.entries |= record.entries
            head_counts.update(record.head_counts)
            tip_counts.update(record.tip_counts)
            target_counts.update(record.target_tip_counts)
            served_counts.update(record.served_counts)
            target_served_counts.update(record.target_served_counts)
            for entry_hash, arrivals in record.arrivals.items():
                self.arrivals[entry_hash].update(arrivals)
        if head_counts:
            self.main_hash = head_counts.most_common(1)[0][0]
        recent_hashes = set(self.list_branch(self.main_hash)[: MAX_LAG + 1])
        agreed_hashes = {item for item in tip_counts if item in recent_hashes or self._extends_main_branch(item)}
        self.holder_counts.append(tip_counts.total())
        self.depth_sums.append(sum(record.depth_sum for record in records))
        self.agreed_fractions.append(sum(tip_counts[item] for item in agreed_hashes) / max(1, tip_counts.total()))
        agreed_count = sum(target_counts[item] for item in agreed_hashes)
        identical_count = sum(target_served_counts[item] for item, _ in served_counts.most_common(1))
        self.target_counts.append(
            Counter(holders=target_counts.total(), agreed=agreed_count, identical=identical_count)
        )

    def list_branch(self, entry_hash):
        """Return `entry_hash` and the hashes of its known ancestors."""
        hashes = []
        while entry_hash in self.entries:
            hashes.append(entry_hash)
            entry_hash = self.entries[entry_hash].parent
        return hashes

    def describe_rounds(self, rounds, round_seconds, counts):
        """Return the figures of the main branch's entries that were appended in `rounds`."""
        hashes = [item for item in self.list_branch(self.main_hash) if self.entries[item].round in rounds]
        entries = [self.entries[item] for item in hashes]
        steps = [entry for entry in entries if entry.weight]
        step_count, holder_count = max(1, len(steps)), max(1, self.holder_counts[rounds.stop])
        factor_bytes = sum(entry.factor_bytes for entry in steps)
        contributor_count = sum(entry.contributor_count for entry in steps)
        # The sums that an empty entry has missed can count in the next step, so its cohort is expected too.
        parents = [self.entries[entry.parent] for entry in entries if entry.parent in self.entries]
        cohort_weight = sum(parent.cohort_weight for parent in parents)
        member_count = sum(counts[f"members/{entry.parent}"] for entry in entries)
        return {
            "steps": len(steps),
            "step_seconds": f"{len(rounds) * round_seconds / step_count:.1f}",
            "factor_bytes": round(factor_bytes / step_count),
            "bytes_per_round": round(factor_bytes / len(rounds)),
            "contributors": round(contributor_count / step_count),
            "least": min((entry.contributor_count for entry in steps), default=0),
            "members": round(member_count / max(1, len(entries))),
            "members_counted": f"{contributor_count / max(1, member_count):.2f}",
            "counted": f"{sum(entry.weight for entry in steps) / max(1, cohort_weight):.2f}",
            "slot_seconds": f"{round_seconds * sum(entry.slot_rounds for entry in steps) / step_count:.1f}",
            "surveyed": f"{sum(entry.surveyed_count for entry in steps) / step_count / holder_count:.2f}",
            "lag_seconds": "/".join(f"{round_seconds * delay:.1f}" for delay in self._compute_delays(hashes)),
            "depth": round(self.depth_sums[rounds.stop] / holder_count),
            "terms": sum(entry.is_new_term for entry in entries),
            "snapshots": sum(entry.is_snapshot for entry in entries),
            "agreed": f"{self.agreed_fractions[rounds.stop]:.3f}",
        }

    def _extends_main_branch(self, entry_hash):
        return self.main_hash in self.list_branch(entry_hash)

    def _compute_delays(self, hashes):
        """Return the rounds within which 50, 90 and 99% of the holders that got these heads had them."""
        delays = [
            np.repeat(np.array(list(arrivals)) - min(arrivals), list(arrivals.values()))
            for entry_hash in hashes
            if (arrivals := self.arrivals.get(entry_hash))
        ]
        return np.percentile(np.concatenate(delays or [[0]]), (50, 90, 99)) / TICKS_PER_ROUND


class Report:
    """Reads the records in `directory`, and prints each log's figures after every `interval` rounds."""

    def __init__(self, directory: Path, scenario, interval: int):
        self.logs = defaultdict(LogHistory)
        self._directory, self._scenario, self._interval = directory, scenario, interval
        self._counts, self._node_bytes = [], []
        self._start_seconds = time.monotonic()

    def add_round(self, round_number):
        paths = self._directory.glob(f"{round_number}-*.json")
        records = [msgspec.json.decode(path.read_bytes(), type=RoundRecord) for path in paths]
        sensor_sets = [text for group in self._scenario.groups for text in group.sensor_sets or ()]
        sensor_sets += [node.sensors for node in self._scenario.nodes if node.sensors]
        sensors = {sensor for text in sensor_sets for sensor in text.split("+")}
        for sensor in sorted(sensors.union(*(record.logs for record in records))):
            self.logs[sensor].add_round([record.logs[sensor] for record in records if sensor in record.logs])
        self._counts.append(sum((Counter(record.counts) for record in records), Counter()))
        self._node_bytes.append(np.concatenate([record.node_bytes for record in records]))
        if round_number and not round_number % self._interval:
            self._print_rounds(f"round {round_number}", range(round_number - self._interval, round_number))

    def print_entries(self):
        """Print each entry of each log's main branch."""
        counts = sum(self._counts, Counter())
        for sensor, log in self.logs.items():
            for entry in (log.entries[entry_hash] for entry_hash in reversed(log.list_branch(log.main_hash))):
                print(
                    f"{sensor:8} entry {entry.index:3} time {entry.append_time:6.2f} slot {entry.slot_rounds:.2f}",
                    f"members {counts[f'members/{entry.parent}']:4}",
                    f"contributors {entry.contributor_count:4} weight {entry.weight:5}",
                    f"next_cohort_weight {entry.cohort_weight:5} surveyed {entry.surveyed_count:5}",
                    f"factor_bytes {entry.factor_bytes:5} {entry.sequencer}",
                )

    def print_summary(self):
        """Print the figures before, during and after the first partition, or else those of the whole run."""
        end_round = len(self._counts) - 1
        partition = next((event for event in self._scenario.events if event.kind == "partition"), None)
        if partition is None:
            self._print_rounds("total", range(min(WARM_UP_ROUNDS, end_round - 1), end_round))
            return
        cut_round, heal_round = int(partition.start_time), int(partition.end_time)
        self._print_rounds("before", range(WARM_UP_ROUNDS, min(cut_round, end_round)))
        self._print_rounds("during", range(cut_round, min(heal_round, end_round)))
        self._print_rounds("after", range(heal_round, end_round))
        for name in ("agreed", "identical"):
            fractions = [self._compute_target_fraction(name, number) for number in range(heal_round, end_round + 1)]
            heal_rounds = next((index for index, item in enumerate(fractions) if item >= AGREED_FRACTION), None)
            print(f"district {name} heal_rounds {heal_rounds} by_round", *(f"{item:.3f}" for item in fractions))

    def _compute_target_fraction(self, name, round_number):
        counts = sum((log.target_counts[round_number] for log in self.logs.values()), Counter())
        return counts[name] / max(1, counts["holders"])

    def _print_rounds(self, title, rounds):
        if not rounds:
            return
        all_counts = sum(self._counts, Counter())
        for sensor, log in self.logs.items():
            _print_row(title, sensor, log.describe_rounds(rounds, self._scenario.round_seconds, all_counts))
        counts = sum(self._counts[rounds.start + 1 : rounds.stop + 1], Counter())
        node_bytes = np.concatenate(self._node_bytes[rounds.start + 1 : rounds.stop + 1])
        figures = {
            "node_bytes": "/".join(f"{item:.0f}" for item in (node_bytes.mean(), np.percentile(node_bytes, 99))),
            **{name: counts[name] for name in EVENT_NAMES},
            "district_agreed": f"{self._compute_target_fraction('agreed', rounds.stop):.3f}",
            "wall_seconds": round(time.monotonic() - self._start_seconds),
        }
        _print_row(title, "fleet", figures)
        for group in ("all", "busy"):
            if node_count := counts[f"{group}/nodes"]:
                _print_row(title, group, _describe_traffic(counts, group, node_count, len(rounds)))


def _describe_traffic(counts, group, node_count, round_count):
    """Return the bytes and the messages of each kind that a node of `group` sends in a round."""
    figures, prefix = {"nodes": round(node_count / round_count)}, f"{group}/bytes/"
    for key, byte_count in counts.most_common():
        if key.startswith(prefix):
            name = key.removeprefix(prefix)
            figures[name] = f"{byte_count / node_count:.0f}/{counts[f'{group}/sent/{name}'] / node_count:.1f}"
    return figures


def _print_row(title, name, figures):
    print(f"{title:9} {name:8}", *(f"{key} {value}" for key, value in figures.items()), flush=True)
