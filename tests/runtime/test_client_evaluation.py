"""The client's `evaluate` leaves out the rows on which user code fails, as the command does."""

import numpy as np
import pytest

from sheafmesh.runtime.client import NodeClient, NodeRequestError
from tests.model.idioms import BEAM_COUNT, build_config

ARRAYS = {"sensor": np.arange(8.0)[:, None], "beam": np.arange(8)}


def create_client(failing_values, status):
    def send_prediction(task, output_names, start, inputs):
        if np.isin(inputs["sensor"], failing_values).any():
            raise NodeRequestError("the adapter gave NaN", status)
        return 1, np.eye(BEAM_COUNT, dtype=np.float32)[inputs["sensor"][:, 0].astype(int)]

    client = NodeClient("127.0.0.1:1", config=build_config(shape=(1,)))
    client._send_prediction = send_prediction
    return client


def test_failing_rows_are_left_out_and_logged(caplog):
    assert (
        create_client([2, 5], 500).evaluate(ARRAYS)["beam"]["top_1"]
        == create_client([], 500).evaluate(ARRAYS)["beam"]["top_1"]
        > 0
    )
    assert "2 of 8 rows" in caplog.text


@pytest.mark.parametrize(("failing_values", "status"), [(range(8), 500), ([2], 503), ([2], None)])
def test_other_failures_are_raised(failing_values, status):
    with pytest.raises(NodeRequestError, match="gave NaN"):
        create_client(failing_values, status).evaluate(ARRAYS)


@pytest.mark.parametrize("beam_count", [BEAM_COUNT // 2, 2 * BEAM_COUNT])
def test_node_with_another_beam_count_is_refused(beam_count):
    client = create_client([], 500)
    client._send_prediction = lambda task, outputs, start, inputs: (
        1,
        np.ones((len(inputs["sensor"]), beam_count), np.float32),
    )

    with pytest.raises(NodeRequestError, match=f"beam: the node answers with {beam_count} values"):
        client.evaluate(ARRAYS)
