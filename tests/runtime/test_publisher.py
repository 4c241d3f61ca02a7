"""When the trainer compiles a model, and which round its status may report."""

import asyncio
import io
import os
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec import Struct

from sheafmesh.model.state import Member, ModelState
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon import publisher
from sheafmesh.storage.schema import Manifest
from tests.support import CONFIG

WEIGHTS, HEAD = np.zeros((2, 3), np.float32)


def create_model(weights=WEIGHTS, head=HEAD, member_head=HEAD, member_weight=0.5):
    member = Member(ModelState({"radar": WEIGHTS}, {"beam": member_head}), {"beam": {"": member_weight}})
    return ModelState({"radar": weights}, {"beam": head}, members=(member,))


class Status(Struct):
    round: int | None
    is_ready: bool


@pytest.fixture
def driver(monkeypatch):
    create_file = Mock(side_effect=lambda *_: io.FileIO(os.memfd_create("test")))
    monkeypatch.setattr(publisher, "create_model_file", create_file)
    monkeypatch.setattr(publisher, "describe_served_model", Mock(return_value=Mock(withdrawn_count=0)))
    for name in ("LinkService", "Publication", "publish_with_previous_model"):
        monkeypatch.setattr(publisher, name, Mock())
    driver = Mock(config=CONFIG, manifest=Manifest(""), reading_sketches={}, core_wait_rounds=0.0)
    driver.node = Mock(served=None, reservoir_sensors=())
    return driver


def test_model_is_compiled_again_only_if_a_part_has_changed(driver):
    changes = {"weights": WEIGHTS + 1, "head": HEAD + 1, "member_head": HEAD + 1, "member_weight": 0.4}

    async def publish_models():
        model_publisher, fields, round_number = publisher.ModelPublisher(Mock(), driver, True), {}, 0
        for expected_count, (name, value) in enumerate([("head", HEAD), *changes.items()], start=1):
            fields[name] = value
            for _ in range(3):
                round_number += 1
                driver.node.served = ServedModel(round_number, create_model(**fields), True)
                driver.on_serving_change()
                await asyncio.wait_for(model_publisher.wait_until_published(), 30)
                assert publisher.create_model_file.call_count == expected_count
        model_publisher.close()

    asyncio.run(publish_models())


@pytest.mark.parametrize(("message_id", "expected_round"), [(b"", 66), (b"previous", None)])
def test_status_has_no_round_while_the_previous_trainers_model_may_answer(
    driver, monkeypatch, message_id, expected_round
):
    channels = Mock(mailbox=Mock(read_message_id=lambda: message_id))

    async def check_statuses():
        model_publisher = publisher.ModelPublisher(channels, driver, True)
        assert (await model_publisher.limit_status(Status(66, False))).round == expected_round
        overlap_deadline = publisher.Publication.call_args.args[5]
        monkeypatch.setattr(publisher, "read_node_seconds", lambda: overlap_deadline)
        assert (await model_publisher.limit_status(Status(66, False))).round == 66
        model_publisher.close()

    asyncio.run(check_statuses())


def test_status_is_not_ahead_of_the_published_model_during_a_compilation_or_a_reload(driver, monkeypatch):
    monkeypatch.setattr(publisher, "STATUS_TIMEOUT_SECONDS", 0)

    async def check_statuses():
        model_publisher = publisher.ModelPublisher(Mock(mailbox=Mock(read_message_id=bytes)), driver, True)
        for round_number, expected in [(7, Status(None, False)), (8, Status(7, True))]:
            await model_publisher.wait_until_published()
            driver.node.served = ServedModel(round_number, create_model(head=HEAD + round_number), True)
            assert await model_publisher.limit_status(Status(round_number, True)) == expected
            driver.on_serving_change()
        driver.node.served = None
        model_publisher.set_driver(driver)
        assert await model_publisher.limit_status(Status(9, False)) == Status(7, False)
        model_publisher.close()

    asyncio.run(check_statuses())


def test_first_model_is_published_before_its_programs_are_compiled(driver):
    async def publish_model():
        model_publisher = publisher.ModelPublisher(Mock(mailbox=Mock(read_message_id=bytes)), driver, True)
        driver.node.served = ServedModel(1, create_model(), True)
        driver.on_serving_change()
        async with asyncio.timeout(30):
            while publisher.Publication.call_count < 3:
                await asyncio.sleep(0.01)
        model_publisher.close()

    asyncio.run(publish_model())

    assert [len(call.args[2]) for call in publisher.create_model_file.call_args_list] == [0, 1]
    assert [call.args[-1] for call in publisher.describe_served_model.call_args_list] == [True, False]
