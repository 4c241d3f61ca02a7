"""The shards of a run agree on its epoch: each reports to the first host, which answers once all have."""

import ipaddress
import socket
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress

import msgspec
from msgspec import Struct

from sheafmesh.config import InputError
from sheafmesh.testbed.cluster.options import Address

TIMEOUT_SECONDS = 600.0
MESSAGE_TIMEOUT_SECONDS = 5.0
RETRY_INTERVAL_SECONDS = 0.2
MAX_MESSAGE_BYTES = 4096


class _Hello(Struct):
    run_digest: str
    host_index: int
    lead_seconds: float


class _Reply(Struct):
    error: str = ""
    unix_seconds: float = 0.0
    epoch_unix_seconds: float = 0.0


def resolve_hosts(hosts: Sequence[Address]) -> list[Address]:
    """Return the hosts' IPv4 addresses."""
    addresses = []
    for name, port in hosts:
        try:
            addresses.append((socket.gethostbyname(name), port))
        except (OSError, UnicodeError) as error:
            raise InputError(f"--hosts contains {name!r}, which has no IPv4 address: {error}") from error
    return addresses


def get_listen_address(addresses: Sequence[Address], host_index: int) -> Address:
    """Return where a shard listens for the others: on all interfaces, unless every host is a loopback address."""
    host, port = addresses[host_index]
    return host if all(ipaddress.ip_address(other).is_loopback for other, _ in addresses) else "", port


def agree_on_epoch(
    hosts: Sequence[Address], host_index: int, run_digest: str, lead_seconds: float, max_skew_seconds: float
) -> float:
    """Return an epoch that leaves every shard its `lead_seconds` to boot. All must have the same `run_digest`."""
    if len(hosts) <= 1:
        return time.time() + lead_seconds
    hello = _Hello(run_digest, host_index, lead_seconds)
    addresses = resolve_hosts(hosts)
    try:
        reply = _request_epoch(addresses[0], hello) if host_index else _announce_epoch(addresses, hello)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"--hosts: no start time from {hosts[0][0]}:{hosts[0][1]}: {error}") from error
    if reply.error:
        raise InputError(f"--hosts: {reply.error}")
    if abs(skew_seconds := time.time() - reply.unix_seconds) > max_skew_seconds:
        raise InputError(
            f"--hosts: this machine's clock is {skew_seconds:+.3f} s from that of {hosts[0][0]}; "
            f"the limit is {max_skew_seconds:.3f} s"
        )
    return reply.epoch_unix_seconds


def _request_epoch(address: Address, hello: _Hello) -> _Reply:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            connection = socket.create_connection(address, MESSAGE_TIMEOUT_SECONDS)
            break
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(RETRY_INTERVAL_SECONDS)
    with connection:
        connection.settimeout(TIMEOUT_SECONDS)
        _send_message(connection, hello)
        return msgspec.json.decode(_read_message(connection), type=_Reply)


def _announce_epoch(addresses: Sequence[Address], own_hello: _Hello) -> _Reply:
    with ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(get_listen_address(addresses, 0), backlog=len(addresses)))
        listener.settimeout(TIMEOUT_SECONDS)
        connections: dict[int, socket.socket] = {}
        lead_seconds, error = own_hello.lead_seconds, ""
        while not error and (missing := sorted(set(range(1, len(addresses))) - set(connections))):
            try:
                connection = listener.accept()[0]
            except TimeoutError:
                error = f"the shards with --host-index {missing} did not start within {TIMEOUT_SECONDS:g} s"
                break
            try:
                connection.settimeout(MESSAGE_TIMEOUT_SECONDS)
                hello = msgspec.json.decode(_read_message(connection), type=_Hello)
            except (OSError, msgspec.DecodeError):
                connection.close()
                continue
            connections[hello.host_index] = sockets.enter_context(connection)
            lead_seconds = max(lead_seconds, hello.lead_seconds)
            if hello.run_digest != own_hello.run_digest:
                error = f"shards 0 and {hello.host_index} differ in scenario, --seed, --set, --speed or --hosts"
        epoch_unix_seconds = time.time() + lead_seconds
        for connection in connections.values():
            with suppress(OSError):
                _send_message(connection, _Reply(error, time.time(), epoch_unix_seconds))
        return _Reply(error, time.time(), epoch_unix_seconds)


def _send_message(connection: socket.socket, message: Struct) -> None:
    connection.sendall(msgspec.json.encode(message) + b"\n")


def _read_message(connection: socket.socket) -> bytes:
    with connection.makefile("rb") as file:
        return file.readline(MAX_MESSAGE_BYTES)
