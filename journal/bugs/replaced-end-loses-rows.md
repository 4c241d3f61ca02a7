# New rows that replace the end of a log are taken for the removed ones

- State: fixed
- Rank: 3
- Promises: P36, P103
- Scripts: `truncated_log_drops_new_rows`, `joined_logs_store_second_twice`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_sources.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

Of 100 rows that replaced the last 100, a mostly idle sensor stored 27, and one with 8 states 6. Release 0.3.0 loses them too.

## Cause

The rows after the last aligned one were paired with the samples after it in any order, as those of a thinned, sorted or
edited end must be.

## Fix

Only for a log that had only grown before. At each edge of its version, `storage/replaced_rows.py` compares the likelihood of new rows with that of an edited, thinned,
interleaved or reordered copy of the samples there. Only the copy is paired. If rows that replace samples equal deleted
or relabelled ones among them, the file is refused, since a shuffled subset looks the same.

## Cost

A random search changed the first or last 100 of 400 rows in 31 ways, for 11 kinds of sensor. "Right" is within 3 rows.

| before | now | 1,364 stored logs | 1,364 deleted logs |
| --- | --- | --- | --- |
| Rows lost | Right | 266 | 91 |
| Rows lost | Stored twice, or refused if deleted | 84 | 294 |
| Rows lost | Rows lost | 197 | 154 |
| Right | Stored twice, or refused if deleted | 78 | 84 |

In 138 of the last 162, only the edge was shuffled, and it had also lost, gained or changed rows. Two deleted logs stored
one row too many. Rows are still lost if they look like scattered edits or a selection of the removed ones, or replace rows
in the middle of a file (journal/bugs/equal-files-are-one-recording.md).

Of 1,300 random histories of growing, rolling and edited logs, 11 became right and none wrong, together with the fix for
journal/bugs/edited-laps-restore-deleted-rows.md. Of 198 with joined logs, 3 became wrong, each with three logs of two
states: 2 had a refusal, and 1 stored 120 rows twice.

## Attempts that failed

Pairing them only if the two had a long common subsequence also restored the deleted rows of a log whose first or last
quarter was thinned (`thinned_log_edge_restores_deleted_rows`).
Refusing only if a thinned copy was likely restored the deleted rows of sorted and filtered edges.
Without a model of a removed block, the rows of a slow sensor after such a block were stored twice.
Applying the test to recordings that lack the file's order stored the second of two joined logs again, deleted rows included
(`joined_logs_store_second_twice`).
