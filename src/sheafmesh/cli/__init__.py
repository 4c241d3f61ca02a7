"""The `sheafmesh` command. Each subcommand is one module, which defers its heavy imports so that `--help` is fast."""

import signal
from importlib.metadata import version
from typing import Annotated

import typer

from sheafmesh.cli import (
    backup,
    cluster,
    dashboard,
    demo,
    enroll,
    evaluate,
    export,
    history,
    ingest,
    init,
    models,
    node,
    plan,
    publish,
    references,
    report,
    samples,
    simulate,
    site,
    status,
    upgrade,
)
from sheafmesh.cli.exits import EXIT_BAD_INPUT, exit_with_error
from sheafmesh.runtime.errors import INPUT_ERRORS

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"sheafmesh {version('sheafmesh')}")
        raise typer.Exit


@app.callback()
def describe_program(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version and exit.")
    ] = False,
) -> None:
    """A serverless training mesh for wireless edge nodes."""


app.command("demo")(demo.run_demo_command)
app.command("cluster")(cluster.run_cluster_command)
app.command("simulate")(simulate.run_simulate_command)
app.command("init")(init.run_init_command)
app.command("plan")(plan.run_plan_command)
app.command("enroll")(enroll.run_enroll_command)
app.command("upgrade")(upgrade.run_upgrade_command)
app.command("publish")(publish.run_publish_command)
app.add_typer(publish.rollout_app, name="rollout")
app.command("node")(node.run_node_command)
app.command("report")(report.run_report_command)
app.command("references")(references.run_references_command)
app.command("ingest")(ingest.run_ingest_command)
app.add_typer(samples.app, name="samples")
app.add_typer(models.app, name="models")
app.add_typer(site.app, name="site")
app.command("status")(status.run_status_command)
app.command("history")(history.run_history_command)
app.command("dashboard")(dashboard.run_dashboard_command)
app.command("evaluate")(evaluate.run_evaluate_command)
app.command("backup")(backup.run_backup_command)
app.command("export")(export.run_export_command)


def main() -> None:
    """Run the command line, and report bad input or an unusable path as one line with exit status 2."""
    # A shell starts a background job with SIGINT ignored, and Python would keep ignoring it.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        app(prog_name="sheafmesh")
    except INPUT_ERRORS as error:
        exit_with_error(error, EXIT_BAD_INPUT)
    except OSError as error:
        exit_with_error(error)
