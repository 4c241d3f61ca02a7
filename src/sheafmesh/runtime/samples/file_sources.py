"""Names the source of a file that has neither ids nor a `--source`.

The name is the file's path. If the node refuses the file under that name, `ingest` tries other ones. The node refuses
those too if the file has a reading that it knows from another source, so no attempt can store a known row again.
"""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from sheafmesh.storage.files import read_file_id
from sheafmesh.storage.sample_encoding import decode_sample, encode_samples
from sheafmesh.storage.source_names import name_first_rows
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch


def list_path_names(paths: Sequence[Path]) -> list[str]:
    """Return a name for each of `paths`, which hold the arrays of one recording. The first is its default name."""
    return [path.resolve().as_uri() for path in sorted(paths)]


def add_file_id(source: Source, path: Path, batch: SampleBatch) -> Source:
    """Return `source` with the `file_id` of `path` if `batch` starts with equal rows, which identify no recording."""
    values = encode_samples(batch)
    first_value = next(values, None)
    differing_index = next((index for index, value in enumerate(values, start=1) if value != first_value), 0)
    if source.first_row_index or (differing_index or len(batch)) < 2:
        return source
    return replace(source, file_id=read_file_id(path), first_differing_index=differing_index)


def list_fallback_sources(source: Source, path_names: Sequence[str], batch: SampleBatch) -> list[Source]:
    """Return the sources to try if the node refuses `source`, which has the first of `path_names`.

    The first is a new recording that has overwritten the file. The others are the names that a set of `.npy` files may
    have had before it gained one. With `--equal-rows=store`, the node would not refuse a known row under those.
    """
    if source.first_row_index or source.skipped_row_count or source.equal_rows == "store":
        return []
    first_rows_name = name_first_rows(batch.inputs, map(decode_sample, encode_samples(batch)))
    names = [f"{source.name}#{first_rows_name}", *(path_names[1:] if source.equal_rows == "refuse" else ())]
    return [replace(source, name=name, replaced_name=source.name) for name in names]
