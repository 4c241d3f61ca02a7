# A wiped node with few labels scores less than before

- State: fixed, except for snapshots that release 0.5.0 took, whose earlier rounds no node has kept
- Rank: 2
- Promises: P63
- Found by: [the audit](score-dips-in-label-stream.md), and tests under [other rounding](../test-kernels.md)
- Tests: `tests/simulator/test_few_labels.py::test_small_node_keeps_its_score_through_a_wipe`, `tests/node/test_slot_backup.py::test_wiped_node_rebuilds_the_stepped_weights_of_its_members_and_its_current_model`, `tests/node/test_slot_backup.py::test_wiped_node_with_large_encoders_rebuilds_the_stepped_weights_of_its_first_member`; expected to fail: `tests/node/test_slot_backup.py::test_wiped_node_rebuilds_the_stepped_weights_of_a_member_without_a_history`

## How it showed

A node with 77 labels lost up to 3.6 points through a wipe, against promise 5's 2.

## Cause

The stepped weights average where the node's local steps have ended. Their rate is summable, so they hold mostly the first dozen rounds, before the shared encoder memorised the rows.
After a wipe they started anew from the present weights: the current model lost 1 to 4.5 points, and each restored snapshot up to 3.

## Fix

The local steps of a small node are deterministic. So a snapshot carries the served and the starting weights of its last seven rounds, at one byte each, and a wiped node repeats those rounds.
The second snapshot continues the first one's average, and the current model the second's. The backup still holds only what the mesh has shared.

These are the wiped node's losses by promise 5's checker, under the default rounding and nine seeds of `--perturb-weights`:

| | `test_small_node_keeps_its_score_through_a_wipe` | the control of `test_node_that_answers_before_it_has_caught_up_is_found` |
| --- | --- | --- |
| Each model continues the previous one's average | up to 4.4; two over 2 | up to 2.5; one over 2 |
| That, with a replay of the served weights alone | up to 1.2 | up to 2.1; one over 2 |
| **That, with the starting weights too** | up to 1.4 | up to 1.0 |

The 1.4 includes 0.8 that the node had lost before its wipe. The arithmetic that 48ebe7ee reverted was not run again.

In 20 unused fleets of the long search (seeds 100 to 123, less four in which a node was not ready within the window), a small and then a large node were wiped:

| | largest loss, small node | large node | mean change, small node | large node |
| --- | --- | --- | --- | --- |
| before | 1.7 | 1.2 | +0.2 | -0.1 |
| after | 0.6 | 1.0 | +0.1 | -0.1 |

The history first ended at 115,000 parameters, which kept the backup under 4 MiB. It now covers all encoders that have stepped weights.
These are the losses of the node of `create_pair` through a wipe, with 600 hidden units (159,000 parameters) and even weights:

| | seed 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| without a history | 1.1 | 1.1 | 1.5 | 2.0 | 2.3 | 0.8 | 0.8 | 0.6 |
| with it | 0.7 | 1.2 | 0.9 | -0.5 | 0.7 | 0.4 | 1.2 | 0.5 |

## Cost

A snapshot grows from 4 to 18 bytes for each parameter, on the disk and in the backup. That exceeds 4 MiB above 115,000 parameters, and has 18 MiB at the 524,288 at which stepped weights end.
`node.reserve` grows with the commit of such a snapshot. A wiped node fits 14 more rounds of heads before it answers.
With rounds of 1.25 s and three sensors, that made one job take five rounds. So a late job skips the replay if the node has 600 labels or more.
In six simulated pairs with 650 labels, a wiped node's first score changed by -0.3 to +0.2 points with the replay, and by -0.3 to +1.1 without.
Snapshots that 0.5.0 took have no history, and neither have the rounds before a restart.

## Attempts that failed

- **Continuing only a snapshot that returned in the same round.** A catch-up can pass their entries in different rounds, and the second then started anew.
- **The stepped weights in the backup.** Not built: the file would no longer hold only shared data, and a wipe would no longer erase what the node has learned from its samples.
- **Steps from a line between the initial weights and the snapshot.** The snapshot lost 1 to 4 points in most of 25 cases, which is more than with steps from the snapshot itself.
- **Every second round of the history.** It lost up to 2.1 points, so a larger encoder gets no shorter history.
