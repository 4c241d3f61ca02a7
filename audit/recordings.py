"""A fleet on a dataset (docs/testing/scenarios.md): one node for each site, with one sensor and beam powers."""

import importlib
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from audit.fleet import Installation
from audit.history import Record
from audit.samples import INITIAL_BATCH_INDEX, Arrays, SampleSource


@dataclass(frozen=True)
class RecordedSource(SampleSource):
    """The first batch is the site's `train.npz`. Later batches repeat test rows without labels."""

    training_set: Arrays
    test_set: Arrays

    def create_batch(self, batch_index: int) -> Arrays:
        if batch_index != INITIAL_BATCH_INDEX:
            return (batch := super().create_batch(batch_index)) | {"beam": np.full(len(batch["id"]), -1)}
        sample_ids = [f"train-{index}" for index in range(len(self.training_set["beam"]))]
        return {"id": np.array(sample_ids), **self.training_set}

    def create_test_set(self, name: str = "test") -> Arrays:
        return self.test_set

    def _render_rows(self, row_count: int, generator: np.random.Generator) -> Arrays:
        rows = generator.integers(len(self.test_set["beam"]), size=row_count)
        return {name: values[rows] for name, values in self.test_set.items()}


def _load_source(site_directory: Path, node_id: str, sensor: str, seed: int) -> RecordedSource:
    """The files are read before any client starts, since `np.load` is not thread-safe in Python 3.11."""
    with np.load(site_directory / "train.npz") as train, np.load(site_directory / "test.npz") as test:
        training_set = {name: train[name] for name in (sensor, "beam")}
        test_set = {sensor: test[sensor].astype(np.float32), "beam": test["beam"].argmax(axis=1)}
    shapes, beam_count = {sensor: list(test_set[sensor].shape[1:])}, training_set["beam"].shape[1]
    return RecordedSource(seed, node_id, shapes, ["beam"], beam_count, True, training_set, test_set)


def load_installation(dataset_directory: Path, sensor: str, seed: int) -> Installation:
    """Return a ring in which each node has the four nearest as peers."""
    model = tomllib.loads((dataset_directory / "model.toml").read_text())
    site_directories = sorted((dataset_directory / "sites").iterdir())
    node_ids = [f"{sensor}-{index}" for index in range(len(site_directories))]
    sources = {
        node_id: _load_source(directory, node_id, sensor, seed)
        for node_id, directory in zip(node_ids, site_directories, strict=True)
    }
    return Installation(
        inventory={
            node_id: (sensor, "beam", "+".join(node_ids[index - offset] for offset in (1, 2)))
            for index, node_id in enumerate(node_ids)
        },
        diameter_hops=(len(node_ids) + 2) // 4,
        model=model | {"encoders": {sensor: model["encoders"][sensor]}, "seed": seed},
        beam_count=sources[node_ids[0]].beam_count,
        module_directory=dataset_directory,
        sources=sources,
    )


def count_parameters(encoder: Record, embedding_size: int, module_directory: Path) -> int:
    """Return the size of the module that the `factory` of `encoder` builds."""
    sys.path.insert(0, str(module_directory))
    module_name, _, factory_name = encoder["factory"].partition(":")
    factory = getattr(importlib.import_module(module_name), factory_name)
    module = factory(tuple(encoder["input_shape"]), embedding_size, **encoder.get("arguments", {}))
    return sum(parameter.numel() for parameter in module.parameters())
