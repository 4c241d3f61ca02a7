# Targets of release 0.6.0

The state of each target. Figures are simulated unless stated, and from a busy machine. [Those of 0.5.0](targets-0.5.0.md) have the earlier figures.

## The main job

| target | measured | verdict |
| --- | --- | --- |
| 12,000 nodes, 5M, arriving labels: 90% of the gap at round 30, and 70% in every group, on real processes | 92.1% on seed 2801 and 88.8% on seed 2901, at 2078cd69; 78% in the worst group of both, and no violation. 139a2c3a closed about 25% ([full size](full-size.md#the-release)) | Met on one of two fresh seeds. The other reaches 90% in round 55. |
| The daily city of 2,000 nodes: 90% at round 30, and 70% in every group | 76%, and 68 to 85%; one seed, before the [near cohort](near-cohort.md) | Not repeated since. |
| 12,000 nodes, 0.1M, arriving labels: 90% at round 30 | 84%, and 68% in the worst group; real processes, seed 2802 ([full size](full-size.md#01m-parameters-again)) | Missed: the busiest relays' budgets limit the entries and the sums ([their bytes](trunk-budget.md)). |
| 12,000 nodes with an archive: 15 rounds | 16, with 89.0% at round 15; real processes, seed 2803 ([full size](full-size.md#with-an-archive)) | Missed by one round. |
| That without label-rich nodes, or with them in one area and with one task: 80% | 75%; 72% with blockage and 75% with beams. Lockstep, seed 3. Without the rule that positions need 64 readings, the first two close 79 and 77% ([other rows](learning-rows.md#the-rows)) | Missed, also after that rule's cost. Not run with a network. |
| `label-stream` by round 30 | Rounds 50, 26 and 26 on seeds 9711 to 9713, where 139a2c3a takes over 80, 80 and 45; 87, 95 and 100% at round 30 ([the comparison](release-0.6.0.md)) | Met on two of three seeds. |
| `district` and the real datasets no slower and no lower | Rounds against 139a2c3a: `district` 10, 15, 10 against 14, 13, 11; cameras 7, 8, 6 against 6, 6, 6. All four fleets end within 0.4 points of it in the mean. Both releases miss the lidars' target, and gain nothing on `deepsense-sites` ([the comparison](release-0.6.0.md)) | No lower. The cameras take one round more, and the lidars are 4 and 7 points lower in round 10 on two seeds. |
| At 12,000 nodes and 5M, about 20 steps by round 30 count most of their cohort | 21 or 22 steps, and 16 for position; 46 to 59% of the members count | Met for the steps. Missed for the share. |
| Any of these with jobs of 2 s: at most 4% less | 0.2 points less, which is under 1%, at 500 nodes with 0.1M; one seed | Met at that size. |
| No contribution counts twice | A model-based test of the real sender and receiver passes, and finds three planted bugs ([quorum](quorum-steps.md#evidence-that-no-contribution-counts-twice)) | Met. |
| One rule for every fleet size | The horizon, the rotation, `is_fleet_large` and the limit from 100 holders on are deleted ([entry size](entry-size.md)) | Met. |
| The testbed holds 100 nodes of 5M on 8 cores and 32 GiB | With 85 nodes, the median host was 28% busy, and the fullest reached 78% of its memory ([full size](full-size.md#how-to-run-it)) | Not run with 100. |
| The 5M references, once for each seed | `sheafmesh references`; 5.4 core-hours | Met. |
| A daily city in ten minutes on 32 cores | 235 core-minutes; 22 minutes beside other work | Not timed on idle cores. |

## Learning in each step

All are lockstep runs without a network. The shares use the 0.1M references, so those at 5M are about 2% too high. [Folding](folding.md) has the details.

| target | measured | verdict |
| --- | --- | --- |
| 12,000 nodes, 5M: 90% at round 30 | 88 and 93% with 20 steps of 2,450 bytes, seeds 2 and 3. Later changes add 5.5 points to position's encoder, and 0.7 to a quarter of the city | Not shown. The groups were not judged. |
| 12,000 nodes, 0.1M: 90% at round 30 | 93 and 87% with 21 steps and about 85 counted members; seeds 1 and 2 ([other rows](learning-rows.md)) | Met on the seed that tuned. |
| The city with and without the sheaf | 81.4 and 79.6 points; a quarter of the 5M city, seed 2 | Reported. Blockage gains nothing, and no further change to the heads paid. |
| The attacks on updates gain under 0.1 | 0.03 to 0.09 with folding and the cohort's steps, one seed for each of six cases | Met. The unusual situations were not rerun. |
| A restart costs a rare member no budget | It reserves a charge only in the three steps before a likely turn | Met, except in those steps. |

## The fourth promise and heals

| target | measured | verdict |
| --- | --- | --- |
| `label-stream` needs at most 1.15 times the rounds without a delay | 1.31: rounds 27, 80, 35, 21 and 26 against 27, 35, 35, 21 and 26, on seeds 8601 to 8605. Seed 8602 ran for 120 rounds and the others for 70. The delay costs 0.5 points ([its cost](delay-cost.md)) | Missed by one seed, which falls back to 88% in rounds 65 to 75. |
| `district` is no slower | 10, 15 and 10 rounds against 14, 13 and 11; on real processes 9, 18 and 11 against 14, 13 and 15 ([the comparison](release-0.6.0.md)) | Met in the mean; one seed is slower. |
| Both checkers pass on five seeds of `stream-partition` and `stream-valley`, and on real processes | Five fresh seeds of each pass with training at 2078cd69 ([the checks](catch-up-order.md#the-checks-of-the-release)). `stream-valley` passed on real processes at an earlier commit | Met. |
| The same on `valley` and `city-1000-partition` | `valley` with training at 2078cd69: all five fresh seeds pass `reconvergence`, and three fail `agreement`, only before round 30. One seed of the city passes both, without training, at bfc9cc1b ([the checks](catch-up-order.md#the-checks-of-the-release)) | Missed for `valley`; not run in full for the city. |
| The fault search passes 1,000 seeds | With training, 2 of 325 fresh seeds fail at 2078cd69, and 3 of 410 at two commits before it. With random updates, none of 390 fails there ([the seeds](bugs/fault-seeds-without-training.md#what-remains)) | Missed, and not run in full. |
| A holder agrees 4 rounds after its path returns | After an outage of 8 rounds, 24 of 24 fresh seeds never disagree. After 14 rounds it takes 6.3 in the mean, from 9.8, and at most 4 on 3 of 12. No training ([the catch-up](catch-up-order.md)) | Met within the delay; missed beyond it. |
| Nightfall is followed as in 0.5.0, plus the delay | At most 10 rounds later; seed 601, repeated with the present catch-up | Met. |
| At 12,000 nodes, the majority keeps 90% of its steps and entry bytes through a partition | With 0.1M, all logs keep 100% of their steps during it and 98% after it, and their factors' size. The worst log keeps 88% and 77%, of five steps. No training, seed 9401 ([the catch-up](catch-up-order.md#a-district)) | Met in total, and missed for single logs. The engine did not run with 5M. |
| The same on real processes, with 5M | 93% of the steps on seed 2801. On seed 2901, 84%: one sequencer was cut off, and its log took 5 steps after 10. The last cut-off node had the majority's heads after 2.8 and 4.5 rounds ([full size](full-size.md#the-release)) | Met in total on one seed of two, and missed for one log of four on both. |
| 99% of the district agree within 12 rounds; 45 with 5M | In that run, at once; all had caught up after 4. A district of 1,500 without buses, behind a step in every round, has 55% after 12 | Met in the scenario; missed in the harder case. |
| No regression behind failing links | Without training, `valley` agrees 19 to 38 rounds after its heal on three seeds, of which two did not within 64 before ([entry size](entry-size.md#failing-links)) | Met there. |
| The release checks pass on protocol 6 | One of 491 cases fails: fault seed 700534, by a loss of 6.7 points ([the checks](release-0.6.0.md#the-release-checks)) | Missed by that case. |
| Heals meet their bound across failing links in series | 11 of 180 are late at 476e3046, without training; more hellos left 8 ([the bug](bugs/heal-across-failing-links.md#attempts-that-failed)) | Missed. |
| Saturated machines cost only time | 16 elections in place of 160, on 200 simulated nodes ([slow meshes](slow-meshes.md)) | Mostly met; not repeated on real machines. |

## Right answers, leaks and CI

| target | measured | verdict |
| --- | --- | --- |
| CI passes on any CPU, in 10 minutes | 7 to 8 minutes on 32 idle cores ([duration](test-duration.md)). The whole suite passes without AVX-512, and with ATen's default kernels ([the runs](test-kernels.md#the-releases-suite)) | Met. One test has an expected failure that shows only without AVX-512. |
| A late or incomplete job never replaces a better model | A fall of at most 1 point after the slowdown in 24 runs of a real node, from 56; under 2 in the tests ([late jobs](late-jobs.md)) | Met. That node [can fall without a late job](bugs/few-labels-fall-below-best.md#a-lone-node-with-an-lstm). |
| State that training changes is handled or refused | 98 points at entry 25 on a real node, from 47 ([module state](module-state.md)) | Met, but a shared mean that is tens of deviations from 0 never arrives. |
| Single values may be missing | 93.8 without the weakest beam on a real node, from 11; 96.3 with it ([missing values](missing-values.md)) | Met. |
| What `enroll` accepts trains, serves and exports | 17 of 17 in the table test; 38 of 40 others at first, and packed sequences since ([architectures](architectures.md)) | Met, except for what an exported file cannot hold, such as a call of NumPy. |
| Healthy nodes report no faulty hardware | No quarantine in 70 rounds on a real node ([the bug](bugs/healthy-node-quarantines-itself.md)) | Met. |
| Static positions send no update | None in 459 sets of 2 to 40 positions; 50 to 70 positions gain at most 0.053 ([the rule](bugs/noisy-positions-count-as-distinct.md#the-rule-that-replaced-the-exemptions)) | Met, except in very mixed units. [A single scene with varying gain](bugs/lone-scene-counts-as-distinct.md) still counts as distinct. |
| All outside reproductions pass | 332 of 343 at 2078cd69. Nine more pass with one change each ([every run](reproductions-0.6.0.md)) | Missed: blockage gains nothing, three need a declared antenna, and one has no verdict. |
| No attack gains over 0.1 in the mean | At most 0.080, and 0.084 on the worst seed, in all 28 cases of `benchmarks.reading_privacy` (seeds 101 to 103, [table](reproductions-0.6.0.md#privacy)) | Met. The unusual situations of `review` were not repeated. |
| Only the node's user and root reach its samples; process 1; threads by the quota | Tests in real user and PID namespaces. The quota is tested without a real cgroup ([hosts](ordinary-hosts.md#process-1)) | Met. |

## A node's limits

| target | measured | verdict |
| --- | --- | --- |
| Fine-tuning ResNet-18 within 1 GiB | 850 to 878 MiB that the kernel cannot reclaim, from 1,445 to 1,918, and 130 of libraries; 8 rounds, seeds 61 to 63 ([node limits](node-limits.md#the-release-candidate)). An earlier run of 62 rounds had 984. In a reload 892, from 1,260; one run ([memory](memory.md#a-reload)) | Met, with a buffer of 253 frames. |
| Its p50 for one frame is 1.2 plain passes | 1.21 to 1.26, against 1.10 to 1.14 at 139a2c3a; 93 to 106 ms | Missed. The rise was not traced. |
| Its longest time without a commit is 1 round | Commits are at most 1.1 to 1.2 rounds apart, from 1.7 to 2.9. With 800 frames on one core, 1.6. A frozen model ran only in tests ([late jobs](late-jobs.md#the-other-models)) | Met in round numbers, except after a start or a reload. |
| A reload after a deletion refits within one round | 1.8 rounds with ResNet-18, and no request failed; one run | Missed. |
| 1,000 labels of feedback a second, with no late round | 999 to 1,000 on 32 connections with no late round of 12, from 84 to 88; seeds 61 to 63 ([node limits](node-limits.md#the-release-candidate)) | Met, after a new fleet's first three rounds. |
| A round's job does not grow with the label rate | 3.4 to 3.7 s of CPU at 1,000 a second, and 2.1 to 3.1 at 10; 139a2c3a takes 11 at 85 a second | Missed. Each round selects among all new rows, and repeats both searches for scenes. |
| 5,000 `advise_beams` a second at a p99 of 5 ms | 5,000 at a p99 of 4.1 to 4.6 ms on idle cores, from 1,270 to 1,420; seeds 61 to 63 | Met. Busy hosts had 4.3 to 12.4 ms. |
| 8 GB a day at 10 labels a second | 9.05 in one run that served the shared encoders (seed 44), from 63 to 68. Earlier runs that served `local` half of the time had 12.2 to 13.8 ([writes](node-writes.md#a-real-node)) | Missed. Samples and linear heads alone take 7.6. |
| An hour of the radio's loop under 1 GiB, with level memory and no lost label | The candidate's first 38 minutes: none of 216,645 lost in 20 faults, at a peak of 813 MiB. The peak was level in the last 13 minutes, and the median, after two steps of 50 MiB, in the last 10. An earlier commit lost none in an hour. A monitor enforced the limit, not a cgroup ([soak](node-limits.md#the-candidates-soak)) | No loss: met. A whole level hour on the candidate: not recorded. |
| 1 GiB at 10 and 100 frames a second | 642 to 654 and 923 to 974 MiB under that limit, with the libraries; 64 to 77 of the 100 frames are stored, against 68 to 76 at 139a2c3a; seeds 61 to 63 | The memory is met, and the rate is missed. |
| The memory limit sizes the heads | 862 MiB under 1 GiB with 4,096 outputs, on 595 of 4,000 samples, from 1.7 GiB; one run ([memory](memory.md#heads)) | Met. |
| A wiped node with ResNet-18 answers within 20 rounds | 12 to 16 in four runs, from over 41; 33 in a fifth at idle priority on busy cores ([factored replicas](factored-replicas.md)) | Met for new logs. |
| A node's round in the large city takes 0.3 CPU seconds | 0.37, from 0.69; 54 real processes, 80 rounds, seed 5 ([CPU time](node-cpu.md)) | Missed. |
| Answers 2 s after a kill of the supervisor | 1.0 to 1.2 s, from 8.4 to 11.3; seeds 61 to 63. 8.4 s with ResNet-18, which has no program ([serving process](serving-process.md#a-kill-of-the-supervisor)) | Met, except for models that need PyTorch. |

## Declarations

| target | measured | verdict |
| --- | --- | --- |
| A declared rotation recovers in 6 labels | 4 in the median run; 76.5 of 79.7 points at 6. Two real sites that were not tuned on, three seeds each, labels in random order ([site changes](site-changes.md)) | Met. |
| An undeclared rotation recovers in 64 | 73.0 of 80.3 at 32, and 77.2 of 80.4 at 64, from 24.2 and 71.7 | Met on average. At least half of the runs stay over 5 points short until it is declared. |
| An obstacle recovers in 64 | 77.8 of 80.4 on average, and 64 in the median run | Met. A node still [forgets it](bugs/history-drops-obstacle.md) after thousands of labels from elsewhere. |
| A new lane or road costs at most 3 more than no correction | 0.1 and 0.8 on average; 3 and 35 at worst | Met. |
| An unchanged site loses under 0.5 | 0.0 on the real sites. Stationary sites of the audits lost 4 points to false experts, from two causes. Since both fixes, 1 of 3,000 offline estimates is false ([site changes](site-changes.md#one-switch-for-the-whole-site)) | Met on the real sites. |
| `drift.toml` both ways | At round 200, seed 0: 74.9 points declared, 42.8 undeclared, and 65.9 with 0.5.1 | Run. Declared, it closes 99% of the gap. Undeclared, with 5 labels a node, it loses 23 points against 0.5.1 and misses its expectation. |
| Labels are stored by class id, and no change of configuration rewrites one | 42 cases of earlier bugs and random steps agree with a model; the five known issues are gone. On 300 random histories of 0.5.1 that were not tuned on, every store trains the same classes ([class ids](class-ids.md)) | Met. It saved about 220 lines, not 600. |
| No code only for old programs and mixed fleets; old nodes misread no manifest | Four real nodes of 0.5.1 upgraded in two areas without a loss, and refused the new manifest | Met, except for three small parts that are [not safe to delete](known-issues-of-0.5.1.md#mixed-fleets). |
| Sample keys without content | A model agrees on 110 seeds, and the stores of all six releases take their grown files. `ingest` is 3 to 5 times as fast for small rows ([sample keys](sample-keys.md)) | Met, except for unnamed arrays, an overwritten path, a backup under other keys and the samples from before 0.5.0. The two reproductions that lost rows are now refused with their remedies. |
| The known issues of these mechanisms are gone or refused | Of 22, 17 are gone, 1 is refused in part, and 4 remain ([the table](known-issues-of-0.5.1.md)) | Missed. |
| The stores of all six released commits open with the same samples, labels and deletions | All six, after a kill of the earlier node; two seeds each, one at 2078cd69 ([the check](known-issues-of-0.5.1.md#the-stores-of-the-six-releases)) | Met. |

## The planner and ONNX

| target | measured | verdict |
| --- | --- | --- |
| `plan` takes under a minute for 12,000 sites | 14 to 21 s on one core, for three synthetic cities ([the planner](planner.md)) | Met. |
| Its links keep the mesh shallow | 11.6 mean hops at 3,000 sites, against 26.2 for the nearest sites and 10.3 for all links in range | Met. |
| Its predictions agree with simulation | On twelve new cities of at most 2,000 sites, times are 16% short to 6% long at 5M. At 0.1M they are 6% short on average, from 21%, and 43% at worst ([second fit](planner.md#the-second-fit)) | Met without outages. For the 12,000 real nodes, which have outages, an entry's time is half of the measured one. |
| `export` to ONNX gives the same answers | The default models and all 17 architectures, within 1e-5, or 0.005 in half precision ([ONNX](onnx-export.md)) | Met. |
| `beam` with horizons and powers in dB | From 8 of 64 beams, 79.5 points at 0.5 s on real drives, against 18.6 for the last full sweep; powers within 0.85 dB, against 1.82 for their means. Seeds 101 to 103, one node ([forecasts](beam-forecasts.md)) | Met. |
| `shared_antenna_peer_ids` brings blockage within 4 points of a central MLP | 72.5 with it and 73.0 without, against 82.1; seeds 101 to 103 ([blockage](blockage-in-a-mesh.md)) | Missed: it needs other nodes' heads. |

## The operator's features and the release

| target | measured | verdict |
| --- | --- | --- |
| Results in dB, beams and coverage, by group and area, with causes | On real processes; an independent check matched the radios' own records ([results](operator-results.md)) | Met. |
| The reported gain agrees with an unlinked fleet within its margin | In 11 of 11 simulated runs, seeds 2 to 6, and 2.4 points too high on average. The earlier misses were [an error of the benchmark](operator-results.md#the-comparison-on-equal-rows). A backbone was checked only on a lone node. | Met. |
| A large fleet reports a gain | From round 67, and 10 of 30 nodes in round 92; real processes with a cohort of 8, seed 8101 | Met there; not run at 12,000. |
| The summary takes 1% of the budget at 12,000 nodes | 0.94 to 0.95% on average, and up to 17% on one node; the control plane alone, simulated, seeds 23 to 25 | Met on average. Its age rose from 13 to 15 rounds. |
| Any node's history through any other | 20 of 20 requests at 12,000 simulated nodes, in a median of 1.2 rounds ([history](history.md)) | Met. |
| A live page at 12,000 nodes and on a phone | In Chromium, with a synthetic summary of 12,000, and against six running nodes | Met. The first survey of a city takes 80 s. |
| The four audits pass on three fresh seeds each | 3 of 12 at 2078cd69, seeds 10201 to 10203. Six have late jobs, and three a camera that loses up to 3.5 points; none lost data ([audits](release-0.6.0-audits.md)) | Missed. |
| A record of clients' requests under faults keeps each promise | No loss and no wrong answer, seeds 10211 and 10212. Two nodes answered 503 for 1.7 and 4 rounds, and one stalled for 40 s ([the recorded load](release-0.6.0-audits.md#the-recorded-load)) | Met for data and answers; missed for availability and progress. |
