"""The file with a node's declared changes of its site, and their positions among its samples.

One copy survives a wipe or a restore of the data directory, and the other is in each backup. The later revision counts.
"""

import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec

from sheafmesh.config import NodeConfig, Section
from sheafmesh.config.paths import get_external_path
from sheafmesh.config.site_changes import SiteChange
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.runtime.daemon.id_runs import IdRun, list_id_runs
from sheafmesh.storage.errors import select_error_type
from sheafmesh.storage.files import PRIVATE_MODE, replace_file, sync_path
from sheafmesh.storage.reader import StoreReader, describe_owner

SITE_CHANGES_FILENAME = "site-changes.json"
ANCHOR_COUNT = 8  # Of each kind in `StoreReader.list_anchor_ids`.
MAX_RUN_SAMPLE_COUNT = 2**18  # The newest earlier samples, whose ids are searched for runs.

_logger = logging.getLogger(__name__)


class Declaration(Section, frozen=True, kw_only=True, omit_defaults=True):
    """`change` follows the samples of `previous_sample_ids`, oldest first. Without any, the times of arrival decide.

    The ids outlast a wipe, after which all samples have a new time of arrival. Those of `previous_id_runs` locate
    it exactly if only a part of them returns. It `is_published` in a manifest.
    """

    change: SiteChange
    previous_sample_ids: tuple[str, ...] = ()
    previous_id_runs: tuple[IdRun, ...] = ()
    is_published: bool = False


class SiteDocument(Section, frozen=True, kw_only=True):
    """The content of the file. `owner` is the result of `describe_owner`."""

    owner: str
    revision: int
    declarations: tuple[Declaration, ...]


def create_declaration(
    store: StoreReader, change: SiteChange, first_sequence: int | None = None, is_published: bool = False
) -> Declaration:
    """Place `change` before the sample `first_sequence`, or by default at its time."""
    first_sequence = store.find_sequence_after(change.time) if first_sequence is None else first_sequence
    sample_ids = tuple(store.list_anchor_ids(int(first_sequence), ANCHOR_COUNT))
    runs = tuple(list_id_runs(store.list_previous_ids(int(first_sequence), MAX_RUN_SAMPLE_COUNT)))
    return Declaration(change=change, previous_sample_ids=sample_ids, previous_id_runs=runs, is_published=is_published)


class DeclarationLocator:
    """Finds the positions of declarations in one store. It reads the whole table at most once for each."""

    def __init__(self, store: StoreReader) -> None:
        self._store = store
        # For a declaration whose last sample is absent: its position, and the last sequence that has been searched.
        self._searches: dict[Declaration, tuple[int, int]] = {}

    def locate_declarations(self, declarations: Sequence[Declaration]) -> list[LocatedChange]:
        """Return the position of each."""
        return [LocatedChange(item.change, self._find_first_sequence(item)) for item in declarations]

    def _find_first_sequence(self, declaration: Declaration) -> int:
        store, sample_ids = self._store, declaration.previous_sample_ids
        last_anchor = store.find_last_sequence(sample_ids)
        after_anchors = 0 if last_anchor is None else last_anchor + 1
        if store.find_last_sequence(sample_ids[-1:]) is not None:
            return after_anchors
        if declaration not in self._searches:  # The time is exact after a deletion, and gives 0 after a wipe.
            first_sequence = store.find_sequence_after(declaration.change.time)
            self._searches[declaration] = first_sequence, first_sequence - 1
        first_sequence, searched_sequence = self._searches[declaration]
        last_sequence = store.load_manifest().last_sequence
        if sequence := store.find_last_in_runs(declaration.previous_id_runs, searched_sequence):
            first_sequence = sequence + 1
        self._searches[declaration] = first_sequence, last_sequence
        return max(first_sequence, after_anchors)


def load_site_changes(config: NodeConfig, store: StoreReader) -> list[LocatedChange]:
    """Return the node's declared changes, without any write."""
    latest = select_latest_document([read_document(config, path) for path in list_copy_paths(config)])
    return DeclarationLocator(store).locate_declarations(latest.declarations if latest else ())


def list_copy_paths(config: NodeConfig) -> list[Path]:
    """Return the copy beside `identity_file`, and that in the data directory."""
    return [get_external_path(config, SITE_CHANGES_FILENAME), Path(config.data_directory, SITE_CHANGES_FILENAME)]


def select_latest_document(documents: Sequence[SiteDocument | None]) -> SiteDocument | None:
    """Take the results of `read_document`."""
    return max(filter(None, documents), key=lambda item: item.revision, default=None)


def read_document(config: NodeConfig, path: Path) -> SiteDocument | None:
    """Return None if the copy is missing, unusable, or that of an earlier node on this machine."""
    try:
        document = msgspec.json.decode(path.read_bytes(), type=SiteDocument)
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        _logger.error("%s is unusable, so only its other copy declares changes of the site: %s", path, error)
        return None
    return document if document.owner == describe_owner(config) else None


def write_document(path: Path, document: SiteDocument) -> None:
    """Replace one copy durably, or raise `StorageError`."""
    try:
        replace_file(path, msgspec.json.format(msgspec.json.encode(document)) + b"\n", PRIVATE_MODE)
        sync_path(path.parent)
    except OSError as error:
        raise select_error_type(error)(f"cannot write {path}: {error.strerror}") from error
