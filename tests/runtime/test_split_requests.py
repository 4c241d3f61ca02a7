"""The client splits a valid recording into requests that the node accepts."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, Settings, StorageSettings
from sheafmesh.runtime import client as client_module
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.types import SampleBatch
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


def test_relabelling_above_the_sample_limit_changes_no_label(tmp_path, monkeypatch):
    sample_ids, batch = create_samples(100)
    unlabelled = SampleBatch(batch.inputs, {task: np.full_like(rows, np.nan) for task, rows in batch.labels.items()})
    with DiskStore(build_config(tmp_path)) as store:
        store.add_samples(sample_ids, unlabelled)
        store.relabel_samples(sample_ids[:50], batch.select_rows(slice(50)).labels)
        settings = Settings(storage=StorageSettings(sample_limit_bytes=store.manifest.sample_bytes))
        store.relabel_samples(sample_ids, unlabelled.labels)
    monkeypatch.setattr(client_module, "MAX_SAMPLE_ROWS", 10)
    with NodeProcess(build_config(tmp_path, settings=settings)) as node:
        with pytest.raises(client_module.NodeRequestError, match="sample_limit_bytes") as error_info:
            node.client.relabel_samples(sample_ids, batch.labels)
        assert error_info.value.status == 507
        assert not any(sample["labels"] for sample in node.client.list_samples())
        assert node.client.relabel_samples(sample_ids[50:], batch.select_rows(slice(50, None)).labels) == 50
