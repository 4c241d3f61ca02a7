"""The file beside `identity_file` that holds the backup of `node/slot_backup.py`. A node can run without it."""

import logging

from sheafmesh.config import NodeConfig
from sheafmesh.config.paths import get_external_path
from sheafmesh.migrations.models import upgrade_backup
from sheafmesh.node.slot_backup import SavedSlot, encode_backup
from sheafmesh.storage.files import PRIVATE_MODE, replace_file

_EXTENSION = "models"

_logger = logging.getLogger(__name__)


class SlotFile:
    """Logs its faults and raises none. Call `read_slots` first."""

    def __init__(self, config: NodeConfig) -> None:
        self._config, self._path = config, get_external_path(config, _EXTENSION)
        self._content = b""
        self._has_write_failed = False

    def read_slots(self) -> list[SavedSlot]:
        """Return the stored slots, or none if the file is missing or unreadable."""
        try:
            self._content = self._path.read_bytes() if self._path.exists() else encode_backup({}, {})
            return upgrade_backup(self._config, self._content)
        except (OSError, ValueError) as error:
            _logger.warning("node %s ignores the earlier models in %s: %s", self._config.id, self._path, error)
            return []

    def write_backup(self, backup: bytes) -> None:
        """Update the file unless it holds `backup`. So the next call repeats a failed write."""
        if backup == self._content:
            return
        try:
            replace_file(self._path, backup, PRIVATE_MODE)
        except OSError as error:
            if not self._has_write_failed:
                message = "node %s cannot copy its earlier models to %s: %s"
                _logger.warning(message, self._config.id, self._path, error.strerror)
            self._has_write_failed = True
        else:
            self._content, self._has_write_failed = backup, False
