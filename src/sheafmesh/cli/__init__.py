"""The `sheafmesh` command. Each subcommand is one module, which defers its heavy imports so that `--help` is fast.

Exit status: 0 success, 1 a promise, an expectation or an operation failed, 2 bad usage or input.
"""

import sys

import typer

from sheafmesh.cli import cluster, demo, enroll, export, ingest, init, node, report, simulate, status
from sheafmesh.config import InputError

EXIT_BAD_INPUT = 2
_INPUT_ERRORS = (InputError, FileNotFoundError, FileExistsError, IsADirectoryError, NotADirectoryError, PermissionError)

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None)


@app.callback()
def describe_program() -> None:
    """A serverless training mesh for wireless edge nodes."""


app.command("demo")(demo.run_demo_command)
app.command("cluster")(cluster.run_cluster_command)
app.command("simulate")(simulate.run_simulate_command)
app.command("init")(init.run_init_command)
app.command("enroll")(enroll.run_enroll_command)
app.command("node")(node.run_node_command)
app.command("report")(report.report_run)
app.command("ingest")(ingest.run_ingest_command)
app.command("status")(status.run_status_command)
app.command("export")(export.run_export_command)


def main() -> None:
    """Run the command line, and report bad input or an unusable path as one line with exit status 2."""
    try:
        app(prog_name="sheafmesh")
    except _INPUT_ERRORS as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXIT_BAD_INPUT)
