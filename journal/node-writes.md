# Writing each byte once

## Problem

At 10 labels a second on a full store, a node wrote 63 GB a day. The labels are 2.7, and the target is 8, or 926 kB a round.
An earlier change, which held the kernel centres, had gained in a model and nothing on a node. So a real node's bytes were first attributed, from its threads' `write_bytes` and from each commit's records (seed 11, rounds 43 to 71):

| part | kB a round | cause |
| --- | --- | --- |
| Samples | 4,720 | Each label's transaction changed 15 pages, synced two files, and was copied by the checkpoint. |
| Commits | 2,500 | 1,450 kB of records changed. The heads' size changed in every round, so holding the centres saved nothing. |
| Saved models | 95 | |

## Samples

| option | kB a label | verdict |
| --- | --- | --- |
| A table of new rows, which are moved once a round | 30, estimated | Still five pages and the watermark for each label. |
| A synced journal, and the values in SQLite once a round | 15, estimated | Three copies. |
| **A value log that keeps the values, and the rows once a round** | 5.3, measured with the rows | Chosen. 4.1 is the one block that a sync must write. |

A label takes 0.7 ms with its sync. The decisions inside the design:

- **The rows wait in an open transaction,** so the writer's reads and its eviction need no second implementation. A rollback loses nothing, because the next write replays the tail.
- **Other processes see the tail through temporary views.** Replaying it into a temporary copy would cost each command the whole database, and fail on a full disk.
- **The file is a ring of zeroed segments.** A prototype with a growing file had written 20 GB a day more, to the file system's journal.
- **An entry starts a new block only if it then touches fewer.** Packing all would write two blocks for most labels, and aligning all would give 4 kB to a label of 100 bytes.
- **The watermark is synced after every addition, with direct I/O.** [Below](#the-watermark) is why.
- **Feedback ids have hashes with a common prefix.** Random ones cost each eviction a page of the index of a million tombstones. Users' ids still do, since stored hashes and correction files depend on their function.
- **Old stores are not converted.** A row's value is a blob or a reference, and a backup has only blobs.

What went wrong:

- Linux cached a large write as one folio, and counted 120 kB for each later write of 4 kB. An extent is now dropped from the cache first.
- On a full disk, a read displaced the open transaction's pages and failed. A scattered deletion freed nothing that a commit could use, so it now compacts sparse segments and punches holes.
- One round with few samples shrank the write-ahead log's limit, and caused a checkpoint of up to 9 MB.

`tests/storage/test_value_log.py` recovers from a kill and a power cut before every write and sync of a scripted history, with each sector missing in turn, and fails each such call once. SQLite's own calls are not intercepted.

## The watermark

At first it was not synced after an addition under 64 kB, since that would double a label's bytes. A power cut with damage to the last addition then lost acknowledged samples silently, where 139a2c3a stops.
After one sync, a lost sector and a sector that was never written leave the same file, so no format of the addition tells them apart.

| option | bytes a label | verdict |
| --- | --- | --- |
| Stop at any incomplete addition | 0 | An ordinary power cut would need a restore. |
| Checksums of each sector's earlier content | about 32, and a read | Misses a zeroed sector, and stops after a sector that was half written. Not built. |
| A parity sector | 0 to 512 | Repairs one sector, but not a lost block. Not built. |
| Sync the watermark through the page cache | 4,112, measured | 3.5 GB a day at 10 labels a second. It remains the fallback. |
| **Sync it with direct I/O** | 512, measured | Chosen: 0.44 GB a day, and the strength of 139a2c3a. |

The second sync takes the median addition of one label from 0.5 to 0.9 ms, and that of 32 from between 1.3 and 2.0 to between 2.3 and 2.5, in three alternating runs on a busy machine.
The bytes are `write_bytes` of 500 writes on ext4. Flash programs at least a page for each sync, so its wear falls less than these bytes do.

## Heads

**Wrong guess:** that the local experts in the record were the price of a stream. The site was stationary. Each beam of a partial sweep counted as an output with its own newest rows, and older rows lost their other beams.
The heads had 5,400 rows in place of 1,648, and the drift search took the oldest for another period. A lone trainer under the radio's loop, seed 11, rounds 25 to 65, scored 94.9 to 95.7 with those experts, and scores 96.2 to 96.7 now.

| change | kB a round that it removes |
| --- | --- |
| A sweep is one output | about 1,100 of records, since the heads keep their size and the holding works |
| Real experts stay while their anchors have hardly moved | from 976 to 157 of the current heads, in rounds that had them; the second figure has no kernel heads |
| A slot on a full buffer holds its centres from the start, and refits every 32 rounds or quarter of its rows; centres stay while they cover new rows as well as each other | from 400 to 14, with the first row |
| The live score is a ring | from 49 to 14 |
| Saved models take 40 kB a round | 55 |

The holding refits the coefficients in every round, and renews the centres and the stepped weights when the heads' rate of change has summed to 0.5. On lone trainers with 800 to 2,900 rows it cost under 0.2 points, and up to 0.5 after a change of the site.
With 300 to 500 rows it cost 0.3 to 0.5, so only nodes with 1,024 hold. Those figures precede the wider test of coverage and the slots' schedule, **whose cost in score was not measured**.

Keeping a whole fit for several rounds was not built. It needs a copy of the encoders that the heads suit, 400 kB, and would write as much as the holding.

## A real node

`python -m benchmarks.node_limits --cases writes --own-volume`. Feedback labels both tasks, and has first replaced the ingested samples. Until then, each eviction also zeroes a row of the database.

| GB a day | seeds | window | processes | device |
| --- | --- | --- | --- | --- |
| 139a2c3a, without the replacement | 51 to 53 | 160 s | 63, 63, 68 | |
| The value log, and the first changes of the heads | 11 | 480 s | 10.3 | |
| Also one output for a sweep, in a window that began before the heads had settled | 11 | 400 s | 10.7 | 11.0 |
| **Also the ring, on a later main (30f701b2)** | 41 to 43 | 1,500 s | **12.8, 13.8, 12.2** | **13.1, 14.1, 12.5** |
| Of those, the rounds that served the shared encoders | | | 9.6, 10.1, 9.6 | |
| The rounds that served `local` | | | 16.4, 15.5, 15.6 | |
| At 41b482af, with the checkpoints' fix and a synced watermark; `local` only in the last two minutes | 44 | 1,050 s | 9.05 | |

**The target of 8 is missed.** On the reported seeds the node chose `local` in 43 to 71% of the rounds, which seed 11 had not shown. Those three runs shared three cores with each other and the soak.
They include the value log's one growth to aligned entries, and the early checkpoints, which were fixed before the last row. Both remaining steps below change what a node learns, so neither was made for the release.
A store alone that replays a node's commits with linear heads writes 7.6, before the ring and without saved models. So 8 is about the floor of this design.

## Next steps

1. A node that serves `local` stores its encoders and two sets of heads in every round, 880 kB. On a full buffer it could take its updates in groups.
2. While the served encoders are unchanged, a full buffer's fit could be kept for a few rounds, which needs no copy. That would save about 45 kB a round.
3. The rows take 64 pages a commit, of which 17 are histories that an eviction rewrites.
