# A slow sensor's log that spans two earlier files is stored again

- State: fixed
- Rank: 3
- Promises: P89, P91
- Scripts: `merged_log_with_missed_day_restores_rows`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_sources.py`

## How it showed

Without ids, a log with 100 new rows and 540 of earlier files stored all 640, deleted ones included. Others were refused.

## Cause

The file was compared with each recording alone, and no single overlap had enough changes to rule out chance.

## Fix

It is also compared with the recordings that followed each other, as one sequence. That always needs proof, since an idle
day equals the idle end and start of two others. A thinned merge of mostly idle logs had the same fault. Its unique rows now
count together, and its idle rows are paired between them.

## Cost

None was measured. A log whose whole overlap has few changes is still stored again
(journal/bugs/subset-of-discrete-file-returns.md).

## Attempts that failed

At first a span replaced the file's other alignments, so a merged log stored all days after a missed one again.
