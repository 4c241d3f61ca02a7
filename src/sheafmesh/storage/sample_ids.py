"""The ids of samples that arrive without one: a digest of the row, and the count of equal rows up to it.

A row's id changes with the node's sensors and tasks, because other parts of its file are read, and equal rows of
two files get the same id. `file_matching.py` finds the sample of each row.
"""

import hashlib
import re
from collections import Counter

from sheafmesh.storage.sample_encoding import encode_samples
from sheafmesh.storage.types import SampleBatch

_DERIVED_ID = re.compile(r"[0-9a-f]{32}-[1-9][0-9]*")
_INTEGER_ID = re.compile(r"(-?[0-9]+)(\.0+)?")


class DerivedIds(list[str]):
    """The ids of all rows of a file that has none. A part of them is a plain list."""


def derive_sample_ids(batch: SampleBatch) -> DerivedIds:
    """Return the id of each row."""
    occurrences: Counter[str] = Counter()
    sample_ids = DerivedIds()
    for digest in map(compute_digest, encode_samples(batch)):
        occurrences[digest] += 1
        sample_ids.append(f"{digest}-{occurrences[digest]}")
    return sample_ids


def derive_alternative_id(sample_id: str, file_hash: int) -> str:
    """Return the id of a new sample whose derived id an equal row of another file has taken."""
    number = 1 + int(compute_digest(f"{file_hash} {sample_id}".encode())[:15], 16)
    return f"{sample_id.partition('-')[0]}-{number}"


def list_decimal_spellings(sample_id: str, max_zero_count: int) -> list[str]:
    """Return 12 for 12.0, and 12.0, 12.00, ... for 12. A CSV file's ids keep such zeros unless all are integers."""
    if not (match := _INTEGER_ID.fullmatch(sample_id)):
        return []
    return [match[1]] if match[2] else [f"{sample_id}.{'0' * count}" for count in range(1, max_zero_count + 1)]


def compute_digest(value: bytes) -> str:
    """Return the part of a derived id that equal rows share."""
    return hashlib.blake2b(value, digest_size=16).hexdigest()


def is_derived_id(sample_id: str) -> bool:
    """Return whether `sample_id` has the form of a derived id."""
    return _DERIVED_ID.fullmatch(sample_id) is not None


def is_derived_from(sample_id: str, value: bytes) -> bool:
    """Return whether `sample_id` is an id of `value`. That of an exported sample may be from its earlier content."""
    return is_derived_id(sample_id) and sample_id.startswith(compute_digest(value))
