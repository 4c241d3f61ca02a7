"""The grammar of column headings, and the order of the columns of one array."""

import math
import re
from collections.abc import Sequence
from itertools import product
from typing import NamedTuple

from sheafmesh.config import VARIABLE_LENGTH

_AXES = {
    **{word: ("xyz", index) for index, word in enumerate("xyz")},
    **dict.fromkeys(("lat", "latitude"), ("geodetic", 0)),
    **dict.fromkeys(("lon", "lng", "long", "longitude"), ("geodetic", 1)),
    **dict.fromkeys(("alt", "altitude"), ("geodetic", 2)),
}
_PART_RANKS = {word: index for word, (_, index) in _AXES.items()} | {"re": 0, "real": 0, "im": 1, "imag": 1}
_WORD = re.compile(r"[0-9]+|[^\W\d_]+")
# Other words in brackets, as in `speed (limit)`, may name another quantity.
_UNIT = re.compile(
    r"\s*[\[(](?:[\s/*^\d]*(?:[kmgcuμn]?(?:m|s|w|v|hz|bps|bit)|db[mwi]?|h|c|ft|[km]ph|kmh|deg(?:rees?)?|rad(?:ians?)?"
    r"|met(?:er|re)s?|sec(?:onds?)?|px|index|°c?|[-%])(?![a-z]))+[\d²^]*[\])]$"
)
_DURATION = re.compile(r"[\s_\[(]*([0-9]*\.?[0-9]+)[\s_]*(s|ms|)[\])]?")
# A hyphen is a sign only at the start of a heading or after another separator.
_SIGNED_NUMBER = re.compile(r"((?:(?<![^\W_])[-+])?[0-9]+(?:\.[0-9]+)?)")
_UNSIGNED_INTEGER = re.compile(r"([0-9]+)")


class Suffix(NamedTuple):
    """The text after an array's name in a heading, without a unit in brackets."""

    text: str

    @property
    def words(self) -> list[str]:
        return _WORD.findall(self.text)

    @property
    def is_index(self) -> bool:
        """Whether it is empty or can select one value. Any other suffix, as in `beam_width`, names another quantity."""
        return _are_index_words(self.words) or bool(_DURATION.fullmatch(self.text))


def _are_index_words(words: Sequence[str]) -> bool:
    return all(word.isdecimal() or word in _AXES for word in words)


def find_suffix(name: str, heading: str) -> Suffix | None:
    """Return the rest of `heading` if it starts with the words of `name`, in any letter case and punctuation."""
    words = _WORD.findall(name.casefold())
    boundary = "(?![0-9])" if words[-1].isdecimal() else r"(?![^\W\d_])"
    match = re.match(r"[\W_]*" + r"[\W_]*".join(words) + boundary, heading.casefold())
    if match is None:
        return None
    text = heading.casefold()[match.end() :]
    return Suffix(text if _DURATION.fullmatch(text) else _UNIT.sub("", text))


def order_suffixes(suffixes: Sequence[Suffix], shape: tuple[int, ...], horizons: Sequence[float]) -> list[int] | None:
    """Return the indices of `suffixes` in row-major order, or None unless they name each value of `shape` once."""
    if len(suffixes) == 1 and not suffixes[0].words:
        return [0]
    seconds = [_parse_seconds(suffix) for suffix in suffixes]
    if sorted(seconds) == list(horizons):
        return sorted(range(len(seconds)), key=seconds.__getitem__)
    if horizons and any(len(suffix.words) > len(shape) for suffix in suffixes):  # Other horizons than the task's.
        return None
    if len(suffixes) == 1 and suffixes[0].words != ["0"]:
        return None
    if not all(_are_index_words(suffix.words) and not _has_sign(suffix) for suffix in suffixes):
        return None
    if len({len(suffix.words) for suffix in suffixes}) > 1:
        return None
    axes = [_number_words(words) for words in zip(*(suffix.words for suffix in suffixes), strict=True)]
    extents, indices = tuple(max(axis) + 1 for axis in axes), list(zip(*axes, strict=True))
    if math.prod(extents) != len(suffixes) or sorted(indices) != list(product(*map(range, extents))):
        return None
    if is_variable := shape[:1] == (VARIABLE_LENGTH,):
        shape = (len(suffixes) // math.prod(shape[1:]), *shape[1:])
    if len(axes) == 2 and suffixes[0].words[0] in _AXES and extents[::-1] == shape:  # Points, as x0, y0, x1, y1.
        if extents == shape and not is_variable:
            return None
        extents, indices = shape, [index[::-1] for index in indices]
    is_flat = min(len(extents), len(shape)) <= 1 and math.prod(shape) == len(suffixes)
    return sorted(range(len(indices)), key=indices.__getitem__) if axes and (is_flat or extents == shape) else None


def order_class_suffixes(suffixes: Sequence[Suffix], classes: Sequence[str]) -> list[int] | None:
    """Return the indices of `suffixes` in the order of `classes`, or None unless they name each class once."""
    texts, names = [suffix.text[1:] for suffix in suffixes], [name.casefold() for name in classes]
    return list(map(texts.index, names)) if sorted(texts) == sorted(names) else None


def _parse_seconds(suffix: Suffix) -> float:
    match = _DURATION.fullmatch(suffix.text)
    return float(match[1] + "e-3" * (match[2] == "ms")) if match else math.inf


def _has_sign(suffix: Suffix) -> bool:
    return re.search(r"[\W_]-[0-9]", suffix.text) is not None


def _number_words(words: Sequence[str]) -> list[int]:
    """Return indices from 0 for numbers from 0 or 1, or for the coordinates of one system. Otherwise all are -1."""
    if all(word.isdecimal() for word in words):
        first_index = min(*map(int, words), 1)
        return [int(word) - first_index for word in words]
    if all(word in _AXES and _AXES[word][0] == _AXES.get(words[0], ("",))[0] for word in words):
        return [_AXES[word][1] for word in words]
    return [-1] * len(words)


def are_coordinate_groups(groups: Sequence[Sequence[str]], shape: tuple[int, ...]) -> bool | None:
    """Return whether each of `groups` is one coordinate of all points, as x0, x1 and y0, y1, or None if it may be."""
    shape, sizes = tuple(extent for extent in shape if extent != 1), set(map(len, groups))
    if len(shape) < 2 or len(groups) < 2 or sizes == {1}:
        return False
    group_words = [[set(_WORD.findall(heading.casefold())) for heading in group] for group in groups]
    common_words = [set.intersection(*words) for words in group_words]
    names = [words - set.intersection(*common_words) for words in common_words]
    indices = [[row - common for row in words] for words, common in zip(group_words, common_words, strict=True)]
    is_numbered = all(row and all(map(str.isdecimal, row)) for row in indices[0])
    are_axes = all(len(name) == 1 and name <= {*_PART_RANKS, "i", "q"} for name in names)
    if len(groups) != shape[-1] and (len(groups) == shape[0] or not (are_axes or len(groups) in shape)):
        return False
    if are_axes:
        is_last_axis = len(groups) == shape[-1] and (len(shape) == 2 or len(groups) != shape[0])
        return (is_last_axis and is_numbered and indices.count(indices[0]) == len(groups)) or None
    # Each block is one numbered item of the first axis, or has several coordinates.
    axis_counts = (len(_PART_RANKS.keys() & set.union(*rows)) for rows in indices)
    are_points = min(axis_counts) > 1 and not any(size % shape[-1] for size in sizes)
    are_items = any(map(str.isdecimal, set.union(*names))) and sizes == {math.prod(shape[1:])}
    return False if are_points or are_items else None


def order_matches(headings: Sequence[str], classes: Sequence[str]) -> list[str] | None:
    """Return the matches of a wildcard in the order of `classes` or of their numbers, or None if that is ambiguous.

    `-` and `.` may be separators or parts of numbers. If the two readings differ, the order in the file decides.
    """
    for start in range(len(headings[0]) if classes else 0):
        if order := order_class_suffixes([Suffix(f"_{heading[start:].casefold()}") for heading in headings], classes):
            return [headings[index] for index in order]
    words = [tuple(word for word in _WORD.findall(heading.casefold()) if not word.isdecimal()) for heading in headings]
    ranks = list(dict.fromkeys(_PART_RANKS[word] for row in words for word in row if word in _PART_RANKS))
    if len(set(words)) > 1 and (classes or ranks != sorted(ranks)):
        return None
    orders, has_same_text = [], True
    for pattern in (_SIGNED_NUMBER, _UNSIGNED_INTEGER):
        parts = {heading: pattern.split(heading.casefold()) for heading in headings}
        keys = {heading: (texts[::2], list(map(float, texts[1::2]))) for heading, texts in parts.items()}
        has_same_text &= len({tuple(texts) for texts, _ in keys.values()}) == 1
        orders.append(sorted(headings, key=keys.__getitem__))
    if list(headings) in orders:
        return list(headings)
    return orders[0] if has_same_text and orders[0] == orders[1] else None
