"""`sheafmesh dashboard`."""

import secrets
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.parameters import UrlOption
from sheafmesh.cli.status import create_node_client
from sheafmesh.config import InputError, is_loopback_host, parse_address


def run_dashboard_command(
    directory: Annotated[
        Path, typer.Argument(metavar="FLEET", help="The fleet directory, or the output of a running `cluster`.")
    ],
    node: Annotated[
        str, typer.Option("--via", metavar="CONFIG", help="The node.toml of any running node, or its URL.")
    ],
    url: UrlOption = None,
    address: Annotated[
        str, typer.Option("--listen", metavar="HOST:PORT", help="Beyond loopback, the printed link has a token.")
    ] = "127.0.0.1:7480",
    token_file: Annotated[Path | None, typer.Option(help="The token for a URL in --via that requires one.")] = None,
    ca_file: Annotated[Path | None, typer.Option(help="The authority of an https URL, such as ca.crt.")] = None,
) -> None:
    """Serve a live page of the fleet: its health, what the mesh gains, a map, the worst sites and their histories."""
    from sheafmesh.runtime.client import connect_node
    from sheafmesh.runtime.control_client import ControlClient
    from sheafmesh.runtime.dashboard.server import Dashboard
    from sheafmesh.runtime.dashboard.sites import read_sites
    from sheafmesh.runtime.server.listener import bind_socket

    def create_client() -> ControlClient:
        return ControlClient(connect_node(node, url) if url else create_node_client(node, token_file, ca_file))

    if url and not Path(node).is_file():
        raise InputError(f"--url needs a node.toml in --via, got {node!r}")
    create_client()  # Bad input ends the command. A node that does not answer is shown on the page.
    site_count = len(read_sites(directory).sites)
    host, _ = parse_address(address, "--listen")
    token = None if is_loopback_host(host) else secrets.token_urlsafe()
    with bind_socket(address, "--listen") as listening_socket:
        listening_socket.listen()
        link = f"http://{address}/" + (f"#token={token}" if token else "")
        print(f"{site_count:,} sites at {link}; Ctrl-C stops it", flush=True)
        Dashboard(directory, create_client, token).serve_forever(listening_socket)
