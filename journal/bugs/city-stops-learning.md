# A city's served encoders stop learning after their first 16 entries

- State: fixed: [scheduled activation](../scheduled-activation.md) has replaced the limit
- Rank: 1
- Promises: C3, C19
- Scripts: `sheafmesh cluster scenarios/city-12000-streams.toml --seed 801`, on 80 machines
- Found by: [the run that measured where the time goes](../where-the-time-goes.md). It was the first with 12,000 nodes since release 0.5.0, and no release has the bug.
- Tests: `tests/sync/log/test_activation.py`

## How it showed

Each row is one run of 12,000 real nodes. The figures are the shares of the gap to central training that the mesh has closed.

| scenario, seed | code | round 15 | 30 | 60 | 90 | rounds to the target | worst disagreement from round 20 on, without the stream's rounds 40 to 66 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Stream, 801 | 0c5019ad | 62% | 62% | 61% | 61% | none | 0.043 |
| | fixed, 2c9be50f | 63% | 65% | 73% | 74% | none | 0.027 |
| Stream, 501 | release 0.5.0 | | 79% | 88% | 91% | 75 | |
| Archive, 802 | 0c5019ad | 84% | 86% | | | over 30 | 0.028 |
| | the same without the limit | 84% | 92% | | | 25 | 0.136 |
| | fixed, 2c9be50f | 85% | 90% | 95% | | 29 | 0.029 |

The first run lost 150 nodes in round 45, [by a fault of the testbed](power-cut-ends-shard.md). Its nodes ended at 80.0 points, and those of the fixed code at 83.3.

## Cause

[The movement limit](copies-disagree-at-bound.md) waits for the slowest eighth of 32 sampled holders to confirm an entry. An entry reaches 99% of the holders within 9 to 13 s.
But a confirmation returns over one path of about 44 hops, is often lost or late, and names the entry before. In the run without the limit, the slowest eighth's confirmations were 5 to 12 entries old in rounds 22 to 28.
All of those entries share one budget of 0.04. The limit had been simulated with at most 1,000 nodes, and there without training.

## Fix

A log with over 1,000 holders awaits no confirmations. Each entry may move the outputs by half of the budget, so a holder agrees while it lacks two entries. Its snapshots await none either.
Without the limit, the disagreement was 0.45 to 1.1 times one entry's movement in 11 of 12 probes, and 2.1 times in the other. So we did not give an entry the whole budget.

Smaller fleets are unchanged. In simulated `city-1000`, seed 803, confirmations allow about 0.018 for each entry. It reaches the target in round 14 with and without the limit, and closes 97% and 100% of the gap by round 40.

## Cost

In such a log, holders that are cut off for over two rounds can exceed the threshold until they have caught up. The stream's partition took one encoder to 0.18, and it agreed 15 rounds after the heal, of a bound of 58.
That is the original requirement, and narrower than the manual's was since the limit. Keeping the wider one means the stop above.

A survey can count holders several times: after that heal, one had 124,665 for a log with at most 6,343. A fleet of under 1,000 holders could thus stop waiting for a few entries. We have not seen that.
