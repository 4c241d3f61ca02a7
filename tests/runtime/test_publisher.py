"""Rounds that serve the same arrays share one compiled file."""

import asyncio
import io
import os
from unittest.mock import Mock

import numpy as np

from sheafmesh.model.state import Member, ModelState
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon import publisher
from sheafmesh.storage.schema import Manifest
from tests.support import CONFIG

WEIGHTS, HEAD = np.zeros((2, 3), np.float32)


def create_model(weights=WEIGHTS, head=HEAD, member_head=HEAD, member_weight=0.5):
    member = Member(ModelState({"radar": WEIGHTS}, {"beam": member_head}), {"beam": {"": member_weight}})
    return ModelState({"radar": weights}, {"beam": head}, members=(member,))


def test_model_is_compiled_again_only_if_a_part_has_changed(monkeypatch):
    create_file = Mock(side_effect=lambda *_: io.FileIO(os.memfd_create("test")))
    monkeypatch.setattr(publisher, "create_model_file", create_file)
    monkeypatch.setattr(publisher, "describe_served_model", lambda *_: Mock(withdrawn_count=0))
    for name in ("LinkService", "Publication"):
        monkeypatch.setattr(publisher, name, Mock())
    driver = Mock(config=CONFIG, manifest=Manifest(""), reading_sketches={}, core_wait_rounds=0.0)
    driver.node = Mock(served=None, reservoir_sensors=())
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
                assert create_file.call_count == expected_count
        model_publisher.close()

    asyncio.run(publish_models())
