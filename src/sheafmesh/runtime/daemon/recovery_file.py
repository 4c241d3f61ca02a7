"""A copy of the latest publication in shared memory, from which a node answers at once after a kill of all processes.

Invariant: the file has the model that the server has or is about to get, or does not exist. It counts only
if no other run has committed since. So a restart never answers from an earlier round than the node has reported. That
model is then orphaned, as after a kill of the trainer (`server/models.py`). The file costs no write to the disk, and
ends with a clean stop or the machine's boot.
"""

import hashlib
import os
import pickle
import time
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path
from typing import IO

from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.config.schema import Settings
from sheafmesh.runtime.daemon.node_clock import read_host_boot_id, read_node_seconds
from sheafmesh.runtime.server.channels import FRAME_HEADER, Mailbox, encode_frame
from sheafmesh.runtime.server.publication import MAX_OVERLAP_ROUNDS, LoadedModel, Publication, decode_publication
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import PRIVATE_MODE
from sheafmesh.storage.reader import open_reader

DIRECTORY = Path("/dev/shm")
_PREFIX = "sheafmesh-model-"
# From a model's first publication to the restart. With the two rounds of a late job, the disk is not outdated.
LIFETIME_ROUNDS, LIFETIME_SLACK_SECONDS = 2, 5.0


class RecoveryFile:
    """Only the holder of the data directory's lock may use it. No method raises if shared memory is unavailable."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        name = hashlib.sha256(os.fsencode(Path(config.data_directory).resolve())).hexdigest()[:32]
        self.path = DIRECTORY / f"{_PREFIX}{name}"
        self._origin = f"{version('sheafmesh')} {read_host_boot_id()}\n".encode()  # Of the pickles and the times.
        self._publication: Publication | None = None  # That of the file.
        self._expiry_seconds = 0.0

    def remove_file(self) -> None:
        self._publication = None
        with suppress(OSError):
            self.path.unlink()

    def record_commit(self, stored_round: int, descriptor: int | None) -> None:
        """Keep the file valid after a commit whose model is not published yet."""
        if self._publication and self._publication.stored_round != stored_round:
            self.write_publication(self._publication._replace(stored_round=stored_round), descriptor)

    def write_publication(self, publication: Publication, descriptor: int | None) -> None:
        """Call it before `publication`, with its model's file, goes to the mailbox."""
        model, temporary_path = publication.model, self.path.with_suffix(".new")
        is_current = model and model.withdrawn_count >= publication.withdrawn_count and not publication.is_stopping
        if not (model and is_current) or descriptor is None:
            self.remove_file()
            return
        lifetime_seconds = LIFETIME_ROUNDS * publication.config.fleet.round_seconds + LIFETIME_SLACK_SECONDS
        if not (self._publication and self._publication.model and self._publication.model.round == model.round):
            self._expiry_seconds = read_node_seconds() + lifetime_seconds
        self._publication, header = publication, encode_frame((self._expiry_seconds, publication.encode_message()))
        try:
            temporary_path.unlink(missing_ok=True)
            with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, PRIVATE_MODE), "wb") as file:
                file.write(self._origin + header)
                file.flush()
                _copy_content(descriptor, 0, file.fileno())
                os.utime(file.fileno(), (expiry_time := time.time() + lifetime_seconds, expiry_time))
            temporary_path.rename(self.path)
        except OSError:
            self.remove_file()
            with suppress(OSError):
                temporary_path.unlink()

    def restore_publication(self, mailbox: Mailbox) -> None:
        """Give the empty `mailbox` the file's model if that may answer. Remove the files that have expired."""
        with (
            suppress(OSError, StorageError),
            os.fdopen(os.open(self.path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file,
        ):
            status = os.fstat(file.fileno())
            is_own = status.st_uid == os.geteuid() and status.st_mode & 0o777 == PRIVATE_MODE and status.st_nlink == 1
            if is_own and file.read(len(self._origin)) == self._origin:
                self._restore_model(file, mailbox)
        self.remove_file()
        for path in DIRECTORY.glob(f"{_PREFIX}*"):
            with suppress(OSError):  # A file that is being written has a time in the past.
                if (status := path.lstat()).st_uid == os.geteuid() and status.st_mtime < time.time() - 1:
                    path.unlink()

    def _restore_model(self, file: IO[bytes], mailbox: Mailbox) -> None:
        try:
            expiry_seconds, data = pickle.loads(file.read(*FRAME_HEADER.unpack(file.read(FRAME_HEADER.size))))
            publication = decode_publication(data)
        except Exception:  # Another build of the same release may have other types.
            return
        model = publication.model
        if not (model and read_node_seconds() < expiry_seconds and _is_same_node(publication.config, self._config)):
            return
        with open_reader(self._config.data_directory, self._config) as reader:
            manifest = reader.load_manifest()
        if manifest.round != publication.stored_round:
            return
        deadline = read_node_seconds() + MAX_OVERLAP_ROUNDS * self._config.fleet.round_seconds
        with os.fdopen(os.memfd_create("sheafmesh-model"), "r+b") as copy:
            _copy_content(file.fileno(), file.tell(), copy.fileno())
            is_usable = manifest.withdrawn_sample_count == model.withdrawn_count
            if is_usable and LoadedModel(model, copy.fileno()).has_programs:
                orphan = publication._replace(
                    model=None, previous_model=model, overlap_deadline=deadline, pinned_round=model.pinned_round
                )
                mailbox.replace_message(orphan.encode_message(), [copy.fileno()])


def _is_same_node(published: NodeConfig, config: NodeConfig) -> bool:
    """The trainer adjusts the settings, and does not publish the other omitted fields."""

    def select_fields(item: NodeConfig) -> NodeConfig:
        fleet = replace(item.fleet, revoked_keys=())
        return replace(item, fleet=fleet, earlier_fleets=(), peers=(), candidates=(), settings=Settings())

    return select_fields(published) == select_fields(config)


def _copy_content(source: int, offset: int, target: int) -> None:
    while byte_count := os.sendfile(target, source, offset, 2**30):
        offset += byte_count
