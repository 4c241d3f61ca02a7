"""The ids of a source's rows, and the spellings of a numeric or timestamp id."""

import re
from collections.abc import Collection

NO_SOURCE = 0
_ROW_ID = re.compile(r"([0-7][0-9a-f]{15})-[0-9]+")
_DIGEST_ID = re.compile(r"[0-9a-f]{32}-[1-9][0-9]*")
_INTEGER_ID = re.compile(r"(-?[0-9]+)(\.0+)?")
_TIMESTAMP_ID = re.compile(r"([0-9-]{10}[ T][0-9:]{8})(?:\.([0-9]+))?(Z|[-+][0-9:]+|)")
_TIMESTAMP_DIGIT_COUNTS = (0, 3, 6, 9)  # Of the fraction, in the units from seconds to nanoseconds.


def format_row_id(source_id: int, row_index: int) -> str:
    """Return the id of the sample whose key is the row `row_index` of a source."""
    return f"{source_id:016x}-{row_index}"


def parse_source_id(sample_id: str) -> int:
    """Return the source in a result of `format_row_id`, which an export keeps, or `NO_SOURCE` for another id."""
    return int(match[1], 16) if (match := _ROW_ID.fullmatch(sample_id)) else NO_SOURCE


def is_digest_id(sample_id: str) -> bool:
    """Return whether `sample_id` has the form that a client of 0.1.0 derives for a row without an id."""
    return bool(_DIGEST_ID.fullmatch(sample_id))


def normalize_timestamp(sample_id: str) -> str | None:
    """Return the form that a timestamp has in all units, or None if `sample_id` is no timestamp."""
    match = _TIMESTAMP_ID.fullmatch(sample_id)
    return match and f"{match[1]}.{(match[2] or '').rstrip('0')}{match[3]}"


def list_spellings(sample_id: str, max_zero_count: int, id_formats: Collection[str] = ()) -> list[str]:
    """Return 12 for 12.0, 12.0, 12.00, ... for 12, and `sample_id` in each format string of `id_formats` that applies.

    A CSV file's ids keep such zeros unless all are integers. A timestamp's zeros depend on its unit in a Parquet file.
    """
    spellings = [item.format(sample_id) for item in id_formats if "{}" in item]
    if match := _TIMESTAMP_ID.fullmatch(sample_id):
        digits = (match[2] or "").rstrip("0")
        fractions = (f".{digits:0<{count}}".rstrip(".") for count in _TIMESTAMP_DIGIT_COUNTS if count >= len(digits))
        return [item for fraction in fractions if (item := match[1] + fraction + match[3]) != sample_id] + spellings
    if not (match := _INTEGER_ID.fullmatch(sample_id)):
        return spellings
    if match[2]:
        return [match[1], *spellings]
    spellings += [item.format(int(sample_id)) for item in id_formats if ":" in item]
    return [f"{sample_id}.{'0' * count}" for count in range(1, max_zero_count + 1)] + spellings


def is_plain_id(sample_id: str) -> bool:
    """Return whether `sample_id` has no other spelling, and was derived from neither a source nor a row's content."""
    return not any(pattern.fullmatch(sample_id) for pattern in (_ROW_ID, _DIGEST_ID, _INTEGER_ID, _TIMESTAMP_ID))
