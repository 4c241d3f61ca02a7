"""Copies of the `pretrained_weights` files in the data directory, so that stored models outlive the originals."""

import logging
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from sheafmesh.config import NodeConfig
from sheafmesh.node.definition import ModelDefinition, apply_definition, get_weights_copy_path
from sheafmesh.runtime.daemon.published_files import verify_free_space
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import PRIVATE_MODE, replace_file, sync_path

logger = logging.getLogger(__name__)


def update_weights_copies(
    config: NodeConfig, definitions: Sequence[ModelDefinition], list_saved: Callable[[], Iterable[ModelDefinition]]
) -> None:
    """Copy the files that `definitions` and the saved models need, and delete the other copies. A failure is logged."""
    directory = Path(config.data_directory)
    existing_paths = set(directory.glob(get_weights_copy_path(config, "*").name))
    if existing_paths == _list_copies(config, definitions).keys():
        return
    try:
        copies = _list_copies(config, [*list_saved(), *definitions])
        for path in existing_paths - copies.keys():
            path.unlink()
        for path in copies.keys() - existing_paths:
            definition, sensor = copies[path]
            with suppress(ValueError):  # The original is lost, which the model's use reports.
                encoder = apply_definition(config, definition).fleet.encoders.get(sensor)
                if encoder and encoder.pretrained_weights:
                    content = Path(encoder.pretrained_weights).read_bytes()
                    verify_free_space(directory, len(content) * 3 // 2)
                    replace_file(path, content, PRIVATE_MODE)
        sync_path(directory)
    except (OSError, StorageError) as error:
        logger.warning("stored models need their pretrained_weights files until the next start: %s", error)


def _list_copies(config: NodeConfig, definitions: Iterable[ModelDefinition]) -> dict[Path, tuple[ModelDefinition, str]]:
    return {
        get_weights_copy_path(config, definition.digests[sensor]): (definition, sensor)
        for definition in definitions
        for sensor, encoder in definition.encoders.items()
        if encoder.pretrained_weights is not None
    }
