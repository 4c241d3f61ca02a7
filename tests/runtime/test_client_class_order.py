"""The client takes no scores from a node that runs with another order of classes."""

import math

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


def test_probabilities_of_a_client_without_an_appended_class_are_stored(tmp_path):
    config = build_config(tmp_path, fleet=build_class_config(tmp_path, [*CLASSES, "appended"]).fleet, tasks=("kind",))
    client = create_client(replace(config, fleet=build_class_config(tmp_path, CLASSES).fleet))
    label, inputs = [0.25, 0.75, 0], {"position": [[0.5, 0.8]]}
    with NodeProcess(config) as node:
        node.client.ingest(ARRAYS)
        node.wait_until_ready()
        rows = {"id": ["a", "b", "c"], "position": [[1, 2], [3, 4], [5, 6]], "kind": [label, label, [math.nan] * 3]}
        client.ingest(rows)
        client.relabel_samples(["b"], {"kind": [[0, 0, 1]]})
        client.predict("kind", inputs, "request")
        client.send_feedback("request", {"kind": [label]})

        labels = [sample["labels"].get("kind") for sample in client.list_samples()[-4:]]
        assert labels == [[*label, 0], [0, 0, 1, 0], None, [*label, 0]]


@pytest.fixture(scope="module")
def reordered_node(tmp_path_factory):
    """A node, and a client that was created before its classes were reordered."""
    directory = tmp_path_factory.mktemp("node")
    config = build_config(directory, fleet=build_class_config(directory, REORDERED_CLASSES).fleet, tasks=("kind",))
    with NodeProcess(config) as node:
        node.client.ingest(ARRAYS)
        node.wait_until_ready()
        yield node, create_client(replace(config, fleet=build_class_config(directory, CLASSES).fleet))


@pytest.mark.parametrize("request_id", [None, "a"])
def test_predict_refuses_another_class_order(reordered_node, request_id):
    (node, client), inputs = reordered_node, {"position": [[0.5, 0.8]]}
    for _ in range(30):  # The server caches the format of a repeated request.
        create_client(node.config).predict("kind", inputs, request_id)
        with pytest.raises(NodeRequestError, match="the node runs with the classes"):
            client.predict("kind", inputs, request_id)


def test_feedback_with_class_names_needs_no_class_order(reordered_node):
    node, client = reordered_node
    node.client.predict("kind", {"position": [[7, 8], [9, 10]]}, "b")

    with pytest.raises(NodeRequestError, match="the node runs with the classes"):
        client.send_feedback("b", {"kind": ["bus", 0]})
    (sample_id,) = client.send_feedback("b", {"kind": ["bus", None]})["sample_ids"]
    (sample,) = (item for item in client.list_samples() if item["id"] == sample_id)
    assert sample["labels"]["kind"] == [float(name == "bus") for name in REORDERED_CLASSES]


@pytest.mark.parametrize("text", ["0", " 2.0"])
def test_class_index_as_text_is_refused_for_another_class_order(reordered_node, text):
    (node, client), position = reordered_node, [[11, len(text)]]
    node.client.predict("kind", {"position": position}, text.strip())
    assert client.ingest({"id": [f"named{text}"], "position": position, "kind": ["Car"]})["added_count"] == 1

    for send_labels in (
        lambda: client.ingest({"id": ["indexed"], "position": position, "kind": [text]}),
        lambda: client.relabel_samples([f"named{text}"], {"kind": [text]}),
        lambda: client.send_feedback(text.strip(), {"kind": [text]}),
    ):
        with pytest.raises(NodeRequestError, match="the node runs with the classes"):
            send_labels()


def test_client_with_appended_classes_predicts_only_if_the_others_are_in_order(reordered_node, tmp_path):
    node, inputs = reordered_node[0], {"position": [[0.5, 0.8]]}
    fleets = (build_class_config(tmp_path, [*classes, "appended"]).fleet for classes in (REORDERED_CLASSES, CLASSES))
    ordered, reordered = (
        create_client(replace(node.config, fleet=replace(node.config.fleet, tasks=fleet.tasks))) for fleet in fleets
    )

    assert ordered.predict("kind", inputs)[1].shape == (1, len(CLASSES))
    with pytest.raises(NodeRequestError, match="the node runs with the classes"):
        reordered.predict("kind", inputs)
    with pytest.raises(NodeRequestError, match="the node runs with the classes"):
        ordered.evaluate(ARRAYS)
