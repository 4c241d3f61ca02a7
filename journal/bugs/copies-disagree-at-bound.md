# Copies can disagree at the bound behind failing links, or while an entry is in flight

- State: fixed by [scheduled activation](../scheduled-activation.md), which has replaced the limit described below; open for the entries without a delay
- Rank: 2
- Promises: P18, P59
- Scripts: none
- Found by: the journal
- Tests: `tests/sync/log/test_activation.py`, `tests/sync/log/test_agreement_under_loss.py`
- Expected to fail: `tests/sync/log/test_agreement_under_loss.py::test_copies_that_have_agreed_stay_within_the_threshold_if_a_holder_misses_undelayed_entries`

## How it showed

Long seed 154 is at 0.068 at its bound of 15 rounds (K10). Its copies agree 4 rounds after the join, and are equal at two probes
of three from then on.

`valley` with seed 8809 agrees after 24 rounds, and was at 0.046 and 0.051 at its bound of 67 in two runs.
Seed 203 agrees after 54 rounds and meets its bound of 70, but not the scenario's 40.

## Cause

A holder serves an entry as soon as it has committed it. After a join has restarted the rate schedule, one entry moves a small
fleet's outputs by up to 0.18. In seed 154, mesh time has gained on the testbed's clock over 2,037 rounds, so some probes fall
between two holders' commits of one entry. The test shows that mechanism with a delayed entry, not the threshold.

In `valley`, the disagreement rose from 0.004 within three rounds, probably by a snapshot's rounding while the far side was cut off.

## Fix

No protocol lets two nodes switch at the same moment over a link that can lose the last message, so only small steps can keep the promise at every moment.
The sequencer now lowers an entry's averaging rate until the movement that holders have not confirmed is within 0.8 x the threshold.
In the first test, the disagreement reached 0.18 after one delayed entry and 0.87 in a fork of 20 rounds without the limit.

- **Dead holders.** A sequencer cannot tell one from a holder behind a failing link. It tracks a sample of 32, so the chance that it waits does not grow with the fleet. The budget applies to the root mean square
  of the slowest eighth, so one missing holder of 32 only slows the average, for 12 entries. Below 32 holders, all are tracked, and one stops it for 24. [Later entries make up for that](dead-holder-costs-accuracy.md).
- **The event loop.** Holders measure the gap in their jobs, with two forward passes. The sequencer only multiplies and adds.
- **Privacy.** One of 41 levels leaves a node, a ratio of two means over at least 16 readings. It has no noise, like the votes, which are finer. No attack was run on it.
- **Release 0.5.0** knows the `AveragingRule` that carries the rate. It replayed a chain with 21 limited entries to the same bytes. It cannot compute a fine snapshot, so there is none for 20 entries after a survey
  with such a holder. Its sequencers do not limit, and its holders are not waited for.

These runs were simulated unless stated, and probed in every round. *Over* counts the rounds from the bound on. `stream-valley` has 12 nodes with arriving labels, two failing links in series and a power cut.
`stream-partition` has 20 such nodes and a partition.
`district` has no heal, and counts from round 30; its new seeds ran for 60 rounds, and were last over the threshold in rounds 14 to 17. The *first* version lacked the fine snapshots and the 8 entries after a restart.
The seeds from 201 on are fresh. Most ran before the last change, which lets a congested relay have its snapshot at once.

| scenario | version, seeds | over 0.05 | worst | points at round 30 | 50 | 70 | 90 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stream-valley` | before, 1 and 2 | 23 of 65 | 0.364 | 74.5 | 79.8 | 81.4 | 82.9 |
| | first, 1 and 2 | 0 of 65 | 0.035 | 74.8 | 78.2 | 80.3 | 81.3 |
| | after, 201 to 205 | 0 of 195 | 0.027 | 77.0 | 81.1 | 83.2 | 84.7 |
| on real processes | after, 102 | 0 of 41 | 0.045 | 77.9 | 81.3 | 82.8 | 83.5 |
| `stream-partition` | before, 1 | 0 of 32 | 0.019 | 75.9 | 82.3 | 84.3 | |
| | first, 1 | 0 of 32 | 0.000 | 74.6 | 79.3 | 82.3 | |
| | after, 201 to 205 | 0 of 145 | 0.026 | 74.7 | 78.7 | 81.4 | |
| `district` | before, 1 | 1 of 121 | 0.061 | 83.4 | 84.5 | 84.8 | 84.9 |
| | first, 1 | 0 of 121 | 0.046 | 82.4 | 83.7 | 84.2 | 84.3 |
| | after, 201 to 205 | 0 of 155 | 0.038 | 84.9 | 85.6 | | |
| `valley` | before, 1 | 1 of 61 | 0.050 | 81.7 | 82.3 | 83.4 | 84.3 |
| | first, 1 | 0 of 61 | 0.047 | 83.6 | 83.2 | 83.5 | 84.0 |
| | after, 201 to 205 | **3 of 213**, all in [one late heal](heal-across-failing-links.md) | 0.594 | 82.2 | 82.9 | 83.4 | 84.0 |
| `district` with churn | before, 1 | 31 of 41 | 0.172 | 83.9 | 84.9 | 84.9 | |
| | without fine snapshots, 1 | **6 of 41** | 0.059 | 83.3 | 84.0 | 84.1 | |

With churn, each node restarts 5 times an hour, and 1.2% of the roadside nodes die for good every 5 rounds. One round over the threshold followed a requested snapshot. In the other five, a rooftop node
had been cut off for over 12 rounds. `city-1000` with that churn ran for 41 rounds with random updates and a fixed gap of 0.6. Its four logs still moved by 0.007 to 0.013 per entry. It was not run with training.

A recorded fleet with a late node had disagreed by 0.34. Two simulated holders, of which one has jobs of three rounds, reach 0.50 without the limit and stay under 0.05 with it.

`stream-valley` with seed 302 was at 0.058 in one round. A holder's request for a snapshot had overtaken its survey, so the sequencer saw no reason to wait. It now also waits while a silent holder
is within the budget and over 8 entries behind, and that run's worst is 0.026.

These runs on fresh seeds have [the withheld rate](dead-holder-costs-accuracy.md). They precede the rule that the 4 entries after a snapshot apply none of it.

| scenario | seeds | over 0.05 | worst | points at round 30 | 50 | 70 | 90 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stream-valley` | 401 to 405 | **2 of 175** | 0.068 | 72.2 | 78.6 | 81.6 | 83.7 |
| on real processes | 411 | 0 of 35 | 0.026 | 75.6 | 79.0 | 80.7 | 82.4 |
| `stream-partition` | 401 to 405 | 0 of 149 | 0.037 | 74.9 | 79.3 | 82.0 | |
| `valley` | 401 to 405 | **26 of 217** | 0.082 | 82.9 | 83.8 | 83.7 | 83.6 |
| `district`, before the wait for a silent holder's snapshot | 301 | 0 of 31 | 0.042 | 84.4 | 85.5 | | |

All 16 heals met their bounds. The two rounds of `stream-valley` followed a snapshot with seed 405, where the withheld rate met a measured gap of zero. With that rule, the run's worst is 0.041.

In the 26 rounds of `valley`, [holders had probably timed out although they followed the log](lost-surveys-time-out-holder.md). With seed 405, eight lidar holders stayed at entries 108 and 109 for over 20 rounds, and four of them until the run ended 32 rounds after round 118.
The others passed the threshold after 7 entries, long before the timeout of 24. That seed was run again only with random updates.

Entries that are not limited: a log's first 16, a retraining's first 16, 8 after a large restart, a revert, and the rounding of a snapshot that a returning holder needs. A holder that misses one differs until it has it.
A fleet in which no holder has 16 labelled readings measures no gap, and is not limited.

## Cost

On equal seeds, streaming fleets lose 1 to 3 points from round 50 on, and reach a score 15 to 20 rounds later. `district` loses 1.0 points at round 30 and 0.4 at round 120, and reaches its
score of round 50 about 50 rounds later. With churn it loses 0.8 points at round 70. A site that returns after a retraining scores 59 after 20 rounds, where it had over 65.

Surveys grow by up to 200 bytes, entries by up to 40, and periodic snapshots by a bit per weight.

## Attempts that failed

We limited a log's first entries too, with the withheld rate. In a simulated line of four, the probes were at 30, 37, 48 and 76 points in rounds 16, 37, 60 and 120, against 80, 81, 82 and 84 (two seeds).
An encoder would be useless for its first 60 rounds, and after each retraining. A revert or a retraining cannot be limited at all while it must take effect at once, since a cut-off holder cannot know of it.

While we built the limit:

- Gaussian inputs in place of readings gave 0.9 to 1.5 times the gap of the built-in encoders. We did not use them, since an encoder that pools over an image would have almost no spread on noise.
- Without the 8 entries after a large restart, a small node scored 31 points 25 rounds after a large holder's late start, where its test requires over 65.
- Deferring a requested snapshot at a congested hub made its 7 leaves replay 20 entries each, past the bound.
- With the usual snapshot step, a holder that missed only a snapshot was at 0.047 in `valley` and 0.046 in `district`. A young log's rounding moves the outputs by 0.05 to 0.1.

Before it, a fleet with lagging holders got its periodic snapshot from the 40th entry on, which is kept.

We limited the served average's rate to 0.05, on seed 154 with the join at round 60 and the same gain of mesh time.

| | largest disagreement | probes over 0.05 | points at rounds 5, 30 and 85 |
| --- | --- | --- | --- |
| unchanged | 0.197 | 9 | 76.7, 78.1, 83.1 |
| limited | 0.069 | 6 | 74.5, 77.1, 82.4 |

The probe at the bound then passed, but others did not, and the fleet stayed less accurate. It was not kept.

We then served each entry only from the round after its own. The test's copies stayed equal after one delayed entry, but differed
after two. Steps stay as large, and seed 154's probes between two commits would still see one. A node with 60 labels scored
73.8, 78.9 and 78.7 at rounds 5, 10 and 20, against 74.1, 79.9 and 81.1, in one run each. It was not kept.

Fault-free `district` with seed 1 is at 0.173 at round 24 in the simulator. The harbour's links are down from round 20, and its holders fall five entries behind.
One entry moves the outputs by 0.06 to 0.08 at that age, and one lidar entry moved them by 0.22, probably at a restart of the schedule. So serving the entry
of two rounds ago would not help. We multiplied the averaging rate by (14 / step)^3 from step 14 on, down to 0.03. That gave 0.120 at round 24, left the peak
of 0.173 at round 21, and cost 0.3 points at round 32. It was not kept. Still untried: a holder that misses entries could continue its average toward its last
training weights, if the checkers allowed its served weights to differ from its entry's.

## After the redesign of the round

Seed 90517 failed through a fork: a holder lost one chunk of an entry, its requests got no answer, and it elected itself within the round. A holder that knows of a later entry
in its term now waits three rounds. Chunks that arrive without their announcement cause a poll.

With [the new round](../round.md), `district` with seed 1 is at 0.081 at round 24, from 0.173, and at 0.135 at round 23, in one run. That is still over the threshold.
The mean squared lag of its holders, in entries, with random updates on seeds 1 to 3:

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| the least that any delivery can reach | 0.014 | 0.000 | 0.001 |
| the least over links that work in both directions | 0.024 | 0.012 | 0.013 |
| of the head | 0.072 | 0.009 | 0.012 |
| of the served entry | 0.174 | 0.047 | 0.117 |

So most lag arises after the head has arrived. On seed 3, half is at holders that trained before their gap was filled, and a third at holders that still wait for backlog.
A holder that was behind in the last round trains at once. We let it wait for its backlog, and a holder with only the last round's entry for the next one. Rounds 4 to 24, in the protocol benchmark:

| mean squared lag of the served entry, by seed | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| unchanged | 0.26 | 0.03 | 0.46 | 0.14 |
| with the wait | 0.13 | 0.04 | 0.56 | 0.06 |

Two seeds gained and two lost, so it was not kept. While one entry moves the outputs by 0.06 to 0.08, any holder that lacks one is over the threshold.

## Continuing the average without the entry

This was the untried idea above. We replayed the states of `district`, seed 1, and let each holder advance its served average once for each missed round.

| disagreement at round | 18 | 21 | 22 | 23 | 24 | 25 |
| --- | --- | --- | --- | --- | --- | --- |
| unchanged | 0.062 | 0.055 | 0.104 | 0.130 | 0.106 | 0.107 |
| toward the last training weights | 0.028 | 0.048 | 0.127 | 0.172 | 0.141 | 0.149 |
| with their momentum and decay | 0.033 | 0.061 | 0.139 | 0.191 | 0.162 | 0.167 |
| each entry is served at its arrival, without a job | 0.044 | 0.055 | 0.095 | 0.137 | 0.104 | 0.065 |

It can help after one missed entry, and is worse after two or more, so it was not built. No row keeps the threshold.

[Relays that keep room in their budgets](../busy-relays.md) lower the lag on four of six fresh runs. On seed 701, `district` is over the threshold in 1 of the rounds 15 to 24, from 5.
The 100 streaming nodes are over it in all of them, before and after. The cause remained: one entry could move the outputs further than the threshold.

## In a deep mesh

The entries without a delay were counted in steps, so they lasted longest where an entry needs more than a round to spread. In a line of 16 real nodes with 2.2 rounds a step,
some holder was over the threshold in 47 of the probed rounds before round 68, and `reconvergence` failed with 0.056 in round 65. `agreement` exempts all of those rounds.
01c087d9 counts them in rounds. The verdict at a bound within those rounds still depends on whether an entry is in flight. [The check](../check-of-0.6.0-first.md#steps-and-scheduled-activation) has a simulated case.
A least delay of one slot, also for a young log, might remove it; that was not tried.

## Young logs in release 0.6.0

On three of five fresh seeds of `valley`, holders that a path connects differ before round 30, while their entries have no delay. [The checks of the release](../catch-up-order.md#the-checks-of-the-release) have the cause.
