"""A directory of recordings that replaces the synthetic city: `model.toml`, and `sites/NAME/{train,test}.npz`."""

import hashlib
import sys
from collections.abc import Sequence
from fnmatch import fnmatchcase
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import msgspec
from numpy.typing import NDArray

from sheafmesh.config import (
    AdapterDefinition,
    FleetDefinition,
    InputError,
    NodeConfig,
    PositiveInt,
    Section,
    convert_fleet,
    convert_table,
    prefix_input_errors,
    read_toml,
    validate_node_config,
)
from sheafmesh.runtime.samples.archives import read_npz
from sheafmesh.runtime.samples.batches import convert_samples
from sheafmesh.storage.ragged import pad_readings
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import create_task, find_labelled_rows
from sheafmesh.tasks.beam.task import BeamTask

MODEL_KEYS = ("encoders", "tasks", "embedding_size")


class SiteSettings(Section, frozen=True, kw_only=True):
    """The optional `sites/NAME/site.toml`: the keys of a `node.toml` that describe the site's hardware."""

    beam_count: PositiveInt | None = None
    adapters: dict[str, AdapterDefinition] = msgspec.field(default_factory=dict)


class Recording:
    """One site's samples in recorded order, converted as `POST /v1/samples` converts them.

    `config` is that of a node with every sensor and task in the site's files.
    """

    def __init__(self, dataset: "Dataset", name: str) -> None:
        self.name = name
        self.directory = dataset.directory / "sites" / name
        settings_path = self.directory / "site.toml"
        settings = convert_table(
            read_toml(settings_path) if settings_path.exists() else {}, SiteSettings, settings_path
        )
        arrays = self._read_arrays("train")
        self.config = NodeConfig(
            id="site",
            fleet=dataset.model,
            sensors=tuple(sensor for sensor in dataset.model.encoders if sensor in arrays),
            tasks=tuple(task for task in dataset.model.tasks if task in arrays),
            adapters=settings.adapters,
        )
        if not self.config.sensors or not self.config.tasks:
            raise InputError(
                f"{self.directory / 'train.npz'} has the arrays {list(arrays)}; expected at least one sensor of "
                f"{list(dataset.model.encoders)} and one task of {list(dataset.model.tasks)}"
            )
        with prefix_input_errors(settings_path):
            validate_node_config(self.config)
        test_arrays = self._read_arrays("test")
        beam_count = settings.beam_count or _infer_beam_count(self.config, [arrays, test_arrays])
        self.config = msgspec.structs.replace(self.config, beam_count=beam_count)
        self.train, self.test = self._convert_arrays("train", arrays), self._convert_arrays("test", test_arrays)
        for name in (*self.config.sensors, *self.config.tasks):
            if name not in test_arrays or (name in self.test.labels and not self._has_test_labels(name)):
                raise InputError(f"{self.directory / 'test.npz'} has no values of {name!r}, which train.npz has")

    @cached_property
    def test_digest(self) -> bytes:
        """A digest of the test file."""
        return hashlib.sha256((self.directory / "test.npz").read_bytes()).digest()

    def _has_test_labels(self, task: str) -> bool:
        return bool(find_labelled_rows(self.test.labels[task]).any())

    def _read_arrays(self, split: Literal["train", "test"]) -> dict[str, NDArray[Any]]:
        path = self.directory / f"{split}.npz"
        with prefix_input_errors(path):
            try:
                with path.open("rb") as file:
                    return read_npz(file)
            except OSError as error:
                raise InputError(error.strerror) from error

    def _convert_arrays(self, split: Literal["train", "test"], arrays: dict[str, NDArray[Any]]) -> SampleBatch:
        """The testbed numbers the samples itself, so an `id` array is optional."""
        row_count = next((len(arrays[task]) for task in self.config.tasks if task in arrays and arrays[task].ndim), 0)
        with prefix_input_errors(self.directory / f"{split}.npz"):
            if not row_count:
                raise InputError(f"there are no rows of {', '.join(self.config.tasks)}")
            batch = convert_samples(self.config, arrays)
        # Requests, probes and the plain references take dense arrays.
        return SampleBatch({sensor: pad_readings(rows) for sensor, rows in batch.inputs.items()}, batch.labels)


class Dataset:
    """Reads each site once, on first use. Processes that are forked afterwards share its arrays."""

    def __init__(self, directory: Path) -> None:
        """Read `model.toml`, and make the modules in `directory` importable for its factories."""
        self.directory = directory
        path = directory / "model.toml"
        table = read_toml(path)
        for key in table.keys() - set(MODEL_KEYS):
            raise InputError(f"{path}: the key {key!r:.80} is not one of {', '.join(MODEL_KEYS)}")
        if str(directory) not in sys.path:
            sys.path.insert(0, str(directory))
        self.model: FleetDefinition = convert_fleet(
            {"name": "testbed", "authority_key": 64 * "0", "epoch_unix_seconds": 0, **table}, path
        )
        with prefix_input_errors(path):
            for name, definition in self.model.tasks.items():
                create_task(name, definition)
        self._recordings: dict[str, Recording] = {}

    @cached_property
    def site_names(self) -> list[str]:
        """The directories in `sites`, in alphabetical order."""
        return sorted(path.name for path in self.directory.glob("sites/[!.]*") if path.is_dir())

    def match_sites(self, patterns: Sequence[str]) -> list[str]:
        """Return the names that match each shell pattern in turn. Raise `InputError` if a pattern matches none."""
        names = []
        for pattern in patterns:
            matches = [name for name in self.site_names if fnmatchcase(name, pattern)]
            if not matches:
                raise InputError(
                    f"sites contains {pattern!r}, which matches no directory in {self.directory / 'sites'}: "
                    f"{self.site_names!s:.200}"
                )
            names += matches
        return list(dict.fromkeys(names))

    def get_recording(self, name: str) -> Recording:
        """Return the site's samples. Raise `InputError` for files that a node would refuse."""
        if name not in self._recordings:
            self._recordings[name] = Recording(self, name)
        return self._recordings[name]


def _infer_beam_count(config: NodeConfig, splits: Sequence[dict[str, NDArray[Any]]]) -> int:
    """Return the width of the site's beam powers, or the default doubled until it exceeds every beam index."""
    beam_count = config.beam_count
    for name in config.tasks:
        if isinstance(task := create_task(name, config.fleet.tasks[name]), BeamTask):
            for labels in (arrays[name] for arrays in splits if name in arrays):
                if labels.ndim == 1 + len(task.layout.row_shape) and labels.shape[-1] > 1:
                    return int(labels.shape[-1])
                if labels.dtype.kind in "iuf":
                    while ((beam_count <= labels) & (labels < 2**16)).any():
                        beam_count *= 2
    return beam_count
