"""What repeated, concurrent and interrupted enrolments do to keys, tokens and certificates."""

import errno
import json
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest

from sheafmesh.config import load_node_config
from sheafmesh.runtime.fleet.enrollment import _copy_weights
from sheafmesh.runtime.keys import load_identity, load_token, write_private_file
from sheafmesh.runtime.monitoring.polling import list_endpoints, poll_endpoints
from sheafmesh.storage.files import lock_directory
from tests.cli.test_operator_commands import load_config, read_fleet_files
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, find_free_address

ENROLL = "enroll fleet inventory.csv"
ROWS = ("a,127.0.0.2:7401,b,,0.0.0.0:7401", "b,127.0.0.3:7401,,,0.0.0.0:7401")


def write_inventory(*rows):
    header = "sensors,tasks,id,address,neighbours,candidates,http_address,beam_count"
    Path("inventory.csv").write_text("\nposition,beam,".join([header, *rows]) + "\n")


def test_reissue_replaces_the_token_and_names_the_nodes_that_shared_it(run_command):
    write_inventory(*ROWS)
    run_command(ENROLL)
    shutil.copy("fleet/nodes/a/http.token", "fleet/nodes/b/http.token")
    assert "restart the node.\n  Nodes (1): b\n" in run_command(f"{ENROLL} --reissue a")
    assert load_token("fleet/nodes/a/http.token") != load_token("fleet/nodes/b/http.token")


def test_default_http_port_follows_the_address(run_command):
    for port in (7401, 7409):
        write_inventory(f"a,127.0.0.1:{port},,,")
        run_command(ENROLL)
        assert load_config("a").http_address == f"127.0.0.1:{port}"


def test_concurrent_enrolment_is_refused(run_command):
    run_command(ENROLL)
    files, descriptor = read_fleet_files(), lock_directory(Path("fleet"))
    assert "in use by another enroll" in run_command(f"{ENROLL} --revoke bus", 2)
    os.close(descriptor)
    assert read_fleet_files() == files


@pytest.mark.parametrize("is_restored", [False, True])
def test_lost_or_restored_registry_forgets_no_revocation(run_command, is_restored):
    run_command(ENROLL)
    shutil.copy("fleet/registry.toml", "backup.toml")
    revoked_keys = {load_identity(load_config(node_id).identity_file).public_key for node_id in ("bus", "pole")}
    run_command(f"{ENROLL} --revoke bus --reissue pole")
    Path("fleet/registry.toml").unlink()
    Path("fleet/revocations.json").unlink()
    if is_restored:
        shutil.copy("backup.toml", "fleet/registry.toml")

    assert "new keys: 0" in run_command(ENROLL)

    assert set(load_config("roof").fleet.revoked_keys) == revoked_keys
    assert len(json.loads(Path("fleet/revocations.json").read_text())["revocations"]) == 2
    assert [peer.id for peer in load_config("roof").peers] == ["pole"]


def test_lost_registry_and_key_do_not_readmit_a_revoked_node(run_command):
    run_command(ENROLL)
    run_command(f"{ENROLL} --revoke bus")
    Path("fleet/registry.toml").unlink()
    Path("fleet/nodes/bus/identity.key").unlink()
    assert "registry.toml is missing" in run_command(ENROLL, 2)


def test_node_that_joins_a_tls_fleet_gets_a_certificate(run_command):
    write_inventory(ROWS[1])
    run_command(f"{ENROLL} --tls")
    write_inventory(*ROWS)
    run_command(ENROLL)
    assert load_config("a").tls and Path(load_config("a").tls.certificate_file).exists()


@pytest.mark.parametrize("is_revoked", [False, True])
def test_node_that_was_retired_when_tls_began_gets_a_certificate_on_its_return(run_command, is_revoked):
    write_inventory(*ROWS)
    run_command(ENROLL)
    write_inventory(ROWS[1])
    run_command(f"{ENROLL} --tls" + " --revoke a" * is_revoked)
    write_inventory(*ROWS)
    run_command(ENROLL + " --reissue a" * is_revoked)
    assert load_config("a").tls and Path(load_config("a").tls.certificate_file).exists()


def test_cleared_cell_restores_the_default_and_keeps_the_operators_value(run_command):
    write_inventory(f"{ROWS[0]},64", ROWS[1])
    run_command(ENROLL)
    default_count, path = load_config("b").beam_count, Path("fleet/nodes/b/node.toml")
    path.write_text(f"beam_count = 16\n{path.read_text()}")
    write_inventory("a,127.0.0.2:7401,b", ROWS[1])
    assert "beam_count changes" in run_command(ENROLL)
    assert (load_config("a").beam_count, load_config("b").beam_count) == (default_count, 16)
    assert load_config("a").http_address == "127.0.0.1:7401"


def test_failed_write_leaves_no_secret(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
    with pytest.raises(OSError, match="No space"):
        write_private_file(tmp_path / "secret", b"content")
    assert not list(tmp_path.iterdir())


def test_fleet_status_polls_a_node_only_at_its_own_address(run_command):
    write_inventory("unit,192.0.2.1:7401,,,0.0.0.0:7402", "bus,0.0.0.0:7401,,unit,0.0.0.0:7402")
    run_command(ENROLL)
    urls = {endpoint.id: endpoint.url for endpoint in list_endpoints(Path("fleet"))}
    assert urls == {"unit": "http://192.0.2.1:7402", "bus": None}


def test_fleet_status_refuses_the_certificate_of_a_revoked_node(run_command):
    address = find_free_address()
    write_inventory(f"a,{address}")
    run_command(f"{ENROLL} --tls")
    shutil.copytree("fleet/nodes/a", "stolen")
    with NodeProcess(load_node_config("stolen/node.toml")):
        assert poll_endpoints(list_endpoints(Path("fleet")), TIMEOUT_SECONDS)[0].status
        run_command(f"{ENROLL} --reissue a")
        assert "CERTIFICATE_VERIFY_FAILED" in poll_endpoints(list_endpoints(Path("fleet")), TIMEOUT_SECONDS)[0].error


def test_dry_run_names_changed_links_and_addresses(run_command):
    write_inventory(*ROWS)
    run_command(ENROLL)
    write_inventory(ROWS[0], ROWS[1].replace("127.0.0.3", "127.0.0.4"))
    output = run_command(f"{ENROLL} --dry-run")
    assert "peers changes.\n  Nodes (1): a\n" in output
    assert "listen_address changes.\n  Nodes (1): b\n" in output


def test_name_of_deleted_weights_is_not_given_to_others(tmp_path):
    (source_path := tmp_path / "weights").write_bytes(b"first")
    first_name = _copy_weights(source_path, tmp_path, "camera")
    (tmp_path / "fleet.toml").touch()
    source_path.write_bytes(b"second")
    second_name = _copy_weights(source_path, tmp_path, "camera")
    (tmp_path / first_name).unlink()
    assert _copy_weights(source_path, tmp_path, "camera") == second_name != first_name


def test_restored_registry_revokes_the_key_that_was_issued_last(run_command):
    run_command(ENROLL)
    shutil.copy("fleet/registry.toml", "backup.toml")
    run_command(f"{ENROLL} --reissue bus")
    key = load_identity(Path("fleet/nodes/bus/identity.key").rename("moved.key")).public_key
    shutil.copy("backup.toml", "fleet/registry.toml")
    run_command(f"{ENROLL} --revoke bus")
    assert key in load_config("roof").fleet.revoked_keys


def test_one_missing_token_does_not_abort_the_fleet_status(run_command):
    write_inventory(f"a,{find_free_address()},,,0.0.0.0:7401")
    run_command(ENROLL)
    Path("fleet/nodes/a/http.token").unlink()
    assert "http.token: No such file" in run_command("status --fleet fleet")
