"""Named arrays as an `.npz` archive.

The format has no ragged arrays. One is padded with NaN if that costs little, and is otherwise *packed*: its rows are
concatenated in `NAME:values`, with their lengths in `NAME:lengths`.
"""

import math
import zipfile
from collections.abc import Mapping
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.samples.arrays import pack_rows, unpack_rows
from sheafmesh.storage.ragged import get_lengths, is_ragged, pad_readings

MAX_ARRAY_COUNT = 64
MAX_PADDING_BYTES = 2**20
VALUES_SUFFIX, LENGTHS_SUFFIX = ":values", ":lengths"


def write_npz(file: IO[bytes], arrays: Mapping[str, NDArray[Any]], max_padding_bytes: int = MAX_PADDING_BYTES) -> None:
    """Write `arrays`, with at most `max_padding_bytes` of padding in each."""
    members: dict[str, Any] = {}
    for name, array in arrays.items():
        if is_ragged(array):
            values, lengths = pack_rows(array), get_lengths(array)
            padding_bytes = (lengths.max() - lengths).sum() * values[:1].nbytes
            # Rows that are all missing would be padded to a length of 1, which no fixed shape accepts.
            if padding_bytes > max_padding_bytes or values.dtype == bool or not len(values):
                members |= {name + VALUES_SUFFIX: values, name + LENGTHS_SUFFIX: lengths}
                continue
        members[name] = pad_readings(array)
    with zipfile.ZipFile(file, "w") as archive:  # `np.savez` takes names such as "file" for its own parameters.
        for name, array in members.items():
            with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
                np.lib.format.write_array(member, np.asarray(array))


def read_npz(file: IO[bytes], max_bytes: float = math.inf) -> dict[str, NDArray[Any]]:
    """Read the members of an archive that expands to at most `max_bytes`. Pickled arrays are refused."""
    prefix = ""
    try:
        with zipfile.ZipFile(file) as archive:
            members = archive.infolist()
            size_bytes = sum(member.file_size for member in members)
            if size_bytes > max_bytes:
                raise SizeLimitError(f"the arrays expand to {size_bytes} bytes, above the limit of {max_bytes}")
            if len(members) > MAX_ARRAY_COUNT:
                raise SizeLimitError(f"{len(members)} arrays exceed the limit of {MAX_ARRAY_COUNT}")
            if any(member.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED) for member in members):
                raise ValueError("its compression method is not deflate")
            arrays = {}
            for member in members:
                name = member.filename.removesuffix(".npy")
                prefix = f"{name:.80}: "
                arrays[name] = np.lib.format.read_array(archive.open(member), allow_pickle=False)
            return arrays
    except SizeLimitError:
        raise
    except Exception as error:  # zipfile, zlib and NumPy's header parser have no common exception type.
        raise InputError(f"not an .npz archive of numeric or string arrays: {prefix}{error!s:.200}") from error


def unpack_arrays(members: Mapping[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
    """Return `members` with a ragged array in place of each packed one."""
    arrays = dict(members)
    for name in [key.removesuffix(VALUES_SUFFIX) for key in members if key.endswith(VALUES_SUFFIX)]:
        values, lengths = arrays.pop(name + VALUES_SUFFIX), arrays.pop(name + LENGTHS_SUFFIX, np.empty(0))
        is_valid = name not in arrays and values.ndim and lengths.ndim == 1 and lengths.dtype.kind in "iu"
        if not is_valid or (lengths < 0).any() or sum(lengths.tolist()) != len(values):
            raise InputError(
                f"{name:.80}{VALUES_SUFFIX} of shape {values.shape}: expected no array {name!r:.80}, and in "
                f"{name:.80}{LENGTHS_SUFFIX} one length for each row, with the length of the values as their sum"
            )
        arrays[name] = unpack_rows(values, lengths.astype(np.intp))
    return arrays
