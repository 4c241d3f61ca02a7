"""A node's earlier models, as files in its data directory. Only the storage thread writes them."""

import errno
import os
import zlib
from pathlib import Path
from typing import NamedTuple

import msgspec

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.migrations.models import delete_converted_files, upgrade_saved_arrays, upgrade_saved_model
from sheafmesh.node.definition import ModelDefinition
from sheafmesh.node.saved_model import PinnedModel, SavedModel, decode_saved_model, save_model
from sheafmesh.node.status import ServedModel
from sheafmesh.storage.files import PRIVATE_MODE, replace_file, sync_path
from sheafmesh.storage.schema import translate_errors

_CHECKSUM_BYTES = 4


class ArchiveLimits(NamedTuple):
    """A large model is saved less often, so that the archive adds at most `bytes_per_round` of writes."""

    interval_rounds: int = 30
    bytes_per_round: int = 40_000
    max_model_count: int = 12
    min_model_count: int = 3
    max_total_bytes: int = 256 * 2**20


LIMITS = ArchiveLimits()


class ArchiveEntry(msgspec.Struct, frozen=True, kw_only=True):
    """An earlier model, the time at which it was saved, and its estimated score then."""

    round: int
    unix_time: float
    held_out_score: float | None


class ModelArchive:
    """The spacing of the saved models grows with their age. `next_round` is the first round that is due."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._directory = Path(config.data_directory)
        rounds = self._list_rounds()
        self.next_round = rounds[-1] + LIMITS.interval_rounds if rounds else 0
        self._idle_state: object = None
        self._is_saved = False

    def is_due(self, served: ServedModel, idle_state: object) -> bool:
        """Return whether to save `served`. Call it after each commit.

        `idle_state` identifies the samples while the encoders are converged. One model is saved for each such state.
        """
        if idle_state is None or idle_state != self._idle_state:
            self._idle_state, self._is_saved = idle_state, False
        return not self._is_saved and served.pinned_round is None and served.round >= self.next_round

    def add_model(self, served: ServedModel, has_withdrawn_samples: bool = False) -> None:
        """Save `served`, and delete the models that exceed the limits. Raise `StorageError` if the disk fails.

        A model that `has_withdrawn_samples` is saved as `erase_sketches` would leave it.
        """
        saved = save_model(self._config, served)
        record = msgspec.msgpack.encode(saved.remove_kernel_heads() if has_withdrawn_samples else saved)
        self.next_round = served.round + max(LIMITS.interval_rounds, len(record) // LIMITS.bytes_per_round)
        self._write_file(self._get_path(served.round), record)
        self._is_saved = True
        rounds = self._list_rounds()
        count = min(max(LIMITS.max_total_bytes // len(record), LIMITS.min_model_count), LIMITS.max_model_count)
        for round_number in set(rounds) - set(select_rounds(rounds, count)):
            self._get_path(round_number).unlink()
        delete_converted_files(self._directory)

    def erase_sketches(self) -> None:
        """Remove the kernel heads, which hold sketches of readings and their labels, and the damaged files.

        Raise `StorageError` if the disk fails.
        """
        with translate_errors(str(self._directory)):
            for path in self._directory.glob("round-*.new"):  # A crash has interrupted `add_model`.
                path.unlink()
            for path in map(self._get_path, self._list_rounds()):
                if (record := _read_file(path)) is None:
                    path.unlink()
                    continue
                saved = decode_saved_model(upgrade_saved_arrays(record))
                erased = msgspec.msgpack.encode(saved.remove_kernel_heads())
                if erased != record:
                    status = path.stat()
                    self._write_file(path, erased)
                    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
            sync_path(self._directory)

    def list_models(self) -> list[ArchiveEntry]:
        """Return the saved models, oldest first. A damaged file is left out."""
        return [
            ArchiveEntry(
                round=path_round, unix_time=path.stat().st_mtime, held_out_score=decode_saved_model(record).score
            )
            for path_round in self._list_rounds()
            if (record := _read_file(path := self._get_path(path_round))) is not None
        ]

    def load_model(self, round_number: int | None, served: ServedModel | None) -> PinnedModel:
        """Return the model of `round_number`, or `served` for None. Raise `InputError` if it cannot serve."""
        rounds = self._list_rounds()
        if served is not None and round_number in (None, served.round):
            saved: SavedModel = save_model(self._config, served)
        elif round_number is None:
            raise InputError("the node serves no model yet; give the round of a saved one")
        elif round_number not in rounds or (record := _read_file(self._get_path(round_number))) is None:
            raise InputError(f"round = {round_number}: no such model is saved; the rounds are {rounds}")
        else:
            saved = decode_saved_model(upgrade_saved_model(self._config, record))
        try:
            pinned = PinnedModel.restore(self._config, msgspec.msgpack.encode(saved))
        except ValueError as error:
            raise InputError(f"round = {saved.round}: {error}") from error
        for task in self._config.tasks:
            if served is not None and task in served.model.private and task not in pinned.model.private:
                raise InputError(f"round = {saved.round}: that model has no head for the task {task}")
        return pinned

    def list_definitions(self) -> list[ModelDefinition]:
        """Return the definitions of the saved models. A damaged file is left out."""
        records = map(_read_file, map(self._get_path, self._list_rounds()))
        return [decode_saved_model(record).definition for record in records if record is not None]

    def _list_rounds(self) -> list[int]:
        names = (path.stem.removeprefix("round-") for path in self._directory.glob("round-*.model"))
        return sorted(int(name) for name in names if name.isdecimal())

    def _get_path(self, round_number: int) -> Path:
        return self._directory / f"round-{round_number}.model"

    def _write_file(self, path: Path, record: bytes) -> None:
        with translate_errors(f"cannot write {path.name}"):
            replace_file(path, zlib.crc32(record).to_bytes(_CHECKSUM_BYTES) + record, PRIVATE_MODE)
            sync_path(self._directory)


def select_rounds(rounds: list[int], count: int) -> list[int]:
    """Return `count` of the ascending `rounds`, by deleting those that leave the smallest gaps for their age."""
    kept = list(rounds)
    while len(kept) > count:
        gaps = [(after - before) / (kept[-1] - before) for before, after in zip(kept, kept[2:], strict=False)]
        del kept[1 + gaps.index(min(gaps))]
    return kept


def _read_file(path: Path) -> bytes | None:
    """Return the record in `path`, or None if it has an unreadable sector or a wrong checksum."""
    with translate_errors(f"cannot read {path.name}"):
        try:
            content = path.read_bytes()
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return None
    record = content[_CHECKSUM_BYTES:]
    return record if zlib.crc32(record).to_bytes(_CHECKSUM_BYTES) == content[:_CHECKSUM_BYTES] else None
