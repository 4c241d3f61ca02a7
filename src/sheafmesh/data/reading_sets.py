"""Recognises a set of readings from hashes, after the readings themselves are gone.

Digests find any reading that is stored again unchanged. *Probes* find a set of which a considerable part returns with
another precision, in other units or as new frames of the same scenes. A probe is a locality-sensitive hash of a scene's
mean: each bit is the parity of a quantised random projection, so only readings much closer than the step share most.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.duplicates import Matrix, compute_squared_distances
from sheafmesh.data.noise_floor import may_hide_repeats

_DIGEST_DTYPE = np.dtype("<u4")
_NO_KEYS = np.zeros(0, np.uint32)
_PROBE_COUNT = 16
_PROBE_BITS = 64
_MAX_PROBED_ROW_COUNT = 1024
# A set with more distinct readings has no privacy budget, and gets no probes.
_MAX_PROBED_DISTINCT_COUNT = 512
# Readings that are this fraction of the step apart differ in about this many bits. Distant ones differ in 32.
_MATCHING_STEP_FRACTION = 0.24
_MAX_DIFFERING_BITS = 12
# Readings match within this fraction of the distance by which that fraction of the distinct ones are apart.
_RADIUS_FRACTION = 1 / 3
_SEPARATED_FRACTION = 0.75
# Sets match if this many probes do, plus this multiple of the count that is expected by chance.
_MIN_MATCH_COUNT = 2
_CHANCE_FACTOR = 3


class Probes(NamedTuple):
    """Concatenated hashes at one `step`, of which `min_match_count` must match."""

    step: float
    min_match_count: int
    hashes: bytes


class ReadingHashes(NamedTuple):
    """Concatenated digests, and the probes for the readings' own units and for standardised ones."""

    digests: bytes
    probes: tuple[Probes, ...]

    def limit_digests(self, digest_count: int) -> "ReadingHashes":
        """Return the hashes with only the first `digest_count` digests."""
        return self._replace(digests=self.digests[: digest_count * _DIGEST_DTYPE.itemsize])


def merge_hashes(latest: ReadingHashes, others: Sequence[ReadingHashes]) -> ReadingHashes:
    """Return the probes of `latest`, and digests of which any prefix samples `latest` and `others` in equal parts."""
    parts = [
        np.unique(np.frombuffer(b"".join(item.digests for item in items), _DIGEST_DTYPE))
        for items in ([latest], others)
    ]
    digests = np.concatenate(parts)[np.argsort(np.concatenate([np.arange(len(part)) for part in parts]), kind="stable")]
    return ReadingHashes(digests[np.sort(np.unique(digests, return_index=True)[1])].tobytes(), latest.probes)


class ReadingSet:
    """One sensor's readings, as similarity sketches that are NaN for a missing one.

    The digests in `hashes` ascend, so any prefix is a uniform sample. `label_keys` has a pseudo-random key for each
    buffered row's readings and labels, and `scene_keys` those of each scene's first row, in ascending order.
    A set that `may_hide_repeats` cannot be told from noisy repeats of a few scenes, and earns no privacy budget.
    """

    def __init__(
        self,
        sketches: Matrix,
        distinct_count: int,
        repeat_ranks: NDArray[np.intp],
        label_keys: NDArray[np.uint32] = _NO_KEYS,
        scene_keys: NDArray[np.uint32] = _NO_KEYS,
    ) -> None:
        self.sketches, self.label_keys, self.scene_keys = sketches, label_keys, scene_keys
        rows = np.flatnonzero(~np.isnan(sketches[:, :1]).all(axis=1))
        self.may_hide_repeats = may_hide_repeats(sketches[rows], distinct_count)
        self._probed_rows = rows[np.argsort(repeat_ranks[rows], kind="stable")[:_MAX_PROBED_ROW_COUNT]]
        words = np.ascontiguousarray(sketches[rows]).view(np.uint32)
        factors = np.random.default_rng(0).integers(2**64, size=words.shape[1], dtype=np.uint64)
        self._digests = np.unique(words @ factors >> np.uint64(32)).astype(_DIGEST_DTYPE)
        scalings = self._iterate_scalings() if len(rows) and 0 < distinct_count <= _MAX_PROBED_DISTINCT_COUNT else ()
        probes = tuple(_select_probes(points, distinct_count) for points in scalings)
        self.hashes = ReadingHashes(self._digests.tobytes(), probes)

    def overlaps(self, hashes: ReadingHashes) -> bool:
        """Return whether some of the readings behind `hashes` are among these."""
        if np.isin(np.frombuffer(hashes.digests, _DIGEST_DTYPE), self._digests).any():
            return True
        pairs = zip(hashes.probes if len(self._digests) else (), self._iterate_scalings(), strict=False)
        return any(_count_matches(points, probes) >= probes.min_match_count for probes, points in pairs)

    def _iterate_scalings(self) -> Iterator[Matrix]:
        points = self.sketches[self._probed_rows]
        yield points
        yield (points - points.mean(axis=0)) / max(float(np.linalg.norm(points.std(axis=0))), 1e-300)


def _select_probes(points: Matrix, distinct_count: int) -> Probes:
    """A farthest-point traversal visits each scene before any repeat, and so measures the distance between scenes."""
    distances = compute_squared_distances(points - np.median(points, axis=0), np.arange(len(points)))
    nearest, rows, gaps = np.full(len(points), distances.max()), [], []
    for _ in range(min(distinct_count, len(points))):
        rows.append(row := int(nearest.argmax()))
        gaps.append(float(nearest[row]) ** 0.5)
        np.minimum(nearest, distances[row], out=nearest)
    last_index = int(_SEPARATED_FRACTION * (len(rows) - 1))
    gap = gaps[last_index] or 1.0
    # The count of pairs within a distance grows as its power of the dimension, and doubles up to the median gap.
    dimension = 1 / math.log2(max(gaps[(len(rows) - 1) // 2] / gap, 1.01))
    chance_count = _PROBE_COUNT * 2 * (1 - _SEPARATED_FRACTION) * _RADIUS_FRACTION ** max(dimension, 1)
    probed_rows = np.take(rows, np.unique(np.linspace(0, last_index, _PROBE_COUNT).astype(np.intp)))
    scene_rows = np.take(rows, distances[rows].argmin(axis=0))
    scenes = [points[scene_rows == scene_rows[row]] for row in probed_rows]
    # The expected distance of a further frame from the mean of a scene's frames.
    noise = np.median([scene.var(axis=0).sum() * (len(scene) + 1) / max(1, len(scene) - 1) for scene in scenes]) ** 0.5
    step = max(gap * _RADIUS_FRACTION, float(noise)) / _MATCHING_STEP_FRACTION
    hashes = _compute_hashes(np.array([scene.mean(axis=0) for scene in scenes]), step)
    return Probes(step, min(_MIN_MATCH_COUNT + round(_CHANCE_FACTOR * chance_count), len(hashes)), hashes.tobytes())


def _compute_hashes(points: Matrix, step: float) -> NDArray[np.uint8]:
    rng = np.random.default_rng(0)
    projections = points @ rng.standard_normal((points.shape[1], _PROBE_BITS)) / step + rng.uniform(0, 2, _PROBE_BITS)
    return np.packbits(projections % 2 >= 1, axis=1)


def _count_matches(points: Matrix, probes: Probes) -> int:
    hashes = np.frombuffer(probes.hashes, np.uint8).reshape(-1, 1, _PROBE_BITS // 8)
    bit_counts = np.unpackbits(hashes ^ _compute_hashes(points, probes.step), axis=2).sum(axis=2)
    return int(np.count_nonzero(bit_counts.min(axis=1) <= _MAX_DIFFERING_BITS))
