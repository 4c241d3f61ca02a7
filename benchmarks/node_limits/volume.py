"""A private ext4 volume on a loop device, which can lose its power and counts its written bytes. It needs root."""

import fcntl
import os
import struct
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

VOLUME_BYTES, SECTOR_BYTES = 4 * 2**30, 512
_WRITTEN_SECTORS_FIELD = 6
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: nothing more reaches the device, not even the journal.
_SHUTDOWN_REQUEST, _NO_FLUSH_FLAG = 0x8004587D, 2


class Volume:
    """`directory` is its mount point."""

    def __init__(self, parent_directory):
        self.directory, self._image_path = parent_directory / "volume", parent_directory / "image"
        self.directory.mkdir()
        with self._image_path.open("wb") as image:
            image.truncate(VOLUME_BYTES)
        options = "lazy_itable_init=0,lazy_journal_init=0"
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-E", options, self._image_path], check=True)

    def mount_image(self):
        subprocess.run(["mount", "-o", "loop", self._image_path, self.directory], check=True)

    def unmount_image(self, *options):
        subprocess.run(["umount", *options, self.directory], check=True)

    def cut_power(self):
        """Discard all unsynced writes, and fail every call until the image is mounted again."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            if os.fstat(descriptor).st_dev == self._image_path.stat().st_dev:
                raise RuntimeError(f"{self.directory} is not mounted")
            fcntl.ioctl(descriptor, _SHUTDOWN_REQUEST, struct.pack("I", _NO_FLUSH_FLAG))
        finally:
            os.close(descriptor)


def read_device_bytes(node):
    """Return the bytes that the device of the node's directory has written."""
    device = node.directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return SECTOR_BYTES * int(fields[_WRITTEN_SECTORS_FIELD])


@contextmanager
def mount_volume():
    """Yield a new `Volume`, whose image is in TMPDIR."""
    with tempfile.TemporaryDirectory() as directory:
        volume = Volume(Path(directory))
        volume.mount_image()
        try:
            yield volume
        finally:
            volume.unmount_image("--lazy")
