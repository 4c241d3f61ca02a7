# Which part of a head a link may carry

The limit: a head rebuilt from one link's whole history must score at least 15 points below the real one. Figures are
simulated on `district` with 0.1M parameters and the tuning seeds; gains are for heads with under 50 labels.

## The reconstruction decides the answer

A linear reconstruction with a smoothness prior suggests that 4 random rows of a 32-beam head are safe. They are not.
Beam patterns lie on a curve with one parameter, the angle, so a few projected values identify the pattern. An observer
with unlabelled scenes matches each scene's projection against patterns from other sites and fits a head to the result.

| random rows (real head: 86) | 1 | 2 | 3 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| linear, with the outputs' covariance | 20 | 34 | 49 | 58 | 80 |
| template matching | 37 | 62 | 75 | 79 | 83 |

So a quarter of the outputs, 8 rows, gives the head away, and 2 rows is the most that passes.

## Beams: be exact about some scenes and silent about the rest

A random row says a little about every scene, which suits a nonlinear decoder and not the receiver's linear fit. Rows
that are confined to adjacent beams say nothing about the other scenes, and several links' sectors add up linearly.

| map (earlier encoder, true shift given) | gain | rebuilt (real: 83 to 85) |
| --- | --- | --- |
| 2 random rows | +4.6 | 62 |
| 4 random rows | +8.2 | 77 |
| 4 cosines over 8 adjacent beams | +7.7 | 47 |
| 6 cosines over 12 | +9.6 | 57 |
| 8 cosines over 16 | +10.9 | 66 |

Means hide the links whose sector lies on the busy beams. Placing sectors by the node's own traffic fixed that, and cost
little, since the outer scenes are the ones for which a few-label node has no labels.

| placement (final encoder; real: 89) | gain | rebuilt | links within 15 points |
| --- | --- | --- | --- |
| 12 beams anywhere | +5.3 | 70 | 52% |
| outward from the mean best beam + 0 / 1 / 2 / 3 / 4 beams | +6.1 / +6.0 / +5.8 / +5.5 / +5.1 | 72 / 68 / 63 / 59 / 55 | 39% / 16% / 8% / 2% / 0% |
| + 3.5 beams, best of all methods per link, whole history | +5.7 | 60 | 3.5% |
| **+ 3 beams + 2 standard errors, the same** | **+5.2** | **55** | **0.7%** |

The last step was taken after a first run on the reporting seeds showed 2 to 4% of the links within 15 points. Its
parameters were chosen on the tuning seeds.

With permuted codebooks a sector needs the beams' angular order. The shortest path through the label columns recovered
98% of the adjacencies from 12 labels (on amplitudes; 95% on powers). Failure: an open path was often cut in the middle
of the busy beams, which put the "outer" sector on them, and 26% of the links were within 15 points. A closed tour that
is cut opposite the traffic brought that to 4%, and the wider margin to 1.8%.

A sector that followed the traffic freely would reveal the union of its positions, so its edge moves only outward. That
alone would let a node's first 8 labels fix it for good, so it is placed again when the labels quadruple. In a fleet that
grew from 2 to 50 labels a node, this raised the rebuilt score from 51 to 54, with no link within 15 points.

Not chosen: one sector per node rather than per link. Colluding neighbours would then learn no more than one, but the
two ends of a link would no longer share a space.

## Blockage: nothing useful is private

Blockage heads are alike across sites (the fleet's mean head scores 6 points below a node's own), and the eight horizons
are nearly one function. A row either carries that function or carries nothing.

| rows (cosines over the horizons; real: 84 to 85) | gain | rebuilt | links within 15 points |
| --- | --- | --- | --- |
| frequencies 0 and 1 | +1.4 | 85 | 100% |
| 1 | +0.1 | 64 | 18% |
| a random mix of 5, 6 and 7 | 0.0 | 60 | 26% |
| 3 | 0.0 | 54 | 8% |
| **7** | **0.0** | **47** | **1%** |
| control: noise in place of the messages | | 45 | 0% |

Wrong guess: two high-frequency rows seemed to gain 0.9 to 1.7 while staying private. Replacing the neighbours' values
with zeros gained the same. The pull was only smoothing the head across horizons, which needs no neighbour. That is now
part of the uncoupled fit (a second-difference penalty of 100 / rows: +2.0 under 50 labels, no horizon worse by more
than 0.1), so the references have it too, and the table above was measured with it.

The blockage link keeps the one private row, at 60 bytes a message, so that both tasks use one mechanism. It gains
nothing measurable. The 1.4 points of the first row are what the limit costs.
