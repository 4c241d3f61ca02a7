"""Refusals of a request."""

from sheafmesh.config import InputError
from sheafmesh.storage.errors import StorageError

# A command that fails with one of these has bad input.
INPUT_ERRORS = (InputError, FileNotFoundError, FileExistsError, IsADirectoryError, NotADirectoryError, PermissionError)


class SizeLimitError(InputError):
    """A request exceeds a stated size limit."""


class MisdirectedRequestError(InputError):
    """A request names another node than the one that received it."""


class ConflictError(InputError):
    """A request is older than what the node has."""


class PredictionError(Exception):
    """The user's encoder, adapter or task has failed for a request."""


class NodeStoppingError(StorageError):
    """A stopping node has refused a request whose repetition has no second effect, so a reload may repeat it."""

    def __init__(self, message: str = "the node is stopping") -> None:
        super().__init__(message)


class OverloadError(Exception):
    """A bounded queue is full. The client may retry."""
