"""A reload, or a kill of either child, at each step of a random request history changes no result.

Memory stays level: the owners of samples and models, the threads and the descriptors do not accumulate.
"""

import asyncio
import json
import random
import signal
import weakref
from functools import partial
from pathlib import Path
from threading import Timer

import numpy as np
import psutil
import pytest

from sheafmesh.config import Peer
from sheafmesh.mesh.revocation import Revocation
from sheafmesh.model.compiler import ModelCompiler
from sheafmesh.node.core import Node
from sheafmesh.node.learner import Learner
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.lifecycle import NodeLifecycle
from sheafmesh.runtime.daemon.manifest_agent import ManifestAgent
from sheafmesh.runtime.fleet.revocations import encode_revocations
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.types import SampleSelection
from tests.runtime import test_supervisor
from tests.runtime.support import wait_until
from tests.runtime.test_supervisor import INPUTS, SupervisedNode, has_ended
from tests.support import AUTHORITY, BEAM_COUNT, create_samples

STEP_COUNT = 14
OWNER_TYPES = (Node, NodeDriver, DiskStore, Learner, ModelCompiler, ManifestAgent)


def track_instances(owner_type):
    """Return a set of the live instances. `gc.get_objects` would omit the frozen ones."""
    instances, initialize = weakref.WeakSet(), owner_type.__init__

    def initialize_and_track(instance, *arguments, **options):
        instances.add(instance)
        initialize(instance, *arguments, **options)

    owner_type.__init__ = initialize_and_track
    return instances


def count_resources(processes):
    """Return each process's threads, descriptors and mapped model files."""
    return np.array(
        [
            (item.num_threads(), item.num_fds(), Path(f"/proc/{item.pid}/maps").read_text().count("sheafmesh-model"))
            for item in processes
        ]
    )


def verify_resources(processes, initial_counts):
    """Thread pools start their threads on demand, but a leak adds at least one item for each step."""
    wait_until(lambda: (count_resources(processes) - initial_counts).max() < STEP_COUNT // 2)


def install_hooks():
    """In a trainer, SIGUSR2 requests a reload, and a file has the numbers of its reloads and of live `OWNER_TYPES`."""
    start_serving, instance_sets = NodeLifecycle._start_serving, list(map(track_instances, OWNER_TYPES))

    async def start_with_hooks(lifecycle, driver, agent):
        loop, path = asyncio.get_running_loop(), Path(driver.config.identity_file).with_name("counts")
        reload_count = 0

        def request_reload():
            nonlocal reload_count
            reload_count += 1
            lifecycle._driver.request_successor()

        def write_counts():
            if not lifecycle._driver.stopped.done():
                path.with_suffix(".new").write_text(json.dumps([reload_count, *map(len, instance_sets)]))
                path.with_suffix(".new").replace(path)
            loop.call_later(0.02, write_counts)

        loop.add_signal_handler(signal.SIGUSR2, request_reload)
        write_counts()
        await start_serving(lifecycle, driver, agent)

    NodeLifecycle._start_serving = start_with_hooks


class History:
    """Sends random requests, and keeps the state that they must leave."""

    def __init__(self, node, seed):
        self._node, self._client, self._random = node, node.client, random.Random(seed)
        self._beams, self._revoked_keys, self._peers, self._pinned_round = {}, set(), [], None
        self._model_round = 0
        self.add_samples()

    def list_steps(self):
        steps = [self.add_samples, self.delete_sample, self.delete_all, self.relabel_sample]
        steps += [self.toggle_pin, self.set_peers, self.revoke_key]
        steps *= STEP_COUNT // len(steps)
        self._random.shuffle(steps)
        return steps

    def add_samples(self):
        sample_ids, batch = create_samples(40, self._random.randrange(2**30))
        assert self._client.add_samples(sample_ids, batch)["added_count"] == 40
        self._beams |= dict(zip(sample_ids, batch.labels["beam"].argmax(axis=1).tolist(), strict=True))

    def delete_sample(self):
        del self._beams[sample_id := self._random.choice(sorted(self._beams))]
        assert self._client.delete_samples(SampleSelection(ids=[sample_id])) == 1

    def delete_all(self):
        assert self._client.delete_samples(SampleSelection()) == len(self._beams)
        self._beams.clear()
        self.add_samples()
        for _ in range(3):  # A later pin must not take the model of the empty store.
            self._node.wait_for_programs()

    def relabel_sample(self):
        sample_id = self._random.choice(sorted(self._beams))
        self._beams[sample_id] = beam = (self._beams[sample_id] + 1) % BEAM_COUNT
        assert self._client.relabel_samples([sample_id], {"beam": np.eye(BEAM_COUNT)[[beam]]}) == 1

    def toggle_pin(self):
        """On a loaded machine, the previous model may end before a new driver has one to pin."""
        is_pinned = self._pinned_round is not None
        self._pinned_round = self._client.remove_pin() if is_pinned else wait_until(self._client.pin_model)

    def set_peers(self):
        self._peers = [] if self._peers else [Peer(id="absent", address=self._node.config.http_address)]
        self._client.set_peers(self._peers)

    def revoke_key(self):
        self._revoked_keys.add(key := self._random.randbytes(32))
        body = encode_revocations([Revocation(key, AUTHORITY.sign_revocation(key))])
        assert self._client.request_json("POST", "/v1/revocations", body)["added_count"] == 1

    def verify_state(self):
        samples, request = self._client.list_samples(), partial(self._client.request_json, "GET")
        assert {item["id"]: np.argmax(item["labels"]["beam"]) for item in samples} == self._beams
        assert {
            bytes.fromhex(item["public_key"]) for item in request("/v1/revocations")["revocations"]
        } == self._revoked_keys
        assert [item["id"] for item in request("/v1/peers")["peers"]] == [peer.id for peer in self._peers]
        status = self._client.get_status()
        assert (status["sample_count"], status["pinned_round"]) == (len(self._beams), self._pinned_round)
        model_round = wait_until(lambda: self._client.predict("beam", INPUTS))[0]
        assert model_round >= max(self._model_round, status["round"] or 0)
        self._model_round = model_round


@pytest.fixture
def node(tmp_path, monkeypatch):
    monkeypatch.setattr(test_supervisor, "SCRIPT", f"import {__name__} as m; m.install_hooks(){test_supervisor.SCRIPT}")
    with SupervisedNode(tmp_path) as node:
        yield node


@pytest.mark.parametrize("seed", [1, 2])
def test_reload_during_each_request_changes_no_result_and_frees_the_previous_node(node, tmp_path, seed):
    def read_counts():
        return json.loads((tmp_path / "counts").read_text())

    history, trainer, delays = History(node, seed), node.find_child("trainer"), random.Random(seed)
    history.verify_state()
    initial_counts = count_resources(processes := [trainer, node.find_child("server")])
    for reload_count, step in enumerate(history.list_steps(), start=1):
        Timer(delays.choice([0, 0.002, 0.005, 0.02]), trainer.send_signal, [signal.SIGUSR2]).start()
        step()
        wait_until(lambda reload_count=reload_count: read_counts()[0] == reload_count)
        history.verify_state()
    wait_until(lambda: read_counts() == [STEP_COUNT, *[1] * len(OWNER_TYPES)])
    verify_resources(processes, initial_counts)
    assert node.find_child("trainer") == trainer


@pytest.mark.parametrize("role", ["trainer", "server"])
def test_kill_before_each_request_changes_no_result(node, role):
    history = History(node, seed=3)
    history.verify_state()
    survivors = [psutil.Process(node.process.pid), node.find_child("server" if role == "trainer" else "trainer")]
    initial_counts = count_resources(survivors)
    for step in history.list_steps():
        (child := node.find_child(role)).kill()
        wait_until(partial(has_ended, child))
        step()
        history.verify_state()
    verify_resources(survivors, initial_counts)
