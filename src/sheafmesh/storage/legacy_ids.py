"""The ids under which releases up to 0.3.0 stored a file's rows, where they differ from those that are read now.

They kept a CSV cell's text, such as `7.0`, and derived an id if a Parquet file had its ids in a pandas index.
"""

import re
from collections import deque
from collections.abc import Collection, Iterable
from itertools import count, takewhile

from sheafmesh.storage.fingerprints import hash_bytes
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory
from sheafmesh.storage.sample_ids import is_derived_id

DERIVED_FORMAT = "derived"
# Those that a tombstone's id may have had. The formats of the stored ids are known.
COMMON_FORMATS = ("{:.18e}", "{:.1f}", "{} ", DERIVED_FORMAT)
_INTEGER = re.compile(r"-?[0-9]{1,19}")
_DECIMAL = re.compile(r"-?[0-9]+\.(?:(0+)|([0-9]+)e\+[0-9]{2})")
_PADDED = re.compile(r"( *).*?( *)")


def find_id_format(sample_id: str) -> str | None:
    """Return the format string that gives a stored id from today's, or `DERIVED_FORMAT`, or None if it is unchanged."""
    if match := _DECIMAL.fullmatch(sample_id):
        return f"{{:.{len(match[1])}f}}" if match[1] else f"{{:.{len(match[2])}e}}"
    if sample_id != sample_id.strip(" ") and (match := _PADDED.fullmatch(sample_id)):
        return match.expand(r"\1{}\2")
    return DERIVED_FORMAT if is_derived_id(sample_id) else None


def is_integer_id(sample_id: str) -> bool:
    """Return whether `sample_id` may come from a numeric column."""
    return _INTEGER.fullmatch(sample_id) is not None


def list_spellings(sample_id: str, id_formats: Collection[str]) -> list[str]:
    """Return `sample_id` in each of `id_formats` that applies to it."""
    spellings = [item.format(sample_id) for item in id_formats if "{}" in item]
    return spellings + [item.format(int(sample_id)) for item in id_formats if ":" in item and is_integer_id(sample_id)]


class AliasAssigner:
    """Pairs rows that have ids with equal samples whose ids were derived, one to one, within one transaction."""

    def __init__(self, table: HistoryTable) -> None:
        self._table = table
        # By digest: the sequences by `alias_hash`, and those without an alias.
        self._sequences: dict[str, tuple[dict[int | None, int], deque[int]]] = {}

    def assign_alias(self, sample_id: str, digests: Iterable[str]) -> SampleHistory | None:
        """Return the sample with one of `digests` that has the alias `sample_id`, or else the first without one."""
        alias_hash, groups = hash_bytes(sample_id.encode()), list(map(self._load_sequences, digests))
        for by_alias, _ in groups:
            if alias_hash in by_alias:
                return self._table.load_history(by_alias[alias_hash])
        for by_alias, unassigned in groups:
            if unassigned:
                history = self._table.load_history(unassigned.popleft())
                history.alias_hash, by_alias[alias_hash] = alias_hash, history.sequence
                self._table.save_history(history)
                return history
        return None

    def _load_sequences(self, digest: str) -> tuple[dict[int | None, int], deque[int]]:
        if digest in self._sequences:
            return self._sequences[digest]
        found = takewhile(bool, (self._table.find_all(f"{digest}-{occurrence}") for occurrence in count(1)))
        histories = [items[0] for items in found if items[0].is_legacy]
        by_alias = {history.alias_hash: history.sequence for history in histories}
        unassigned = deque(history.sequence for history in histories if history.alias_hash is None)
        if histories:
            self._sequences[digest] = by_alias, unassigned
        return by_alias, unassigned
