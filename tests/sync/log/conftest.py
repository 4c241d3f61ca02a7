import pytest

from sheafmesh.sync.log.channel import Channel


@pytest.fixture
def sent_messages(monkeypatch):
    """The messages that all nodes send, each after its receiver's id."""
    messages, send_message = [], Channel.send_message

    def record_message(channel, peer_id, message, *arguments):
        messages.append((peer_id, message))
        send_message(channel, peer_id, message, *arguments)

    monkeypatch.setattr(Channel, "send_message", record_message)
    return messages
