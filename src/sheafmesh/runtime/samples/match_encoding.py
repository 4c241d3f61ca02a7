"""A `FileMatch` in `POST /v1/samples`: the query's `file_match` has its numbers, and each id ends with its row's."""

import re
from collections.abc import Sequence

from sheafmesh.config import InputError
from sheafmesh.storage.file_matching import FileMatch
from sheafmesh.storage.sample_ids import is_derived_id


def encode_file_match(sample_ids: Sequence[str], match: FileMatch) -> tuple[list[str], str]:
    """Return the array `id` and the parameter `file_match`."""
    row_texts = [":".join(map(str, items)) for items in zip(sample_ids, match.matches, match.rows, strict=True)]
    return (
        row_texts,
        f"{match.file_hash}:{match.recording}:{match.last_sequence}:{match.content_hash}:{match.row_count}",
    )


def decode_file_match(row_texts: Sequence[str], file_text: str) -> tuple[list[str], FileMatch]:
    """Return the arguments of `encode_file_match` for some of the rows, or raise `InputError`."""
    if file_text.count(":") != 4:
        raise InputError(f"file_match = {file_text!a:.80}: expected 5 integers")
    file_hash, recording, last_sequence, content_hash, row_count = map(_parse_integer, file_text.split(":"))
    parts = [text.partition(":") for text in row_texts]
    for row_index, (sample_id, _, _) in enumerate(parts):
        if not is_derived_id(sample_id):
            raise InputError(f"id: row {row_index}: got {sample_id!a}, but file_match needs derived ids")
    matches, rows = ([_parse_integer(part[2].partition(":")[index]) for part in parts] for index in (0, 2))
    match = FileMatch(matches, file_hash, recording, last_sequence, content_hash, row_count, rows)
    return [part[0] for part in parts], match


def _parse_integer(text: str) -> int:
    if not re.fullmatch(r"-?[0-9]{1,19}", text) or not -(2**63) <= int(text) < 2**63:
        raise InputError(f"file_match: got {text!a:.80}, expected a 64-bit integer")
    return int(text)
