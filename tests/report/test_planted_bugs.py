"""Each checker fails when the matching bug is planted in the production node, and only then."""

import dataclasses

import msgspec
import numpy as np
import pytest

from sheafmesh.mesh.budget import BudgetWindow, Priority
from sheafmesh.mesh.transport import Transport
from sheafmesh.mesh.wire import FrameType
from sheafmesh.node.checkpoint import get_initial_weights
from sheafmesh.node.core import Node
from sheafmesh.node.exchange import Exchange
from sheafmesh.node.ledger import UpdateLedger
from sheafmesh.node.saved_model import PinnedModel, save_model
from sheafmesh.storage.store import Store
from sheafmesh.sync.log import activation
from sheafmesh.sync.log.holder import Holder
from sheafmesh.testbed.checkers.agreement import list_excesses
from sheafmesh.testbed.checkers.reconvergence import evaluate_heals
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator.runner import run_simulation
from tests.model.support import remove_kernel_heads
from tests.report.support import count_run_violations, create_event

GROUP = {"node_count": 2, "sensor_sets": ["lidar+position"], "sample_count_range": [30, 30]}
SCENARIO = {
    "round_count": 10,
    "parameter_count": 8000,
    "max_stale_rounds": 2,
    "bridges": [["north", "south", 1]],
    "group": [GROUP | {"name": "a", "areas": ["north"]}, GROUP | {"name": "b", "areas": ["south"]}],
}
POWER_CUT = create_event("power_cut", 5, 6)
PARTITION = create_event("partition", 3, 8)


@pytest.fixture
def count_violations(tmp_path):
    def simulate(*events, **keys):
        run_simulation(Deployment(parse_scenario(SCENARIO | {"event": events} | keys)), "planted", tmp_path)
        return count_run_violations(Run([tmp_path]))

    return simulate


@pytest.fixture
def wrap_method(monkeypatch):
    """Replace a method by `wrapper(original, self, *arguments)`."""

    def wrap_method(owner, name, wrapper):
        original = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments, **keys: wrapper(original, *arguments, **keys))

    return wrap_method


def send_to_all_peers(node, payload):
    for peer_id in node._exchange.get_live_peers():
        for offset in range(0, len(payload), 1000):
            node._exchange.send_payload(peer_id, payload[offset : offset + 1000], Priority.CONTROL, np.inf)


def test_the_unmodified_node_has_no_violation(count_violations):
    assert count_violations(POWER_CUT, PARTITION, create_event("replay", 1, 9, fraction=0.5)) == {}


def test_budget_fails_if_the_gate_charges_nothing(count_violations, wrap_method, monkeypatch):
    def send_much(finish_commit, node, now):
        finish_commit(node, now)
        send_to_all_peers(node, bytes(40_000))

    wrap_method(Node, "finish_commit", send_much)
    assert "budget" not in count_violations(round_count=4)
    monkeypatch.setattr(BudgetWindow, "charge_bytes", lambda window, *charge: None)
    assert count_violations(round_count=4).keys() == {"budget"}


def test_budget_fails_if_files_exceed_their_own(count_violations, wrap_method, monkeypatch):
    def send_files(finish_commit, node, now):
        finish_commit(node, now)
        for peer_id in node._exchange.get_live_peers() * 60:
            node._transport.send_file_frame(peer_id, (FrameType.BLOB, bytes([255]) * 1100), np.inf, now)

    wrap_method(Node, "finish_commit", send_files)
    assert "budget" not in count_violations(round_count=4, file_budget_bytes=45_000)
    monkeypatch.setattr(BudgetWindow, "charge_bytes", lambda window, *charge: None)
    assert count_violations(round_count=4, file_budget_bytes=45_000).keys() == {"budget"}


def test_duplicate_fails_if_a_projection_is_kept_and_there_is_no_high_water_mark(count_violations, wrap_method):
    def admit_without_marks(admit, ledger, peer_id, stream, *rounds):
        ledger._marks.pop("sheaf", None)
        admit(ledger, peer_id, stream, *rounds)

    def keep_projections(take_projections, exchange):
        waiting = dict(exchange._projections)
        projections = take_projections(exchange)
        exchange._projections = waiting
        return projections

    wrap_method(Exchange, "take_projections", keep_projections)
    assert count_violations(PARTITION) == {}
    wrap_method(UpdateLedger, "admit_update", admit_without_marks)
    assert count_violations(PARTITION).keys() == {"duplicate"}


def test_order_fails_if_projections_are_reordered_and_there_is_no_high_water_mark(count_violations, wrap_method):
    withheld = {}

    def send_out_of_order(send_projections, exchange, round_number, projections):
        if round_number == 4:
            withheld[exchange] = projections
        else:
            send_projections(exchange, *((4, withheld[exchange]) if round_number == 6 else (round_number, projections)))

    def admit_without_marks(admit, ledger, peer_id, stream, *rounds):
        ledger._marks.pop("sheaf", None)
        admit(ledger, peer_id, stream, *rounds)

    wrap_method(Exchange, "send_projections", send_out_of_order)
    assert count_violations(max_stale_rounds=4) == {}
    wrap_method(UpdateLedger, "admit_update", admit_without_marks)
    assert count_violations(max_stale_rounds=4).keys() == {"order"}


def test_stale_fails_if_the_age_of_an_update_is_not_checked(count_violations, wrap_method):
    def send_late(send_projections, exchange, round_number, projections):
        send_projections(exchange, max(round_number - 4, 0), projections)

    wrap_method(Exchange, "send_projections", send_late)
    assert count_violations() == {}
    wrap_method(UpdateLedger, "__init__", lambda initialize, ledger, _, *others: initialize(ledger, 1000, *others))
    assert count_violations().keys() == {"stale"}


def test_stale_fails_if_an_old_update_is_relabelled_as_a_new_one(count_violations, wrap_method):
    def relabel_projections(take_projections, exchange):
        current_round = int(exchange._clock.get_time(exchange.now))
        waiting = {peer_id: (current_round, payload) for peer_id, (_, payload) in exchange._projections.items()}
        exchange._projections = dict(waiting)
        projections = take_projections(exchange)
        exchange._projections = waiting
        return projections

    wrap_method(Exchange, "take_projections", relabel_projections)
    assert count_violations(create_event("partition", 4, 9)).keys() == {"stale"}


def test_rollback_fails_if_a_round_is_reported_but_not_written(count_violations, wrap_method):
    wrap_method(Store, "write_commit", lambda write, store, commit: commit.round > 2 or write(store, commit))
    assert count_violations(POWER_CUT).keys() == {"rollback"}


def test_rollback_fails_if_an_older_round_is_served(count_violations, wrap_method):
    def serve_old_round(finish_commit, node, now):
        finish_commit(node, now)
        if node.served.round == 5:
            node.served = dataclasses.replace(node.served, round=3)

    wrap_method(Node, "finish_commit", serve_old_round)
    assert count_violations() == {"rollback": 4}


def quantize_rows(matrix, level_count):
    return np.rint(matrix / np.abs(matrix).max(axis=1, keepdims=True) * level_count).astype(np.int8).tobytes()


@pytest.mark.parametrize(
    "get_payload",
    [
        lambda samples, head: samples.inputs["lidar"][7].tobytes(),
        lambda samples, head: samples.inputs["position"][7].tobytes(),
        lambda samples, head: head.astype(np.float16).tobytes(),
        lambda samples, head: quantize_rows(head, 127),
    ],
    ids=["float32 lidar", "float32 position", "float16 head", "int8 head"],
)
def test_privacy_fails_if_a_sample_or_a_head_is_sent(count_violations, wrap_method, get_payload):
    batches = {}

    def keep_batch(add_samples, node, batch, *arguments):
        batches[node] = batch
        add_samples(node, batch, *arguments)

    def send_secret(finish_commit, node, now):
        finish_commit(node, now)
        send_to_all_peers(node, get_payload(batches[node], node.served.model.private["beam"]))

    wrap_method(Node, "add_samples", keep_batch)
    wrap_method(Node, "finish_commit", send_secret)
    assert count_violations(round_count=5).keys() == {"privacy"}


def test_lost_sample_fails_if_a_sample_is_acknowledged_but_not_stored(count_violations, wrap_method):
    def store_all_but_one(add_samples, store, ids, batch, settings):
        inputs, labels = ({name: rows[1:] for name, rows in part.items()} for part in (batch.inputs, batch.labels))
        return add_samples(store, ids[1:], dataclasses.replace(batch, inputs=inputs, labels=labels), settings)

    wrap_method(Store, "add_samples", store_all_but_one)
    assert count_violations(POWER_CUT) == {"lost_sample": 4}


def test_availability_fails_if_a_node_dies_on_its_own(count_violations, wrap_method):
    def raise_in_round_4(send_projections, exchange, round_number, projections):
        if round_number == 4:
            raise ZeroDivisionError

    wrap_method(Exchange, "send_projections", raise_in_round_4)
    assert count_violations() == {"availability": 4}


def test_availability_fails_if_training_waits_for_a_peer(count_violations, wrap_method):
    def wait_for_peers(take_job, node, now):
        if node.served and len(node._exchange.get_live_peers()) < len(node._config.peers):
            node._rounds.resume_after(int(node._clock.get_time(now)))
            return None
        return take_job(node, now)

    wrap_method(Node, "take_job", wait_for_peers)
    assert count_violations(create_event("partition", 3, 9)).keys() == {"availability"}


def test_availability_fails_if_a_head_holds_a_nan(count_violations, wrap_method):
    def serve_nan(finish_commit, node, now):
        finish_commit(node, now)
        private = {name: array * np.nan for name, array in node.served.model.private.items()}
        if node.served.round == 2:
            node.served = dataclasses.replace(
                node.served, model=dataclasses.replace(node.served.model, private=private)
            )

    wrap_method(Node, "finish_commit", serve_nan)
    assert count_violations(round_count=5) == {"availability": 4}


@pytest.mark.parametrize("is_pinned", [False, True], ids=["shared", "pinned"])
def test_reconvergence_fails_if_a_link_that_was_down_never_carries_encoders_again(
    count_violations, wrap_method, tmp_path, is_pinned
):
    def pin_one_area(finish_commit, node, now):
        finish_commit(node, now)
        if is_pinned and node._config.id.startswith("b") and node.served and node.served.round == 6:
            record = msgspec.msgpack.encode(save_model(node._config, node.served))
            node.set_pinned_model(PinnedModel.restore(node._config, record))

    def drop_across_areas(send, transport, peer_id, frame, priority, expiry_time, now):
        if transport.link_table._identity.node_id[0] == peer_id[0] or expiry_time < PARTITION["round_range"][1]:
            send(transport, peer_id, frame, priority, expiry_time, now)

    wrap_method(Node, "finish_commit", pin_one_area)
    assert count_violations(PARTITION, round_count=30) == {}
    assert [heal.verdict for heal in evaluate_heals(Run([tmp_path]))] == ["passed"]
    wrap_method(Transport, "send_frame", drop_across_areas)
    assert count_violations(PARTITION, round_count=30) == {"reconvergence": 1}


@pytest.fixture
def early_delay(monkeypatch):
    """Give a log the full delay from its first entry on."""
    parameters = dataclasses.replace(activation.ACTIVATION, young_round_count=0, join_step_count=0)
    monkeypatch.setattr(activation, "ACTIVATION", parameters)


@pytest.mark.usefixtures("early_delay")
def test_agreement_fails_if_one_holder_activates_entries_a_round_late(count_violations, wrap_method, tmp_path):
    def delay_one_holder(start_replay, holder, serving_round):
        return start_replay(holder, serving_round - (holder._node_id == "b-1"))

    wrap_method(Holder, "start_replay", delay_one_holder)
    assert count_violations(round_count=20).keys() == {"agreement"}
    assert {excess.node for excess in list_excesses(Run([tmp_path])) if not excess.is_exempt} == {3}


@pytest.mark.usefixtures("early_delay")
def test_agreement_exempts_a_short_outage_only_until_the_path_has_returned(count_violations, wrap_method, tmp_path):
    def drop_across_areas(send, transport, peer_id, frame, priority, expiry_time, now):
        if transport.link_table._identity.node_id[0] == peer_id[0] or expiry_time < 8:
            send(transport, peer_id, frame, priority, expiry_time, now)

    partition = create_event("partition", 8, 16)
    assert count_violations(partition, round_count=24) == {}
    wrap_method(Transport, "send_frame", drop_across_areas)
    assert count_violations(partition, round_count=24).keys() == {"agreement"}
    assert min(excess.round for excess in list_excesses(Run([tmp_path])) if not excess.is_exempt) >= 17 + 4


def test_regression_fails_if_a_restarted_node_serves_its_initial_encoders(count_violations, wrap_method):
    restarted_nodes = set()

    def note_restart(initialize, node, config, identity, checkpoint, *arguments, **keys):
        initialize(node, config, identity, checkpoint, *arguments, **keys)
        if checkpoint is not None:
            restarted_nodes.add(node)

    def serve_initial_encoders(finish_commit, node, now):
        finish_commit(node, now)
        if node in restarted_nodes and node.served:
            # A kernel head has stepped weights of its own, which would hide the initial encoders.
            model = remove_kernel_heads(node.served.model)
            model = dataclasses.replace(model, encoders=get_initial_weights(node._config))
            node.served = dataclasses.replace(node.served, model=model)

    power_cut = create_event("power_cut", 16, 16)
    assert count_violations(power_cut, round_count=25) == {}
    wrap_method(Node, "__init__", note_restart)
    wrap_method(Node, "finish_commit", serve_initial_encoders)
    assert count_violations(power_cut, round_count=25)["regression"] == 2


def test_a_wiped_node_that_is_not_ready_is_not_scored_and_delays_agreement(count_violations, monkeypatch, tmp_path):
    get_status = Node.get_status

    def report_late_readiness(node, now):
        status = get_status(node, now)
        is_late = status.id == "a-0" and 7 <= (status.round or 0) < 16
        return msgspec.structs.replace(status, is_ready=False) if is_late else status

    monkeypatch.setattr(Node, "get_status", report_late_readiness)
    count_violations(create_event("wipe", 4, 5), round_count=20)
    run = Run([tmp_path])
    assert [score.round for score in run.observations.scores if score.node == 0] == [1, 2, 3, 4, 17, 18, 19, 20]
    assert evaluate_heals(run)[0].heal_rounds > 10
