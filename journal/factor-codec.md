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
- Values are quantised to 2 bits and Huffman coded in pairs, to a hard byte limit. Sums are dithered and entries are not.
- A sum of 16 contributors, or of 12% of them, is *fine*: it gets 1.8 times the bytes if the budget has room.
- A holder adds 0.6 of what its last factor left out to its next delta.
- A late sum is reprojected and counts a quarter for each entry that it missed.

## How the figures were measured

All are mean points from a lockstep model with no network and no sheaf, with 15% of contributions lost in whole subtrees
and the deepest 20% one round late. `district` has 100 nodes and 0.1M parameters; `large-model` has 9 nodes and 5M. One
seed's noise is about 0.2 points on `district` and 0.4 on `large-model`. Near the target, one point is worth 7 rounds.
Tables marked "final" come from `benchmarks/lockstep.py` with its options and `--constant`. "First design" is the codec at
2.8 bits with a momentum of 0.9. *Sampled* figures come from a variant that trains 128 of `city-1000`'s nodes in each round
and models quantisation as additive noise. Compare figures only within a row or a table.

## Bytes are the bottleneck

Final, `district`, seeds 0 and 1. The target is about 81.

| | round 10 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- |
| 600 factor bytes | 75.5 | 79.3 | 80.9 | 82.1 |
| **1,020** | **78.0** | **80.9** | **82.1** | **83.0** |
| 1,400 | 79.0 | 81.8 | 82.6 | 83.3 |
| whole matrices (the roofline; not retuned) | 80.8 | 82.1 | 82.5 | 83.0 |
| 1,020 at 2.8 bits | 77.2 | 80.4 | 81.5 | 82.6 |
| 1,020 without fine sums | 77.4 | 80.6 | 81.8 | 82.8 |
| 1,020 without error feedback | 77.9 | 80.3 | 81.4 | 82.5 |
| 1,020, first design | 75.9 | 79.9 | 81.7 | 82.6 |

Compression costs a factor of about 2 in rounds.

## Which direction limits the rank

Sampled, at rounds 8, 14 and 20.

| | scores |
| --- | --- |
| 2.8 bits | 77.6, 80.6, 82.1 |
| 2.2 / 1.8 bits | 77.7, 80.9, 82.1 / 77.4, 80.5, 82.0 |
| 1.6 / 0.9 bits, sums without quantisation noise | 79.4, 82.1, 83.1 / 79.6, 82.1, 83.1 |
| 1.6 bits, all sums at twice the bytes | 79.1, 81.8, 83.0 |
| 1.8 bits, only the large sums at twice the bytes | 78.7, 81.7, 83.0 |
| oracle: the sequencer sees the whole mean and sends its best low-rank part, 2.2 bits | 79.1, 81.8, 82.8 |
| whole matrices | 82.5, 84.1, 84.8 |

Lower precision had seemed to gain nothing, because the sums' noise cancelled what the rank gained. An entry is quantised
once and a sum at every merge, so they need different widths. With that, power iteration is as good as the oracle, and
what remains is the size of an entry. In the simulator (seeds 0 and 1), fine sums gain 1.2 points at round 20 on
`city-1000`, and nothing measurable on `district`.

## What each change gained by itself

All in the first design.

| change | where | without | with |
| --- | --- | --- | --- |
| 2.8 bits at a higher rank, not 4.5 | `district`, round 20 | 78.5 | 79.9 |
| 2.0 bits, not 2.8, for wide layers | `large-model`, round 70 | 85.5 | 86.1 |
| removing the shared part | `district`, one local step, round 40 | 75.4 | 76.8 |
| error feedback | `district`, one local step, round 70 | 79.2 | 80.8 |
| error feedback | `district`, round 20 / 70 | 80.2 / 83.6 | 79.9 / 84.0 |
| error feedback | `large-model`, round 70 | 86.1 | 86.8 |
| late sums discounted | `district`, 70% late, round 30 | 78.7 | 79.5 |

## What gained nothing

| option | result on `district` |
| --- | --- |
| 2.2 or 1.7 bits | 80.8 and 80.6 against 80.9 at round 40, all without dither |
| no dither | 80.9 against 80.8. Sums keep it: without it a small term added to a large sum rounds to nothing. |
| ranks proportional to cost^-1, not cost^-0.6 | 80.2 against 80.2 |
| tripling one layer's rank, for free | +0.4 for the first layer, +0.8 for the second, +0.4 for the last: no one bottleneck |
| momentum at the holder in place of error feedback | 79.0 against 79.5 with neither |
| error feedback with no decay | 82.1 against 82.6 at a decay of 0.9, round 70 |

Sampled, each within 0.3 points of its control at round 20 unless stated:

- More rank on the first layer's cheap side, with the extra basis rows from earlier entries or from the weights.
- Preconditioning the step with the covariance of earlier entries, as Shampoo does; a gain per hidden unit in each entry.
- Local steps confined to the round's subspace: +0.9 at round 8 at the old rank, nothing at the new one.
- Stepping along the shared part too: -1.3.
- A quantiser within 0.07 bits of the rate-distortion bound, modelled: +0.2 to 0.3, which does not pay for a trellis.

We expected a cosine transform of the inputs to concentrate the first layer's factor. The lowest 30% of the frequencies
hold only 47 to 59% of a centrally trained first layer's energy, so we did not build it.

## Late sums

Reprojection keeps only a rank x rank block of each side, and the entry that the sum missed has already stepped along
it. Final, `district`, seed 0, round 50: with 70% of the holders late, discounts of 0.25 and 0 score 82.9 and 83.0; with 90%,
80.6 and 78.7; with none late, 84.1. So late sums help only when very few holders are on time.

We guessed that reprojection was the whole problem, and modelled a protocol without it: the basis is fixed two entries
ahead, so a late holder projects on the basis of the entry that its sum will reach. Sampled:

| | round 20 | round 80 |
| --- | --- | --- |
| basis two entries ahead, nobody late (82.0 without the lag) | 81.7 | |
| everybody two entries late / without momentum | 71.5 / 74.3 | |
| a third on time, the rest one or two late: counted in full / at 0.3 / dropped | 78.6 / 80.8 / 81.1 | |
| a seventh on time, the rest two late: counted at 0.15 / dropped | 80.3 / 81.0 | 83.7 / 82.5 |

The lagged basis is nearly free, but a stale update is worse than none while steps are large: three entries in flight
correct the same error. Training from extrapolated or from averaged weights did not change that. Late data pays only
after about 40 entries, so we did not build the protocol. Moving the sequencer makes distant data count from the start.
On `city-12000`'s data, sampled from the holders that are on time, where the target is about 83.9:

| on time | entry 10 | 20 | 30 | 50 |
| --- | --- | --- | --- | --- |
| all nodes | 80.8 | 83.8 | 84.8 | 85.7 |
| 1,400 in the centre | 80.1 | 83.1 | 84.2 | 84.9 |
| 700 in the centre | 79.9 | 82.3 | 82.9 | 83.8 |
| 700 toward the edge, elsewhere for each sensor | 78.3 | 80.8 | 82.0 | 83.2 |
| the same, moving to a random place every 10 entries and losing one | 78.3 | 82.4 | 84.0 | 84.8 |

## Noise along a path

Each requantisation adds 4% of the sum's energy at 2.8 bits, 12% at 2 and 1% at 3.6. A relay with one input forwards its
bytes, so only merges count, but their noise compounds: at 2 bits throughout, the test that passes a sum through 100
merges exceeded the norm limit at the 55th. Noise at the sequencer over the sum's energy, computed on shortest-path trees
with random link delays:

| | `district` | `city-1000` | `city-12000` |
| --- | --- | --- | --- |
| 2.8 bits throughout | 0.09 | 0.09 | 0.29 |
| 2 bits, fine from 12% of the holders | 0.08 | 0.09 | 0.44 |
| 2 bits, fine also from 20 holders | 0.08 | 0.05 | 0.08 |
| nodes that send a fine sum, per sensor | 12% | 7% | 10% |

## Bit-identical replicas

The basis is a float64 QR rounded to multiples of 2^-12, with seeded noise that keeps it well conditioned. The factor is
rounded to 24 bits on one grid, so their product is exact in float64 in any summation order. A QR element within
rounding error of a grid boundary could still differ between CPUs; the entry's digest then detects it.
`tests/sync/test_outer.py` replays a log under other BLAS and NumPy kernels and compares digests.

## Cost

Milliseconds on one core of a heavily loaded AMD EPYC machine, in the first design. A factor now has 1.4 times the values.
A basis is decomposed on first use, so a node without the sensor does that only for a late sum.

| parameters | project | encode | decode | basis | apply | snapshot, both ways |
| --- | --- | --- | --- | --- | --- | --- |
| 35,000 | 0.08 | 0.3 | 0.03 | 0.7 | 0.5 | 4 |
| 1.4M | 1.7 | 3.1 | 0.14 | 0.7 | 6.3 | 120 |
