# After one edit, a log of exact laps is taken for a rolling log

- State: fixed
- Rank: 2
- Promises: P36, P89
- Scripts: `edited_route_log_restores_deleted`, `edited_route_log_grows_twice`, `edited_slow_log_restores_deleted`, `rolling_route_log_loses_new_rows`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_sources.py`

## How it showed

Without ids, correcting one of 400 labels stored 160 rows again, 100 deleted ones included. With longer laps, the next
50 rows of the log stored 199.

## Cause

The laps before the edit equal the recording's last laps, which proved a continuation. Once the file had grown, the rows
after the edited one were compared only with the samples after its own, which was the last.

## Fix

A version's samples are paired with the rows of their original indices, if that explains at least as much as the alignment.
Rows of a grown file that were sent before, and added
no sample then, are paired with any free sample of its recording. Without other proof, a file that starts with an
outdated version of most of a recording, with more than two distinct rows, is a version too.

## Cost

A rolling log that drops whole laps, and whose laps are nearly exact, can count as an edit of the earlier file, and then
loses its new rows (journal/bugs/equal-files-are-one-recording.md). An edited log of 5 points is still refused or stored twice.

## Attempts that failed

Pairing also the rows before the first paired one lost 28 rows of a log whose short first version had equalled an earlier lap.
Moving a continuation to the longest equal run lost 342 of 370 new rows (`rolling_route_log_loses_new_rows`), and was undone.
Pairing the rows that were sent before ahead of the check for corrections disabled that check (`edited_slow_log_restores_deleted`).
