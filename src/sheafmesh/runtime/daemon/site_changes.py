"""A node's durable declarations of changes of its site.

Invariants: training gets a declaration only once it is durable, and no declaration modifies a stored sample.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.site_changes import MAX_SITE_CHANGE_COUNT, SiteChange
from sheafmesh.control.manifest import SignedManifest
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.runtime.daemon.site_file import (
    Declaration,
    DeclarationLocator,
    SiteDocument,
    create_declaration,
    list_copy_paths,
    read_document,
    select_latest_document,
    write_document,
)
from sheafmesh.runtime.errors import ConflictError
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import StoreReader, describe_owner

_logger = logging.getLogger(__name__)


class SiteChangeKeeper:
    """Holds the declarations, and as `located_changes` their positions among the samples. Its
    coroutines run on the node's loop.

    `list_initial_changes` is called if the node has never stored a file. `run_blocking` uses the storage thread.
    """

    def __init__(
        self,
        config: NodeConfig,
        store: StoreReader,
        list_initial_changes: Callable[[], Sequence[LocatedChange]],
        run_blocking: Callable[..., Awaitable[Any]],
    ) -> None:
        self._config, self._store, self._run_blocking = config, store, run_blocking
        self._paths = list_copy_paths(config)
        self._lock = asyncio.Lock()
        self._manifest: SignedManifest | None = None
        self._published_changes: list[SiteChange] | None = None
        self._locator = DeclarationLocator(store)
        documents = [read_document(config, path) for path in self._paths]
        if latest := select_latest_document(documents):
            self._document = latest
        else:
            declarations = tuple(create_declaration(store, *item) for item in list_initial_changes())
            self._document = SiteDocument(owner=describe_owner(config), revision=0, declarations=declarations)
        self._needs_write = documents != [self._document] * len(documents)
        self.located_changes = self._locator.locate_declarations(self._document.declarations)
        if self._needs_write and self.declarations:  # The first commit replaces the model that has shown them.
            self._repair_copies()

    @property
    def declarations(self) -> Sequence[Declaration]:
        """In the order of `located_changes`."""
        return self._document.declarations

    async def add_change(self, change: SiteChange, first_sample_id: str | None, has_time: bool) -> None:
        """Store `change` in place of any with its id. Without `has_time`, a repeated request changes nothing."""
        change.verify_sensor(self._config.sensors)
        change.verify_time(time.time())
        async with self._lock:
            previous = self._get_own_declaration(change.id)
            is_repeated = previous is not None and replace(previous.change, time=change.time) == change
            if not is_repeated or has_time or first_sample_id is not None:
                await self._run_blocking(self._add_change, change, first_sample_id)

    async def withdraw_change(self, change_id: str) -> bool:
        """Remove a declaration, and return whether it existed."""
        async with self._lock:
            if (declaration := self._get_own_declaration(change_id)) is not None:
                await self._run_blocking(
                    self._store_declarations, [x for x in self.declarations if x is not declaration]
                )
            return declaration is not None

    async def refresh_changes(self, manifest: SignedManifest | None) -> None:
        """Follow the node's latest `manifest`, and the samples that have returned after a wipe."""
        if manifest is not self._manifest and manifest is not None:
            self._manifest = manifest
            with suppress(InputError):  # The manifest's agent reports that.
                changes = manifest.decode_content().list_site_changes(self._config.id)
                self._published_changes = [item for item in changes if item.sensor in (None, *self._config.sensors)]
        if self._needs_write or self.declarations or self._published_changes:
            async with self._lock:
                try:
                    await self._run_blocking(self._refresh_changes)
                except StorageError as error:
                    _logger.error(
                        "cannot update the declared changes of the site: %s; the next commit tries again", error
                    )

    def _get_own_declaration(self, change_id: str) -> Declaration | None:
        declaration = next((item for item in self.declarations if item.change.id == change_id), None)
        if declaration and declaration.is_published:
            raise ConflictError(f"the manifest declares {change_id!r}; use `sheafmesh site withdraw --fleet`")
        return declaration

    def _add_change(self, change: SiteChange, first_sample_id: str | None) -> None:
        if first_sample_id is not None:
            first_sequence, arrival_time = self._store.locate_sample(first_sample_id)
            change = replace(change, time=arrival_time)
        else:
            change = replace(change, time=min(change.time, time.time()))
            first_sequence = self._store.find_sequence_after(change.time)
        declaration = create_declaration(self._store, change, first_sequence)
        others = [item for item in self.declarations if item.change.id != change.id]
        for other in others if change.kind == "unit" else ():
            is_adjacent = other.previous_sample_ids[-1:] == declaration.previous_sample_ids[-1:]
            if other.change.sensor == change.sensor and is_adjacent:
                raise ConflictError(
                    f"{other.change.id!r} already declares a change of the unit of {change.sensor} between the same "
                    "samples; withdraw it first"
                )
        if len(others) >= MAX_SITE_CHANGE_COUNT:
            others = [item for item in others if self._has_effect(item)]
        if len(others) >= MAX_SITE_CHANGE_COUNT:
            raise ConflictError(
                f"the node has {len(others)} declarations, which is the limit; withdraw the oldest, and delete the "
                "samples before them"
            )
        self._store_declarations([*others, declaration])

    def _has_effect(self, declaration: Declaration) -> bool:
        """A declared factor applies to the later samples. All else only relates them to the earlier ones."""
        (located,) = self._locator.locate_declarations([declaration])
        has_earlier_samples = bool(self._store.list_previous_ids(located.first_sequence, 1))
        return has_earlier_samples or declaration.is_published or declaration.change.factor is not None

    def _refresh_changes(self) -> None:
        declarations = list(self.declarations)
        if self._published_changes is not None:
            known = {item.change: item for item in declarations if item.is_published}
            published = [
                known.get(change) or create_declaration(self._store, change, is_published=True)
                for change in self._published_changes
                if change in known or change.time <= time.time()
            ]
            published_ids = {item.change.id for item in published}
            own = [item for item in declarations if not item.is_published and item.change.id not in published_ids]
            declarations = own + published
        if set(declarations) != set(self.declarations):
            self._store_declarations(declarations)
        elif self._needs_write:
            self._repair_copies()
        self.located_changes = self._locator.locate_declarations(self.declarations)

    def _store_declarations(self, declarations: Sequence[Declaration]) -> None:
        """Raise `StorageError`, with nothing changed, unless the first copy is durable."""
        ordered = tuple(sorted(declarations, key=lambda item: item.change.time))
        located_changes = self._locator.locate_declarations(ordered)
        document = replace(self._document, revision=self._document.revision + 1, declarations=ordered)
        try:
            write_document(self._paths[0], document)
        except StorageError:
            self._repair_copies()  # The file may have been replaced before its directory failed to sync.
            raise
        self._document, self.located_changes = document, located_changes
        self._repair_copies(self._paths[1:])

    def _repair_copies(self, paths: Sequence[Path] | None = None) -> None:
        was_failing, self._needs_write = self._needs_write, False
        for path in paths or self._paths:
            try:
                write_document(path, self._document)
            except StorageError as error:
                self._needs_write = True
                if not was_failing:
                    _logger.warning("%s; each commit tries again", error)
