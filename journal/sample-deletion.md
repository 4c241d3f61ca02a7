# Identifying and deleting samples

Format 4 replaced the layouts, `id:previous` and `models.erased` (journal/bugs/repeated-ingest-undoes-corrections.md,
journal/bugs/erasure-failures.md).

## Identity

Samples were compared in float32, so a 10 cm correction of a UTM position counted as the deleted sample. They are now
compared exactly. Samples of format version 1 and tombstones of version 2 hold only rounded content, and still match by it.

A derived id is a digest of the row, so a new task's column changed it, duplicated the rows and restored the deleted ones.

| option | verdict |
| --- | --- |
| Digest the readings only | Equal readings with different labels, in two files, would conflict. Old ids would not match. |
| Try every subset of the arrays | 45 digests a row for four sensors and two tasks, and exponential in general. |
| **Remember the layouts that the store has received** | One more digest per earlier layout. The migration finds them in the rows. |

Equal rows are numbered across a whole file, which the node sees one request at a time. So the client reads `layouts` from
`GET /v1/samples`, derives the earlier ids itself, and sends them as the array `id:previous`.

## Large deletions

One transaction for 1,000,000 samples stopped commits for 39 s, and the client timed out at 30 s. The first transaction now
records the selection in `pending_deletions`, and each further one removes up to 4,096 samples or 4 MiB. With rounds of 2 s,
the longest time without a commit is 3 s. A start finishes what a crash interrupted. Answering before the samples are gone
would be simpler, but the answer would no longer mean that they left the disk, so the node sends interim responses while it works (journal/input-review.md).

## Erasure

Deleted readings found in the database's files, of 2,400 that were deleted from 3,000 in random batches:

| mechanism | equal sizes | uneven sizes (up to 30 values) |
| --- | --- | --- |
| `secure_delete` and a truncated log | 0 | 3 |
| The same and `VACUUM` | 0 | 0 |

Without `secure_delete`, most remain. The first trial used equal sizes and suggested that `VACUUM` was unnecessary.
With uneven sizes SQLite rebuilds pages, and leaves old copies in their unused middle (`tests/storage/test_deletion.py`).
`secure_delete` also covers replaced heads, and costs 8 to 16% more bytes per commit (journal/storage.md).

`VACUUM` blocks commits for a time that follows the file's size, so a running node used it only up to 64 MiB, and a larger
database kept those copies until its next start. They are all in the unallocated region of a page, which `rebuildPage` does
not clear. `storage/scrubbing.py` now walks the B-trees of the samples and zeroes that region in the file, at every size.

| option | verdict |
| --- | --- |
| `VACUUM` at every size | 2.0 s for 1,000,000 small samples (144 MiB), and 2.7 s for 1,700 frames (243 MiB). It writes the file twice, and needs that space. |
| Move the remaining rows to a new table in steps | Commits go on, but each deletion still rewrites the database. |
| Encrypt each row, and delete its key | The keys' pages are rebuilt too, and stored rows would have to be rewritten. |
| Find the pages by their first byte | An overflow page has the same byte in a large enough file. |
| Scrub in steps | A write between two steps can renumber a page from the unvisited part to the visited one. |
| **Scrub in one step** | 0.37 s and 0.02 s for one deletion from the same two databases, from the page cache. It writes only the copies. |

The file no longer shrinks; later samples reuse its pages. `VACUUM` remains for one start after the migration to version 3,
because earlier releases also left content in free pages and free blocks. A deletion that cannot empty the log, because
another process is reading it, now fails instead of logging a warning.

## One durable count

The reactions to a correction were started by the request: a kill lost them, and a relabelling erased nothing. The manifest now
counts the withdrawn samples in the correction's own transaction. Each reaction stores the count that it has reached, and
runs whenever that is behind, at a start too:

| reaction | its count |
| --- | --- |
| Erasing the database's copies | `Manifest.erased_sample_count` |
| Removing the saved models' kernel heads | The file `models.erased` |
| Releasing the encoder's anchor | The log's `withdrawals` record |

A model is saved only if its job started at the current count. That replaces a wait of 30 rounds, which was too short for the
first job after a long outage. The checkpoint's own head keeps its sketches until the next commit, on a stopped node too.
