"""The client splits a valid recording into requests that the node accepts."""

import numpy as np
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, Settings, StorageSettings
from sheafmesh.runtime import client as client_module
from tests.runtime.support import NodeProcess, build_config
from tests.support import CONFIG, create_samples


def test_recording_with_a_sensor_outage_is_stored_whole(tmp_path, monkeypatch):
    encoders = CONFIG.fleet.encoders | {
        "radar": EncoderDefinition(input_shape=(100, 100), arguments={"hidden_sizes": [4]})
    }
    with NodeProcess(build_config(tmp_path, fleet=replace(CONFIG.fleet, encoders=encoders))) as node:
        for seed, readings in enumerate(([None] * 2000, [np.ones((100, 100)), *[None] * 11])):
            sample_ids, batch = create_samples(len(readings), seed)
            arrays = {"id": sample_ids, "position": batch.inputs["position"], "radar": readings, **batch.labels}
            assert node.client.ingest(arrays)["added_count"] == len(readings)
            monkeypatch.setattr(client_module, "MAX_SAMPLE_ROWS", 4)


def test_running_node_evicts_the_first_rows_of_a_file_above_its_limit(tmp_path):
    settings = Settings(storage=StorageSettings(sample_limit_bytes=5000, sample_overflow="evict_oldest"))
    sample_ids, batch = create_samples(200)
    with NodeProcess(build_config(tmp_path, settings=settings)) as node:
        counts = node.client.add_samples(sample_ids, batch)
        assert counts["added_count"] == counts["evicted_count"] + counts["sample_count"] == 200
        assert [sample["id"] for sample in node.client.list_samples()] == sample_ids[counts["evicted_count"] :]
