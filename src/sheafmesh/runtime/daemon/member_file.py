"""The file beside `identity_file` that holds the backup of `node/member_backup.py`. A node can run without it."""

import logging

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.migrations.definitions import upgrade_record
from sheafmesh.node.member_backup import decode_member_backup, encode_member_backup
from sheafmesh.node.saved_model import SavedMember
from sheafmesh.runtime.daemon.record_file import get_external_path
from sheafmesh.storage.files import PRIVATE_MODE, replace_file

_EXTENSION = "models"

_logger = logging.getLogger(__name__)


class MemberFile:
    """Logs its faults and raises none. Call `read_members` first."""

    def __init__(self, config: NodeConfig) -> None:
        self._node_id, self._path = config.id, get_external_path(config, _EXTENSION)
        self._config, self._content = config, b""
        self._has_write_failed = False

    def read_members(self) -> list[SavedMember]:
        """Return the stored members, or none if the file is missing or unreadable."""
        try:
            self._content = self._path.read_bytes() if self._path.exists() else encode_member_backup(b"")
            record = upgrade_record(self._config, msgspec.msgpack.encode(decode_member_backup(self._content)))
            return msgspec.msgpack.decode(record, type=list[SavedMember])
        except (OSError, ValueError) as error:
            _logger.warning("node %s ignores the earlier models in %s: %s", self._node_id, self._path, error)
            return []

    def write_members(self, record: bytes) -> None:
        """Update the file unless it matches the durable `record`. So the next call repeats a failed write."""
        if (backup := encode_member_backup(record)) == self._content:
            return
        try:
            replace_file(self._path, backup, PRIVATE_MODE)
        except OSError as error:
            if not self._has_write_failed:
                message = "node %s cannot copy its earlier models to %s: %s"
                _logger.warning(message, self._node_id, self._path, error.strerror)
            self._has_write_failed = True
        else:
            self._content, self._has_write_failed = backup, False
