# Scheduled activation in place of the movement limit

## The problem

One entry can move an encoder's outputs by several times the disagreement threshold of 0.05, so a holder that misses it breaks the fourth promise.
Release 0.5.1 [limited that movement](bugs/copies-disagree-at-bound.md) until the holders had confirmed it. A stream of 20 nodes then needed 55 to 80 rounds to its target, against 23 to 40 without the limit,
and [a city nearly stopped learning](bugs/city-stops-learning.md). The limit made the whole fleet wait for its slowest holder.

Now the holders serve late, and learn at full speed. [The protocol](../docs/design/protocol.md#scheduled-activation) has the rules.

## What the prototype found

It ran in the simulator at 139a2c3a, on seeds 201 to 203. `label-stream` has 20 nodes with arriving labels. `stream-partition` cuts 8 of them off in rounds 6 to 13.
`stream-valley` has 12 such nodes behind two failing links in series, and a power cut in those rounds.

| variant | `label-stream`, rounds to the target | `stream-valley`, rounds above the threshold |
| --- | --- | --- |
| The limit | 75, 80, 80 | 0 of 79 |
| Neither a limit nor a delay | 32, 26, 40 | 27 of 79 |
| A delay of 2, 4, 8, 12 rounds | 25, 26, 30, 32 on seed 202 | 14, 8, 4, 0 of 114, from replayed deliveries |
| 1.5 times the holders' peak lag | 26 on seed 202 | 5 of 48 |
| None for 16 entries, then half a round more for each, up to 12 | 45, 24, 40 | 0 of 114 |

Outages cause the lag, so faster delivery does not allow a shorter delay: with instant delivery, a delay of 4 still failed in 7 rounds.

## What was added, and each part's own effect

The rows without points are from three holders with random updates (`tests/sync/log/test_activation.py`), with one part disabled at a time.

| problem | rule | without it | with it |
| --- | --- | --- | --- |
| Jobs of three rounds | Activations fall on every third round, and a slow holder fits the next one in advance | A disagreement of 0.43, in the prototype | Equal at the end of every round, with jobs of 0.95 to 3 rounds |
| A first job that crosses into an activation round | It is repeated before its commit | Unequal for a round | Equal |
| An outage of 9 rounds across a periodic snapshot | A holder within the delay replays entries, and keeps those before a snapshot until that is served | Unequal for 5 rounds if it drops them; the test also fails if it takes the snapshot | Equal |
| A wiped holder requests a snapshot | That entry's delay is 4 to 6 | Unequal for 8 to 10 rounds | For 6 to 8 |
| It takes a periodic snapshot that is not active | The survey says so, and the next entry's delay is 4 to 6 | For 10 to 12 | For 7 to 9 |
| Eight nodes with most labels join four at round 60; points at round 70, seed 201 | 10 steps without a delay, then the full one at once | 71.2 in the prototype, and 74.7 under the limit | 73.9. The heal takes 7 rounds, as under the limit, against the prototype's 15 |

- **Why a period.** A holder cannot change its encoder between jobs, since its heads are fitted to it. So it can match only weights that stay for as long as its job takes.
  A period of 4 would leave 4 rounds between a slow holder's commits, which the `availability` checker counts as a stall.
- **The switch within a round.** The holders hold that commit until three quarters of the round. The prototype, without such a wait, was above the threshold for 23% of the time, and with it for under 0.4%.
- **Memory.** At 5M parameters the second replay takes 60 MB, and 0.08 CPU seconds a round on a busy core. Keeping the weights of each pending activation would take 80 to 100 MB. A log without pending steps has one replica.
- **Storage.** The disk holds one chain and the served entry's index. The prototype had a second chain for the entries before a pending snapshot.

### The delay's growth

The first version had 20 undelayed steps, and then half a round more for each. It took 40 and 35 rounds on seeds 7201 and 7202, against 35 and 27 without a delay.
At round 30 a delay of under 3 rounds cost seed 7202 0.9 points, or 6% of the gap. The guess that a short delay is nearly free was wrong: the score still rises fast there, and hardly at round 50.

So 26 steps have no delay, and each later one adds a round. Nothing is delayed at round 30, where the main job is scored, and the delay is as long as before from round 40 on.
The cost is that a log's first 30 rounds have only the promise of a heal.

Counting steps was wrong for a deep mesh. On a line of 16 real nodes whose steps took 2.2 rounds, the delay was still under 4 at round 70, and `reconvergence` failed with 0.056 at round 65.
A step now counts for the rounds that it took, up to 3. On a simulated line of 16 nodes with slow steps, the last round above the threshold moved from 35 to 24, for at most 0.3 points. The results below precede that change, and their steps took about one round. The growth was not measured on a city.

## Results

Simulated unless stated, at d3304c76, and from seed 7303 on at ee0faace. Runs were shortened to fit the machine, and probed in every round.

`label-stream` ran for 45 rounds, and for 60 on seed 7203 with the delay. The references are from bab44e84, at rounds 20, 30, 45 and for three seeds 70, without the plain trainers. Scores after round 30 are five rounds apart.

| seed | 7201 | 7202 | 7203 | 7204 | 7205 | mean |
| --- | --- | --- | --- | --- | --- | --- |
| Rounds to the target | 35 | 35 | 55 | 24 | 22 | 34.2 |
| The same code without a delay | 35 | 35 | 45 | 24 | 22 | 32.2 |
| Points at round 45, with the delay less without | -0.9 | 0.0 | -1.2 | -0.2 | -0.4 | -0.5 |

The ratio is 1.06, against a target of 1.15; [with later learning](delay-cost.md) it is 1.31. Seeds 7201 and 7202 chose the growth; the other three give 1.11. Without a delay, 9 of the 25 rounds from 41 to 45 were above the threshold, and with it none.

| scenario | seeds | `reconvergence` | `agreement` |
| --- | --- | --- | --- |
| `stream-partition`, 48 to 50 rounds | 7301 to 7305 | Passed | Passed |
| `stream-valley`, 62 to 64 rounds | 7301 to 7305 | Four passed. **Seed 7305 failed**, with 0.093 at the bound | Passed |
| `stream-valley` on real processes, 90 rounds at speed 1.5 | 7311 | Passed | Passed |
| `valley`, 43 nodes | 7321, and 7322 at 81101627 | **Seed 7321 failed**, with 0.86 at the bound. The other healed in 59 of its 68 rounds | Passed; a holder in a heal is exempt |
| The fault search | 91 from 73000 | Passed | Passed |
| The same with `--early-delay` | 37 from 72000, of which the first 8 had shaped the checker | Passed | Passed |

Only the second search has its faults among delayed entries. In the runs of 48 to 64 rounds, the delay is full only from about round 52 on.

On seed 7305 of `stream-valley`, failing links brought two holders no entry of the winning branch in rounds 39 to 50, which outlasts the delay, and the bound fell in round 49. It fails at 01c087d9 too.
We first took that for a cost of the design. But the link toward them had worked from round 44 on. They had subscribed to only one entry, and the other direction failed before the next one came.
A node now subscribes to 8 as soon as an entry is late, and that seed passes.

On seed 7321 of `valley`, the far side still lacked its camera snapshot 74 rounds after the heal. Those holders wait for the transfer, not for an activation. The engine of f16f7483, without training, does not heal that seed by
round 130 either. But its factors had 375 to 460 bytes there, and now have 900 to 1,270, since lag no longer shrinks them.

Nightfall on six real cameras, seed 601, has the mean of the five nodes with new labels, and the sixth without any. The figures of 0.5.0 and of the limit are [earlier runs](bugs/limit-delays-label-streams.md).

| rounds after nightfall | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- |
| Release 0.5.0 | 35, 10 | 82, 32 | 94, 80 | |
| The limit | 34, 11 | 62, 10 | 83, 31 | |
| Activation | 37, 29 | 69, 28 | 93, 54 | 97, 94 |

Ten rounds later, each figure is at least that of 0.5.0.

Not run: `district`, whose target falls within the undelayed steps; `city-1000-partition`, at about 150 core-minutes a seed; and the rest of 1,000 fault seeds, at 35 core-seconds each.

## Four rounds after a path returns

The aim was that a holder which is cut off for longer than the delay agrees 4 rounds after its path returns, unless it needs a snapshot. The budget does not allow that.
These runs cut the 8 nodes of `stream-partition` off from a mature log, with random updates. A cell has the rounds after the heal until all serve one entry for good.

| rounds of the partition | 5 | 8 | 10 | 14 | 20 |
| --- | --- | --- | --- | --- | --- |
| Seed 7201, at 94bf90e5 | 0 | 0 | 4 | 7 | 10 |
| Seed 7303, at 81101627 | 11 | 10 | | | |

So the promise gives such a holder the bound. Seed 7303 showed [a bug](bugs/busy-relay-misses-activations.md): its backlog was slower than the delay even after a short outage. [The catch-up](catch-up-order.md) has the later figures and checks.

## The checker

`agreement` uses the link model, the probes and the hashes in the statuses, and not the entries' own delays. [Reports](../docs/testing/reports.md#agreement) has its rules.
From round 50 on it judges all copies of `label-stream` and `stream-partition`, and 48 to 66% of those of `stream-valley`. Two first versions blamed correct holders:

- The most common copy can be the stale one, as in a pair, or if the majority loses a fork. Now both sides must have had time to fetch the other's entry.
- Holders outside the majority were compared among themselves. During a catch-up each is at another entry, so that is gone, and a minority's own agreement is not checked.

**Is it too lenient?** In [one real run](check-of-0.6.0-first.md), it exempted holders that were 0.07 to 0.14 from the others in ten rounds.

- In rounds 58, 61, 64, 91 and 97, each of those holders had a late job, which the promise exempts.
- In rounds 82 to 86, after a partition of 12 rounds, two holders that had never been cut off followed the cut-off end's fork, which then lost. They were exempt since the majority was within that heal's bound.

So it follows the promise that the guarantees state. That is weaker than 4 rounds after a path returns, in two ways. An outage beyond the delay exempts a holder for the whole bound, even after it has caught up. And it exempts the majority too, against that holder's branch.
The checker is unchanged, since [the system does not meet](bugs/busy-relay-misses-activations.md#open) the stricter promise.

## Next steps

1. End a holder's exemption once it has trained from the majority's newest entry.
2. Run `city-1000-partition`, `district`, five seeds of `valley` and the remaining fault seeds, half of them with `--early-delay`.
3. In a large city some holder may always need a snapshot, which would keep the delay short. Count the entries with a delay of 4 to 6 there.
