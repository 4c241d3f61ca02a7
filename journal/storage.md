# Storage

## Problem

A node must never resume below a round that it reported, never lose an acknowledged sample, and never mistake a damaged
database for a fresh one. It may write 1 GB a day, which is 115 kB per 10 s round.

## Decision

One SQLite database in WAL mode with `synchronous = FULL`. A commit is one transaction over a generic record table, so
storage knows nothing of heads or log entries. The simulator runs the same code on `:memory:`.

## Bytes written

`python benchmarks/storage_writes.py`: one store, 400 transactions, `write_bytes` of `/proc/self/io` on ext4. It includes
the WAL, its checkpoints and the watermark, but not the file system's own journal. Each row changes one thing from the
first. Times were 1 to 5 ms per transaction in WAL mode, and 9 to 17 ms with a rollback journal, on a busy machine.

| option | 13 kB commit | 30 kB commit | one 3 kB sample |
| --- | --- | --- | --- |
| WAL, 4 KiB pages, checkpoint every 256 pages | 64 kB | 81 kB | 29 kB |
| rollback journal | 109 | 127 | 57 |
| `secure_delete` on (Debian's default) | 69 | 94 | 29 |
| checkpoint every 64 pages | 72 | 94 | 31 |
| checkpoint every 1,000 pages | 60 | 76 | 29 |
| 1 KiB pages | 47 | 86 | 15 |
| 2 KiB pages | 56 | 76 | 21 |
| **2 KiB pages, checkpoint every 512 (chosen)** | **54** | **69** | **20** |

A four-sensor node at 0.1M parameters commits about 13 kB per round under `log`: 9 kB of heads and four entries. The
overhead is a fixed set of partly changed pages (manifest, index leaves, applied updates), which is why smaller pages
help small commits and hurt large ones. The applied updates of a commit are one row, not one row each.

Under `gossip` the first cluster runs wrote 250 to 306 kB per round. That engine has to store its encoders' weights
again and again, so no page size fixes it.

Each `POST /v1/samples` costs 20 kB however few rows it has. A feeder that posts single rows more than about three times
per round exceeds the daily target, and should batch them.

## Detecting damage

SQLite's own checks are not enough:

| damage | what SQLite does | what detects it |
| --- | --- | --- |
| File deleted, or truncated to 0 bytes | Creates or opens an empty database | The file is created atomically, so an empty one is never legitimate; the watermark shows that one existed |
| WAL deleted, truncated or with a flipped bit | Silently opens an older state | The watermark |
| Flipped bit in a value | Nothing; pages have no checksum | CRC-32 per row, over key and value |
| Missing or outdated row | Nothing | The checksum sum and the sample count in the manifest |
| Broken B-tree or index | An error, at some later query | `integrity_check` at start-up |
| Truncation inside the last page | Reads zeros | The size check. The test found this one. |

The lost WAL is the dangerous case, since it is a rollback below a reported round. The watermark file holds the
transaction count. It is written after the transaction and never synced, so it costs one page and no extra `fsync`, and
after a power cut it can only be too low. Its limit: damage to the WAL in the same power cut can go unnoticed for the
transactions of the last seconds, and a restored copy of the whole directory is consistent and so is accepted.

The lock was first on a file, but an operator who deletes a "stale" lock file would let a second daemon in. It is now an
`flock` on the directory.

A node refuses to start on a corrupt database instead of moving it aside, because its samples cannot be recomputed.

## The sample limit

At `sample_limit_bytes` the default is to refuse with 507. Eviction is the only way to ingest forever, but it deletes
acknowledged data, so it is a choice (`sample_overflow = "evict_oldest"`), and each response and a metric count it. It
never evicts the rows of the request that it acknowledges. Training reads the newest 8,192 samples in either case.

## Version 2: dtypes, times and tombstones

Version 1 stored every value as float32, which quadrupled images and rounded a longitude to 0.7 m. It also forgot what
it had evicted, so a repeated ingest took the evicted rows for new ones and evicted the newest.

- Each reading is stored in the first dtype that holds its values exactly. Choosing per row, not per array, makes the
  bytes and the derived id independent of the file's dtype and of its other rows.
- A row of version 1 is a valid row of version 2, whose dtype field is optional. The migration therefore adds a column
  and a table in one transaction, and rewrites nothing. Rewriting rows was rejected: it needs free space for all samples.
- Version 1 derived ids from float32 values. Keeping those ids was the first plan, but two positions 0.3 m apart then
  get one id with different content. New ids hash the exact values, and a migrated store also looks for the old id.
- A tombstone holds hashes of the id and of the content, so a corrected sample may reuse its id. A high-water mark of
  ids would be smaller, but ids have no order. Tombstones of evictions are bounded at 2^20.
- A start reads only the newest samples that can fill the buffer. The checksums of the others are verified when they
  are listed, exported or compared.

`python -m benchmarks.ingest_speed`, one run each on a busy machine, with imports. Cells are CPU seconds / peak MiB.

| | 0.1.0 | version 2 |
| --- | --- | --- |
| 100,000 positions, into a stopped node | 5.5 / 103 | 3.8 / 130 |
| the same from CSV | | 4.8 / 131 |
| start with them (without: 3.1) | 4.2 / 298 | 3.3 / 295 |
| 5,000 frames of 224 px, into a stopped node | 83.7 / 6,526 | 13.9 / 795 |
| the same again, all duplicates | 24.1 / 4,357 | 9.4 / 792 |
| start with them | 18.6 / 6,026 | 5.9 / 798 |

What remains for small rows is Python work per row: 9 us to encode, which is done twice without ids, and 12 us of SQL.
For frames it is SQLite, which writes each 2 KiB page to the log and then to the database, at 135 MB per CPU second.

## Version 5: write amplification

kB per transaction, by `write_bytes` on ext4, one run each. Samples have four sensors and 3.1 kB, in a store of 8,000. Each column adds one change.

| transaction | before | lazy index of readings | a record is emptied first | a log of 8 MiB |
| --- | --- | --- | --- | --- |
| 1 sample | 52 | 27 | | 23 |
| 10 samples | 336 | 110 | | 97 |
| 100 samples | 2,365 | 902 | | 867 |
| Commit with 70 kB of heads | 182 | | 136 | 126 |
| Commit with 1.1 MB of heads | 3,274 | | 2,292 | 1,294 |

- The index of readings has random keys, so each sensor of each sample dirtied a page. Only rows without ids need it, and they now extend it.
- SQLite writes a replaced value to new pages before it frees and zeroes the old ones.
- The log grows only with the commits, since samples gain little from it. On a nearly full disk it stays at 1 MiB.
- Linux cached the state file as one folio, and counted 32 kB for each write of 7 kB. Dropping it from the cache once gives 8. Whether ext4 sent all 32 to the device was not measured.
- An idle node saved a 4 MB model after each refit, which was half of its writes. It now saves one.

Values in append-only files would be written once, and not twice. That was not built: backups, restores, readers and the erasure all rest on one
file with one transaction. Ten such samples a second are 2.7 GB a day, so two copies alone exceed the target of 5.

## Version 5: reads

A start ran `integrity_check` on the whole file. It now checks every table but `samples`, whose totals and index of ids it verifies from the
leaf pages. Damage to a value, or to its chain of overflow pages, shows by its checksum when it is read. SQLite before 3.33 still checks everything.

An erasure still scans all leaf pages of `samples`. Scanning only those near the deleted row was rejected: nothing bounds how far a row has moved from a page with its old copy.

## Version 5: a real idle node

Two real nodes with four sensors wrote 242 kB per round, over commits 129 to 192, with kept heads alone. Converged logs without steps, together with the state file's
change, gave 123. Saving one model gave 87, or 0.8 GB a day at 10 s; the target is 0.5. Each figure is one run. Most rounds take 32 to 49 kB. The rest
comes from restore points every 16 entries, and from the refits and the one saved model that follow a snapshot entry.

At 10 labels a second in one request each second, `benchmarks/node_writes.py` gave 15.0 GB a day in rounds 33 to 64 (one run): 10.6 for samples and 4.3 for
commits. The target of 5 is missed. The next steps are values outside the write-ahead log, and a `live_score` record that is appended to (49 kB a round).

## Version 5: the floor of a stream

Ten samples of 3.1 kB a second are 2.68 GB a day. A sync for each of 86,400 requests rewrites a partly filled page of 4 KiB, which adds 0.35. The floor is thus 3.0 GB,
or 3.4 with the watermark, before any commit. With a write-ahead log it is 6.1.

Real nodes wrote 23 and 44 GB, where 0.4.0 wrote 14 and 31, so the simulated 15 was too low. We did not split those
bytes by record; the heads of three models in each round are the likely cause. The third seed did not finish, because its cores were overloaded.

With [fewer refits of the slots and a larger log](busy-node.md), [real nodes](../docs/reference/storage.md#bytes-written) write 19 to 35 GB, and 0.4.0 writes 16 to 39 beside them. In a simulation's first 32 rounds,
a round changed 780 kB of the current heads and 610 kB of the slots'. In the next 32, those were 72 and 34 kB. Samples were 10 to 11 GB a day.
