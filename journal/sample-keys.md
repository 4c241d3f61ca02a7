# Sample keys

## Problem

Release 0.4.0 inferred which rows of a file without ids were stored, by aligning it with earlier files. Nine open bugs
lost, doubled or revived rows. A second day of a discrete sensor and a filtered copy of the first can be the same bytes,
so no inference is right for both.

## Options

| option | result |
| --- | --- |
| A digest of the row (0.1.0 to 0.3.0) | Drops the recurring rows of later files. |
| Statistical alignment (0.4.0) | 1,382 lines, and the nine bugs. |
| Require ids | Always right, but refuses the ordinary drive log. Not built. |
| Source and row index, and refuse what is ambiguous | Chosen. The rules are in `storage/sources.py`. |

In `tests/storage/test_sources.py` (7 sensor kinds, 4 seeds, 60 steps), continuous sensors need no option for new, repeated,
grown or overwritten files. With truthful options, no row is lost, doubled or revived.

## Design

- A row's key is written as an id, `SOURCE-ROW`. So exports, deletions and relabellings need no second kind of key.
- A skipped row gets an alias, which is paired with one equal sample. A later version of its file then needs no option.
- Aliases, sources and index rows expire with the histories of evicted samples. Only deletions are kept for ever.
- The client sends a file twice, to compare and then to store it. Sending hashes would halve the bytes, but a client
  without a configuration cannot compute them.
- `array_names` precedes a sample's value, so listing a task's samples reads no overflow pages.
- Releases 0.2.0 and 0.3.0 left only the hash of a deleted id. A given id converts directly. A derived one is found by
  digesting the row again (`storage/row_digests.py`), and a file that lacks an array of that digest is refused.

A wrong guess: that a relabelled sample of 0.3.0 may take a file's label if their class hashes agree. After an inserted
class, equal indices are different classes, and a correction was undone. Such a sample now ignores the file's label.

## Not built

An erasure scans every leaf page of `samples`.
