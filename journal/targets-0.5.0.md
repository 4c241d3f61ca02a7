# Targets of release 0.5.0

Simulated unless stated, at various commits before the latest, and on a busy machine. [Those of 0.3.0](targets-0.3.0.md) have the earlier figures.
`central` is [stronger now](references.md#central-with-the-meshs-optimizer), which adds 3 to 5 rounds. Only the rows that say so distinguish the two.

| target | measured | verdict |
| --- | --- | --- |
| `label-stream` by round 20 | Over 40, over 40, 35; 35, 22, 17 to the AdamW target | Missed: privacy noise costs 2 points ([stream privacy](stream-privacy.md)), and [masked sums](masked-sums.md) do not qualify. |
| Five times the nodes by round 25 | 75% of the gap; one seed, before the release candidate | Missed: failing links and late sums cost 5 points ([rounds](rounds-to-target.md)). More punctual sums [did not raise the score](busy-relays.md). |
| A day at a tenth of the rates | 3 nodes: 60% after an hour, and over 100% from the second; before the release candidate | Missed. |
| Nightfall: 94; 75 | 95; 71, then 97; 88, then 97; 92 | Met on two of three seeds ([streams](streams.md)). |
| 8 of 64 beams within 3 points | 1.2 at most; the camera's top-1 is 5.0 lower | Met on the score ([radio loop](radio-loop.md)). |
| `beam_set` covers 93 to 97% | 13 of 15 cases; two camera cases cover 98 to 99%. With full sweeps in a tenth of the frames, 9% of the replays are below 93%, and 34% above 97% | Missed ([radio loop](radio-loop.md#sparse-feedback)). |
| Beam-only lidar nodes gain 10 | 12.7, in lockstep | Met in lockstep ([cross-sensor](cross-sensor.md)). |
| Real lidar by round 25 | At most 20 on two seeds, and 0.9 points short on the third; the seeds are not fresh | Missed ([rounds](rounds-to-target.md)). |
| `district` on real processes: 13, 11, 9 rounds | 11, 11, 13, where 0.4.0 takes 10, 10, 10; 12, 12, 14 to the new target | Missed; the cause is unknown ([rounds](rounds-to-target.md)). |
| No dataset scores less | Cameras and lidar are level. On two seeds each, the ray-traced tuning sites are 0.5 and 1.1 lower, and `district` 0.2 and 1.0 with an input noise that has since been removed | Missed: the blockage threshold of small nodes costs `district` 0.4 to 0.7 ([rounds](rounds-to-target.md)). |
| No privacy attack gains 0.1 | Means of at most 0.091, except 0.136 on a stream of noisy static scenes, and 0.108 on noisy static positions | Missed ([scene count](scene-count.md#few-frames)). |
| `drift-small` closes 90% | 83%; one seed | Missed: the privacy budgets of small nodes. |
| One node or 5% faulty costs under 1 point | 5%: at most 0.77, and 0.03 on real processes. A rooftop: 0.53, 0.31, and up to 1.26 earlier. Relays: at most 0.57. Sequencers: at most 0.75 | Met in the latest runs, on few seeds ([faulty nodes](faulty-nodes.md#faulty-sequencers-and-relays)). |
| 1,000 fault seeds | 7 of about 1,000 failed on several commits; the causes of five are fixed. Then 1 of 349 at 48ebe7ee and fa179fed | Missed ([the seeds](bugs/five-fault-seeds-fail.md)). |
| At most 1 of 200 fault-free fleets fails; none reverts | 3 of 183 fail, by 2.1 to 2.5 points; no revert or quarantine. At fa179fed, 1 of 120, by 2.8 points (seed 210114) | Missed ([mixture](mixture.md)). |
| On time at 1,000 nodes: 0.8; with 5M 0.45 | 0.84, 0.84, 0.82; 0.49, 0.55, 0.46; no restarts or training | Met in that model ([round](round.md)). |
| On time at 12,000: 0.5; with 5M 0.4 | 0.34, 0.44; 0.05. About 0.1 on real processes | Missed: holders are 43 to 52 hops deep. |
| Rounds to the target at 12,000: 14 with an archive; 30 with arriving labels | 16, 18; 75; real processes | Missed ([scale](scale-0.5.0.md)). |
| Rounds to the target at 1,000 with 5M: 30 | 22, 24, 25; real processes. The first seed led to a fix | Met. |
| A partition at 12,000 heals in 12; a 5M district in 45 | 12 on real processes, one seed; 34 at 1,000, with three of four snapshots | Met once each ([transfer](streaming-transfer.md)). |
| Promise 4 in `district` | At most 0.052 in rounds 15 to 24 on seed 701, from 0.104; seed 1 had 0.106 at round 24 before that change | Missed: one entry can exceed the threshold ([the bug](bugs/copies-disagree-at-bound.md)). |
| 503s after a blackout: 3 rounds | 2.0 on average and at most 3.7, at 249 nodes | Nearly met ([local faults](local-faults-and-starts.md)). |
| A manifest reaches 99% in 5 rounds, all in 15 | 1.3 to 2.6; 6.4 to 12.2 with the earlier transfer; no training traffic | Met in that model ([control plane](control-plane.md)). |
| The fleet's status is 10 rounds old, for 1% | 10 to 13 rounds, for 1.1%; 76 to 99% of the nodes | Missed ([summary](fleet-summary.md)). |
| 45 MB in 4 hours | 2.6 hours at 100 nodes; 3.0 by extrapolation at 1,000 | Not run at 12,000. |
| p99 of 2 ms at 1,000 requests/s | 1.1 to 1.9 ms; three seeds | Met ([serving](../docs/reference/serving.md#performance)). |
| 15,000 requests/s at a p99 of 5 ms, and twice Triton | That p99 holds at 5,000, and not at 10,000. The peak is 12,200 to 20,000, or 2.0 to 2.3 times Triton's | Missed: the server has one core ([throughput](serving-throughput.md)). Twice Triton's peak is met. |
| p99 of 6 ms for the camera CNN | 2.6 to 3.1 ms; three seeds | Met. |
| A gap of 0.5 s after a kill | At most 0.09 s over HTTP, and 0.11 s over gRPC; real processes | Met. |
| 0.5 GB a day when idle; 5 at 10 labels/s | 0.46, 0.63 on two seeds; 19 to 35 on three; real processes | Idle: met on one seed. The stream: missed; 0.4.0 writes 16 to 39 ([storage](storage.md)). |
| 0.09 CPU s a round; 0.04 when converged | 0.27 to 0.29 in a real `district` (0.4.0: 0.24 to 0.26); 0.05 to 0.08, simulated | Missed ([unchanged work](unchanged-work.md)). |
| 1 GiB with the 4.9M CNN | With a peer, by round 20: PSS 990 MiB, and RSS 1,208 in all; one run | Missed ([memory](memory.md)). |
| ResNet-18 on a GPU | Not run, for lack of one | Open ([devices](devices.md)). |
| At most 50,000 lines in `src`; five known issues | 66,400; 16 | Missed. |
| The audits pass on three fresh seeds | None passes | Missed ([release checks](release-0.5.0.md)). |

## Releases 0.5.0 and 0.4.0, side by side

[Performance](../docs/performance.md), [Storage](../docs/reference/storage.md) and [Serving](../docs/reference/serving.md#performance) have the commands. The *AdamW target* takes only AdamW for `central`, as release 0.4.0 did.
These simulations are of release 0.5.0, at fd7e9ea0, on seeds 601 to 603:

| scenario, rounds | mesh | local | central | rounds to target | to the AdamW target | harm |
| --- | --- | --- | --- | --- | --- | --- |
| Ten real cameras, 25 | 96.9, 97.3, 97.5 | 85.6, 85.3, 83.7 | 97.2, 96.2, 98.1 | 12, 5, 7 | 9, 5, 6 | 1.6, -1.3, 0.6 |
| Ray-traced holdout, 25 | 69.8, 68.6, 72.0 | 63.0, 59.7, 61.7 | 73.3, 71.3, 73.9 | -, -, - | -, 16, - | 6.3, -0.4, 0.8 |
| `district.toml`, 20 | 85.8, 86.1, 84.3 | 64.1, 64.4, 61.5 | 85.8, 86.6, 84.0 | 11, 11, 11 | 10, 10, 11 | -4.2, -5.8, -5.0 |

Release 0.4.0, on the same seeds:

| scenario, rounds | mesh | rounds to the AdamW target |
| --- | --- | --- |
| Ten real cameras, 25 | 97.2, 96.8, 97.1 | 8, 7, 6 |
| Ray-traced holdout, 25 | 69.9, 70.8, 73.0 | not measured |
| `district.toml`, 20 | 86.2, 86.6, 85.0 | 9, 9, 12 |

The eight Raymobtime lidars ran on seeds 201 to 203, of which 202 also tuned constants. Their references are the recorded ones of release 0.4.0: `local` has
27.8, 27.7 and 28.5, and AdamW's `central` 54.1, 54.6 and 56.7.

| release | mesh | rounds to the AdamW target |
| --- | --- | --- |
| 0.5.0, at fd7e9ea0; scored in rounds 20 and 25 only | 52.5, 53.1, 53.0 at round 25 | at most 20, at most 20, - |
| 0.4.0, at e8aefe6 | 52.7, 52.5, 52.5 at round 50 | 35, 35, - |

100 real processes of `district.toml`, with the releases in turn:

| release | rounds to target | to the AdamW target | points at round 20 | CPU seconds per node and round | kB written per node and round |
| --- | --- | --- | --- | --- | --- |
| 0.5.0, at fd7e9ea0 | 12, 12, 14 | 11, 11, 13 | 85.4, 85.9, 83.5 | 0.29, 0.27, 0.29 | 532, 525, 515 |
| 0.4.0 | | 10, 10, 10 | 86.4, 86.6, 84.8 | 0.25, 0.24, 0.26 | 926, 848, 890 |

One real node's writes:

| state | release | GB a day | CPU seconds a round | peak PSS, MiB |
| --- | --- | --- | --- | --- |
| No new labels, rounds 193 to 384 | 0.5.0 | 0.46, 0.63 | 0.09, 0.15 | 466, 473 |
| | 0.4.0 | 17, 29 | 0.47, 0.76 | 345, 362 |
| 100 labels a round in 10 requests, rounds 1 to 32 | 0.5.0 | 31 to 34 | 2.1 to 2.6 | 523 to 551 |
| | 0.4.0 | 40 to 45 | 1.6 to 1.7 | 404 to 426 |
| The same, rounds 33 to 64 | 0.5.0 | 19 to 35 | 2.1 to 2.5 | 599 to 742 |
| | 0.4.0 | 16 to 39 | 1.9 to 2.4 | 478 to 535 |

Its predictions:

| measurement | 0.5.0 | 0.4.0 | Triton |
| --- | --- | --- | --- |
| 80 labels, 1,000 requests/s: p99 in ms | 1.5, 1.9, 1.1 | 92, 68, 153 | |
| The built-in CNN on 45 x 80 images, 100/s | 3.1, 2.6, 2.9 | 8.0, 11, 15 | |
| 2,000 labels, 5,000/s | 1.9, 2.0, 0.9 | 23, 205, 251 | 51, 358, 11 |
| 2,000 labels, 10,000/s | 81, 7.0, 15 | 183, 4,003, 3,278 | 4,522, 8,022, 729 |
| 2,000 labels, 15,000/s | 3,906, 4,109, 200 | 731, 5,888, 7,020 | |
| Answers a second, of 20,000 (Triton: of 10,000) | 13,500, 12,200, 20,000 | 19,700, 10,000, 13,600 | 6,600, 5,300, 9,500 |
| The longest gap at 100/s with a kill of the server or the trainer, in s | 0.09, 0.06, 0.08 | 2.4, 2.9, 3.9 | |
| PSS with 80 labels, in MiB | 293, 292, 292 | 231, 235, 234 | |
