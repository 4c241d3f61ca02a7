"""Finds the deleted samples of which the store has no reading hashes, but only an id that digests the whole row."""

import hashlib
from collections.abc import Iterator
from itertools import compress, count, product, takewhile

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.sample_encoding import StoredSample, decode_sample, round_sample
from sheafmesh.storage.sample_history import HistoryTable


def find_digested_samples(
    table: HistoryTable, manifest: schema.Manifest, sample: StoredSample, codec: LabelCodec
) -> Iterator[int]:
    """Yield the sequences of the samples whose id is `DIGEST-N`, for a digest of `sample` in a recorded layout.

    Releases before 0.5.0 discarded a beam or class label that had a NaN, so the samples without those follow.
    """
    tasks, visited = [task for task in sample.labels if task == "beam" or task in codec.columns], set[bytes]()
    for is_discarded in product((False, True), repeat=len(tasks)):
        discarded = set(compress(tasks, is_discarded))
        labels = {task: label for task, label in sample.labels.items() if task not in discarded}
        values = _encode_variants(manifest, StoredSample(sample.inputs, labels), codec) - visited
        visited |= values
        # A layout that omits an array also gives the digest of other rows, so the most complete one comes first.
        for value in sorted(
            values, key=lambda item: (-len(decode_sample(item).inputs | decode_sample(item).labels), item)
        ):
            digest = _compute_digest(value)
            for histories in takewhile(bool, (table.find_all(f"{digest}-{number}") for number in count(1))):
                yield histories[0].sequence


def _compute_digest(value: bytes) -> str:
    return hashlib.blake2b(value, digest_size=16).hexdigest()


def _encode_variants(manifest: schema.Manifest, sample: StoredSample, codec: LabelCodec) -> set[bytes]:
    """Return the values that an earlier release may have stored for `sample`."""
    values = set[bytes]()
    sizes = manifest.digest_label_sizes
    forms = [codec.list_dense_forms(task, label, sizes.get(task, ())) for task, label in sample.labels.items()]
    for labels in product(*forms):
        variant = StoredSample(sample.inputs, dict(zip(sample.labels, labels, strict=True)))
        values.update(map(msgspec.msgpack.encode, [variant, *map(variant.select_arrays, manifest.digest_layouts)]))
    if manifest.has_rounded_readings:
        values.update(list(map(round_sample, values)))
    return values
