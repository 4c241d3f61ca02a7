"""Resolves the name of a user's factory, also one that was added to its module while the process runs."""

import importlib
import pkgutil
import sys
from pathlib import Path
from typing import Any

# By module: the modification time of its file at its first use here.
_modification_times: dict[str, int | None] = {}


def resolve_factory(name: str) -> Any:
    """Return the object `module:attribute`. A module that lacks it is imported again if its file has changed.

    That creates a second module object, so what the first one has built keeps its code and its globals.
    """
    module_name = name.partition(":")[0]
    try:
        return pkgutil.resolve_name(name)
    except AttributeError as error:
        modification_time = _read_modification_time(module_name)
        if _modification_times.get(module_name, modification_time) == modification_time:
            raise AttributeError(f"{error}; if it was installed since this process started, restart it") from error
        earlier_module = sys.modules.pop(module_name)
        try:
            importlib.import_module(module_name)
        finally:
            sys.modules.setdefault(module_name, earlier_module)
        _modification_times[module_name] = modification_time
        return pkgutil.resolve_name(name)
    finally:
        if module_name in sys.modules and module_name not in _modification_times:
            _modification_times[module_name] = _read_modification_time(module_name)


def _read_modification_time(module_name: str) -> int | None:
    path = getattr(sys.modules.get(module_name), "__file__", None)
    return Path(path).stat().st_mtime_ns if path and Path(path).exists() else None
