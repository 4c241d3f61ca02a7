"""Refusals of a request that is above a limit."""

from sheafmesh.config import InputError


class SizeLimitError(InputError):
    """A request exceeds a stated size limit."""


class OverloadError(Exception):
    """A bounded queue is full. The client may retry."""
