"""A running and a stopped node compare a file without ids as a whole, however many requests it takes."""

import numpy as np
import pytest

from sheafmesh.runtime import client as client_module
from sheafmesh.runtime.client import NodeClient, NodeRequestError, SampleSelection
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import encode_samples, validate_samples
from sheafmesh.storage.sample_history import HISTORY_PAGE_SIZE
from tests.runtime.support import NodeProcess, build_config

ROW_COUNT = HISTORY_PAGE_SIZE // 2 + 1


def create_day(seed):
    states = np.random.default_rng(seed).integers(4, size=ROW_COUNT)
    return {"position": np.c_[states, states], "beam": states}


def test_daily_files_of_a_discrete_sensor_are_each_stored_once(tmp_path, monkeypatch):
    monkeypatch.setattr(client_module, "MAX_SAMPLE_ROWS", 700)
    config, days = build_config(tmp_path, sensors=("position",), tasks=("beam",)), list(map(create_day, range(3)))
    with open_node(config) as stopped_node:
        assert stopped_node.add_samples(*validate_samples(config, days[0]))["added_count"] == ROW_COUNT
    with NodeProcess(config) as node:
        client = NodeClient(node.client.url, config=config)
        assert NodeClient(client.url).ingest(days[1])["added_count"] == ROW_COUNT
        assert [client.ingest(day)["added_count"] for day in days] == [0, 0, ROW_COUNT]
        client.delete_samples(SampleSelection())
        assert [client.ingest(day)["previously_deleted_count"] for day in days] == [ROW_COUNT] * 3
        monkeypatch.undo()
        for sender in (client, NodeClient(client.url)):
            with pytest.raises(NodeRequestError, match="give them ids") as caught:
                sender.ingest({name: np.sort(array, axis=0) for name, array in days[2].items()})
            assert caught.value.status == 409
        body = encode_samples(*validate_samples(config, days[0]))
        for text in ("1:2", f"1:2:3:4:{2**63}", "1:2:3:4:5"):
            assert node.send_request("POST", f"/v1/samples?file_match={text}", body)[0] == 400
