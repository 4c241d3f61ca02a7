# Targets of release 0.5.0

Simulated unless stated, at various commits before the latest. [Those of 0.3.0](targets-0.3.0.md) have the earlier figures.

| target | measured | verdict |
| --- | --- | --- |
| `label-stream` by round 20 | 12, 17, 19, with two changes that are since undone | Open: unmeasured without them ([stream privacy](stream-privacy.md)). |
| Five times the nodes by round 25 | 87% of the gap at round 30; one seed | Missed ([streams](streams.md)). |
| Nightfall: 94; 75 | 96 to 98; 86 to 91, in lockstep | Met in lockstep. |
| 8 of 64 beams within 3 points | 1.2 at most; the camera's top-1 is 5.0 lower | Met on the score ([radio loop](radio-loop.md)). |
| `beam_set` covers 93 to 97% | 13 of 15 cases; two cover 98 to 99% | Nearly met. |
| No privacy attack gains 0.1 | Up to 0.16 near 50 samples; 0.14 in 0.4.0 | Missed. |
| `drift-small` closes 90% | 87% | Missed. |
| `district` takes no more rounds | 13, 12, 12 against 12, 11, 11 | Missed; the cause is not found. |
| No real dataset scores less | Lidar: 3 to 4 points lower on two of six seeds; cameras: 0.9 on one of three | Missed. |
| One node or 5% faulty costs under 1 point | 0.16 to 0.86; 0.56 on real processes; one seed each | Met on one seed ([faulty nodes](faulty-nodes.md)). |
| 120 fault-free fleets without a revert | One false revert; the threshold was raised, and only that fleet rerun | Open. |
| 1,000 fault seeds; 200 fault-free fleets | 2 of 123 and 3 of 100 failed; 0 of 34 | Open ([mixture](mixture.md)). |
| Promise 4 in `district` | Disagreement of 0.17 at round 24; 0.30 in a stream of 100 nodes | Missed. |
| 503s after a blackout: 3 rounds | 99% after 3, all after 4, at 250 nodes | Nearly met ([local faults](local-faults-and-starts.md)). |
| A manifest reaches 99% in 5 rounds, all in 15 | 0.9 to 2.7; 6.4 to 12.2, without training traffic | Met in that model ([control plane](control-plane.md)). |
| The fleet's status is 10 rounds old, for 1% | 10 to 13 rounds, for 1.1%; 76 to 99% of the nodes | Missed ([summary](fleet-summary.md)). |
| 45 MB in 4 hours | Not run; 4.6 hours by extrapolation from 1,000 nodes | Open. |
| The round's redesign at 12,000 nodes; transfer between sensors; all cost targets | Not started | Open. |
| At most 50,000 lines in `src` | About 60,000 | Open. |
