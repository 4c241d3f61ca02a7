# After a wipe, corrections apply to other recordings

- State: fixed
- Rank: 2
- Scripts: `wipe_skips_other_recording_with_same_ids`, `wipe_pairs_other_lap_with_relabelled_rows`, `wipe_refuses_new_growing_log`
- Found by: an independent model that tested the fixes of the corrections file
- Tests: `tests/storage/test_corrections.py::test_deletion_before_a_wipe_skips_no_other_recording_with_the_same_ids`, `tests/storage/test_corrections.py::test_corrections_of_one_lap_leave_an_equal_lap_alone_after_a_wipe`, `tests/storage/test_corrections.py::test_correction_of_a_recurring_row_leaves_a_new_recording_alone_after_a_wipe`, `tests/storage/test_corrections.py::test_new_row_that_equals_a_corrected_one_is_neither_skipped_nor_relabelled_after_a_wipe`, `tests/storage/test_corrections.py::test_new_log_grows_past_the_corrected_rows_of_its_name_after_a_wipe`, `tests/storage/test_corrections.py::test_new_recording_that_repeats_only_a_deleted_row_of_its_name_is_refused_after_a_wipe`, `tests/storage/test_corrections.py::test_new_recording_keeps_a_row_with_the_path_index_and_content_of_a_unique_deleted_one`

## How it showed

After a wipe, `ingest` stored none of 300 new rows whose ids a deleted recording had had. It gave one lap the corrections of an equal lap, and skipped 200 rows of that one.
It refused a new growing log from the row at which its path had had a correction. 48160976 has no corrections file, and stores all these rows.

## Cause

An imported deletion matched by id alone. An imported history matched by readings, even if other samples had had those too.
A new log continued the imported source of its path until it differed at a corrected row. It then became a new source, in which its own first rows were copies.

## Fix

Same ids: an imported history applies to a given id only if the row shares a reading with it, and has none that differs. A digest id needs no such check.

Equal rows under another key: an imported history counts as a known sample, as it would without the wipe. The file is refused whole, and `--equal-rows` decides.
A record lists the other sources that had its readings (`equal_source_ids`), so the rows of an equal lap do not match it.

Equal rows under the same key: a record has `is_ambiguous` if another sample had its readings and either its labels or another source, or if over 32 others had its readings.
A file under a path is refused if it repeats only such records. `--first-row-index=0` or `--source` declares it the same recording.

A first fix paired a relabelled row silently, and kept the histories with `is_ambiguous` out of the index of readings. That relabelled new rows, and lost the corrections of a moved file's recurring rows.

Growing log: if a source has rows or is declared, a batch that differs from one of its imported histories continues it. Neither that history nor any with `is_ambiguous` applies to the batch.

A row that equals a unique corrected one in path, index and content: the records also have the readings' hashes of their source's rows 0, 1, 3, 7 and so on, and of its last (`storage/reference_rows.py`).
A file that differs from one of them is another recording. It is refused if it repeats a corrected row, as it is without a wipe.

## Cost

One record of each source and step has up to 21 more hashes for each sensor, at a million rows. An ingest into a store with imported histories looks each reading up three times more.
A record whose readings recur loads up to 65 histories. An ingest into a store with imported histories looks each key up three times more.
After a wipe, a moved file with a corrected row needs `--equal-rows`, and a file whose corrected rows all recur needs `--first-row-index=0` once.
A deletion with a given id but without hashes of its readings, which an early release left, does not outlast a wipe.

## Limit

A file counts as the old one if it repeats all reference rows and corrected rows that it reaches. Such a file may be a part of the old one, which the manual accepts.
Only a source that was the latest of its name, and whose rows the correcting store had ingested from the file, has reference rows.
