# A repeat of a short discrete file can store rows that its first ingest skipped

- State: fixed
- Rank: 3
- Promises: P91
- Scripts: `route_logs_leave_unrestorable_samples`
- Found by: a random search on the fix for journal/bugs/equal-rows-of-two-files.md
- Tests: `tests/storage/test_sources.py`

## How it showed

In 42 of 1,500 histories of five short files and deletions, a repeat added rows or was refused. Growing logs of a fixed
route gave 921 samples for 900 rows, and `--restore-deleted` restored only 7 of 20. Its rolling logs lost half of their rows.

## Cause

A file's rows can match another recording by chance. Once either has grown, they no longer do. The samples that the file
did add then had gaps, so they were not recognised as its own.

## Fix

A sample records its row and a hash of its file, which does not change with added classes or arrays. A file computes that
hash for each of its prefixes, so a repeated or grown one finds its own samples exactly (`storage/file_prefixes.py`). The
store also records that a file's last row was sent, so a repeat adds nothing. Rows that matched other recordings are
compared again once the file has grown, which stores those that were skipped by mistake.

Another lap of a route is no longer taken for a subset: it has the same order, but stays longer at some positions.

None of the 1,500 histories now fails. A second search had 672 histories of 12 kinds of sensor, with daily, growing, rolling
and short files. Wrong counts after `--restore-deleted` fell from 25 histories to 0, and duplicates after an added class
from 19 to 0.

## Cost

A sample without an id has three more integers, and a file that does not end in a new row one index entry. Repeating all
files with an added sensor still added rows in 58 of the 672 histories (59 before), mostly for short files and subsets,
whose first match was in doubt (journal/bugs/equal-files-are-one-recording.md).

Comparing a file whose rows recur takes up to twice the CPU time: 8.3 s in place of 4.4 for 30,000 mostly idle rows, in one
run on a busy machine. Distinct rows take as long as before.

## Alternatives

Recording every match would make the chance matches of a log's short first version permanent, and lose those rows.

## A later case

At a constant position, a repeated row could be paired with another file's deleted sample that had no label, and restored
it as a correction. That happened in 20 of 12,000 random histories. A row that was sent before now corrects no removed sample.
