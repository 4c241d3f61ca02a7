# Equal rows without ids in different files are stored once (K21)

- State: fixed
- Rank: 3
- Promises: P103
- Scripts: `equal_rows_of_two_files_are_merged`
- Found by: the journal
- Tests: `tests/storage/test_sources.py`, `tests/runtime/test_files_without_ids.py`

## How it showed

Ten daily files of a sensor with four states stored 120 of 820 rows, which inverted an answer.

## Cause

A derived id is the row's digest and its number among the equal rows of its file, and an equal id meant the same sample.

## Fix

The order of the rows tells a new file from a version of an earlier one. A sample's history records its recording and its
position there. Before a file is stored, it is aligned with the recordings that share its readings
(`storage/alignment.py`), and each row is sent with its sample or as new. Agreement counts by its information under a
Markov model of the file, so a long constant run proves little. A client fetches the histories with
`GET /v1/samples/hashes`, because a node sees only one request at a time.

Files that are equal or nearly so remain ambiguous (journal/bugs/equal-files-are-one-recording.md).

## Cost

A sorted, filtered or lightly edited copy of a file whose rows recur may lack that proof. It is refused if it would store
a deleted or relabelled row again, and is otherwise stored twice. A copy that is changed more, such as a random third of
a discrete file, counts as a new recording, deleted rows included. In 0.3.0 all of these were skipped.

CPU seconds for 100,000 rows, from one run each on a busy machine: adding distinct rows went from 3.9 to 5.4, and repeating
them from 3.1 to 4.2. Repeating discrete rows went from 3.8 to 8.7. A file whose rows recur loads every equal sample, so
1,000 more took 4.1 in place of 0.05. Rows with ids are unaffected.

## Attempts and alternatives

Adding the file's name or the preceding rows to the digest would duplicate a renamed, trimmed or edited file, and bring
back its deleted rows (P89). Numbering equal rows across one command's files would not help a daily ingest. A first test
for similar files used only the agreement beyond chance, and refused every later day of a fixed schedule after a deletion.
The first version also took every recurring row for a discrete state, so a subset of a drive whose positions are held for
several rows restored all of its deleted rows. A state now needs several separate runs.
Skipping single rows of a slow sensor as deleted then left gaps in its recording, so each version of a growing log was
stored again (`grown_file_is_stored_again_after_deletion`). Such a file is now skipped whole or not at all. A second day
with 30 states lost half of its rows (`second_day_loses_recurring_rows`), until a subset had to agree in its counts too.
Skipping a whole file by its counts alone dropped later days (`one_deletion_drops_later_days`), so the order must agree
unless all equal samples are corrected. Rolling logs (`rolling_log_restores_deleted_rows`) and files with single rows of
other files (`grown_file_with_skipped_rows_is_stored_again`) were at first not recognised as versions.
Allowing any further rows in the latter made every file a version of a constant one (`idle_file_breaks_growing_log`).
Three more cases needed repairs: `thinned_file_with_added_sensor_is_stored_again`, `rolling_log_drops_idle_rows` and
`idle_file_absorbs_next_days_idle_rows`. The decision is statistical, and each round of testing found another case, so
only ids are exact.
