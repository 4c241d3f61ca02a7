"""Without a token, another local user can predict and monitor, but neither read samples nor change the node."""

import os
import socket
from contextlib import nullcontext
from unittest.mock import Mock, patch

import pytest
from aiohttp import web

from sheafmesh.runtime.http import local_users
from sheafmesh.runtime.server.application import Server
from tests.runtime.support import NodeProcess, build_config


@pytest.mark.parametrize("host", ["127.0.0.1", "127.1.2.3"])
def test_client_user_is_found_while_its_socket_is_open(host):
    with socket.create_server((host, 0)) as server, socket.create_connection(server.getsockname()) as client:
        addresses = server.getsockname(), client.getsockname()
        assert local_users.find_client_user_id(*addresses) == os.geteuid()
        client.close()
        assert local_users.find_client_user_id(*addresses) is None


def test_client_user_is_found_for_a_socket_that_is_bound_to_the_loopback_interface():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        client.connect(server.getsockname())
        assert local_users.find_client_user_id(server.getsockname(), client.getsockname()) == os.geteuid()


@pytest.mark.parametrize("listener_host", ["127.0.0.1", "127.1.2.3"])
def test_listener_on_the_port_of_a_reset_client_is_not_the_client(listener_host):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_server((listener_host, 0)) as listener:
        assert local_users.find_client_user_id(server.getsockname(), listener.getsockname()) is None


@pytest.mark.parametrize(
    ("user_map", "node_user_id", "client_user_id", "is_allowed"),
    [
        ("0 0 4294967295\n", 65534, 65534, True),
        ("65534 1000 1\n", 65534, 65534, False),
        ("0 1000 1\n1 100000 65536\n", 65534, 65534, False),
        ("0 1000 1\n1 100000 65536\n", 65534, 0, True),
        ("", 65534, 65534, False),
        ("1000 1000 1\n", 1000, 1000, True),
        ("1000 1000 1\n", 1000, 65534, False),
    ],
)
def test_overflow_user_is_trusted_only_if_the_namespace_maps_every_user(
    tmp_path, monkeypatch, user_map, node_user_id, client_user_id, is_allowed
):
    for name, text in (("USER_MAP_PATH", user_map), ("OVERFLOW_USER_PATH", "65534\n")):
        (tmp_path / name).write_text(text)
        monkeypatch.setattr(local_users, name, tmp_path / name)
    monkeypatch.setattr(local_users, "read_ambiguous_user_id", local_users.read_ambiguous_user_id.__wrapped__)
    monkeypatch.setattr(local_users, "find_client_user_id", lambda *_: client_user_id)
    monkeypatch.setattr(os, "geteuid", lambda: node_user_id)

    with nullcontext() if is_allowed else pytest.raises(web.HTTPForbidden):
        local_users.check_client_user(Mock())


@pytest.mark.parametrize("user_id", [os.geteuid() + 1, None])
def test_another_user_gets_403_for_samples_and_changes(tmp_path, user_id):
    refused = [
        *(("GET", path) for path in ("/v1/samples", "/v1/samples/export", "/v1/%73amples/export")),
        *((method, "/v1/samples") for method in ("POST", "PATCH", "DELETE")),
        *(("POST", path) for path in ("/v1/feedback", "/v1/samples/compare", "/v1/models/promote")),
        *(("PUT", path) for path in ("/v1/peers", "/v1/models/pin")),
    ]
    allowed = [("GET", "/v2"), ("POST", "/v2/repository/index"), ("POST", "/v2/models/beam/versions/1/infer")]
    server, node = Server(config := build_config(tmp_path)), NodeProcess(config)
    with patch.object(local_users, "find_client_user_id", return_value=user_id), server.run_on_thread():
        assert [item for item in refused if node.send_request(*item)[0] != 403] == []
        assert [item for item in allowed if node.send_request(*item)[0] == 403] == []
    server.close()
