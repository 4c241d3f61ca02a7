"""A pin or its removal gets a commit of its own while a job is late."""

from functools import partial
from unittest.mock import patch

import msgspec
import pytest

from sheafmesh.node.core import Node
from sheafmesh.node.saved_model import PinnedModel, save_model
from tests.node import lone_node
from tests.node.lone_node import STEPS_PER_ROUND, LoneNode


class BusyNode(LoneNode):
    """`start_job` leaves a job running until `finish_job`. The external record lets the stored model serve."""

    _external_record = None

    def restart_node(self, config):
        with patch.object(lone_node, "Node", partial(Node, external_record=self._external_record)):
            super().restart_node(config)

    def advance_step(self):
        self._step_count += 1
        self.node.handle_timer(self.now)

    def write_commit(self):
        if commit := self.node.take_commit(self.now):
            self._external_record = self.node.create_external_record(self.now)
            self.store.write_commit(commit)
            self.node.finish_commit(self.now)

    def wait_rounds(self, round_count):
        for _ in range(round_count * STEPS_PER_ROUND):
            self.advance_step()
            self.write_commit()

    def train_model(self):
        self.start_job()
        self.finish_job()
        self.write_commit()
        return self.node.served

    def start_job(self):
        while not (job := self.node.take_job(self.now)):
            self.advance_step()
            self.write_commit()
        self._result = job()

    def finish_job(self):
        self.node.finish_job(self._result, self.now)

    def request_pin(self, served):
        record = msgspec.msgpack.encode(save_model(self.config, served))
        self.node.set_pinned_model(PinnedModel.restore(self.config, record))

    def is_serving(self, served):
        return self.measure_accuracy(self.node.served.model) == self.measure_accuracy(served.model)


@pytest.fixture(params=["first_job", "later_job"])
def busy_node(request):
    """Return the node, whose job is late, its first model and its latest one."""
    lone = BusyNode()
    first, *_, latest = [lone.train_model() for _ in range(8)]
    if request.param == "first_job":
        lone.restart_node(lone.config)
    lone.start_job()
    lone.wait_rounds(3)
    assert lone.is_serving(latest)
    return lone, first, latest


def test_pin_and_unpin_are_committed_during_a_late_job(busy_node):
    lone, first, latest = busy_node
    for expected, pinned_round in [(first, first.round), (latest, None)] * 2:
        previous_round = lone.node.served.round
        if pinned_round is None:
            lone.node.set_pinned_model(None)
        else:
            lone.request_pin(first)
        lone.wait_rounds(2)

        assert not lone.node.has_pending_request
        assert lone.node.served.pinned_round == pinned_round
        assert lone.is_serving(expected)
        assert lone.store.load_checkpoint().round == lone.node.served.round > previous_round
        restarted = LoneNode(lone.config, lone.store.load_checkpoint())
        assert restarted.run_rounds(2)[-1].pinned_round == pinned_round

    lone.finish_job()
    assert lone.run_rounds(3)[-1].pinned_round is None
    assert lone.node.get_status(lone.now).round_lead == 0


@pytest.mark.parametrize("is_durable", [True, False])
def test_job_that_ends_during_the_commit_of_a_pin_is_committed_after_it(busy_node, is_durable):
    lone, first, _ = busy_node
    lone.request_pin(first)
    assert lone.node.get_timer() <= lone.now
    commit = lone.node.take_commit(lone.now)
    assert commit and not lone.node.is_commit_trained
    lone.finish_job()
    if is_durable:
        lone.store.write_commit(commit)
        lone.node.finish_commit(lone.now)
    else:
        lone.node.fail_commit("the disk is full", lone.now)
    assert not lone.node.has_pending_request

    served_models = lone.run_rounds(3)

    assert {item.pinned_round for item in served_models} == {first.round if is_durable else None}
    assert served_models[0].round >= commit.round + is_durable
    restarted = LoneNode(lone.config, lone.store.load_checkpoint())
    assert restarted.run_rounds(2)[-1].pinned_round == served_models[-1].pinned_round


def test_pinned_node_is_unpinned_during_its_first_job():
    lone = BusyNode()
    lone.request_pin(lone.train_model())
    assert lone.train_model().pinned_round is not None
    lone.restart_node(lone.config)
    lone.start_job()
    lone.node.set_pinned_model(None)

    lone.wait_rounds(3)

    assert not lone.node.has_pending_request
    assert lone.node.served.pinned_round is None
