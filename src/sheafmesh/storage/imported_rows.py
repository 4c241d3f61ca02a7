"""Matches the rows of a moved file with the imported histories of their readings, after a restore or a wipe.

Among rows with equal content, only the row index shows which one was corrected.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from sheafmesh.storage.fingerprints import hash_bytes
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.sample_ids import format_row_id
from sheafmesh.storage.sample_inserter import Row


class IndexMatches(NamedTuple):
    """By a row's number in its batch, the sequence of the imported history with its readings and its row index."""

    repeated: dict[int, int]
    edited: dict[int, int]  # The sample is deleted, and never had the row's labels.


def match_row_indices(
    rows: Iterable[Row], first_index: int, find_equal_histories: Callable[[Row], Iterator[SampleHistory]]
) -> IndexMatches:
    """`first_index` is the index of the batch's first row in its file."""
    matches = IndexMatches({}, {})
    # By readings, the imported histories by source and by the hashes of their keys.
    candidates: dict[tuple[int, ...], dict[int, dict[int, SampleHistory]]] = {}
    for row in rows:
        if (readings := row.get_reading_hashes()) not in candidates:
            sources = candidates.setdefault(readings, {})
            for item in find_equal_histories(row):
                if item.is_imported and item.id_hash is not None:
                    id_hashes = item.id_hash, *item.other_id_hashes
                    sources.setdefault(item.source_id, {}).update(dict.fromkeys(id_hashes, item))
        for source_id, histories in candidates[readings].items():
            history = histories.get(hash_bytes(format_row_id(source_id, first_index + row.number).encode()))
            if history and row.is_repeat_of(history):
                matches.repeated[row.number] = history.sequence
            elif history and history.is_deleted:
                matches.edited[row.number] = history.sequence
    return matches
