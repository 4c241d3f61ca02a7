"""The client scores no node that runs with another order of classes."""

import pytest
from msgspec.structs import replace

from sheafmesh.runtime.client import NodeRequestError, create_client
from tests.runtime.support import NodeProcess, build_config
from tests.storage.test_class_changes import ARRAYS, CLASSES, REORDERED_CLASSES, build_class_config


def test_evaluate_refuses_another_class_order(tmp_path):
    config = build_config(tmp_path, fleet=build_class_config(tmp_path, CLASSES).fleet, tasks=("kind",))
    client = create_client(replace(config, fleet=build_class_config(tmp_path, REORDERED_CLASSES).fleet))
    with NodeProcess(config) as node:
        node.client.ingest(ARRAYS)
        node.wait_until_ready()

        assert "score" in node.client.evaluate(ARRAYS)["kind"]
        with pytest.raises(NodeRequestError, match="the node runs with the classes"):
            client.evaluate(ARRAYS)


def test_evaluate_refuses_a_node_with_an_appended_class(tmp_path):
    config = build_config(tmp_path, fleet=build_class_config(tmp_path, [*CLASSES, "appended"]).fleet, tasks=("kind",))
    client = create_client(replace(config, fleet=build_class_config(tmp_path, CLASSES).fleet))
    with NodeProcess(config) as node:
        node.client.ingest(ARRAYS)
        node.wait_until_ready()

        with pytest.raises(NodeRequestError, match="more classes"):
            client.evaluate(ARRAYS)
