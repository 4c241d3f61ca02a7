"""The checkpoint keys of an engine's records. Each has the digest of its encoder, so two definitions never mix."""

from collections.abc import Mapping

ENGINE_RECORD_PREFIX = "encoder/"


def get_engine_key(digests: Mapping[str, str], key: str) -> str:
    """Return the checkpoint's key for an engine's `key`, which starts with a sensor."""
    return f"{ENGINE_RECORD_PREFIX}{digests[key.partition('/')[0]]}/{key}"


def get_engine_digest(key: str) -> str:
    """Return the digest in a result of `get_engine_key`, or an empty string for another key."""
    return key.split("/")[1] if key.startswith(ENGINE_RECORD_PREFIX) else ""


def get_engine_records(records: Mapping[str, bytes], digests: Mapping[str, str]) -> dict[str, bytes]:
    """Return the records of the encoders `digests`, under the engine's own keys."""
    prefixes = tuple(f"{ENGINE_RECORD_PREFIX}{digest}/" for digest in digests.values())
    return {key.split("/", 2)[2]: value for key, value in records.items() if key.startswith(prefixes)}
