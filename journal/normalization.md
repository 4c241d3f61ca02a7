# Normalisation

## Problem

Positions in degrees trained to chance, and one node with wrong units spoiled its neighbours' BatchNorm statistics.
The usual remedy, standardising each feature on the node's own samples, suits a shared encoder badly: with 2 to 20
samples every node gets another frame.

Scores are points from `python -m benchmarks.reading_formats`, simulated, at round 60 unless stated.

## As few estimated values as possible

`city`: 40 nodes with camera and position, 36 of them with 2 to 20 samples; seeds 101 to 103.

| readings | no normalisation | every feature, on each node | **identity, else pooled, else per feature (chosen)** |
| --- | --- | --- | --- |
| as generated | 72.1 | 65.2 | 72.1 (the identity on every node) |
| as dBm, 10 x - 70 | 51.8 | | 71.2 |
| as uint8, 40 x + 100 | | | 71.5 |
| camera x 1e-9, and another unit for each column of the position | | | 68.7 |

A small range counts against the identity only if it is significant at 1e-5 for the node's sample count, so that none
of 12,000 nodes leaves the common frame by chance.

## Coordinates

`deepsense`: three nodes at each of four recorded sites, with 50 to 280 consecutive rows each. The reference is centred
and scaled on all training rows of the site, which no node has.

| frame for degrees, each adding to the one above | loss against the reference | seeds, round |
| --- | --- | --- |
| standardise each coordinate; outliers beyond 12 median distances | 1.2; single nodes up to 38 | 1 to 3, 60 |
| outliers from the 85% quantile of distinct distances; a shared scale, up to 4 deviations | 2.9 | 1 to 8, 40 |
| one scale for both coordinates | 1.8 | 1 to 8, 40 |
| **scale rounded up to a power of 2, offset to twice that (chosen)** | **0.7** | 1 to 8, 40 |

The first row has other seeds and only looks better. It had two faults, which the per-node frames showed: the second
lane of a road was rejected as outliers, even in well-scaled input, and a node that had seen one lane magnified the
noise across the road 12 times. Doubling the scale of the second row changed nothing (2.6).

Rounding was rejected at first, on the argument that a node at a boundary is further from its peers than with no
rounding. That holds for pooled statistics, which are accurate to a few percent. A node's estimate of a road is off by
up to a whole deviation, so rounding adds little error and often gives equal frames.

On seeds 101 to 106: reference 54.0, degrees 53.6, UTM 53.2, degrees with 5% of (0, 0) rows 53.2, and metres from the
base station divided by 20, which is what a user can do by hand, 51.3. With one site's input multiplied by 1,000, the
other sites go from 51.4 to 51.0. One node alone, 500 samples of the example in `docs/operations/deployment.md`, top-1: scaled
89.2, degrees 89.1, UTM 89.4, dBm 89.3, x / 1,000 with y * 1,000 88.6.

## Format version 3

Both changes below alter what an encoder receives, so fleets of version 2 keep the rules above. A stored state alone
would not do: a wiped node must choose the frame that the shared encoder was trained in.

**The identity.** A feature left the identity if its half-range was under 1/16, and then took all others along. The
heights of real bounding boxes have half-ranges from 0.026 to 0.08, so of four sites one kept the identity and three
standardised. The limit now applies to all values together. A single feature leaves only under 1/256, and alone.
`deepsense-sites`, simulated, round 40, seeds 1 to 6:

| boxes | frame | top-1 | top-3 |
| --- | --- | --- | --- |
| fractions of the image | none | 54.0 | 83.7 |
| | version 2 | 52.4 | 80.7 |
| | each feature, on every node | 53.6 | 81.2 |
| | **version 3** | 54.2 | 83.9 |
| pixels | version 3, which standardises each feature on every node | 53.8 | 81.7 |
| | one offset and scale, forced | 54.6 | 82.8 |

The forced frame was not adopted, since it would shrink the small features of a table with mixed units.

**Coordinates.** Across one straight drive of 70 m the deviation was 0.14 m, beyond the ratio of 64 within which
coordinates shared a scale. A GPS error of 3 m became 21 deviations. Features in degrees, and those in UTM or ECEF
metres, now share theirs at any ratio. That was not enough: the rounded offset lies up to one scale beside the road, and
the encoder then learns the lateral coordinate as a bias.

| frame | one drive along an axis | a diagonal one | `reading_formats deepsense degrees`, seeds 1 to 8 | ray-traced city, lockstep, round 20, seeds 1 to 4 |
| --- | --- | --- | --- | --- |
| version 2 | 6 | | | |
| a shared scale, rounded | 34 to 49 | 40 to 66 | 48.8 | 59.3 |
| not rounded | 78 to 86 | 57 to 88 | 48.9 | |
| **not rounded, and twice the deviation (chosen)** | 92 to 100 | 83 to 96 | 48.9 | 59.9 |

The single drives are one node with the linear head, tested on drives 2 and 3 m to either side, at four to six origins.
Rounding's earlier gain of 1.1 did not repeat. Local metres near zero are still not recognised as coordinates.

## Open: another unit for each feature

North in degrees with east in millimetres scores 47.2 against 54.0, and the city's mixed case loses 3.4. A node cannot
know that two features in different units form a plane, and it estimates each from its own few rows. A frame that the
fleet agrees on would remove the second cause, but it would publish the mean of a few readings, and need a protocol.
Until then, an adapter can state the units.

## Images without an offset: reverted

On the ten nodes of one fixed camera (round 30, seeds 1 and 2), dividing by the RMS and subtracting nothing took a
plain CNN from 55.4 and 56.8 to 57.9 and 57.6 top-1, and left the built-in CNN as it was (57.6, 56.9; 57.0, 57.1). On
the ray-traced city it lost 5.1 points (seed 1). A network without normalisation layers on one fixed camera may
therefore do better with `normalization = "none"`.

## Encoders that need raw values

Weights that were trained on raw values must keep getting them, also on a wiped node, which has no record of that.
Choosing by each node's held-out error would decide by noise on poor nodes, so `fleet.toml` decides: version 1 and
`pretrained_weights` mean raw. A factory that divides by 255 or looks up tokens cannot be told from the configuration.
For it, a forward hook observes what the first layer with parameters receives, from raw and from normalised readings.
