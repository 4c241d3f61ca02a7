# With an encoder whose cost is not counted, `local` delays each commit by 10 rounds or more

- State: fixed in ae7b1fa1
- Rank: 3
- Found by: [the first check of 0.6.0](../check-of-0.6.0-first.md)
- Tests: `tests/model/test_late_jobs.py::test_encoder_counts_as_slow_only_if_its_fastest_pass_misses_the_deadline`

## How it showed

A lone node with rounds of 2 s had an encoder of two linear layers whose `forward` sleeps for 2 ms for each row. It got 500 samples, and 2,500 more after 15 rounds.
It committed rounds 5 to 35, and then only 46, 48 and 59. At 139a2c3a those were 46, 47 and 58. A node with one neighbour made 4 commits in about 60 rounds after a restart.
The answers stayed right. `late_round_fraction` was only 0.15 to 0.25.

[The manual](../../docs/reference/models.md#limits-and-failures) says that a node with slow training commits in every round.

## Cause

In a profile of 15 s, the round's job spent all its time in `LocalModel._train_once`: in the local steps, and in two passes over all samples. Neither has a deadline there.

## Fix

An idle `local` is skipped if the user's code is measured to be slow. The same node then committed every round from 4 to 65. A `local` that serves was not tried.
