"""The ids of a source's rows and of feedback, and the spellings of a numeric or timestamp id."""

import re
from collections.abc import Collection

NO_SOURCE = 0
_SOURCE_ID = re.compile(r"[0-7][0-9a-f]{15}")
_ROW_ID = re.compile(rf"({_SOURCE_ID.pattern})-[0-9]+")
_DIGEST_ID = re.compile(r"[0-9a-f]{32}-[1-9][0-9]*")
_INTEGER_ID = re.compile(r"(-?[0-9]+)(\.0+)?")
_TIMESTAMP_ID = re.compile(r"([0-9-]{10}[ T][0-9:]{8})(?:\.([0-9]+))?(Z|[-+][0-9:]+|)")
# Releases before 0.6.0 had 8 bytes. Their ids belong to no group, since their hashes are stored.
FEEDBACK_BOOT_ID_BYTES = 10
_FEEDBACK_ID = re.compile(rf"(feedback-[0-9a-f]{{{2 * FEEDBACK_BOOT_ID_BYTES}}}-[0-9]*?)[0-9]{{1,2}}-[0-9]+")
_MAX_ZERO_COUNT = 9  # After the decimal point of an id, as in a time with nanoseconds.
_TIMESTAMP_DIGIT_COUNTS = (0, 3, 6, 9)  # Of the fraction, in the units from seconds to nanoseconds.


def format_source_id(source_id: int) -> str:
    """Return the text of a source's id, which also serves as its name."""
    return f"{source_id:016x}"


def parse_source_name(name: str) -> int:
    """Return the source of a result of `format_source_id`, or `NO_SOURCE` for another name."""
    return int(name, 16) if _SOURCE_ID.fullmatch(name) else NO_SOURCE


def format_row_id(source_id: int, row_index: int) -> str:
    """Return the id of the sample whose key is the row `row_index` of a source."""
    return f"{format_source_id(source_id)}-{row_index}"


def parse_source_id(sample_id: str) -> int:
    """Return the source in a result of `format_row_id`, which an export keeps, or `NO_SOURCE` for another id."""
    return int(match[1], 16) if (match := _ROW_ID.fullmatch(sample_id)) else NO_SOURCE


def parse_row_index(sample_id: str) -> int:
    """Return the row index in a result of `format_row_id`."""
    return int(sample_id.partition("-")[2])


def format_feedback_id(boot_id: str, request_number: int, row_index: int) -> str:
    """Return the id of a sample from feedback. `boot_id` has `FEEDBACK_BOOT_ID_BYTES` in hexadecimal."""
    return f"feedback-{boot_id}-{request_number}-{row_index}"


def find_feedback_group(sample_id: str) -> str | None:
    """Return the prefix that the `format_feedback_id` of 100 consecutive requests share, or None for another id."""
    return match[1] if (match := _FEEDBACK_ID.fullmatch(sample_id)) else None


def is_digest_id(sample_id: str) -> bool:
    """Return whether `sample_id` has the form that a release before 0.5.0 derived for a row without an id."""
    return bool(_DIGEST_ID.fullmatch(sample_id))


def is_integer_id(sample_id: str) -> bool:
    """Return whether `sample_id` may come from the pandas index of a file."""
    return sample_id.removeprefix("-").isdecimal()


def list_timestamp_spellings(sample_id: str) -> list[str]:
    """Return a timestamp in the other units that a Parquet file may have, or nothing for another id."""
    if not (match := _TIMESTAMP_ID.fullmatch(sample_id)):
        return []
    digits = (match[2] or "").rstrip("0")
    fractions = (f".{digits:0<{count}}".rstrip(".") for count in _TIMESTAMP_DIGIT_COUNTS if count >= len(digits))
    return [text for fraction in fractions if (text := match[1] + fraction + match[3]) != sample_id]


def list_spellings(sample_id: str, id_formats: Collection[str] = ()) -> list[str]:
    """Return the other texts that are the same id, also in each format string of `id_formats` that applies.

    They are 12 for 12.0, and 12.0, 12.00, ... for 12, since a CSV file's ids keep such zeros unless all are integers.
    """
    spellings = list_timestamp_spellings(sample_id) + [item.format(sample_id) for item in id_formats if "{}" in item]
    if not (match := _INTEGER_ID.fullmatch(sample_id)):
        return spellings
    if match[2]:
        return [match[1], *spellings]
    spellings += [item.format(int(sample_id)) for item in id_formats if ":" in item]
    return list(dict.fromkeys([f"{sample_id}.{'0' * count}" for count in range(1, _MAX_ZERO_COUNT + 1)] + spellings))
