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
