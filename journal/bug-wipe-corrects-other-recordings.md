# After a wipe, corrections apply to other recordings

- State: fixed; open for a new row without an id that equals a corrected one, which 48160976 stored, and for the recurring rows of a moved file
- Rank: 2
- Scripts: `wipe_skips_other_recording_with_same_ids`, `wipe_pairs_other_lap_with_relabelled_rows`, `wipe_refuses_new_growing_log`
- Found by: an independent model that tested the fixes of the corrections file
- Tests: `tests/storage/test_corrections.py::test_deletion_before_a_wipe_skips_no_other_recording_with_the_same_ids`, `tests/storage/test_corrections.py::test_corrections_of_one_lap_leave_an_equal_lap_alone_after_a_wipe`, `tests/storage/test_corrections.py::test_correction_of_a_recurring_row_leaves_a_new_recording_alone_after_a_wipe`, `tests/storage/test_corrections.py::test_new_log_grows_past_the_corrected_rows_of_its_name_after_a_wipe`

## How it showed

After a wipe, `ingest` stored none of 300 new rows whose ids a deleted recording had had. It gave one lap the corrections of an equal lap, and skipped 200 rows of that one.
It refused a new growing log from the row at which its path had had a correction. 48160976 has no corrections file, and stores all these rows.

## Cause

An imported deletion matched by id alone. An imported history matched by readings, even if other samples had had those too.
A new log continued the imported source of its path until it differed at a corrected row. It then became a new source, in which its own first rows were copies.

## Fix

Same ids: an imported history applies to a given id only if the row shares a reading with it, and has none that differs. A digest id needs no such check.

Equal laps: a record has `is_ambiguous` if another sample had its readings and either its labels or another source, or if over 32 others had its readings.
Its imported history stays out of the index of readings, so only its keys find it. The flag survives a recovery, and so a second wipe.

Growing log: if a source has rows or is declared, a batch that differs from one of its imported histories continues it. Neither that history nor any with `is_ambiguous` applies to the batch.

## Cost

A record whose readings recur loads up to 33 histories. An ingest into a store with imported histories looks each key up twice more.
A deletion with a given id but without hashes of its readings, which an early release left, does not outlast a wipe.

## Open

- A moved file loses the corrections of its rows with `is_ambiguous`, as in 48160976. `test_moved_file_keeps_the_deletion_of_a_recurring_row_after_a_wipe` is expected to fail.
- A new recording under the old name gets a correction if its row has the same index, readings and label, and no row of its batch differs from a corrected one.
  The records cannot tell it from the old recording. The case `drive` of `test_correction_of_a_recurring_row_leaves_a_new_recording_alone_after_a_wipe` is expected to fail.
  Likewise, a row under any name gets the correction of a row with its readings and label that had no `is_ambiguous`, since it may be that row in a moved file.
