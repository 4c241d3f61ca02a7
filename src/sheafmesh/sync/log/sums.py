"""The contributions that a node has collected and not yet passed on.

Invariant: a contribution is in one accumulator or one sum at a time. Taking the total removes its parts.
"""

from dataclasses import dataclass, replace
from math import ceil, floor, inf

import numpy as np

from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.denoising import NoiseFilter
from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.messages import Sum
from sheafmesh.sync.log.parameters import SUMS
from sheafmesh.sync.log.ranges import compute_sending_scale, compute_sum_size
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.lowrank import Basis, Factor
from sheafmesh.sync.privacy import add_noise


@dataclass(frozen=True, slots=True)
class Part:
    """A factor on the basis of `entry`, with its encoding; or, if `encoded` is None, a whole delta from `entry`.

    The factor of a whole delta gets noise at the signal-to-noise ratio `snr`.
    """

    entry: Entry
    values: FloatArray
    encoded: bytes | None
    weight: int
    contributor_count: int
    oldest_round: int
    snr: float = inf
    sender_id: str | None = None
    late_weight: int = 0

    def get_late_weight(self, entry: Entry) -> int:
        """Return the part of the weight that was not trained from `entry`."""
        return self.late_weight if self.entry.hash == entry.hash else self.weight


def is_on_branch(entry: Entry, head: Entry) -> bool:
    """Return whether `entry` is in the term of `head` or in the term that it continued."""
    if entry.is_in_term_of(head):
        return True
    return entry.term_id == head.fields.previous_term_id and entry.index <= head.fields.term_start_index


class Accumulator:
    """Holds parts on different bases and adds them on one.

    `last_parts` are the factors behind the latest total, with their noise, on the basis of `last_entry`.
    """

    def __init__(
        self,
        store: ObjectStore,
        max_stale_rounds: int,
        noise_rng: np.random.Generator,
        input_shape: tuple[int, ...] = (1,),
    ) -> None:
        self.last_entry = GENESIS
        self.last_parts: list[Part] = []
        self._noise_rng = noise_rng
        self._noise_filter = NoiseFilter(store.codec, input_shape)
        self._store = store
        self._max_stale_rounds = max_stale_rounds
        self._parts: list[Part] = []

    @property
    def last_inputs(self) -> list[tuple[str | None, Factor]]:
        """The factor of each of `last_parts`, after its sender's id."""
        return [(part.sender_id, part.values) for part in self.last_parts]

    def add_part(self, part: Part) -> None:
        """Keep `part`, replacing the oldest if the accumulator is full."""
        self._parts = [*self._parts[1 - SUMS.max_part_count :], part]

    def decode_part(self, body: Sum, entry: Entry, sender_id: str | None = None) -> Part:
        """Return a child's sum on the basis of `entry`, or raise `ValueError`."""
        factor = self._store.codec.decode_sum(body.factor, self._store.get_basis(entry), body.weight)
        counts = body.weight, body.contributor_count, body.oldest_round
        return Part(entry, factor, body.factor, *counts, inf, sender_id, min(body.late_weight, body.weight))

    def discard_unusable(self, head: Entry, time: float) -> bool:
        """Drop the parts that are stale or from another branch, and return whether any remain.

        A sum is as old as its oldest part. So a part that would be stale by the end of the step is dropped at once,
        and so is a small old one, rather than age the sum that it would join. A sampled cohort needs no late part.
        """
        fields = head.fields
        oldest_round = floor(max(time, fields.latest_next_time)) - self._max_stale_rounds
        step_rounds = max(1, ceil(fields.timing.slot_rounds))

        def is_usable(part: Part) -> bool:
            age = max(0, fields.round - part.oldest_round) // step_rounds
            min_fraction = SUMS.min_fractions_by_age[min(age, len(SUMS.min_fractions_by_age) - 1)]
            is_large_enough = part.weight >= min_fraction * fields.timing.cohort_weight
            is_needed = part.entry.index >= head.index or not fields.cohort.is_cohort_sampled
            return (
                is_needed and part.oldest_round >= oldest_round and is_large_enough and is_on_branch(part.entry, head)
            )

        self._parts = [part for part in self._parts if is_usable(part)]
        return bool(self._parts)

    def choose_basis_entry(self, head: Entry) -> Entry:
        """Return `head`, or the entry of the parts if none of them can be added on its basis."""
        return (
            head
            if not self._parts or any(self._is_convertible(part, head) for part in self._parts)
            else self._parts[0].entry
        )

    def get_weight(self) -> int:
        """Return the total weight."""
        return sum(part.weight for part in self._parts)

    def get_punctual_weight(self, head: Entry) -> int:
        """Return the weight that was trained from `head`."""
        return sum(part.weight - part.get_late_weight(head) for part in self._parts)

    def take_total(self, entry: Entry) -> Part | None:
        """Remove the parts that can be added on the basis of `entry`, and return their sum, if there are any.

        Its `encoded` is empty if it must be encoded.
        """
        parts = [part for part in self._parts if self._is_convertible(part, entry)]
        self._parts = [part for part in self._parts if not self._is_convertible(part, entry)]
        if not parts:
            return None
        self.last_entry = entry
        self.last_parts = [self._convert_part(part, entry) for part in parts]
        if len(parts) == 1 and parts[0].encoded is not None and parts[0].entry.hash == entry.hash:
            return parts[0]
        parts = self.last_parts
        weight, contributor_count = sum(part.weight for part in parts), sum(part.contributor_count for part in parts)
        values = np.sum([part.values for part in parts], axis=0)
        if (scale := self._compute_scale(values, entry, weight, contributor_count)) < 1:
            values *= scale
            self.last_parts = [replace(part, values=part.values * scale, encoded=b"") for part in parts]
        oldest_round, late_weight = min(part.oldest_round for part in parts), sum(part.late_weight for part in parts)
        return Part(entry, values, b"", weight, contributor_count, oldest_round, late_weight=late_weight)

    def take_sum(self, entry: Entry, free_bytes: int) -> Sum | None:
        """Like `take_total`, but return the object for the parent. A single part is not quantised again."""
        total, basis = self.take_total(entry), self._store.get_basis(entry)
        if total is None:
            return None
        factor = total.encoded or self._store.codec.encode_sum(total.values, basis, total.contributor_count, free_bytes)
        return Sum(total.weight, total.contributor_count, total.oldest_round, factor, total.late_weight)

    def _is_convertible(self, part: Part, entry: Entry) -> bool:
        """Another basis takes the factors of both entries, and a relay may have only their headers."""
        return part.entry.hash == entry.hash or all(self._store.get_entry(item.hash) for item in (part.entry, entry))

    def _convert_part(self, part: Part, entry: Entry) -> Part:
        """Return `part` as a factor on the basis of `entry`. A whole delta gets its noise here, and only once."""
        codec, basis = self._store.codec, self._get_whole_basis(entry)
        if part.encoded is None:
            factor = add_noise(codec.project(part.values, basis), part.snr, codec, basis, self._noise_rng)
            factor = self._noise_filter.filter_factor(factor, part.snr, basis, self._noise_rng)
            factor = factor * self._compute_scale(factor, entry, part.weight, part.contributor_count)
        elif part.entry.hash == entry.hash:
            return part
        else:
            factor = codec.reproject(part.values, self._get_whole_basis(part.entry), basis)
        return replace(part, entry=entry, values=factor, encoded=b"", snr=inf, late_weight=part.get_late_weight(entry))

    def _compute_scale(self, factor: Factor, entry: Entry, weight: int, contributor_count: int) -> np.float32:
        size = compute_sum_size(self._store.codec, factor, self._store.get_basis(entry), weight, contributor_count)
        return np.float32(compute_sending_scale(size, entry.fields.checks.size_level))

    def _get_whole_basis(self, entry: Entry) -> Basis:
        return self._store.get_basis(self._store.get_entry(entry.hash) or entry)
