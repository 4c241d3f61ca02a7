"""The server's queue of feedback, with a mock of the trainer."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest

from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.server import feedback_groups
from sheafmesh.runtime.server.feedback_groups import FeedbackGrouper, PendingFeedback, decode_arrays, encode_arrays
from sheafmesh.runtime.server.proxy import TrainerAbsentError
from sheafmesh.serving.feedback_state import FeedbackState


class MockProxy:
    def __init__(self, error=None):
        self.groups, self._error, self.is_durable = [], error, asyncio.Event()

    async def send_group(self, path, body):
        self.groups.append((table := decode_arrays(body)[0])["labels"]["kind"])
        await self.is_durable.wait()
        if self._error:
            raise self._error
        return Mock(status=200), encode_arrays(table["sample_ids"], {})


def submit_labels(grouper, labels):
    log, responses = FeedbackState().request_log, []
    for index, label in enumerate(labels):
        entry = log.add_request(str(index), {"position": np.zeros((1, 2))}, 0)
        responses.append(asyncio.get_running_loop().create_future())
        grouper.submit_feedback(PendingFeedback("/", entry, [str(index)], {"kind": [label]}, False, 100, responses[-1]))
    return responses


def test_only_labels_of_one_form_share_a_group_and_none_is_answered_early():
    async def list_groups():
        labels = [1, True, "bus", 2.0, [0, 1], [True, False], [0.5, 0.5], "car", [1], False]
        responses = submit_labels(FeedbackGrouper(FeedbackState(), proxy := MockProxy()), labels)
        while not proxy.groups:
            await asyncio.sleep(0)
        assert not any(response.done() for response in responses)
        proxy.is_durable.set()
        assert [item.body for item in await asyncio.gather(*responses)] == [b'["%d"]' % index for index in range(10)]
        return proxy.groups

    expected = [[1, 2.0], [True, False], ["bus", "car"], [[0, 1], [0.5, 0.5]], [[True, False]], [[1]]]
    assert asyncio.run(list_groups()) == expected


@pytest.mark.parametrize(("limit_name", "limit"), [("MAX_PENDING_REQUESTS", 3), ("MAX_PENDING_BYTES", 300)])
def test_queue_and_groups_are_bounded(monkeypatch, limit_name, limit):
    monkeypatch.setattr(feedback_groups, limit_name, limit)
    monkeypatch.setattr(feedback_groups, "MAX_GROUP_BYTES", 200)

    async def list_groups():
        grouper = FeedbackGrouper(FeedbackState(), proxy := MockProxy())
        proxy.is_durable.set()
        for _ in range(2):
            responses = submit_labels(grouper, [1, 2, 3])
            with pytest.raises(OverloadError, match="3 feedback requests of 300 bytes"):
                submit_labels(grouper, [4])
            await asyncio.gather(*responses)
        return proxy.groups

    assert asyncio.run(list_groups()) == [[1, 2], [3]] * 2


def test_queued_requests_do_not_wait_for_an_absent_trainer_a_second_time():
    async def send_labels():
        proxy = MockProxy(TrainerAbsentError())
        proxy.is_durable.set()
        responses = submit_labels(FeedbackGrouper(FeedbackState(), proxy), [1, "bus"])
        assert [error.status for error in await asyncio.gather(*responses, return_exceptions=True)] == [503, 503]
        assert len(proxy.groups) == 1

    asyncio.run(send_labels())
