"""TOML files to typed tables and back, with errors that name the field and the value."""

import re
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import msgspec.inspect
import tomli_w

ValueT = TypeVar("ValueT")


class InputError(ValueError):
    """Bad input from a user. The message is one line that names the field and the value."""


@contextmanager
def prefix_input_errors(source: object) -> Iterator[None]:
    """Start the message of an `InputError` from the block with `source`."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{source}: {error}") from error


def read_toml(path: Path) -> dict[str, Any]:
    """Parse a TOML file, or raise `InputError`."""
    try:
        text = path.read_text(encoding="utf-8-sig")
        return tomllib.loads(text)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (ValueError, RecursionError) as error:
        # The ASCII form of the line shows a no-break space or a typographic quote.
        match = re.search(r"\(at line (\d+), column \d+\)$", str(error))
        line = ": " + ascii(text.split("\n")[int(match[1]) - 1][:80]) if match else ""
        raise InputError(f"{path}: not valid UTF-8 TOML: {error}{line}") from error


def convert_table(table: Any, value_type: type[ValueT], source: object, *, strict: bool = True) -> ValueT:
    """Convert parsed data to `value_type`, or raise an `InputError` that names `source`, the field and its value.

    The value of a `Literal` field may be in any letter case.
    """
    try:
        return msgspec.convert(table, value_type, strict=strict)
    except (msgspec.ValidationError, UnicodeError) as error:
        reason, _, location = str(error).partition(" - at `$")
        location = location.strip(".`")
        if reason.startswith("Invalid enum value"):
            choices: list[tuple[object, ...]] = []
            if (lowered := _lower_literals(table, msgspec.inspect.type_info(value_type), choices)) != table:
                return convert_table(lowered, value_type, source, strict=strict)
            reason = f"expected one of {', '.join(map(str, choices[0]))}" if choices else reason
        elif match := re.search(r"matching regex '\^\[A-Za-z0-9\].*\{0,(\d+)\}", reason):
            reason = f"expected an ASCII letter or digit, then up to {match[1]} more or '_', '.' and '-'"
        value = _find_value(table, location)
        assignment = "" if isinstance(value, dict) else f" = {value!r:.80}"
        raise InputError(f"{': '.join(filter(None, (str(source), location)))}{assignment}: {reason}") from error


def _find_value(value: Any, location: str) -> Any:
    """Return the value at `location`, such as `a.b[0]`, or an empty table if there is none."""
    for key in re.findall(r"[^.\[\]]+", location.replace("[...]", "[*]")):
        if isinstance(value, dict) and key in value:
            value = value[key]
        elif isinstance(value, list | tuple) and key.isdigit():
            value = value[int(key)]
        else:
            return {}
    return value


def _lower_literals(value: Any, info: Any, choices: list[tuple[object, ...]]) -> Any:
    """Return `value`, whose type is described by `info`, with each string that names a literal in lower case.

    The allowed values of each invalid literal are appended to `choices`.
    """
    match info, value:
        case msgspec.inspect.UnionType(), _ if value is not None:
            return _lower_literals(value, info.types[0], choices)
        case msgspec.inspect.LiteralType(), str() if value.lower() in info.values:
            return value.lower()
        case msgspec.inspect.LiteralType(), _ if value not in info.values:
            choices.append(info.values)
        case msgspec.inspect.StructType() | msgspec.inspect.DataclassType(), dict():
            types = {field.encode_name: field.type for field in info.fields}
            return {key: _lower_literals(item, types.get(key), choices) for key, item in value.items()}
        case msgspec.inspect.DictType(), dict():
            return {key: _lower_literals(item, info.value_type, choices) for key, item in value.items()}
        case msgspec.inspect.CollectionType(), list():
            return [_lower_literals(item, info.item_type, choices) for item in value]
    return value


def format_toml(section: object) -> str:
    """Return a configuration as TOML, without its None values."""
    return tomli_w.dumps(convert_to_table(section))


def convert_to_table(section: object) -> Any:
    """Return a configuration as the values that its TOML file would have."""

    def remove_none(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: remove_none(item) for key, item in value.items() if item is not None}
        return [remove_none(item) for item in value] if isinstance(value, list | tuple) else value

    return remove_none(msgspec.to_builtins(section))
