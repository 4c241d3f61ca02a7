"""Requests with a sensor of which the node has stored no reading."""

import pytest

from sheafmesh.runtime.client import NodeRequestError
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
