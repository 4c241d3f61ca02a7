# Identifying and deleting samples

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
`VACUUM` blocks commits for a time that follows the file's size, so a running node uses it up to 64 MiB and otherwise
at its next start. The migration to version 3 uses it too if there are tombstones. `secure_delete` also covers replaced heads,
and costs 8 to 16% more bytes per commit (journal/storage.md).
