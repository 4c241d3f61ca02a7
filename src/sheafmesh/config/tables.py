"""TOML files to typed tables and back, with errors that name the field and the value."""

import re
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import msgspec.inspect
import tomli_w

ValueT = TypeVar("ValueT")


class InputError(ValueError):
    """Bad input from a user. The message is one line that names the field and the value."""


def read_toml(path: Path) -> dict[str, Any]:
    """Parse a TOML file, or raise `InputError`."""
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: not valid UTF-8 TOML: {error}") from error


def convert_table(table: Any, value_type: type[ValueT], source: object, *, strict: bool = True) -> ValueT:
    """Convert parsed data to `value_type`, or raise an `InputError` that names `source`, the field and its value."""
    try:
        return msgspec.convert(table, value_type, strict=strict)
    except (msgspec.ValidationError, UnicodeError) as error:
        reason, _, location = str(error).partition(" - at `$")
        location = location.strip(".`")
        value = table
        for key in re.findall(r"[^.\[\]]+", location.replace("[...]", "[*]")):
            if isinstance(value, dict) and key in value:
                value = value[key]
            elif isinstance(value, list | tuple) and key.isdigit():
                value = value[int(key)]
            else:
                value = {}
        if "matching regex '^[A-Za-z0-9]" in reason:
            reason += " (a short name of ASCII letters, digits, '_', '.' and '-')"
        if reason.startswith("Invalid enum value"):
            reason = f"expected one of {', '.join(_list_choices(value_type, location))}"
        assignment = "" if isinstance(value, dict) else f" = {value!r:.80}"
        raise InputError(f"{': '.join(filter(None, (str(source), location)))}{assignment}: {reason}") from error


def _list_choices(value_type: type, location: str) -> list[str]:
    """Return the values that the literal or enumeration at `location`, such as `a.b[0]`, allows."""
    info: Any = msgspec.inspect.type_info(value_type)
    for key in re.findall(r"\[[^\]]*\]|[^.\[]+", location):
        info = getattr(info, "types", [info])[0]  # The first member of an optional type.
        if key.startswith("["):
            info = getattr(info, "item_type", None) or getattr(info, "value_type", None)
        else:
            info = next((item.type for item in getattr(info, "fields", ()) if item.encode_name == key), None)
    info = getattr(info, "types", [info])[0]
    if isinstance(info, msgspec.inspect.EnumType):
        return [str(member.value) for member in info.cls]
    return [str(value) for value in getattr(info, "values", ["the documented values"])]


def format_toml(section: object) -> str:
    """Return a configuration as TOML, without its None values."""

    def remove_none(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: remove_none(item) for key, item in value.items() if item is not None}
        return value

    return tomli_w.dumps(remove_none(msgspec.to_builtins(section)))
