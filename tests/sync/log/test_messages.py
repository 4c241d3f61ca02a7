import msgspec
import pytest

from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Rejection, Span, SumRequest, decode_messages, encode_messages


def test_message_of_unknown_kind_is_skipped():
    payload = encode_messages([Rejection(1, 2), [99, "later", {"release": 6}], Rejection(3, 4)])
    assert decode_messages(payload) == [Rejection(1, 2), Rejection(3, 4)]


def test_unknown_trailing_fields_are_skipped_also_in_nested_records():
    request = SumRequest(1, 2, Span((Kind.SUM, 3, 0)), True)
    (fields,) = msgspec.msgpack.decode(encode_messages([request]))
    fields[-2].append("later field of the span")
    assert decode_messages(encode_messages([[*fields, "later field"]])) == [request]


@pytest.mark.parametrize("message", [[], ["kind"], [5, 1], [5, 1, "name"], 5])
def test_malformed_message_refuses_the_payload(message):
    with pytest.raises(ValueError, match="Expected"):
        decode_messages(encode_messages([Rejection(1, 2), message]))
