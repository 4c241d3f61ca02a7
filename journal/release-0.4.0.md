# The checks of release 0.4.0

They ran on one machine with 32 cores, at 5590ff7 or 17408cf. The second has the release's source. It differs from the first in two
small fixes: the probe for frozen parameters, and `StringDType` arrays. Every run is listed. **The release does not pass them all.**

## Audits

No run lost a sample, lowered a round or gave two answers under one version. The first runs shared the machine with all other checks.
Their nodes were late, so they were repeated with more cores on a half-idle machine, with the same seeds, rounds and limits.
The manual asks for 4 idle cores. No run on 4 cores passed, and none had the machine to itself.

| schedule, seed | cores | machine | failed checks | largest drop of a node |
| --- | --- | --- | --- | --- |
| `run`, 401 | 4 | busy | `progress`, `reconvergence`, `disagreement`, both regressions | 3.1 |
| `run`, 402 | 4 | busy | `availability`, `progress`, both regressions | 2.7 |
| `changes`, 401 | 4 | busy | `progress`, `reconvergence` | 1.5 |
| `changes`, 402 | 4 | busy | `progress`, both regressions | 4.6 |
| `changes`, 403 | 4 | busy | We stopped it early. | |
| `shard`, 401 | 6 | busy | `availability`, `progress` | 1.4 |
| `shard`, 402 | 6 | busy | none | 1.5 |
| `shard`, 403 | 6 | half idle | `node_regression`, in one round | 2.1 |
| `run`, 401 / 402 / 403 | 8 / 6 / 8 | half idle | none | at most 1.5 |
| `changes`, 401 | 7 | half idle | none | 0.9 |
| `changes`, 402 | 4 | half idle | `progress`, five times | 2.0 |
| `changes`, 403 | 7 | half idle | `availability`, for 1 of 37,865 requests | 1.2 |
| `changes`, 302 (K9) | 8 | half idle | `node_regression`, 16 times | 3.0 |

The shards were three processes on loopback, without a loss of power. The failures belong to two open bugs:
[slow jobs](bugs/jobs-outlast-short-rounds.md) and [falling scores](bugs/few-labels-fall-below-best.md). We traced the first in the
histories. We did not isolate the causes of the drops, or of the disagreement of 0.067.

## An independent record of requests

An independent model's fleet of five nodes ran for 420 s at 17408cf, with about 88,000 requests and 24 faults, among them full disks, failed syncs
and emulated power cuts. No sample was lost, and no deleted one returned. Four checks failed:

| promise | failures | likely cause |
| --- | --- | --- |
| P17 | 1 of 3,362 | [A lead](leads.md): a node refused for two rounds when its link returned. |
| P57 | 6 of 1,204 | Gaps of up to 4.9 rounds between commits, on three cores. |
| P145 | 3,314 of 6,655 | The checker's fault. It excuses a model that a deletion changed before its pin, but omitted the deletions of its concurrent writers. With them, none of 2,738 fails. |
| P147 | 24 of 683 | Models were not saved while the disk was full. |

Six such runs at about e8aefe6, with 265,599 requests and 194 faults, lost no sample either.

## Other checks

| check | result |
| --- | --- |
| The 171 outside reproductions | All pass at 5590ff7. The 74 of samples and user code pass at 17408cf too. The 19 of the mesh ran once, and not three times. |
| Their controls | All 169 pass; 99 of them ran shortly before 5590ff7. |
| The 44 reproductions of 0.2.0's faults | 43 pass. **`deletion_freezes_shared_encoder` fails** ([its bug](bugs/earlier-models-withhold-gain.md)). |
| Fault seeds from 90000 | **2 of 1,000 fail.** In 90482 a node loses 19.5 points; it passes under 0.3.0. In 90517 the copies [disagree by 0.075 at the bound](bugs/copies-disagree-at-bound.md); it fails under 0.3.0 too. Both are expected failures in the suite. An earlier search of 24 found [81018](bugs/blend-ends-on-worse-branch.md). |
| Fault-free fleets | Not repeated. Shortly before, [3 of 100 and 2 of 30 failed](bugs/few-labels-fall-below-best.md). |
| Running fleets of 0.1.0, 0.2.0 and 0.3.0, upgraded by the changelog | All keep their samples, deletions, pins and rounds. Accuracy may fall by 4 points briefly and 2 lastingly; one node of 0.1.0 briefly lost 3.7. Each node was restarted from another source tree, without `pip`. |
| `make demo` in a fresh clone, on 2 cores | Passes in 116 s. |
| `make test` in a fresh clone, on 2 cores | Passes in 69 minutes, at e8aefe6. |
| Installation from a git URL | It compiles the extension, and `init` runs. |

[The costs](fix-costs.md) are measured separately.
