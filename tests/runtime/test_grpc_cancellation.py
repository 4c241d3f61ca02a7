"""A gRPC call that ends within its message is invalid only if its client still waits for the answer."""

import pytest

from tests.runtime.test_transport_limits import (
    DATA,
    MESSAGE,
    RST_STREAM,
    TOKEN,
    encode_call,
    encode_frame,
    encode_preface,
    run_scenario,
    wait_until,
)


@pytest.mark.parametrize(
    ("headers", "last_frame", "expected_status"),
    [
        pytest.param({"grpc-timeout": "2S"}, b"", 408, id="expired"),
        pytest.param({}, encode_frame(RST_STREAM, 0, 1, (8).to_bytes(4)), 408, id="cancelled"),
        pytest.param({}, encode_frame(DATA, 1, 1, b""), 400, id="truncated"),
    ],
)
def test_status_of_a_call_that_ends_within_its_message(headers, last_frame, expected_status):
    async def end_call(server):
        call = encode_call(headers | {"authorization": f"Bearer {TOKEN}"}, b"\0" + (2**20).to_bytes(4) + MESSAGE)
        await server.open_connection("grpc", encode_preface() + call)
        await wait_until(lambda: server.count_large_bodies() or server.statuses)
        server.writers[0].write(last_frame)
        assert await server.take_statuses(1) == {expected_status: 1}

    run_scenario(end_call)
