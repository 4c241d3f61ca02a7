"""Requests with a sensor of which the node has stored no reading."""

import pytest

from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.evaluation import evaluate_model, load_durable_model
from sheafmesh.storage.types import SampleBatch
from tests.runtime.support import NodeProcess, build_config
from tests.support import create_samples


def test_request_with_only_an_untrained_sensor_is_refused(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        sample_ids, batch = create_samples(100)
        node.client.add_samples(sample_ids, SampleBatch({"position": batch.inputs["position"]}, batch.labels))
        node.wait_until_ready()

        with pytest.raises(NodeRequestError, match=r"503.*takes only position"):
            node.client.predict("beam", {"radar": batch.inputs["radar"]})

        model, radar = load_durable_model(node.config)[1], SampleBatch({"radar": batch.inputs["radar"]}, batch.labels)
        with pytest.raises(ValueError, match="takes only position"):
            evaluate_model(node.config, model, [radar])
        evaluation = evaluate_model(node.config, model, [radar, batch])["beam"]
        assert (evaluation.row_count, evaluation.failed_row_count) == (100, 100)
