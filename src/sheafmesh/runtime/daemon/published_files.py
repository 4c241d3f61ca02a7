"""The directory beside `identity_file` with the latest manifest, its blobs, its weights files and the overlay."""

import errno
import io
import logging
import shutil
from collections.abc import Iterable
from pathlib import Path

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.overlay import OverlayState, encode_overlay_state, get_overlay_path, read_overlay_state
from sheafmesh.config.paths import get_identity_path
from sheafmesh.control.manifest import MAX_CONTENT_BYTES, SignedManifest, verify_document
from sheafmesh.mesh.blobs import BLOCK_BYTES, Blob, BlobInfo, encode_blocks, store_content
from sheafmesh.runtime.daemon.blob_directory import BlobDirectory
from sheafmesh.runtime.fleet.revisions import get_weights_filename
from sheafmesh.storage.files import replace_file, sync_path

logger = logging.getLogger(__name__)


def verify_free_space(directory: Path, required_bytes: int) -> None:
    """Raise `OSError` if less is free. On a full disk the node would store no sample, and no manifest."""
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise OSError(errno.ENOSPC, f"the weights file would leave too little of the {free_bytes} free bytes")


class PublishedFiles(BlobDirectory):
    """A failed write raises `OSError`. The directory is created by the first one."""

    def __init__(self, config: NodeConfig) -> None:
        self._identity_path = get_identity_path(config)
        super().__init__(get_overlay_path(self._identity_path).parent)
        self._manifest_path = self._directory / "manifest"
        self._links_path = self._directory / "confirmed-links"
        self._authority_key, self._node_id = config.fleet.authority_key, config.id

    def write_block(self, blob_id: bytes, index: int, block: bytes) -> None:
        """A blob that is larger than any manifest takes at most half of the free space."""
        if (stored_bytes := index * BLOCK_BYTES) > 2 * MAX_CONTENT_BYTES:
            verify_free_space(self._identity_path.parent, stored_bytes)
        super().write_block(blob_id, index, block)

    def sync_blob(self, info: BlobInfo) -> None:
        """Make the stored blocks durable."""
        sync_path(Path(self._get_blob_path(info.id)))
        sync_path(self._directory)

    def read_manifest(self) -> SignedManifest | None:
        """Return the stored manifest. An unusable one is logged, since the neighbours supply it again."""
        try:
            return verify_document(self._manifest_path.read_bytes(), self._authority_key)
        except (FileNotFoundError, NotADirectoryError):
            return None
        except (OSError, InputError) as error:
            logger.error("%s is unusable: %s", self._manifest_path, error)
            return None

    def write_manifest(self, manifest: SignedManifest) -> None:
        self._write_durably(self._manifest_path, manifest.encode_document())

    def read_state(self) -> OverlayState:
        """Return the overlay's state. That of another fleet or node counts as none."""
        state = read_overlay_state(self._identity_path)
        is_foreign = state.applied and not state.applied.belongs_to(self._authority_key, self._node_id)
        return OverlayState() if is_foreign else state

    def write_state(self, state: OverlayState) -> None:
        self._write_durably(get_overlay_path(self._identity_path), encode_overlay_state(state))

    def read_confirmed_links(self) -> set[str]:
        """Return the names of `write_confirmed_links`. Without them, the node checks its links again."""
        try:
            return set(self._links_path.read_text(errors="replace").splitlines())
        except OSError:
            return set()

    def write_confirmed_links(self, names: Iterable[str]) -> None:
        self._write_durably(self._links_path, "\n".join(sorted(names)).encode())

    def import_files(self, infos: Iterable[BlobInfo], paths: Iterable[Path]) -> None:
        """Store the blobs that one of `paths`, or an earlier manifest's weights file, already has."""
        paths = [path for path in {*paths, *self._directory.glob("*.safetensors")} if path.is_file()]
        for info in infos:
            for path in paths:
                if path.stat().st_size == info.size_bytes and encode_blocks(content := path.read_bytes())[0] == info:
                    store_content(content, self)
                    break

    def write_weights_file(self, blob: Blob) -> None:
        """Write the content of a complete blob where an overlay expects it, unless that file is intact."""
        (stream := io.BytesIO()).writelines(blob.iterate_content())  # `bytes.join` would hold the content twice.
        path, content = self._directory / get_weights_filename(blob.info), stream.getvalue()
        if not path.exists() or path.read_bytes() != content:
            verify_free_space(self._identity_path.parent, len(content) * 3 // 2)
            self._write_durably(path, content)

    def has_weights_file(self, info: BlobInfo) -> bool:
        return (self._directory / get_weights_filename(info)).exists()

    def delete_unused_files(self, infos: Iterable[BlobInfo], weights_paths: Iterable[Path]) -> None:
        """Delete all other blobs and weights files."""
        self.delete_other_blobs([info.id for info in infos])
        kept_names = {path.name for path in weights_paths}
        for path in self._directory.glob("*.safetensors"):
            if path.name not in kept_names:
                path.unlink()

    def has_space_for(self, infos: Iterable[BlobInfo]) -> bool:
        """Return whether the blocks, the weights files and the data directory's copies of `infos` would fit."""
        return shutil.disk_usage(self._identity_path.parent).free >= 3 * sum(info.size_bytes for info in infos)

    def _write_durably(self, path: Path, content: bytes) -> None:
        self._directory.mkdir(exist_ok=True)
        replace_file(path, content)
        sync_path(self._directory)
        sync_path(self._directory.parent)
