# An export of a discrete sensor is refused as a copy

- State: fixed. Since [declared keys](../sample-keys.md), rows with ids are not compared with other samples; the rest describes 0.5.1
- Rank: 3
- Promises: I46
- Scripts: `discrete_export_is_refused`
- Found by: an independent model that tested the latest repairs
- Tests: `tests/storage/test_sources.py::test_export_of_a_discrete_sensor_is_stored_beside_an_equal_file`

## How it showed

A node had two independent days of a sensor with two binary values, with 15,000 rows each. After a wipe, it ingested the first day's file and then its own export.
The export's second request was refused, which left 20,000 of 30,000 samples. Of the remedies in the message, `skip` stored no row, and `store` all 30,000. No release had this.

## Cause

The [check for exported copies](export-after-moved-file-duplicates.md) needs only two rows of a request that equal a stored file's at the same indices. It ignores the rows that differ there, which show another recording.

## Fix

A stored file is no copy of an exported source if over a quarter of that source's rows in the request have other readings at the same index. Rows after the file's end do not count.

## Cost

One more pass over a source's rows for each file with two equal rows.
A copy with over a quarter of its readings edited counts as another recording, as in all releases, so that request's rows are stored again.
Each request is judged alone: one that has only a few indices in common with a file is still refused if three quarters of those rows are equal. So is a sensor that is mostly constant; `--equal-rows store` then stores every row.

## An attempt that failed

At first, any differing row ruled out a copy. A file of 20 rows with one edited reading was then stored again from the export, with its 5 deleted samples. One row without a common sensor had the same effect.
A refusal loses nothing, so we prefer it.
