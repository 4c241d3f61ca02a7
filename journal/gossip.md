# The gossip engine

## Problem

`encoder.sync=gossip` is the literature's design and the baseline for the log engine, so it has to be as good as gossip
can be made. PowerGossip assumes lockstep rounds, reliable links and neighbours that all hold the model. None holds here.

## Protocol

| question | options | choice |
| --- | --- | --- |
| Holders without a holder neighbour | direct links only; relayed links between adjacent hop-distance cells | Cells, found from each round's beacon. They connect the holders whenever the mesh is connected. A route of n hops takes about n rounds to appear. |
| The two ends must share a basis | send the basis (twice the bytes); acknowledge and retransmit until delivered; name the basis by a checksum | The checksum covers both ends' bytes. An end that lacks the peer's projection says so, and both keep the basis. A mismatch returns both to a random basis. No link state is stored. |
| Message size | one size for the fleet, which the busiest relay sets; a size per link | Per link: every node scales an allowance until it uses 72% of its budget, and fragments carry their path's minimum. Below rank 1, a link skips rounds. |
| Lost fragments | none resent; all resent | One request per round, and only if some fragment arrived. No fragment at all is usually an outage, and resending into it wastes the budget. |

Only the chosen options were built. On `district` (100 nodes, 0.1M parameters, simulated, seed 0, rounds 20 to 40, 4-bit
factors), 78% of exchanges were applied, 18% were lost and 4% met a different basis. Ranks ran from 1 to 32 with a median
of 8. Nodes sent 22 kB per round at the median and 27.5 kB at most, sheaf and hellos included.

## Tuning

All figures are fleet-mean scores on `district`, simulated, one seed each. Differences under 0.4 are noise. The trainer
changed twice meanwhile, so compare only within a table.

**First pass** (seed 0, a trainer with a quarter of today's delta; training alone scores 61.3). The untuned engine was
no better than training alone at round 60.

| settings | round 20 | round 50 or 60 |
| --- | --- | --- |
| Metropolis weights shifted by label count, learning rate 1, momentum 0.5 | 50.2 | 56.6 (60) |
| momentum 0.8 | 51.6 | 61.6 (60) |
| learning rate 3 | 56.3 | 63.6 (60) |
| bounded total weight, learning rate 6, momentum 0.5 | 58.6 | 66.5 (50) |
| and momentum 0.8 | 59.3 | 68.0 (50) |
| and a step proportional to the root of the label count | 59.8 | 70.0 (50) |

**Each change by itself**, at round 150, in two passes of the search in `benchmarks/rivals/tuning.py`.

| change | seed 0, from 79.0 | seed 1, from 80.7 | kept |
| --- | --- | --- | --- |
| momentum 0.5 / 0.8 / 0.9 / 0.95 | -1.5 / 0 / +0.1 / | / +0.2 / 0 / +0.3 | 0.9 |
| step exponent of the label count 0.25 / 0.5 / 0.75 / 1 | -1.0 / 0 / +0.9 / | / -0.4 / 0 / +0.5 | 0.75 |
| mixing exponent of the label count 0.5 / 1 / 2 | -0.5 / 0 / -2.6 | +0.8 / 0 / -2.3 | 0.5 |
| total mixing weight 0.6 / 0.9 / 1.2 / 1.6 | -0.8 / 0 / +0.6 / | / +0.4 / 0 / +0.4 | 0.9 |
| bits per value 2.5 / 3 / 4 / 5 | / +0.7 / 0 / -0.8 | 0 / 0 / -0.2 / | 3 |
| learning rate 1 / 2 / 4 | / 0 / -0.5 | +0.4 / 0 / -0.9 | 2 |
| weight decay 0 / 0.01 / 0.02 | 0 / +0.1 / | -0.3 / 0 / +0.1 | 0.01 |
| schedule exponent 0 / 0.7 / 1.4 | -0.3 / 0 / +0.7 | 0 / 0 / -0.1 | 0.7 |
| flattening the delta's spectrum, as the log engine does | -0.6 | | no |

Weighting by label count matters most: it lets the few data-rich nodes teach the rest, and keeps data-poor nodes from
memorising their rows into the shared weights.

## Failures and wrong guesses

- **Label-weighted Metropolis weights diverged.** A data-poor node between rich ones could have a total weight near 4.
  The guess that different links' bases are nearly orthogonal, so that large weights are safe, was wrong: power iteration
  finds the unstable direction on every link. Each holder now scales its weights to a fixed total.
- **A total of 1.2 scored 0.6 points more on seed 0, but diverges** on a bipartite mesh of like holders, which a test now
  covers. The engine uses 0.9. The rival on ideal links keeps 1.2.
- **More bits lose.** Each end quantises its own displacement rather than the difference, which suggested 6 bits. That
  cost 2.1 points against 4; rank is worth more than precision.
- **Weight decay shrank the encoder of a holder without samples.** It now applies only in rounds with a local update.
- **Long runs diverged**, which no 150-round run showed. With 1,500 parameters on four nodes the encoder's norm was 10,
  19, 70 and 1,230 at rounds 100, 200, 400 and 800. It stayed at 14 with 7-bit factors and at 4 without momentum, so the
  cause was quantisation noise, which is proportional to the weights, amplified by momentum, and no longer offset once
  the schedule has cut the weight decay. Fading momentum to 0.5 only slowed it (405 at round 2,400). Factors now widen
  from 3 to 7 bits between rounds 150 and 250; the norm is then 12 to 22 at round 2,400, at 1,500 and 15,000 parameters.

## Reconvergence

`sheafmesh simulate SCENARIO --set encoder.sync=gossip`, 0.1M parameters. The threshold is 0.05. The checker fails each
run that has a heal, as expected; every other violation count is 0.

| scenario | seeds | disagreement at the bound | at the last round |
| --- | --- | --- | --- |
| `heal-single-bridge`, 92 nodes | 101, 102, 103 | 1.36, 1.07, 1.15 | 1.13, 0.96, 1.01 |
| `heal-line`, 31 nodes | 101 | 2.98 | 2.65 |
| `district`, no partition | 101, 102, 103 | | 0.75, 0.61, 0.89 |
| `city-1000`, no partition | 101, 102, 103 | | 1.58, 1.24, 1.97 |

The miss is not specific to heals: local steps separate the copies as fast as mixing joins them. The constants were tuned
for score, not for agreement.

## Limits

- Copies never agree, so the engine does not keep the reconvergence promise.
- `is_in_sync` means only that an exchange was applied in the last `max_stale_rounds` rounds.
- Every commit stores the whole encoders: about 300 kB of disk writes per round at 0.1M parameters.
- A restart resumes from the served average with no momentum, which loses a few rounds of that node's progress.
- The step schedule follows the fleet's round, so a fleet that gets its first samples late trains at the floor of 10%.
