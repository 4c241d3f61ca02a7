"""Assembles a page that needs no other file."""

import base64
import hashlib
from collections.abc import Sequence
from importlib import resources
from string import Template

_SHARED_SCRIPT_NAMES = ("elements.js", "charts.js", "color_modes.js", "viewport.js", "node_map.js")


def assemble_page(package: str, script_names: Sequence[str], **fields: str) -> str:
    """Return `page.html` from the `assets` of `package`, with the shared style, the scripts and `fields` in it.

    Its `script_hash` is for a content security policy that lets no other script run.
    """
    scripts = [_read_asset(__package__, name) for name in _SHARED_SCRIPT_NAMES]
    script = "\n".join([*scripts, *(_read_asset(package, name) for name in script_names)])
    return Template(_read_asset(package, "page.html")).substitute(
        fields,
        style=_read_asset(__package__, "page.css"),
        script=script,
        script_hash=base64.b64encode(hashlib.sha256(script.encode()).digest()).decode(),
    )


def _read_asset(package: str, name: str) -> str:
    return (resources.files(package) / "assets" / name).read_text(encoding="utf-8")
