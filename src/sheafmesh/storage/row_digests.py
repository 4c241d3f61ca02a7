"""Finds the deleted samples of which the store has no reading hashes, but only an id that digests the whole row."""

import hashlib
from collections.abc import Container, Iterator
from itertools import compress, count, product, takewhile

import msgspec
import numpy as np

from sheafmesh.storage import schema
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, decode_sample, round_sample
from sheafmesh.storage.sample_history import HistoryTable
from sheafmesh.storage.sample_ids import is_digest_id


def find_digested_samples(
    table: HistoryTable, manifest: schema.Manifest, sample: StoredSample, class_tasks: Container[str]
) -> Iterator[int]:
    """Yield the sequences of the samples whose id is `DIGEST-N`, for a digest of `sample` in a recorded layout.

    Releases before 0.5.0 discarded a label of `class_tasks` that had a NaN, so the samples without those follow.
    """
    tasks, visited = [task for task in sample.labels if task in class_tasks], set[bytes]()
    for is_discarded in product((False, True), repeat=len(tasks)):
        discarded = set(compress(tasks, is_discarded))
        labels = {task: label for task, label in sample.labels.items() if task not in discarded}
        values = _encode_variants(manifest, StoredSample(sample.inputs, labels)) - visited
        visited |= values
        # A layout that omits an array also gives the digest of other rows, so the most complete one comes first.
        for value in sorted(values, key=lambda item: (-sum(map(len, decode_sample(item))), item)):
            digest = _compute_digest(value)
            for histories in takewhile(bool, (table.find_all(f"{digest}-{number}") for number in count(1))):
                yield histories[0].sequence


def is_digest_of(sample_id: str, value: bytes) -> bool:
    """Return whether a client before 0.5.0 derives `sample_id` for a row of `value`."""
    return is_digest_id(sample_id) and sample_id[:32] in map(_compute_digest, (value, round_sample(value)))


def _compute_digest(value: bytes) -> str:
    return hashlib.blake2b(value, digest_size=16).hexdigest()


def _encode_variants(manifest: schema.Manifest, sample: StoredSample) -> set[bytes]:
    """Return the values that an earlier release may have stored for `sample`."""
    values = set[bytes]()
    for labels in product(*(_list_label_variants(manifest, *item) for item in sample.labels.items())):
        variant = StoredSample(sample.inputs, dict(zip(sample.labels, labels, strict=True)))
        values.update(map(msgspec.msgpack.encode, [variant, *map(variant.select_arrays, manifest.digest_layouts)]))
    if manifest.has_rounded_readings:
        values.update(list(map(round_sample, values)))
    return values


def _list_label_variants(manifest: schema.Manifest, task: str, label: StoredArray) -> set[StoredArray]:
    """Return `label` in each recorded size. A named class may have had any index."""
    values, variants = label.decode_values(), {label}
    for size in {len(values), *manifest.digest_label_sizes.get(task, ())}:
        rows = np.eye(size, dtype="<f4") if task in manifest.class_lists else [np.pad(values, (0, size))[:size]]
        variants.update(StoredArray((size,), row.tobytes()) for row in rows)
    return variants
