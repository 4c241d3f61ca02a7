"""Keeps the results that a round without new samples or new heads would compute again."""

from collections.abc import Callable, Hashable, Sequence
from typing import Any, TypeVar, cast

ResultT = TypeVar("ResultT")


class IdentityCache:
    """Holds one result for each key, and the objects that it was computed from. Those must be immutable."""

    def __init__(self) -> None:
        self._entries: dict[Hashable, tuple[Sequence[object], Any]] = {}

    def get_result(self, key: Hashable, sources: Sequence[object], compute_result: Callable[[], ResultT]) -> ResultT:
        """Call `compute_result` unless `sources` are the same objects as in the last call with `key`."""
        if key not in self._entries or list(map(id, self._entries[key][0])) != list(map(id, sources)):
            self._entries[key] = tuple(sources), compute_result()
        return cast(ResultT, self._entries[key][1])
