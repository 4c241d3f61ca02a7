# Missing values in a reading

## Problem

One NaN made a whole reading missing. A radio that left its weakest beam of 8 unreported scored 11 in place of 96, with status 200 (`unmeasured_beam_discards_reading`).
The request's parser, the store and the model each discarded such a reading.

## Options

An encoder's input has a fixed shape, so a mask would change every encoder and its log. We fill the gaps in front of the adapter instead, with values that are private to the node.

Picks within 1 dB on DeepSense scenarios 2 and 3, from 8 of 64 beam powers in dB. A lone node trains for 5 rounds on every third row of the first two thirds, and is scored on the rest; one seed. Complete readings score 96.2 and 96.1.

| gaps in samples; in requests | mean | Gaussian regression | 64 prototypes | median | minimum | **chosen** |
| --- | --- | --- | --- | --- | --- | --- |
| The weakest in half; the weakest | 90, 86 | 89, 91 | 92, 89 | 92, 94 | 96, 96 | 94, 95 |
| None; the weakest | 84, 77 | 89, 89 | 90, 84 | 91, 91 | 97, 97 | 94, 94 |
| The weakest four in both | 86, 80 | 81, 79 | 84, 81 | 85, 81 | 94, 94 | 94, 94 |
| The weakest six in both | 81, 74 | 80, 69 | 82, 79 | 82, 73 | 88, 89 | 88, 89 |
| None; the weakest four | 74, 57 | 71, 53 | 72, 54 | 85, 83 | 95, 94 | 87, 85 |
| A random fifth in both | 79, 71 | 82, 78 | 84, 75 | 80, 75 | 76, 71 | 76, 73 |
| None; a random fifth | 78, 71 | 80, 78 | 86, 76 | 77, 78 | 73, 72 | 77, 77 |

I expected the conditional methods to win. They assume that a gap is random, but a radio omits a beam because it is weak, and a fill that is a few dB too high looks like a lobe.
The minimum is best for that, and would be far from typical for a temperature or a coordinate. So a value gets its median, with the missing ones counted as the lowest, or its lower quartile if its values crowd at a floor.
That rule was chosen on these two recordings. The reproduction, on a real node, gave 95.2 and 93.7 before the quartile was added.

## Design

- The store keeps the gaps. A row from an earlier release, which was stored without such a reading, gains it if its file is ingested again.
- The buffer fills its training rows once, so the normalisation, the steps and the heads need no change. The fill values are part of the model, so programs and exports apply them with ordinary operators.
- Half a position is worse than none. So a request's reading with unusually many gaps yields to the row's other sensors, as it did before.
- A value that stops arriving is filled in all readings. My first version filled only the gaps: after a change of the site, the old complete rows then decided all complete requests, and 4% of the answers were right.
- Points of a variable length are unchanged: one with a NaN is padding.

## Privacy

Gaps make the repeats of one scene differ, and the budget grows with the distinct scenes. Counted scenes of 1,000 repeats of 10, with 30% of the values missing at random:

| values in a reading | rows with gaps | counted on all rows | on the rows with the commonest gaps |
| --- | --- | --- | --- |
| 8 | all | 104 to 164 | 10 |
| 24 | half | 102 to 254 | 10 |
| 48 | half | 13 to 67 | 10 |
| 48 to 512 | all | 10 to 12 | not used, since no set of gaps recurs |

The sketches behind that count fill a gap from the same reading, so that they do not depend on the node's other samples.

## Next steps

- The attacks of `benchmarks.reading_privacy` were not run with gaps. The limit on one scene's weight can miss its repeats that have gaps.
- Where only requests have gaps, training on randomly masked copies would probably gain up to 9 points. A declared kind of gap would too.
- The central reference still treats a reading with a gap as missing.
- A buffer with gaps holds its readings twice.
