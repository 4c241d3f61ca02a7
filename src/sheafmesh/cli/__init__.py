"""The `sheafmesh` command. Each subcommand is one module, which defers its heavy imports so that `--help` is fast.

Exit status: 0 success, 1 a promise, an expectation or an operation failed, 2 bad usage or input.
"""

import sys

import typer

from sheafmesh.cli import node
from sheafmesh.config import InputError

EXIT_BAD_INPUT = 2

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None)


@app.callback()
def describe_program() -> None:
    """A serverless training mesh for wireless edge nodes."""


app.command("node")(node.run_node_command)


def main() -> None:
    """Run the command line, and report an `InputError` as one line with exit status 2."""
    try:
        app(prog_name="sheafmesh")
    except InputError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXIT_BAD_INPUT)
