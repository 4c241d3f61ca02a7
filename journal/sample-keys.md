# Sample keys

## Problem

A row without an id needs a key, so that a repeated file adds nothing and a deleted row stays deleted. Release 0.4.0 aligned files statistically, in 1,382 lines with nine open bugs.
Release 0.5.0 introduced the source and the row index, but content still chose among them. A file that differed started a new source, a skipped row was paired with an equal sample,
and a correction found its sample by its readings. Each choice was wrong for some honest file, because a second day of a discrete sensor and a filtered copy of the first can be the same bytes.
By 0.5.1 the mechanism had 67 bugs, and a sample's history had 30 fields.

## Decision

The user declares the key: an id, or a source's name and a row index. Content only refuses. `storage/sources.py` has the two rules, and [the manual](../docs/operations/ingestion.md#rows-without-ids) the remedies.

- A source's id is a hash of its name and the node. The id also serves as a name, so a refusal can print the exact `--source` of a moved file, although the store keeps no path.
- A history has 18 fields and no hash of a label. A row is compared with the stored label, and a corrected task ignores rows.
- A correction has three kinds of version: of the deletion, of the restoration, and of each task's label. The greater one wins. A version is the clock, or one above the store's greatest.
  One version for the whole sample, as first planned, lets a spare machine's later relabelling undo a deletion, and loses one of two tasks' relabellings.
- A record of the corrections file is the history that its sample gets in a store that lacks it. A random id of the last write tells a store that it has all records; any other store merges all of them. That replaces the lineages.

| option | result |
| --- | --- |
| A digest of the row (0.1.0 to 0.3.0) | Drops the recurring rows of later files. |
| Statistical alignment (0.4.0) | Nine bugs. |
| Sources that content can restart and pair (0.5) | Five modules of patches: rounded copies, exported copies, imported rows, reference rows and inodes. |
| Require ids | Always right, but refuses the ordinary drive log. |
| **Declared sources** | Chosen. A moved file needs `--source`. |
| Write the corrections file before the store | Rejected: a deletion must succeed on a disk that has no room for its records. The file is written before the answer. |
| Key a record by the id alone | Rejected: after a wipe, a new recording has the same keys, and its deletions would remove a restored backup's samples. So readings can veto a record. |
| Remove `--equal-rows skip` | Rejected: a joined file would have no remedy. It now only leaves rows out. |

### Where content still counts

| case | why |
| --- | --- |
| Arrays without a path or a `source` are named after their first reading. | Released programs call `client.ingest` like that, and retry it. A random name would refuse each retry. A hash of all rows would refuse a grown array. |
| A sample from before 0.5.0 takes the key of the first row that has its content, once the user declares that row stored (`storage/earlier_keys.py`). | Its only key is a digest. Without this, the files of four releases could never extend or restore their samples. |

A wrong guess: that any removed sample with an id might be such a sample, since only a hash remains of its id. The model test then gave one measurement's relabelling to another row of a discrete sensor. Removal now records whether the id was a digest.

## An overwritten path

The first version refused a path that was overwritten with new rows. A logger that rewrites `samples.npz` does that, as do several reproductions in their setup, and it had worked in every release.
Now `ingest` offers a refused file again under the name `PATH#HASH`, where the hash is of its first reading. The node judges that attempt by the same rules, so it refuses it if it knows any row's readings.
If it accepts it, the table `source_names` points the path to the new source. If it refuses that too, the user sees the first refusal.

| option | result |
| --- | --- |
| Name every file after its path and first reading | Keys would be a function of the file alone. But an added sensor changes that reading, and a rolling log loses it. |
| Number the recordings at a path | The numbers differ after a wipe, and a lookup would take one attempt for each earlier recording. |
| Let the node choose from the first request | A client sends a large file in parts, and after a wipe the contradiction may be in any of them. |
| **A second attempt, and a pointer** | Chosen. Whatever was accepted before gets the same keys. After a wipe, the second attempt finds the earlier source without the pointer. |

The same attempts give a set of `.npy` files its earlier source once it gains a file that sorts first. A declared `--source`, `--first-row-index` or `--equal-rows store` gets no second attempt.

A file whose readings were all edited also has no known reading. `storage/copy_check.py` refuses it if it equals the replaced source in float32, or if 90% of at least 16 label changes agree.
The labels count only on a node with corrections: a calibration sweep has the same labels each time, and worked in 0.5.1. A file that is rounded more coarsely after all its rows were deleted cannot be told from a new one.

## Copies of corrected sources

Without the patches of 0.5, a rounded copy, an export or a backup with other keys returned deleted rows. Four rules end that, and only corrected samples pay for them.

| copy | rule | against 0.5.1 |
| --- | --- | --- |
| A file with fewer digits | A corrected sample keeps its readings' hashes in float32, and some of those are indexed. A file is refused if it equals all of that source's samples at its row indices, or a run of 24 values around such a sample. | It also holds for one deleted row after a wipe. A copy of a source without corrections is stored again. |
| A file with fewer digits than float32 | No hash finds it. Up to 256 of a request's new rows are compared with the stored samples of each corrected source at the same indices (`storage/rounding_check.py`). It is refused if all are roundings with equal labels, and have 4 different readings. | 0.5.1 stored it. |
| An export | It is refused if it equals the source in float32 at its row indices, with the labels, unless the export has that source too. | It also holds if all rows were deleted. A mostly constant sensor's export is refused only if all its rows in a step agree. |
| A backup | A record applies to the only sample with its readings at its row index, if the readings take 8 bytes and were unique where they were corrected. | The row index and the size are new conditions. |

The last rule is the one place where content extends a correction to another key. A backup cannot be refused, and a warning in the log had left the deleted row in training.

Hashes of each decimal precision would also cover a wholly deleted source, but a position with three decimals is found from its hash by trying a few thousand values. They were not built.
The model's step for rounded copies showed another gap: a restored store indexed a correction from the corrections file only when it removed the row, and a relabelling never.

A wrong guess: that equal rows at the same indices always show a copy. A vehicle that parks in the same float32 cell every day has them, so the readings must vary.

## What users lose

- A rounded copy at another path is stored again if its source has no corrections. So is an export whose rows the node has from another path.
- A backup from before 0.5.0 keeps a row that was deleted after an upgrade, a wipe and a new ingest. The node logs its id.
- After a wipe, a relabelled sample from before 0.5.0 returns only through a file that is declared stored. With recurring readings, that declaration must precede the wipe.
- A sample that 0.5.0 restored after a return from 0.5.1 is deleted again by the corrections file.

## CSV files

Row indices are now the only link between two versions of a file, so three guesses that could drop or shift a row went. The rest of [the tolerant reading](sample-files.md) stays. Of 74 generated variants of a drive, 64 give the clean result, 3 a missing value as intended, and 7 a refusal that names the cause.

| guess | now |
| --- | --- |
| Everything above the header is a title. The tail of a log with repeated headers lost its first rows without a note. | A row with a sample's cells refuses the file. |
| A last row that holds a statistic is a total. At a stop, so does a sample with the note `Max`. | Refused if a sample has the same values. |
| A first row without values is a row of units. In a rolling log, it had been a sample. | It counts if the file has a `--first-row-index`. |

## Checks

`tests/storage/test_sample_keys.py` knows which measurement each row is. It has 7 kinds of sensor, and 10 seeds of 70 steps. Of 100 further seeds with 100 steps, 99 passed; the other expected a refusal that equal readings cannot give, and the model was corrected.
It finds 7 of 9 planted faults, and `test_corrections.py` has the other two.

| earlier cases | step of the model |
| --- | --- |
| Grown, rolled, overwritten and moved logs; equal laps; a further sensor or task | `grow_log`, `roll_log`, `overwrite_file`, `reuse_path`, `move_file`, `add_arrays` |
| Joined, sorted, resampled and rounded copies | `send_copy`, `send_rounded_copy` |
| Corrected rows that are restored, also with other readings; removed labels | `restore_rows`, `relabel_samples` |
| Each of those after a wipe, a restore, an interrupted deletion or an export; a replaced or reimaged machine | `lose_store`, `ingest_export`, `lose_corrections_file` |

With `send_rounded_copy`, seeds 200 to 279 pass. The first run of 200 to 239 had 9 failures. One was a fault of the new check, which compared rows that awaited their removal. The other eight were refusals that lost nothing, and ended when `reuse_path` stopped using a source's id as a path.
That model's labels tell all rows apart, so `tests/cli/test_overwritten_files.py` has a second one, with real files whose first rows are equal.

Two machines that correct at the same time remain in `test_corrections.py`. In `tests/compatibility`, all six released commits write stores that are then upgraded and given their grown files.

Of the 57 reproductions about files and corrections that were run on real processes, 50 passed at once. These did not:

| script | result | twin, which passes |
| --- | --- | --- |
| `samples/equal_rows_of_two_files_are_merged` | Refused with the remedy, as in 0.5.1 | `--equal-rows=store`, which now takes several files |
| `storage/overwritten_recording_loses_first_rows` | Stored 140 of 180 rows; [now refused](bugs/new-recording-repeats-earlier-file.md) | `--source=second --equal-rows=store` for the second recording |
| `upgrades/growing_log_step_loses_rows` | Its `skip` left out 100 new rows; [now refused](bugs/growing-log-step-loses-rows.md) | `--skip-rows=N --equal-rows=store`, and then `--equal-rows=store` |
| `samples/stopped_ingest_fills_disk_with_log` | Failed before this change too: the reserve grew into the last free space. Fixed. | |
| `samples/repeated_readings_stall_deletion` | 5.0 s without a commit on one shared core. It passed on two, with 4.5 s. | |

### The commands on a real node

A script that knows each row ran random ingests, deletions, relabellings, backups, restores, wipes, exports and renamings of classes on one node, running or stopped. Its CSV files had six styles and up to 25,000 new rows.
It killed the node or the command at random times, repeated the command, and compared an export with its model after each step. No row was lost, stored twice, returned or mislabelled. These were kills, and no power cuts.

| commit | seeds | steps | interrupted commands | kills of the node |
| --- | --- | --- | --- | --- |
| 69022d26 and 2ba6e53a | 1 to 3 | 175 | 50 | 47 |
| 2078cd69 | 11 to 13 | 128 | 43 | 29 |

At 2078cd69, the store's model also passed seeds 400 to 429. Twelve published changes of classes, with seven kills and one restore, kept all 300 samples and ended with the right answers.
Of 201 generated variants of two sample files and a file of corrections, at 69022d26, 122 gave the clean result, 11 the intended missing value or column, and 68 a refusal that names the cause.

## Cost

`python -m benchmarks.ingest_speed` on two cores of a busy x86-64 server, alternating with 139a2c3a. Cells are elapsed seconds: ranges of three runs, or one run.

| file | stopped node, 0.5.1 | now | the same again, 0.5.1 | now | running node, 0.5.1 | now |
| --- | --- | --- | --- | --- | --- | --- |
| 100 positions | 3.9 to 4.2 | 0.7 to 0.8 | 3.3 to 4.4 | 0.7 to 0.8 | 3.5 to 4.2 | 0.6 to 0.8 |
| 100,000 positions | 20.2 to 24.2 | 5.6 to 6.5 | 16.0 to 18.3 | 3.5 to 4.1 | 20.6 to 26.3 | 9.1 to 10.2 |
| The same from CSV | 23.1 | 7.6 | 19.2 | 5.3 | 25.6 | 11.3 |
| 5,000 frames of 224 px | 16.2 | 10.3 | 10.8 | 4.3 | 51.6 | 50.9 |

For 100,000 positions, the declared keys alone took a first ingest from 22 to 8 s, since rows are checked once, in bulk, and indexed in sorted order. A repeat fell from 18 to 11 s, and to 7 with one query for 64 stored rows.
The command had also imported PyTorch for one TOML file, which cost 3 s and 195 MiB. What remains is about 50 µs of Python for each row. The running node's time for frames did not change, and was not profiled.

The check for coarse copies costs each request about 0.24 ms for each source that has corrections: a file of 100 rows took 6 ms with none, and 242 with 1,000.

The migration of 100,000 samples took 2 s, and 170 bytes of write-ahead log for each.

## Next

1. A client sends a file twice, even if it fits one request.
2. Encode a batch's rows with array operations.
3. An erasure scans every leaf page of `samples`.
