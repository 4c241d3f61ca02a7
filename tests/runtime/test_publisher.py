"""When the trainer compiles a model, and what it publishes without one."""

import asyncio
import io
import math
import os
import threading
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.model.state import Member, ModelState
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon import publisher
from sheafmesh.runtime.server.publication import LoadedModel
from sheafmesh.storage.schema import Manifest
from tests.support import CONFIG

WEIGHTS, HEAD = np.zeros((2, 3), np.float32)


def create_model(weights=WEIGHTS, head=HEAD, member_head=HEAD, member_weight=0.5):
    member = Member(ModelState({"radar": WEIGHTS}, {"beam": member_head}), {"beam": {"": member_weight}})
    return ModelState({"radar": weights}, {"beam": head}, members=(member,))


def create_channels(withdrawal_deadline=math.inf, **attributes):
    return Mock(mailbox=Mock(read_withdrawal_deadline=lambda: (0, withdrawal_deadline), **attributes))


@pytest.fixture
def driver(monkeypatch):
    create_file = Mock(side_effect=lambda *_: io.FileIO(os.memfd_create("test")))
    monkeypatch.setattr(publisher, "create_model_file", create_file)
    monkeypatch.setattr(publisher, "describe_served_model", Mock(return_value=Mock(withdrawn_count=0)))
    for name in ("LinkService", "Publication", "RecoveryFile", "publish_with_previous_model"):
        monkeypatch.setattr(publisher, name, Mock())
    driver = Mock(config=CONFIG, manifest=Manifest(""), reading_sketches={}, core_wait_rounds=0.0)
    driver.memory_plan.request_log_bytes = publisher.MAX_LOG_BYTES
    driver.node = Mock(served=None, reservoir_sensors=())
    return driver


def test_model_is_compiled_again_only_if_a_part_has_changed(driver):
    changes = {"weights": WEIGHTS + 1, "head": HEAD + 1, "member_head": HEAD + 1, "member_weight": 0.4}

    async def publish_models():
        model_publisher, fields, round_number = publisher.ModelPublisher(create_channels(), driver, True), {}, 0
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


def test_pin_of_a_driver_that_does_not_serve_is_published_before_its_answer(driver):
    async def pin_model():
        driver.node.get_status.return_value.pinned_round = None
        model_publisher = publisher.ModelPublisher(create_channels(), driver, True)
        driver.node.get_status.return_value.pinned_round = 3
        await model_publisher.wait_until_published()
        model_publisher.close()

    asyncio.run(pin_model())

    assert [call.kwargs["pinned_round"] for call in publisher.Publication.call_args_list[-2:]] == [None, 3]


def test_stop_of_the_driver_is_published_at_once(driver):
    async def stop_driver():
        driver.stopped = asyncio.Future()
        model_publisher = publisher.ModelPublisher(create_channels(), driver, True)
        assert not publisher.Publication.call_args.kwargs["is_stopping"]
        driver.stopped.set_result(None)
        await asyncio.sleep(0)
        assert publisher.Publication.call_args.kwargs["is_stopping"]
        model_publisher.close()

    asyncio.run(stop_driver())


def test_trainer_answers_from_the_previous_model_during_a_reload(driver):
    async def reload_driver():
        model_publisher = publisher.ModelPublisher(create_channels(), driver, True)
        driver.node.served = served = ServedModel(1, create_model(), True)
        driver.on_serving_change()
        await model_publisher.wait_until_published()
        driver.node.served = None
        model_publisher.set_driver(driver)
        assert publisher.LinkService.return_value.published[1] is served
        model_publisher.close()

    asyncio.run(reload_driver())


def test_overlap_of_a_restarted_trainer_lasts_until_it_serves_or_ends_it(driver):
    async def wait_for_overlaps():
        model_publisher = publisher.ModelPublisher(create_channels(), driver, True)
        overlap = asyncio.create_task(model_publisher.wait_for_overlap())
        await asyncio.sleep(0)
        assert not overlap.done()
        assert publisher.Publication.call_args.args[5] > publisher.read_node_seconds()
        model_publisher.end_overlap()
        assert publisher.Publication.call_args.args[5] == 0
        await overlap
        model_publisher.close()

    asyncio.run(wait_for_overlaps())


def test_first_model_is_published_before_its_programs_are_compiled(driver):
    async def publish_model():
        model_publisher = publisher.ModelPublisher(create_channels(read_message_id=bytes), driver, True)
        driver.node.served = ServedModel(1, create_model(), True)
        driver.on_serving_change()
        async with asyncio.timeout(30):
            while publisher.describe_served_model.call_count < 2:
                await asyncio.sleep(0.01)
        model_publisher.close()

    asyncio.run(publish_model())

    assert [len(call.args[2]) for call in publisher.create_model_file.call_args_list] == [0, 1]
    assert [call.args[-1] for call in publisher.describe_served_model.call_args_list] == [True, False]


def test_model_that_is_published_before_its_programs_has_its_outlier_references(driver, monkeypatch):
    async def publish_model():
        model_publisher = publisher.ModelPublisher(channels := create_channels(), driver, True)
        driver.node.served = ServedModel(1, create_model(), True)
        driver.on_serving_change()
        try:
            await asyncio.wait_for(model_publisher.wait_until_published(), 30)
            descriptors = channels.mailbox.replace_message.call_args.args[1]
            return LoadedModel(Mock(), next(iter(descriptors), None)).load_sketches()
        finally:
            is_released.set()
            model_publisher.close()

    is_released, sketches = threading.Event(), np.random.default_rng(0).random((20, 2))
    driver.reading_sketches = {"radar": sketches}
    publisher.create_model_file.side_effect = lambda *_: is_released.wait() and None
    monkeypatch.setattr(publisher, "COMPILATION_TIMEOUT_SECONDS", 0.01)

    np.testing.assert_array_equal(asyncio.run(publish_model()).get("radar"), sketches)


@pytest.mark.parametrize(("overlap_rounds", "withdrawal_deadline"), [(2, math.inf), (10_000, 0.0)])
def test_restarted_trainer_does_not_wait_for_programs_beyond_the_previous_models_end(
    driver, monkeypatch, overlap_rounds, withdrawal_deadline
):
    async def publish_model():
        model_publisher = publisher.ModelPublisher(create_channels(withdrawal_deadline), driver, True)
        driver.node.served = ServedModel(1, create_model(), True)
        driver.on_serving_change()
        try:
            await asyncio.wait_for(model_publisher.wait_until_published(), 30)
        finally:
            is_released.set()
            model_publisher.close()

    is_released = threading.Event()
    publisher.create_model_file.side_effect = lambda *_: is_released.wait() and None
    monkeypatch.setattr(publisher, "COMPILATION_TIMEOUT_SECONDS", 10_000)
    monkeypatch.setattr(publisher, "MAX_OVERLAP_ROUNDS", overlap_rounds)
    asyncio.run(publish_model())

    assert publisher.describe_served_model.call_args.args[2] is driver.node.served


def test_refit_after_a_deletion_does_not_wait_for_an_earlier_compilation(driver, monkeypatch):
    async def publish_models():
        model_publisher = publisher.ModelPublisher(create_channels(), driver, True)
        try:
            for round_number in (1, 2, 3):
                driver.node.served = ServedModel(round_number, create_model(WEIGHTS + round_number), True)
                driver.on_serving_change()
                if round_number == 2:
                    await asyncio.to_thread(is_compiling.wait)
                    driver.manifest = replace(driver.manifest, withdrawn_sample_count=1, fitted_withdrawn_count=1)
                else:
                    await asyncio.wait_for(model_publisher.wait_until_published(), 30)
                    publisher.create_model_file.side_effect = block_compilation
        finally:
            is_released.set()
            model_publisher.close()

    def block_compilation(*_):
        is_compiling.set()
        is_released.wait()

    is_compiling, is_released = threading.Event(), threading.Event()
    monkeypatch.setattr(publisher, "SHORT_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(publisher, "COMPILATION_TIMEOUT_SECONDS", 10_000)
    asyncio.run(publish_models())

    assert publisher.describe_served_model.call_args.args[2:4] == (driver.node.served, 1)


@pytest.mark.parametrize("is_first_start", [True, False])
@pytest.mark.parametrize("needs_successor", [True, False])
def test_stopped_driver_waits_for_the_programs_of_a_published_model(
    driver, monkeypatch, is_first_start, needs_successor
):
    async def stop_driver():
        channels = create_channels(0.0, read_message_id=bytes if is_first_start else lambda: b"1")
        model_publisher = publisher.ModelPublisher(channels, driver, True)
        driver.node.served = ServedModel(1, create_model(), True)
        driver.on_serving_change()
        try:
            await asyncio.wait_for(model_publisher.wait_until_published(), 30)
            asyncio.get_running_loop().call_later(0.2, is_released.set)
            await asyncio.wait_for(model_publisher.finish_publishing(), 30)
            assert channels.mailbox.replace_message.call_args.args[1] == [program_file.fileno()]
        finally:
            is_released.set()
            model_publisher.close()

    is_released, program_file = threading.Event(), io.FileIO(os.memfd_create("test"))
    driver.needs_successor = needs_successor
    publisher.create_model_file.side_effect = lambda *items: (items[2] and is_released.wait() and program_file) or None
    monkeypatch.setattr(publisher, "RELOAD_TIMEOUT_SECONDS", 0.01)
    asyncio.run(stop_driver())
