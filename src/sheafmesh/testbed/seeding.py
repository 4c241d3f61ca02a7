"""Named random streams, so that each draw is independent of the order in which a process asks for it."""

import hashlib

import numpy as np


def derive_bytes(seed: int, *labels: str | int) -> bytes:
    """Return the 32 bytes that `seed` and `labels` determine."""
    return hashlib.sha256(repr((seed, *labels)).encode()).digest()


def derive_seed(seed: int, *labels: str | int) -> int:
    """Return the unsigned 64-bit seed of a stream."""
    return int.from_bytes(derive_bytes(seed, *labels)[:8])


def derive_rng(seed: int, *labels: str | int) -> np.random.Generator:
    """Return a new generator at the start of a stream."""
    return np.random.default_rng(derive_seed(seed, *labels))
