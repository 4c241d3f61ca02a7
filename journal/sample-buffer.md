# The training buffer

## Problem

The first buffer held 8,192 float32 rows, whatever their size: 4.9 GB of 224 px frames. Every addition copied all of it.
It counted duplicates as labels, so a node with 20 rows repeated 400 times outweighed a fleet.

## Decision

- Arrays keep their dtype, and the buffer is bounded in bytes. Rows are appended behind the published view, so an
  addition copies only itself, apart from a reallocation after 25% of growth.
- NaN is the only marker of a missing reading. The first design had a mask beside integer arrays. It was dropped before
  use, because any code that rebuilt a batch from its arrays would have turned missing readings into black images. An
  integer column with a missing row becomes float16, which holds uint8 and int8 exactly, at twice the memory.
- Variable lengths were first padded with NaN, so that indexing needed no second path. One cloud of 120,000 points
  among 3,000 of under 100 then evicted the training set, and cost 15 to 23 points of top-1. They are now a
  one-dimensional object array, which indexes and concatenates like any other. Rows are padded only inside a group whose
  padding is at most 4 times its size, and a training step draws all its rows from one group. The same cloud now moves
  top-1 from 83.8 to 81.7 and the peak memory from 532 to 571 MiB. Joining several groups in one step was rejected: a
  group of one row breaks batch normalisation. So a length class with a single row fits the heads but trains no encoder.
- Chunk sizes include the adapter's measured cost, and its results are cached if they are smaller than the readings.
  With 280 frames of 480 x 640 behind the default adapter, the peak fell from 7 GiB to 995 MiB.
- A missing reading of fixed shape still takes a whole float16 row.
- A deletion reloads the buffer from the store and counts all old rows as dropped. Caches that are keyed by row
  number then need no invalidation of their own.

## Exact repeats

The buffer used to drop a sample that equalled a buffered one. That lost how often each label occurs with a reading:
8 discrete states with 10% label noise scored 26% and now score 93%. It was also the second reason why a node with 40
labels of real blocker boxes fell to chance in a mesh, with its frame equal to its peer's. Nine of its 40 rows were the
empty frame, all unblocked, and became one row; the head then gave that frame, 31% of the test set, a probability of
0.52 to 0.71 (F1 67). With all nine it gives 0.13 to 0.23.

| option | result |
| --- | --- |
| one row with the mean label and a weight | Wrong for a user's task, such as an angle. Not built. |
| keep every row | A parked vehicle's one reading displaces the training set. |
| cap each distinct sample | 900 of one label and 400 of another become equal. |
| **cap a reading at 256 rows only while its labels never differ (chosen)** | No conditional frequency changes. |

Keeping repeats had a cost that the long fault search found. A node that had stored its 19 samples 400 times fell from 37
to 14 points, with no fault (`long_faults.py --no-faults`, seed 84): each row's twin made the leave-one-out error zero, and
the kernel was tuned to memorise. A file that is stored twice differs from recurring readings by its order, so the buffer
drops any run of 8 samples, most of them distinct, that it already has in that order. Shuffled copies are not recognised.

Held-out blocks start at the least digest of a window, which equal digests never are. A repeated reading's digest is
therefore a hash of the 32 digests up to it.

## What is distinct

This is the rule of releases up to 0.4.0. [The scene count](scene-count.md) replaced its clusters.

The count behind the evidence and the privacy budget is the sum over rows of 1 / (rows of the same scene), from 256
probe rows. Rows are one scene if they are within 3% of the spread, or if they form an isolated cluster. Distances come
from a count sketch of each reading, or from quantiles for a point cloud, whose point order means nothing.

The first rule looked for a gap of 1.5 between consecutive distances in a 32-value sketch, whose own scatter closed the
gap once the noise was a third of the distance between scenes. A peer then rebuilt five scenes from its export at a
cosine of 0.91. Now it reaches 0.09, against 0.11 for scenes that the node never had.

The sketch has 128 values, a gap may contain an eighth as many stragglers as members, and the search is repeated on the
principal components above the Marchenko-Pastur edge. There, a cluster needs no equal labels if its variance is that of
the noise. Counts for sparse scenes of 256 values, whose RMS difference is 0.9 a value:

| scenes, rows, labels | rule | noise 0.1 | 0.3 | 0.6 | 0.9 | 1.3 | 0.3, and a gain of 0.8 to 1.2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5, 600, by scene | old | 5 | 500 | 600 | 600 | 600 | 600 |
| | new | 5 | 5 | 5 | 5 | 5 | 5 |
| 5, 600, 30% or all random | old | 600 | 600 | 600 | 600 | 600 | 600 |
| | new | 5 | 5 | 5 | 5 | 5 | **600** |
| 15, 600, by scene | old | 15 | 481 | 600 | 600 | 600 | 493 |
| | new | 15 | 15 | 15 | 162 | **600** | 15 |
| 40, 1,200, by scene | old | 39 | 1,064 | 1,200 | 1,200 | 1,200 | 1,118 |
| | new | 39 | 41 | **537** | **1,200** | **1,200** | 40 |

The bold cells are the limits. So is a node with a few static scenes beside 350 or more distinct rows, which has no
budget.

Real recordings must keep their counts. Mean distinct fraction of a node's rows, seed 1:

| rule | ray-traced lidar | radar | real cameras | real masks |
| --- | --- | --- | --- | --- |
| old | 1.00 | 1.00 | 1.00 | 0.97 |
| denoised clusters, always | 0.80 | 1.00 | 1.00 | 0.53 |
| clusters of equidistant rows instead | 0.63 | 0.76 | 0.91 | 0.58 |
| **denoised clusters, if most rows outside the largest are in one too (chosen)** | 1.00 | 1.00 | 1.00 | 0.91 |

A small vehicle is below the noise of a sketch, so every fixed sensor has one large cluster, its background. The masks'
loss had another cause: the 3% radius needs dense sums, so it still uses 32. Positions (0.82) and `district` (1.00) did
not change. On seed 3, one ray-traced radar with 24 rows counts 8. The count is repeated only when a sixteenth of the
rows has changed.

## Effect on the datasets

`python benchmarks/lockstep.py SCENARIO --rounds 10 20`, points at round 20, seeds 1 to 3, with the linear head. The
second row has this buffer and the frames of format version 3. Two near-equal designs differ by about 0.5 on one seed.

| | `district` | ray-traced city | real cameras | real lidar |
| --- | --- | --- | --- | --- |
| release 0.2.0 | 81.0 | 59.7 | 96.1 | 30.8 |
| now | 80.8 | 60.0 | 96.1 | 30.8 |
