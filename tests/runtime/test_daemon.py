import os
import re
import resource
import socket
import threading
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

from sheafmesh.config import InputError, Peer, parse_address
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.daemon.priority import BACKGROUND_NICENESS
from sheafmesh.runtime.daemon.process import run_node
from sheafmesh.runtime.keys import load_token, write_private_file
from sheafmesh.runtime.server.listener import MAX_CONNECTIONS
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, build_config, wait_until
from tests.support import AUTHORITY, create_samples


def test_node_answers_only_for_tasks_that_have_labels(tmp_path):
    sample_ids, batch = create_samples(20)
    with NodeProcess(build_config(tmp_path)) as node:
        assert [node.send_request("GET", f"/v2/health/{name}")[0] for name in ("live", "ready")] == [200, 503]
        node.client.add_samples(sample_ids, SampleBatch(batch.inputs, {"beam": batch.labels["beam"]}))
        node.wait_until_ready()
        assert node.client.predict("beam", batch.inputs)[1].shape == (20, 4)
        with pytest.raises(NodeRequestError, match="503: model blockage is not ready"):
            node.client.predict("blockage", batch.inputs)


def test_sigkill_during_ingest_loses_no_acknowledged_sample_or_reported_round(tmp_path):
    acknowledged_ids, reported_rounds = [], []

    def ingest_until_killed(first_seed):
        try:
            for seed in range(first_seed, first_seed + 1000):
                sample_ids, batch = create_samples(3, seed)
                node.client.add_samples(sample_ids, batch)
                acknowledged_ids.extend(sample_ids)
                reported_rounds.append(node.client.get_status()["round"])
        except NodeRequestError:
            return

    with NodeProcess(build_config(tmp_path)) as node:
        for restart_index in range(3):
            thread = threading.Thread(target=ingest_until_killed, args=(1000 * restart_index,))
            thread.start()
            node.wait_until_ready()
            expected_count = len(acknowledged_ids) + 15
            wait_until(
                lambda thread=thread, count=expected_count: len(acknowledged_ids) > count or not thread.is_alive()
            )
            reported_round = node.client.get_status()["round"]
            node.kill_process()
            thread.join()
            with open_reader(node.config.data_directory) as reader:
                assert set(acknowledged_ids) <= set(reader.load_sample_ids())
                assert reader.load_manifest().round >= max(reported_round, *(r or 0 for r in reported_rounds))
            node.start_process()
        assert node.client.get_status()["sample_count"] >= len(acknowledged_ids) > 0


def test_peers_change_at_run_time_and_survive_a_restart(tmp_path):
    first_config = build_config(tmp_path / "a")
    second_config = build_config(
        tmp_path / "b", id="node-b", peers=(Peer(id="node-a", address=first_config.listen_address),)
    )
    peer = Peer(id="node-b", address=second_config.listen_address.replace("127.0.0.1", "localhost"))
    with NodeProcess(first_config) as node, NodeProcess(second_config):
        node.client.set_peers([peer])
        wait_until(lambda: node.client.get_status()["links"][0]["is_up"])
        node.process.terminate()
        node.process.join()
        assert node.process.exitcode == 0
        assert Path(first_config.data_directory, "node.sqlite-wal").stat().st_size == 0
        node.start_process()
        wait_until(lambda: node.client.get_status()["links"][0]["is_up"])
        node.client.set_peers([])
        assert node.client.get_status()["links"] == []


def test_bad_datagrams_are_counted(tmp_path):
    datagrams = [b"", b"junk", bytes(1200), bytes(9000)]
    with NodeProcess(build_config(tmp_path)) as node, socket.socket(type=socket.SOCK_DGRAM) as sender:
        for data in datagrams:
            sender.sendto(data, parse_address(node.config.listen_address))
        wait_until(lambda: sum(node.client.get_status()["refusals"].values()) == len(datagrams))


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux changes the limits of a running process")
def test_node_serves_through_failed_writes_and_recovers(tmp_path):
    sample_ids, batch = create_samples(20, seed=1)
    with NodeProcess(build_config(tmp_path)) as node:
        node.client.add_samples(*create_samples(20))
        node.wait_until_ready()
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
        wait_until(lambda: node.client.get_status()["counters"].get("failed_commits"))
        with pytest.raises(NodeRequestError, match="503"):
            node.client.add_samples(sample_ids, batch)
        served_round = node.client.predict("beam", batch.inputs)[0]
        with open_reader(node.config.data_directory) as reader:
            assert reader.load_manifest().round == served_round
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        assert node.client.add_samples(sample_ids, batch)["added_count"] == 20
        wait_until(lambda: node.client.get_status()["round"] > served_round)


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux changes the limits of a running process")
def test_stalled_connections_past_the_descriptor_limit_stop_neither_requests_nor_training(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (100, 100))
        with ExitStack() as connections:
            address = parse_address(node.config.http_address)
            for _ in range(150):
                connections.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
            assert node.send_request("GET", "/v2/health/live")[0] == 200
            with open_reader(node.config.data_directory) as reader:
                commit_count = reader.load_manifest().commit_count
                wait_until(lambda: reader.load_manifest().commit_count > commit_count)
        wait_until(node.client.get_status)


@pytest.mark.skipif(not psutil.LINUX, reason="the table's size and the niceness of a thread are Linux's")
def test_http_thread_waits_neither_for_the_descriptor_table_nor_for_the_other_threads(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        node.client.add_samples(*create_samples(20))
        node.wait_until_ready()
        table_size = re.search(r"FDSize:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]
        assert int(table_size) >= min(MAX_CONNECTIONS, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
        threads = psutil.Process(node.process.pid).threads()
        niceness_counts = Counter(os.getpriority(os.PRIO_PROCESS, thread.id) for thread in threads)
        assert niceness_counts[min(os.nice(0) + BACKGROUND_NICENESS, 19)] >= 3
        assert niceness_counts[os.nice(0)] >= 1


def test_token_guards_all_but_the_health_routes(tmp_path):
    write_private_file(tmp_path / "token", b"0123456789abcdef\n")
    with NodeProcess(build_config(tmp_path, token_file=str(tmp_path / "token"))) as node:
        for headers in ({}, {"Authorization": "Bearer 0123456789abcdeX"}, {"Authorization": "Bearer \xff"}):
            for method, path in (("GET", "/v1/status"), ("GET", "/metrics"), ("POST", "/v2/models/beam/infer")):
                assert node.send_request(method, path, headers=headers)[0] == 401
        assert node.send_request("GET", "/v2/health/live")[0] == 200
        assert node.client.get_status()["id"] == "node-a"
    (tmp_path / "token").chmod(0o644)
    with pytest.raises(InputError, match="mode 644"):
        load_token(tmp_path / "token")


def test_second_daemon_is_refused(tmp_path):
    with NodeProcess(build_config(tmp_path / "a")) as node:
        address = node.config.http_address
        for config, expected_message in (
            (build_config(tmp_path / "a"), "data_directory .* is in use by another process"),
            (build_config(tmp_path / "b", listen_address=address), f"listen_address = '{address}'"),
            (build_config(tmp_path / "b", http_address=address), f"http_address = '{address}'"),
        ):
            with pytest.raises(InputError, match=expected_message):
                run_node(config, AUTHORITY.issue_identity(config.id))
        assert node.process.is_alive()


def test_samples_survive_another_beam_count_and_the_old_head_does_not_answer(tmp_path):
    sample_ids, batch = create_samples(200)
    with NodeProcess(build_config(tmp_path)) as node:
        node.train_model()
    with NodeProcess(build_config(tmp_path, beam_count=8)) as node:
        node.wait_until_ready()
        with pytest.raises(NodeRequestError, match="503"):
            node.client.predict("beam", batch.inputs)
        node.client.ingest(
            {"position": batch.inputs["position"], "beam": batch.labels["beam"].argmax(axis=1)},
            source="eight-beams",
            equal_rows="store",
        )
        assert wait_until(lambda: node.client.predict("beam", batch.inputs))[1].shape == (200, 8)
        assert [sample["id"] for sample in node.client.list_samples()][:200] == sample_ids
