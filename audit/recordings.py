"""A fleet on recordings: one node for each site of a dataset (docs/scenarios.md), with one sensor and beam powers."""

import importlib
import sys
import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from audit.fleet import Installation
from audit.history import Record
from audit.samples import INITIAL_BATCH_INDEX, Arrays, SampleSource


@dataclass(frozen=True)
class RecordedSource(SampleSource):
    """The first batch is the site's `train.npz`. Later batches repeat test rows without labels."""

    site_directory: Path

    @cached_property
    def _test_set(self) -> Arrays:
        arrays = self._load_arrays("test")
        return {name: arrays[name].astype(np.float32) for name in self.input_shapes} | {
            "beam": arrays["beam"].argmax(axis=1)
        }

    def create_batch(self, batch_index: int) -> Arrays:
        if batch_index != INITIAL_BATCH_INDEX:
            return (batch := super().create_batch(batch_index)) | {"beam": np.full(len(batch["id"]), -1)}
        arrays = self._load_arrays("train")
        return {"id": np.array([f"train-{index}" for index in range(len(arrays["beam"]))]), **arrays}

    def create_test_set(self, name: str = "test") -> Arrays:
        return self._test_set

    def _render_rows(self, row_count: int, generator: np.random.Generator) -> Arrays:
        rows = generator.integers(len(self._test_set["beam"]), size=row_count)
        return {name: values[rows] for name, values in self._test_set.items()}

    def _load_arrays(self, split: str) -> Arrays:
        with np.load(self.site_directory / f"{split}.npz") as archive:
            return {name: archive[name] for name in [*self.input_shapes, "beam"]}


def load_installation(dataset_directory: Path, sensor: str, seed: int) -> Installation:
    """Return a ring in which each node has the four nearest as peers."""
    model = tomllib.loads((dataset_directory / "model.toml").read_text())
    site_directories = sorted((dataset_directory / "sites").iterdir())
    node_ids = [f"{sensor}-{index}" for index in range(len(site_directories))]
    with np.load(site_directories[0] / "train.npz") as archive:
        beam_count = archive["beam"].shape[1]
    shapes = {sensor: model["encoders"][sensor]["input_shape"]}
    return Installation(
        inventory={
            node_id: (sensor, "beam", "+".join(node_ids[index - offset] for offset in (1, 2)))
            for index, node_id in enumerate(node_ids)
        },
        diameter_hops=(len(node_ids) + 2) // 4,
        model=model | {"encoders": {sensor: model["encoders"][sensor]}, "seed": seed},
        beam_count=beam_count,
        module_directory=dataset_directory,
        sources={
            node_id: RecordedSource(seed, node_id, shapes, ["beam"], beam_count, True, directory)
            for node_id, directory in zip(node_ids, site_directories, strict=True)
        },
    )


def count_parameters(encoder: Record, embedding_size: int, module_directory: Path) -> int:
    """Return the size of the module that the `factory` of `encoder` builds."""
    sys.path.insert(0, str(module_directory))
    module_name, _, factory_name = encoder["factory"].partition(":")
    factory = getattr(importlib.import_module(module_name), factory_name)
    module = factory(tuple(encoder["input_shape"]), embedding_size, **encoder.get("arguments", {}))
    return sum(parameter.numel() for parameter in module.parameters())
