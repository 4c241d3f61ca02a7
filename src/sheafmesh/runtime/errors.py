"""Refusals of a request."""

from sheafmesh.config import InputError


class SizeLimitError(InputError):
    """A request exceeds a stated size limit."""


class MisdirectedRequestError(InputError):
    """A request names another node than the one that received it."""


class ConflictError(InputError):
    """A request is older than what the node has."""


class OverloadError(Exception):
    """A bounded queue is full. The client may retry."""
