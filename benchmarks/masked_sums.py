"""Masked sums for a small fleet, with noise calibrated to the pool, in the lockstep of `benchmarks.lockstep`.

    python -m benchmarks.masked_sums SCENARIO --seed 1 --rounds 10 20 --design masked --faulty-gain -8

Each holder adds a mask to its factor modulo `2 ** bits`. Relays add the results, and one node that receives only the
total removes the masks. So the budget can be that of the pool's samples. The last relay discards a total that lacks
too many of them. No relay can check a masked sum, which is why the product has none (journal/masked-sums.md).

The masks exercise the modular arithmetic, and are not cryptographic. Two choices favour the design: the grid follows
from the honest sum itself, not from a prediction, and the pool is planned on this round's counts, not on a survey.
"""

import argparse
import json
import math
from collections import Counter
from dataclasses import replace

import networkx as nx
import numpy as np
import torch

from benchmarks import lockstep
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync import outer, privacy
from sheafmesh.sync.lowrank import Factor
from sheafmesh.testbed.deployment import Deployment

MIN_HOLDER_COUNT = 3
PLANNED_FRACTION = 0.7  # Of the pool's count. The rest may be lost without a discard.
GRID_RANGE = 5.0  # In RMS of a block of the sum.
FIRST_FAULTY_ENTRY = 5


def count_pooled_samples(updates: list[EncoderUpdate]) -> float:
    """Return the inverse energy share of the heaviest sample, without any one holder, which can subtract itself."""
    if len(updates) < MIN_HOLDER_COUNT:
        return 0.0
    energies = np.array(
        [item.reliability**2 * min(item.label_count, outer.MAX_CONTRIBUTION_WEIGHT**2) for item in updates]
    )
    shares = energies / [max(item.trained_fraction * item.label_count, 1) for item in updates]
    return min(
        float(np.delete(energies, index).sum() / max(np.delete(shares, index).max(), 1e-30))
        for index in range(len(updates))
    )


def sum_masked_factors(factors: list[Factor], steps: Factor, bits: int, rng: np.random.Generator) -> Factor:
    """Return the sum of `factors` on a dithered grid of `steps`. A value outside the grid wraps around."""
    modulus, shape = 2**bits, (len(factors), len(steps))
    masks, dithers = rng.integers(modulus, size=shape), rng.uniform(-0.5, 0.5, shape)
    messages = (np.rint(np.array(factors) / steps + dithers).astype(np.int64) + masks) % modulus
    codes = (messages.sum(axis=0) - masks.sum(axis=0) + modulus // 2) % modulus - modulus // 2
    return ((codes - dithers.sum(axis=0)) * steps).astype(np.float32)


class PooledLog(lockstep.EncoderLog):
    """One sensor's log under `options.design`. With one seed, all designs lose the same links."""

    def __init__(self, deployment: Deployment, sensor: str, graph: nx.Graph, options: argparse.Namespace) -> None:
        super().__init__(deployment, sensor, graph, options)
        self.loss_rng = np.random.default_rng([options.seed, *sensor.encode()])
        self.link_loss, self.hop_loss = self.hop_loss, 0.0
        self.faulty_index = min(self.accounts)
        self.updates: dict[int, EncoderUpdate] = {}
        self.counters: Counter[str] = Counter()

    def build_contribution(self, index: int, update: EncoderUpdate) -> None:
        """Defer `update` to `append_entry`, which knows the pool."""
        self.updates[index] = update

    def append_entry(self, contributions: dict[int, lockstep.PartialSum]) -> None:
        updates, self.updates, delivered = self.updates, {}, {self.root}
        for index, parent in self.parents.items():
            if self.loss_rng.random() >= self.link_loss and parent in delivered:
                delivered.add(index)
        if self.options.design == "checked" and self.get_gain(self.faulty_index) != 1:
            updates.pop(self.faulty_index, None)
        pool, planned_count = self.plan_pool(updates)
        parts = {}
        for index, update in (updates | pool).items():
            budgeted = replace(update, trained_fraction=planned_count / update.label_count) if index in pool else update
            if (part := super().build_contribution(index, budgeted)) and index in delivered:
                parts[index] = part
        if pool:
            parts = self.unmask_total(parts, count_pooled_samples([pool[index] for index in parts]) >= planned_count)
        else:
            parts = {index: replace(part, factor=self.get_gain(index) * part.factor) for index, part in parts.items()}
        self.counters.update(entry_count=1)
        super().append_entry(parts)

    def get_gain(self, index: int) -> float:
        """Return the factor by which the holder's contribution is wrong."""
        return self.options.faulty_gain if index == self.faulty_index and self.basis.index >= FIRST_FAULTY_ENTRY else 1

    def plan_pool(self, updates: dict[int, EncoderUpdate]) -> tuple[dict[int, EncoderUpdate], float]:
        """Return the pool's updates, whose reliability is capped at the median, and the count for its budget."""
        pool = {index: update for index, update in updates.items() if update.label_count}
        if self.options.design != "masked" or not pool:
            return {}, 0.0
        median = float(np.median([update.reliability for update in pool.values()]))
        pool = {index: replace(update, reliability=min(update.reliability, median)) for index, update in pool.items()}
        count = min(
            PLANNED_FRACTION * count_pooled_samples(list(pool.values())), privacy.PARAMETERS.unlimited_sample_count + 1
        )
        return (pool, count) if privacy.compute_budget(count) else ({}, 0.0)

    def unmask_total(self, parts: dict[int, lockstep.PartialSum], is_complete: bool) -> dict[int, lockstep.PartialSum]:
        """Return the sum of `parts` at the root, or nothing if too many were lost for their noise to suffice."""
        byte_count = math.ceil((self.basis.shape.value_count * self.options.bits + len(self.depths)) / 8)
        self.counters.update(pool_count=1, discarded_count=int(not is_complete), masked_bytes=byte_count)
        if not is_complete:
            return {}
        sizes, honest = np.array(self.basis.shape.block_sizes), np.sum([part.factor for part in parts.values()], axis=0)
        deviations = np.sqrt(np.add.reduceat(honest**2, np.cumsum(sizes) - sizes) / sizes).clip(min=1e-12)
        steps = np.repeat(2 * GRID_RANGE * deviations / 2**self.options.bits, sizes)
        factors = [self.get_gain(index) * part.factor for index, part in parts.items()]
        total = sum_masked_factors(factors, steps, self.options.bits, self.rng)
        return {self.root: lockstep.PartialSum(total, sum(part.weight for part in parts.values()), len(parts))}


def main() -> None:
    parser = lockstep.build_parser(__doc__)
    parser.add_argument(
        "--design",
        choices=["masked", "unchecked", "checked"],
        default="masked",
        help="the last two have no masks, and checked drops the faulty holder as a quarantine would",
    )
    parser.add_argument("--bits", type=int, default=6, help="of each masked value")
    parser.add_argument("--faulty-gain", type=float, default=1.0, help="multiplies the first holder's contributions")
    parser.set_defaults(late_fraction=0.0)
    options = parser.parse_args()
    torch.set_num_threads(1)
    for assignment in options.constant:
        lockstep.override_constant(assignment)
    fleet, curve = lockstep.Fleet(options, PooledLog), {}
    for round_number in range(max(options.rounds) + 1):
        fleet.run_round(round_number)
        if round_number in options.rounds:
            curve[round_number] = fleet.score_nodes(round_number, options.scored_sample_count)["points"]
    print(json.dumps({"curve": curve, **sum((log.counters for log in fleet.logs.values()), Counter())}))


if __name__ == "__main__":
    main()
