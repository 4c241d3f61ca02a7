"""The file beside `identity_file` that holds the backup of `node/member_backup.py`. A node can run without it."""

import logging

from sheafmesh.config import NodeConfig
from sheafmesh.node.member_backup import decode_member_backup, encode_member_backup
from sheafmesh.node.saved_model import SavedMember
from sheafmesh.runtime.daemon.record_file import get_external_path
from sheafmesh.storage.files import PRIVATE_MODE, replace_file
from sheafmesh.storage.types import Commit

_EXTENSION = "models"

_logger = logging.getLogger(__name__)


def read_member_backup(config: NodeConfig) -> list[SavedMember]:
    """Return the stored members, or none if the file is missing or unreadable."""
    path = get_external_path(config, _EXTENSION)
    try:
        return decode_member_backup(path.read_bytes()) if path.exists() else []
    except (OSError, ValueError) as error:
        _logger.warning("node %s ignores the earlier models in %s: %s", config.id, path, error)
        return []


def write_member_backup(config: NodeConfig, commit: Commit) -> None:
    """Update the file if the durable `commit` has changed a member."""
    if backup := encode_member_backup(commit):
        path = get_external_path(config, _EXTENSION)
        try:
            replace_file(path, backup, PRIVATE_MODE)
        except OSError as error:
            _logger.warning("node %s cannot copy its earlier models to %s: %s", config.id, path, error.strerror)
