"""Traffic, latency and resource figures."""

import math

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from sheafmesh.testbed.checkers.budget import sum_sent_bytes
from sheafmesh.testbed.checkers.run import Run, split_by_column
from sheafmesh.testbed.record.format import FAILURE_BIN, LATENCY_BIN_RATIO, MIN_LATENCY_MS, SLOTS_PER_ROUND, IntTable


class RoundTraffic(Struct, frozen=True):
    """The bytes that the nodes which sent anything sent in one round."""

    round: int
    median_bytes: int
    p95_bytes: int
    max_bytes: int


class Latency(Struct, frozen=True):
    """Quantiles of the evaluated requests, rounded up by at most 4.4%. A simulation has counts only."""

    request_count: int
    failure_count: int
    p50_ms: float | None
    p99_ms: float | None
    p999_ms: float | None


def measure_traffic(run: Run) -> list[RoundTraffic]:
    """Return the distribution of bytes over the nodes, for each round with traffic."""
    first_round, totals = sum_sent_bytes(run)
    return [
        RoundTraffic(round_number, *np.quantile(row[row > 0], [0.5, 0.95, 1], method="higher").tolist())
        for round_number, row in enumerate(totals, first_round)
        if row.any()
    ]


def measure_group_latency(run: Run) -> dict[str, Latency]:
    """Return the latency of each group that got requests."""
    groups = run.scenario.groups
    group_indices = np.repeat(np.arange(len(groups)), [group.node_count for group in groups])
    requests = np.column_stack([run.evaluated_requests, group_indices[run.evaluated_requests[:, 0]]])
    return {groups[index].name: _summarize_requests(run, rows) for index, rows in split_by_column(requests, -1).items()}


def measure_round_latency(run: Run) -> dict[int, Latency]:
    """Return the whole fleet's latency in each round with requests."""
    requests = np.column_stack([run.evaluated_requests, run.evaluated_requests[:, 1] // SLOTS_PER_ROUND])
    return {number: _summarize_requests(run, rows) for number, rows in split_by_column(requests, -1).items()}


def measure_load_delay(run: Run) -> Latency | None:
    """Return the load generators' own delay, which is part of each latency. Its failures are the skipped requests."""
    rows = [(0, 0, int(latency_bin), count) for latency_bin, count in list_totals(run, "load_delay.").items()]
    if not rows:
        return None
    skipped_count = round(run.observations.totals["skipped_requests"])
    return replace(_summarize_requests(run, np.array(rows)), failure_count=skipped_count)


def compute_ratio(run: Run, numerator: str, denominator: str, unit: float = 1.0) -> float | None:
    """Return the ratio of two of the record's totals, or None if the denominator was not measured."""
    totals = run.observations.totals
    return totals.get(numerator, 0) / totals[denominator] / unit if totals.get(denominator) else None


def list_totals(run: Run, prefix: str) -> dict[str, int]:
    """Return the record's totals whose names start with `prefix`, without it."""
    totals = sorted(run.observations.totals.items())
    return {name.removeprefix(prefix): round(total) for name, total in totals if name.startswith(prefix)}


def _summarize_requests(run: Run, rows: IntTable) -> Latency:
    counts = np.bincount(np.minimum(rows[:, 2], FAILURE_BIN), rows[:, 3], FAILURE_BIN + 1)
    cumulative = counts.cumsum()

    def find_quantile(share: float) -> float | None:
        if run.manifest.mode == "simulate":
            return None
        latency_bin = int(np.searchsorted(cumulative, round(share * cumulative[-1], 6)))
        return math.inf if latency_bin == FAILURE_BIN else MIN_LATENCY_MS * LATENCY_BIN_RATIO**latency_bin

    quantiles = find_quantile(0.5), find_quantile(0.99), find_quantile(0.999)
    return Latency(int(cumulative[-1]), int(counts[FAILURE_BIN]), *quantiles)
