import shutil
import threading
from pathlib import Path

import pytest

from sheafmesh.config import InputError
from sheafmesh.runtime.backup import write_backup
from sheafmesh.storage.errors import StorageError
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.support import create_samples


def test_backup_of_a_node_that_ingests_restores_what_it_had_acknowledged(tmp_path):
    config, acknowledged_ids, is_done = build_config(tmp_path), [], threading.Event()

    def ingest_samples():
        while not is_done.is_set():
            sample_ids, batch = create_samples(3, seed=1 + len(acknowledged_ids))
            node.client.add_samples(sample_ids, batch)
            acknowledged_ids.extend(sample_ids)

    with NodeProcess(config) as node:
        node.train_model()
        saved_rounds = {model["round"] for model in wait_until(lambda: node.client.list_models()["models"])}
        (thread := threading.Thread(target=ingest_samples)).start()
        try:
            expected_ids, expected_round = wait_until(acknowledged_ids.copy), node.client.get_status()["round"]
            manifest = write_backup(config, tmp_path / "backups" / "first")
        finally:
            is_done.set()
            thread.join()
    assert manifest.round >= expected_round
    shutil.rmtree(config.data_directory)
    shutil.move(tmp_path / "backups" / "first", config.data_directory)
    assert not any((tmp_path / "backups").iterdir())
    with NodeProcess(config) as node:
        node.wait_until_ready()
        stored_ids = {sample["id"] for sample in node.client.list_samples()}
        assert len(stored_ids) == manifest.sample_count and stored_ids >= set(expected_ids)
        assert saved_rounds & {model["round"] for model in node.client.list_models()["models"]}
        batch = create_samples(100)[1]
        beams = node.client.predict("beam", {"position": batch.inputs["position"]})[1].argmax(axis=1)
        assert (beams == batch.labels["beam"].argmax(axis=1)).mean() > 0.5


def test_backup_overwrites_nothing_and_a_failed_one_leaves_nothing(tmp_path):
    config = build_config(tmp_path)
    (tmp_path / "file").touch()
    for path, message in ((tmp_path, "already exists"), (Path(config.data_directory, "copy"), "inside the data")):
        with pytest.raises(InputError, match=message):
            write_backup(config, path)
    with pytest.raises(StorageError, match="does not exist"):
        write_backup(config, tmp_path / "copy")
    assert [path.name for path in tmp_path.iterdir()] == ["file"]
