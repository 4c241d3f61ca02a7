"""Which user of this machine owns the other end of a loopback connection, by Linux's sock_diag(7)."""

import os
import socket
import struct
from functools import cache
from pathlib import Path

from aiohttp import web

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_ALL_STATES, _NO_COOKIE = 2**32 - 1, b"\xff" * 8
# It matches a socket that is bound to `lo`, and one that is bound to no interface.
_LOOPBACK_INTERFACE_INDEX = 1
# `nlmsghdr` and `inet_diag_req_v2`. Ports and addresses are big-endian.
_REQUEST = struct.Struct("=IHH8xBB2xI2s2s16s16sI8s")
# The `nlmsghdr`'s type, and `idiag_dport`, `idiag_uid` and `idiag_inode` of `inet_diag_msg`.
_RESPONSE = struct.Struct("=4xH10x6x2s56xII")

USER_MAP_PATH, OVERFLOW_USER_PATH = Path("/proc/self/uid_map"), Path("/proc/sys/kernel/overflowuid")
_USER_ID_COUNT = 2**32 - 1


def find_client_user_id(server_address: tuple[str, int], client_address: tuple[str, int]) -> int | None:
    """Return the owner of the client's TCP socket, or None if it is closed or the kernel does not tell."""
    family = socket.AF_INET6 if ":" in client_address[0] else socket.AF_INET
    addresses = client_address, server_address
    ports = [item[1].to_bytes(2) for item in addresses]
    hosts = [socket.inet_pton(family, item[0]) for item in addresses]
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, family, socket.IPPROTO_TCP, _ALL_STATES
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
            netlink.send(_REQUEST.pack(*header, *ports, *hosts, _LOOPBACK_INTERFACE_INDEX, _NO_COOKIE))
            response = netlink.recv(4096, socket.MSG_DONTWAIT).ljust(_RESPONSE.size)
    except OSError:
        return None
    message_type, remote_port, user_id, inode = _RESPONSE.unpack_from(response)
    # Without the connection, the kernel returns any listener on the client's port, whose remote port is 0.
    is_client_socket = message_type == _SOCK_DIAG_BY_FAMILY and remote_port == ports[1]
    # A socket that its process has closed has no inode, and may report the user 0.
    return user_id if is_client_socket and inode else None


@cache
def read_ambiguous_user_id() -> int | None:
    """Return the id that the kernel reports for every user outside this user namespace, or None if it maps them all."""
    if not USER_MAP_PATH.exists():  # The kernel has no user namespaces.
        return None
    mapped_count = sum(int(line.split()[2]) for line in USER_MAP_PATH.read_text().splitlines())
    return None if mapped_count == _USER_ID_COUNT else int(OVERFLOW_USER_PATH.read_text())


def check_client_user(request: web.Request) -> None:
    """Raise unless the client runs as root or as the node's user, who can both read and write the data directory."""
    addresses = [request.get_extra_info(name) for name in ("sockname", "peername")]
    user_id = find_client_user_id(*addresses) if all(addresses) else None
    if user_id is None:
        description = "unknown"
    elif user_id == read_ambiguous_user_id():
        description = f"unknown, since the node's user namespace reports every unmapped user as {user_id}"
    elif user_id not in (0, os.geteuid()):
        description = str(user_id)
    else:
        return
    raise web.HTTPForbidden(
        text=f"without a token_file, only root and user {os.geteuid()} may read samples or change this node; "
        f"the client's user is {description}"
    )
