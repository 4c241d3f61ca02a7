# What a sum and an entry carry

## Problem

A busy relay can afford about 1,000 bytes per sensor, message and round. An encoder of the 0.1M model has 10,000 to
35,000 parameters, so that is a quarter of a bit per parameter for the camera; at 5M it is 4,900 bytes for 1.4M. Sums
must add at relays that hold no encoder, and every holder must apply an entry bit for bit on any CPU.

## Decision

- Each matrix `D` travels as `Q D^T` and `P D`, on bases that the previous entry determines. Both sides go in every
  round. We did not build PowerSGD's alternation of sides: one side of the first layer costs as much as all other
  sides of a round together, so staggering the layers cannot make the entries equal in size.
- The sequencer removes the part that both sides share, so the next basis is orthogonal to this one.
- Values are quantised with subtractive dither and Huffman coded, at 1.9 to 2.8 bits, to a hard byte limit.
- A holder adds 0.7 of what its last factor left out to its next delta.
- A late sum is reprojected and counts a quarter for each entry that it missed.

## How the figures were measured

All are mean points from a lockstep model with no network and no sheaf, with 15% of contributions lost in whole subtrees
and the deepest 20% one round late. `district` has 100 nodes and 0.1M parameters; `large-model` has 9 nodes and 5M. One
seed's noise is about 0.2 points on `district` and 0.4 on `large-model`. Near the target, one point is worth 7 rounds.
"Final" tables come from `benchmarks/lockstep.py` with its options and `--constant`. The others come from variants of
it at earlier stages, so compare figures only within a row.

## Bytes are the bottleneck

Final, `district`, seeds 0 and 1. The target is about 81.

| factor bytes | round 10 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- |
| 600 | 72.4 | 78.0 | 80.2 | 81.4 |
| **1,020** | **75.9** | **79.9** | **81.7** | **82.6** |
| 1,400 | 77.2 | 80.9 | 82.2 | 83.1 |
| 2,000 | 78.2 | 81.5 | 82.7 | 83.2 |
| whole matrices (the roofline; not retuned) | 80.7 | 82.1 | 82.7 | 82.9 |
| 1,020, none lost or late | 76.5 | 80.6 | 82.1 | 83.0 |

So compression costs a factor of about 2 in rounds, and loss and lateness together about 1.2.

## What each change gained by itself

| change | where | without | with |
| --- | --- | --- | --- |
| 2.8 bits at a higher rank, not 4.5 | final, `district`, round 20 | 78.5 | 79.9 |
| 2.0 bits, not 2.8, for wide layers | `large-model`, round 70 | 85.5 | 86.1 |
| removing the shared part | `district`, one local step, round 40 | 75.4 | 76.8 |
| error feedback | `district`, one local step, round 70 | 79.2 | 80.8 |
| error feedback | final, `district`, round 20 / 70 | 80.2 / 83.6 | 79.9 / 84.0 |
| error feedback | `large-model`, round 70 | 86.1 | 86.8 |
| late sums discounted | final, `district`, 70% late, round 30 | 78.7 | 79.5 |

## What gained nothing

| option | result on `district` |
| --- | --- |
| 2.2 or 1.7 bits | 80.8 and 80.6 against 80.9 at round 40, all without dither |
| no dither | 80.9 against 80.8. We kept it: without it a small term added to a large sum rounds to nothing. |
| ranks proportional to cost^-1, not cost^-0.6 | 80.2 against 80.2 |
| tripling one layer's rank, for free | +0.4 for the first layer, +0.8 for the second, +0.4 for the last: no one bottleneck |
| momentum at the holder in place of error feedback | 79.0 against 79.5 with neither |
| error feedback with no decay | 82.1 against 82.6 at a decay of 0.9, round 70 |

We expected a cosine transform of the inputs to concentrate the first layer's factor. The lowest 30% of the frequencies
hold only 47 to 59% of a centrally trained first layer's energy, so we did not build it.

## Late sums

Reprojection keeps only a rank x rank block of each side, and the entry that the sum missed has already stepped along
it. We assumed that late data would still count; it is worth about as much as lost data. With 70% late, round 50 scored
79.8, 79.6 and 79.8 at discounts of 1, 0.3 and 0. With 95% late and no discount it fell to 74.9, from 80.9. The discount
limits that harm and does not recover the data: `city-1000` with 90% late stands at 82.1 in round 40, against 85.9.
The encoder therefore learns mostly from the holders within one round of the sequencer. Using the others would need
sums kept apart by basis, at twice the upward bytes; we did not try it.

## Noise along a path

Each requantisation adds 4% of the sum's energy at 2.8 bits and 8% at 2.2. A relay with one input forwards its bytes, so
only merges count. Six bits at the same rank, which is nearly noise-free, gained 0.4 points at round 40. We did not
measure 5M parameters on a deep tree, where 2-bit sums would pass dozens of merges.

## Bit-identical replicas

The basis is a float64 QR rounded to multiples of 2^-12, with seeded noise that keeps it well conditioned. The factor is
rounded to 24 bits on one grid, so their product is exact in float64 in any summation order. A QR element within
rounding error of a grid boundary could still differ between CPUs; the entry's digest then detects it.
`tests/sync/test_outer.py` replays a log under other BLAS and NumPy kernels and compares digests.

## Cost

Milliseconds on one core of a heavily loaded AMD EPYC machine.

| parameters | project | encode | decode | basis | apply | snapshot, both ways |
| --- | --- | --- | --- | --- | --- | --- |
| 35,000 | 0.08 | 0.3 | 0.03 | 0.7 | 0.5 | 4 |
| 1.4M | 1.7 | 3.1 | 0.14 | 0.7 | 6.3 | 120 |
