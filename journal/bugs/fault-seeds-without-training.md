# Ten of 750 fault seeds fail without training

- State: open for the cases under What remains; the three most frequent causes are fixed
- Rank: 3
- Promises: the fourth, for each holder
- Scripts: `python -m benchmarks.fault_seeds --random-updates --seed-count 1 --first-seed SEED`, with `--early-delay` from 421000 on
- Tests: `tests/sync/log/test_activation.py::test_holder_that_boots_with_a_fast_clock_activates_nothing_early`, `tests/sync/log/test_activation.py::test_log_without_a_delay_does_not_advance_the_switch_of_another_log`, `tests/simulator/test_log_invariants.py`
- Found by: [the checks of the catch-up](../catch-up-order.md#the-checks-of-the-fourth-promise)

Random updates make any two entries differ beyond the threshold, so this search is stricter than the one with training. Six of these seeds also fail before the changes of the catch-up and the flood. Seeds 421240 and 421282 pass there, and 421013 and 421306 were not tried.

| seeds | finding | cause |
| --- | --- | --- |
| 421144, 421023 | A holder serves later weights than the others for five rounds | Fixed. It booted with a clock that was an hour fast, and so activated all its pending entries. |
| 420177, 420198, 421013, 421220, 421306 | Copies differ in the probes of activation rounds | Fixed. A holder that also had a log without a delay committed both logs most of a round early. The first and the third seed now have [other findings](#what-remains). |
| 421282 | `agreement`, in one round | [Open](#what-remains). Two equal branches replace each other for four rounds after a heal, within its bound. |
| 421240 | `double_count`, when a relay resumes from a pause of 19 rounds | Fixed in the invariant. Nothing counted twice: the relay released a sum whose credit had expired. |
| 421019 | A node loses 10 points in a long partition, after another's faulty updates | Fixed by 8873b3d0. It was a false local expert; this seed does train. |

## Fixes

**An unconfirmed clock.** An activation cannot be undone, but a late one can be made up. So a node whose wall clock shows more than a restart's downtime since its last confirmed round counts only the time since its boot, until a neighbour confirms its clock.
It then repeats its first job if that has missed an activation. The cost falls on a node with a right clock that starts cut off after a long downtime: it serves its pending entries later, by that downtime.
A clock that is up to 4 rounds and 5 s fast still activates that much early. Returning to an earlier entry would cover that too, but the stored chain and the earlier models rely on the order.

**Skipped rounds.** The test of that fix found a second cause. A node that has committed fast round numbers skipped every eighth round, and with it every eighth activation. It now skips every sixth round, which never has one.

**The switch.** We had guessed that the probes fell on the instant of the switch, which would have been the checker's error. The traces showed a gap of 0.7 round: one commit holds all of a node's logs, and any change without a delay ended its wait.
The usual probes, at the start of a round, cannot see that; a clock step had moved them to its middle. The latest switch time now decides, so a change without a delay waits too, in every third round. `agreement` is unchanged.

**The invariant.** The expired part of a sum's own credit covers its release, and is not returned to the sender. A release of a forwarded sum is still found, and so is a second sending of the stale one. An independent model accepted the change.

## What remains

The seeds with training are from [the checks of the release](../catch-up-order.md#the-checks-of-the-release).

| seed | finding | cause |
| --- | --- | --- |
| 421282 | `agreement`, in one round | Both branches had inherited a lead from an earlier fork. A lead counts only as far as its labels are present, and a survey misses the holders that have just changed the branch. So each branch's new head ranked below the other's older one. The fix is a change of the order, which was too late for this release. |
| 420177 | `reconvergence`, in a probe in the middle of a round | Entries without a delay have no common switch time. A holder of only that log commits them at once, and one that also has an activation commits them 0.7 round later. |
| 440148, with training | `agreement`, in such a probe | The end of a pin does not wait for the switch, as documented. |
| 421013 | `availability`, in one round | Mesh time led the wall clocks by 2.5 rounds, and a node restarted twice. Its last round was numbered by its unconfirmed clock, so the confirmed one took the disk for outdated. The fixes had only moved the seed's crashes. |
| 440240, with training | `convergence`, by a tenth of a round | A revoked holder had just seen a gap between entries, so it waited 14 rounds before its election. The invariant's bound of 13 assumes stable links. |
| 440265, with training | `answers`: 6.4 points, in one round | A holder's disk was restored to an empty one while a link cut it off from the other holders. It served a new log after the timeout. |
| 460089, with training | `availability`, in four rounds | A node refused requests while it caught up after two restores, three rounds apart. We did not trace why the checker does not exempt that. |
| 472000, with training | `double_count`, after a pause | Probably the invariant's error again. It had charged an entry to the credit of a sum that never arrived, and the other credits had expired when that sum was released. We did not confirm that the sum was lost. It was stale at its release, so its sender could not use it. |
