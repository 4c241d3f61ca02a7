"""Fetches the status of every node of a fleet directory, or of a running `cluster`, concurrently."""

import asyncio
import math
import resource
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from http import HTTPStatus
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import uvloop

from sheafmesh.config import InputError, Peer, TlsFiles, convert_table, load_fleet_definition, parse_address, read_toml
from sheafmesh.runtime.fleet.enrolled_cells import read_enrolled_cells
from sheafmesh.runtime.fleet.enrollment import (
    FLEET_FILENAME,
    ISSUED_TLS_FILES,
    NODE_FILENAME,
    ROOT_CERTIFICATE_FILENAME,
    read_registry,
)
from sheafmesh.runtime.keys import load_token
from sheafmesh.runtime.tls import create_client_context, create_pinned_context

CLUSTER_FILENAME = "nodes.json"
MAX_CONCURRENT_REQUESTS = 2048
_WILDCARD_HOSTS = ("0.0.0.0", "::")


class Endpoint(msgspec.Struct, frozen=True):
    """Where a node's API is. An item of a cluster's `nodes.json` converts to it."""

    id: str
    url: str | None  # None if the node has no fixed address.
    token_file: str | None = None
    ca_file: str | None = None
    certificate_file: str | None = None  # If set, no other certificate is trusted.
    round_seconds: float = math.inf
    peer_ids: tuple[str, ...] = ()


@dataclass(frozen=True)
class PollResult:
    """The body of the node's `GET /v1/status`, or else the reason why there is none.

    `is_ready` is the answer of `GET /v2/health/ready`. `reply_time_rounds` is when the status arrived.
    """

    id: str
    status: dict[str, Any] | None
    error: str = ""
    is_ready: bool = False
    reply_time_rounds: float = 0.0


class _NodeFile(msgspec.Struct):
    """The keys of `node.toml` that locate the API. Loading each node's whole configuration would take too long."""

    id: str
    http_address: str = "127.0.0.1:8000"
    listen_address: str = "0.0.0.0:0"
    peers: tuple[Peer, ...] = ()
    candidates: tuple[Peer, ...] = ()
    token_file: str | None = None
    tls: TlsFiles | None = None


def list_endpoints(directory: Path) -> list[Endpoint]:
    """Return the nodes of `directory` that are not retired, or raise `InputError`."""
    if (path := directory / CLUSTER_FILENAME).exists():
        try:
            return msgspec.json.decode(path.read_bytes(), type=list[Endpoint])
        except (OSError, msgspec.DecodeError) as error:
            raise InputError(f"{path}: {error}") from error
    paths = sorted(directory.glob(f"nodes/*/{NODE_FILENAME}"))
    if not paths:
        raise InputError(f"{directory} has neither nodes/*/{NODE_FILENAME} from `enroll` nor {CLUSTER_FILENAME}")
    retired_ids = read_registry(directory).list_retired_ids()
    paths = [path for path in paths if path.parent.name not in retired_ids]
    nodes = [convert_table(read_toml(path), _NodeFile, path) for path in paths]
    mesh_addresses = {peer.id: peer.address for node in nodes for peer in (*node.candidates, *node.peers)}
    mesh_addresses |= {node_id: cells.address for node_id, cells in read_enrolled_cells(directory).items()}
    root_path = directory / ROOT_CERTIFICATE_FILENAME
    ca_file = str(root_path) if root_path.exists() else None
    round_seconds = load_fleet_definition(directory / FLEET_FILENAME).round_seconds
    endpoints = []
    for path, node in zip(paths, nodes, strict=True):
        host, port = parse_address(node.http_address)
        if host in _WILDCARD_HOSTS:
            host = parse_address(mesh_addresses.get(node.id, node.listen_address))[0]
        url = f"{'https' if node.tls else 'http'}://{f'[{host}]' if ':' in host else host}:{port}"
        token_file = None if node.token_file is None else str(path.parent / node.token_file)
        peer_ids = tuple(peer.id for peer in node.peers)
        certificate_path = path.with_name(ISSUED_TLS_FILES.certificate_file)
        pinned_file = str(certificate_path) if node.tls == ISSUED_TLS_FILES and certificate_path.exists() else None
        endpoints.append(
            Endpoint(
                node.id,
                None if host in _WILDCARD_HOSTS else url,
                token_file,
                ca_file,
                pinned_file,
                round_seconds,
                peer_ids,
            )
        )
    return endpoints


def poll_endpoints(endpoints: Sequence[Endpoint], timeout_seconds: float) -> list[PollResult]:
    """Return one result for each of `endpoints`, in any order. Each request has `timeout_seconds` of its own."""
    pending = iter(endpoints)

    async def poll_pending(session: aiohttp.ClientSession) -> list[PollResult]:
        return [await _poll_endpoint(session, endpoint) for endpoint in pending]

    async def poll_all() -> list[list[PollResult]]:
        # A socket closes in a later loop iteration, when its task has already opened the next one.
        task_count = min(MAX_CONCURRENT_REQUESTS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 3)
        connector, timeout = aiohttp.TCPConnector(limit=0, force_close=True), aiohttp.ClientTimeout(timeout_seconds)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
            return await asyncio.gather(*(poll_pending(session) for _ in range(task_count)))

    return [result for results in uvloop.run(poll_all()) for result in results]


async def _poll_endpoint(session: aiohttp.ClientSession, endpoint: Endpoint) -> PollResult:
    if endpoint.url is None:
        return PollResult(endpoint.id, None, "its address is unknown")
    try:
        headers = {} if endpoint.token_file is None else {"Authorization": f"Bearer {load_token(endpoint.token_file)}"}
        url, context = f"{endpoint.url}/v1/status", _get_tls_context(endpoint.ca_file, endpoint.certificate_file)
        async with session.get(url, headers=headers, ssl=context, allow_redirects=False) as response:
            response.raise_for_status()
            status = msgspec.json.decode(await response.read(), type=dict[str, Any])
        reply_time_rounds = time.monotonic() / endpoint.round_seconds
        async with session.get(f"{endpoint.url}/v2/health/ready", ssl=context, allow_redirects=False) as response:
            is_ready = response.status == HTTPStatus.OK
    except InputError as error:
        return PollResult(endpoint.id, None, str(error))
    except TimeoutError:
        return PollResult(endpoint.id, None, f"{endpoint.url} timed out")
    except aiohttp.ClientResponseError as error:
        return PollResult(endpoint.id, None, f"{endpoint.url} answered {error.status}")
    except (aiohttp.ClientError, msgspec.DecodeError) as error:
        return PollResult(endpoint.id, None, f"{endpoint.url}: {error.__cause__ or error}")
    if status.get("id") != endpoint.id:
        return PollResult(endpoint.id, None, f"{endpoint.url} is node {status.get('id')!r:.60}")
    return PollResult(endpoint.id, status, is_ready=is_ready, reply_time_rounds=reply_time_rounds)


def _get_tls_context(ca_file: str | None, certificate_file: str | None) -> ssl.SSLContext:
    """A node's own certificate is read for each request, since it may be renewed during a watch."""
    return create_pinned_context(certificate_file) if certificate_file else _get_authority_context(ca_file)


@cache
def _get_authority_context(ca_file: str | None) -> ssl.SSLContext:
    context = create_client_context(ca_file)
    context.load_default_certs()  # For the nodes that have a certificate from a public authority.
    return context
