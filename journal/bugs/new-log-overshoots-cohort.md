# A new log's first surveys are incomplete, and its cohort overshoots

Rank 3, open. It costs steps and privacy budgets in a city's first ten rounds; no checker fails.

## What happens

| 12,000 nodes, at 7450dad1 | surveyed | members | counted |
| --- | --- | --- | --- |
| [With an archive](../full-size.md#with-an-archive), the second step of three logs | 166 to 454 | 1,377 to 1,760 | 31 to 156 |
| With 0.1M and arriving labels, the third step | 1,239 to 2,221 | 578 to 646 | 55 to 135 |
| The same in the engine, seed 9401, with the sequencer in the east, until round 10 | 11 to 44% | up to 1,555 | 5 to 18% of those |

In the last case the members' sums saturate the bridges, which delays the surveys further. Lidar's log then had three steps with 17, 10 and 3 contributors.

## Cause

A holder's distance limits its probability only until its report should have reached the sequencer (`Membership.record_report`). That time is an estimate.
While the first entries compete, and on busy relays, most reports arrive later or never. Their holders then pass thresholds that were chosen without them.

With 5M parameters, steps 4 to 6 had 720 to 1,225 members although their surveys were nearly complete. There the slot covered only a fifth of the reported return times,
so the thresholds allowed five times the cohort. The holders were probably faster than their first jobs had suggested. Those steps counted 105 to 599 members, and took 1.4 to 1.7 rounds.

## What it costs

**Wrong guess: that this costs the archive its missing round.** Radar's log did not overshoot in that run, and its steps 3 to 6 counted 39 to 60 members. Those of the three other logs counted 14 to 183, with a median of 48.
Two of the three overshooting steps were the fullest of their logs. So the cost is mostly the privacy budget of one contribution, on up to 1,760 holders.

## Next

Lift the limit on evidence, such as an entry whose survey has stopped growing. A holder's second report would be the smallest change, but the third step's survey still lacked half of the holders.
Another option is a radius of the square root of the surveyed holders, in place of 8 hops, while the survey grows. By estimate that leaves 270 to 530 members in the archive's second step,
but a congested survey can grow by only a tenth in an entry, and a corridor would lose its far members meanwhile.

One trial had that radius until a holder's fourth report. In the engine, with `city-12000` and seed 2803, no cohort of the first six steps exceeded 382 members, and 28 to 117 counted.
That is no more than on real processes without it. The engine's first surveys were several times fuller than the real ones, and no run without the change was made beside it, so it was not taken.
