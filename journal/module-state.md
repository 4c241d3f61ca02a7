# State that a module changes in training

## Problem

A batch normalisation behind small initial weights scored 47 at entry 25 on a real node, against 96 with larger ones (`batch_norm_statistics_lag`). In training mode both are the same function.
The running variance starts at 1, and had to reach 0.002. Four things slowed it:

1. The limit against nodes with wrong units took the distance from the initial value for an outlier.
2. A layer's momentum shrinks a variance by at most that fraction in each step. With 0.01, an update hardly moves it.
3. A contribution is clipped and capped, so an entry moves a value by about 0.1.
4. Served weights are an average, which nearly stops after 10 entries in a small fleet.

Other state was wrong without any message. An integer counter was reset before each pass, so a warm-up never ended. An attribute changed only in the copy that trains.

All figures are the R² of a regression on sequences, through the log's outer optimizer in one process, on one seed.

## Shared statistics

Four holders with 150 labels each add noise of twice their update's RMS. The score is that of the linear head on the shared encoder at entries 12 and 24.
All rows measure each batch's statistics in place of using the momentum, and have no limit.

| stored units | initial deviation 0.5 | 0.02 | 0.02, three layers |
| --- | --- | --- | --- |
| Version 5: the mean, and the log variance | 92, 96 | 5, 18 | -1, -1 |
| 8 e-folds for each unit, and the mean's asinh | 94, 96 | 65, 90 | 97, 99 |
| **The same, with the mean in deviations** | 93, 96 | 77, 96 | 96, 99 |
| The same with 16 | 89, 93 | 75, 93 | 97, 99 |
| 16 for the variance only | 87, 92 | 86, 95 | 98, 99 |

Taking the variance about the shared mean, as before, changed nothing, so it is gone. The limit now starts at entry 24, when the log's values are better evidence than a node's.

Other units give stored weights another meaning. So they belong to `format_version = 6`, and a fleet of version 5 keeps its units and its logs. An encoder without shared state has the same log in both.

No units solved a mean of -90 with a deviation of 5: the served average keeps a few percent of the way, which is several deviations.

## The node's own answers

The stepped weights are private, so the node measures their statistics on its samples in one pass. That alone gave little, since their head had the same weight as the one on the shared encoder, however bad that was.
Its share now moves to the one that fits the held-out rows as the shared head's error rises from 1.3 to 1.8 times its own. Served score of a lone node with 600 labels, at entries 3 and 24:

| case | before | new units and measured statistics | also the fitted share, without the threshold |
| --- | --- | --- | --- |
| Initial deviation 0.02 | 39, 47 | 78, 97 | 96, 98 |
| 10 | 67, 68 | 87, 98 | 95, 98 |
| 0.02, three layers | 31, 44 | 82, 99 | 100, 100 |
| Raw readings of -90 into the normalisation | 6, 5 | 75, 75 | 98, 99 |
| An LSTM, which has no statistics | 77, 95 | 77, 96 | 92, 97 |

The threshold leaves the shares as they were wherever both heads are comparable. A lone node of the synthetic city with 100, 400 or 1,500 labels lost up to 0.3 points in its first round, and nothing from its third (two seeds each).
We did not measure a whole city. A small MobileNet, whose shared statistics arrive late, fell from 75 to 53 with a threshold of 1.5 to 3 that also shrank with the row count, to 56 with a lower confidence bound of the share, and to 67 with this one.
That remaining fall is in the stepped weights themselves.

Statistics that are private for the shared encoder too (FedBN) would be exact and cost no bytes, but its copies would then disagree by site. We did not build that.

## Other state

| state | treatment | reason |
| --- | --- | --- |
| Spectral norm vectors | Derived from the weights by 32 power iterations | An average of vectors suits no weights. They needed a declaration before. |
| A declared moving average | Shared, in the asinh units | It reaches 100 from 1 within 20 entries. |
| An integer counter that affects the outputs | Refused unless declared `reset` | Updates are averaged real numbers. |
| An attribute, or a write to a parameter, that affects the answers | Refused | Nothing stores it. |

One probe covers the last two (`model/hidden_state.py`): a copy that has trained, and got its declared state back, must equal an untouched one. It also tries each counter at up to a million times its change.
Only `enroll` and `publish` run it, so a node that is already enrolled still starts.

An update holds the same statistics as before, averaged over as many batches as with PyTorch's default momentum, under the same noise. The attacks of `benchmarks.reading_privacy` were not run again with a normalisation layer.

## Next steps

- An encoder of over 2¹⁹ parameters has no stepped weights, so it answers poorly while its statistics are on their way.
- A lone holder with 600 labels and an initial deviation of 0.003 reached only 17 on the shared encoder by entry 20, because its average stops.
