# A run of equal labels, or two interleaved users, discard the history

- State: fixed
- Rank: 1
- Scripts: `constant_labels_discard_history`, `interleaved_users_discard_history`
- Found by: an independent model that tested learning
- Tests: `tests/data/test_history.py::test_head_keeps_the_classes_that_the_newest_rows_lack`, `tests/data/test_history.py::test_interleaved_users_count_as_correlated`, `tests/data/test_history.py::test_noisy_plateau_counts_as_correlated`, `tests/data/test_history.py::test_other_labels_outlast_a_run_that_is_longer_than_the_history`

## How it showed

After 5,000 frames without a blockage, F1 fell from 95 to 0. Two users whose frames alternate scored 65 on their site, against 100.

## Cause

A head took no history if the newest labels were uncorrelated at lag 1, relative to their own variance. Equal labels, a noisy plateau and interleaved
users all passed for independent. Even with a history, a long enough run would have displaced every other label.

## Fix

- A head always has a history, of at least an eighth. A wrong estimate can thus no longer remove a class.
- The correlation is the largest at any lag up to 64, relative to the variance of all labels.
- A run of equal labels gives way like a scene, down to half of a limit, in the loader, the buffer and the heads.

The first script ends at an F1 of 93, and at 100 with classes.

## Cost

After a lasting change that no task corrects, up to an eighth of the head of an independent stream is outdated until its history ends.
A node whose runs exceed half of a limit trains on fewer of their rows than their share, which raises the probabilities of the other labels.
