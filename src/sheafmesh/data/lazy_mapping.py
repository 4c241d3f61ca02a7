"""A mapping whose values are large and seldom needed."""

from collections.abc import Callable, Collection, Iterator, Mapping
from typing import TypeVar

ValueT = TypeVar("ValueT")


class LazyMapping(Mapping[str, ValueT]):
    """Computes a value on each access, and keeps none."""

    def __init__(self, keys: Collection[str], compute_value: Callable[[str], ValueT]) -> None:
        self._keys, self._compute_value = keys, compute_value

    def __getitem__(self, key: str) -> ValueT:
        if key not in self._keys:
            raise KeyError(key)
        return self._compute_value(key)

    def __contains__(self, key: object) -> bool:
        return key in self._keys

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __len__(self) -> int:
        return len(self._keys)
