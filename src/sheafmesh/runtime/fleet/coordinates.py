"""Parses a latitude or a longitude in the forms that spreadsheets and map tools write."""

import re

from sheafmesh.config import InputError

# By column: the greatest magnitude in degrees, and the letters of the positive and the negative hemisphere.
_AXES = {"latitude": (90, "N", "S"), "longitude": (180, "E", "W")}
_NUMBER = r"(?:\d{1,3}(?:\.\d*)?|\.\d+)"
_ANGLE = re.compile(
    rf"""(?P<prefix>[-+NSEW]?)\s*
    (?P<degrees>{_NUMBER}(?:E[-+]?\d\d?)?)
    (?:\s*[°º]\s*
        (?:(?P<minutes>{_NUMBER})\s*['\u2032\u2019]\s*
            (?:(?P<seconds>{_NUMBER})\s*(?:["\u2033\u201d]|''))?
        )?
    )?
    \s*(?P<suffix>[NSEW]?)""",
    re.VERBOSE,
)


def parse_coordinate(source: str, column: str, cell: str) -> float:
    """Return the signed degrees of `cell` in the `column` "latitude" or "longitude".

    A comma is a decimal separator, since no coordinate has thousands.
    """
    limit, positive_letter, negative_letter = _AXES[column]
    error = InputError(
        f"{source}: {column} = {cell!r:.80}: expected degrees from -{limit} to {limit}, "
        f"with a sign or with {positive_letter} or {negative_letter}"
    )
    match = _ANGLE.fullmatch(cell.upper().replace(",", ".").replace("\u2212", "-"))
    if match is None:
        raise error
    direction = match["prefix"] + match["suffix"]
    minutes, seconds = float(match["minutes"] or 0), float(match["seconds"] or 0)
    degrees = float(match["degrees"]) + minutes / 60 + seconds / 3600
    if direction not in ("", "+", "-", positive_letter, negative_letter):
        raise error
    if degrees > limit or max(minutes, seconds) >= 60:
        raise error
    return -degrees if direction in ("-", negative_letter) else degrees
