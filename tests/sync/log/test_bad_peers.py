import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.mesh.budget import Priority
from sheafmesh.node.definition import compute_encoder_digests, get_log_ids
from sheafmesh.sync.log import holder
from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import (
    Announcement,
    Chunk,
    Offer,
    Rejection,
    Release,
    Request,
    Route,
    RouteQuery,
    Span,
    SumRequest,
    encode_messages,
)
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, create_line, get_encoder_statuses, is_agreed, run_round

NAME = bytes(8)
LOG_ID = get_log_ids(compute_encoder_digests(create_line(["camera"] * 3).deployment.fleet))["camera"]
VALID_PAYLOADS = [
    encode_messages([message])
    for message in (
        Announcement(LOG_ID, 7, 1, 0, 0, 0, 0, 0, 0, 0),
        Request(LOG_ID, (Span((Kind.SNAPSHOT, 7, 4), 1, (0, 3, 1, 1)), Span((Kind.ENTRY, 7, 5), 8)), 1),
        Chunk(LOG_ID, (Kind.ENTRY, 7, 5), 0, 0, 1, 1, b"data"),
        Offer(LOG_ID, 7, NAME, 1, 1),
        SumRequest(LOG_ID, 7, Span((Kind.SUM, 7, 0)), True),
        Release(LOG_ID, 7),
        RouteQuery(LOG_ID, NAME, (b"link",), 3),
        Route(LOG_ID, NAME, 5, b"path", False),
        Rejection(LOG_ID, 7),
    )
]


@st.composite
def mutate_payload(draw):
    payload = bytearray(draw(st.sampled_from(VALID_PAYLOADS)))
    for _ in range(draw(st.integers(1, 3))):
        payload[draw(st.integers(0, len(payload) - 1))] = draw(st.integers(0, 255))
    return bytes(payload)


def test_arbitrary_payloads_from_a_certified_peer_are_counted_and_harm_nothing():
    simulation = create_line(["camera"] * 3)
    run_round(simulation, 5)

    @settings(derandomize=True, max_examples=300, deadline=None)
    @given(mutate_payload() | st.binary(max_size=60))
    def send_payload(payload):
        simulation.hosts[0].node._exchange.send_payload(
            simulation.hosts[1].id, payload, Priority.CONTROL, simulation.time + 1
        )
        simulation.run_until(simulation.time + 0.02)

    send_payload()
    run_round(simulation, int(simulation.time) + 3)
    assert simulation.hosts[1].get_status().refusals["invalid_payload"] > 100
    assert is_agreed(simulation)


@pytest.mark.parametrize("corruption", ["huge", "nan"])
def test_invalid_sum_is_refused_and_reaches_no_model(monkeypatch, caplog, corruption):
    simulation = create_line(["camera"] * 4, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 6)
    bad_index = max((0, 3), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    (bad_holder,) = simulation.hosts[bad_index].node._engine._holders.values()
    assert isinstance(bad_holder, holder.Holder)
    accumulator = bad_holder._relay.accumulator
    take_sum = accumulator.take_sum

    def take_corrupt_sum(entry, free_bytes):
        body, store = take_sum(entry, free_bytes), bad_holder._relay.store
        if corruption == "nan":
            return msgspec.structs.replace(body, factor=body.factor[:2] + b"\xff" * (len(body.factor) - 2))
        basis = store.get_basis(entry)
        huge_factor = 1e4 * store.codec.decode_factor(body.factor, basis)
        return msgspec.structs.replace(body, factor=store.codec.encode_sum(huge_factor, basis))

    monkeypatch.setattr(accumulator, "take_sum", take_corrupt_sum)
    monkeypatch.setattr(bad_holder._relay.inspector, "verify_sum", lambda *_: True)
    run_round(simulation, 10)
    parent = simulation.hosts[1 if bad_index == 0 else 2]
    assert parent.get_status().refusals["invalid_payload"] >= 3
    assert simulation.hosts[bad_index].id in caplog.text
    assert np.abs(parent.node.served.model.encoders["camera"]).max() < 10
    assert is_agreed(simulation)
