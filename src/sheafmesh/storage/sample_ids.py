"""The ids of samples that arrive without one: a digest of the row, and the count of equal rows up to it.

A row's id changes when the node gains a sensor or a task, because more of its file is read. So a store remembers the
layouts in which it received rows, and also looks a row up by the id that it had in each of them.
"""

import hashlib
import re
from collections import Counter
from collections.abc import Iterable, Sequence

from sheafmesh.storage.sample_encoding import encode_samples, round_sample
from sheafmesh.storage.types import SampleBatch, SampleLayout

_DERIVED_ID = re.compile(r"[0-9a-f]{32}-[0-9]+")


def derive_sample_ids(batch: SampleBatch) -> list[str]:
    """Return the id of each row."""
    return _derive_ids(encode_samples(batch))


def has_derived_ids(sample_ids: Sequence[str]) -> bool:
    """Return whether all of `sample_ids` have the form of a derived id."""
    return all(_DERIVED_ID.fullmatch(str(sample_id)) for sample_id in sample_ids)


def derive_previous_ids(
    sample_ids: Sequence[str], batch: SampleBatch, layouts: Iterable[SampleLayout]
) -> list[Sequence[str]]:
    """Return the ids of the rows in each of `layouts` that changes them. `batch` is a whole file."""
    if not has_derived_ids(sample_ids):
        return []
    previous_ids: list[Sequence[str]] = []
    for names, is_rounded in layouts:
        inputs, labels = ({key: part[key] for key in names if key in part} for part in (batch.inputs, batch.labels))
        if inputs and labels and (is_rounded or len(inputs | labels) < len(batch.array_names)):
            values = encode_samples(SampleBatch(inputs, labels))
            previous_ids.append(_derive_ids(map(round_sample, values) if is_rounded else values))
    return previous_ids


def _derive_ids(values: Iterable[bytes]) -> list[str]:
    occurrences: Counter[str] = Counter()
    sample_ids = []
    for value in values:
        digest = hashlib.blake2b(value, digest_size=16).hexdigest()
        occurrences[digest] += 1
        sample_ids.append(f"{digest}-{occurrences[digest]}")
    return sample_ids
