"""The exit statuses of every command."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

EXIT_SUCCESS = 0
EXIT_FAILURE = 1  # A promise, an expectation or an operation failed.
EXIT_BAD_INPUT = 2


def exit_with_error(error: Exception | str, exit_status: int = EXIT_FAILURE) -> NoReturn:
    """Print `error` as one line on standard error, and exit."""
    # A message may quote a name from a file, whose escape sequences the terminal would execute.
    message = "".join(item if item.isprintable() or item in "\n\t" else ascii(item)[1:-1] for item in str(error))
    print(f"error: {message}", file=sys.stderr)
    sys.exit(exit_status)


def get_exit_status(error: Exception, is_conflict_bad_input: bool = False) -> int:
    """Return the status for a failure of a node or a store. A request that a node refused is bad input."""
    from sheafmesh.runtime.client import NodeRequestError
    from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError, UnknownSampleError

    statuses = (400, 404, 409, 421) if is_conflict_bad_input else (400, 404, 421)
    is_refused = isinstance(error, NodeRequestError) and error.status in statuses
    is_refused |= isinstance(error, AmbiguousSampleError | SampleConflictError | UnknownSampleError)
    return EXIT_BAD_INPUT if is_refused else EXIT_FAILURE


@contextmanager
def report_errors() -> Iterator[None]:
    """Exit with one line of error if a node or a store fails."""
    from sheafmesh.runtime.client import NodeRequestError
    from sheafmesh.storage.errors import StorageError

    try:
        yield
    except (NodeRequestError, StorageError) as error:
        exit_with_error(error, get_exit_status(error))
