# The labels of a retired or wiped holder keep the shared encoder from learning new ones

- State: fixed
- Rank: 1
- Promises: P4, P5, P109
- Scripts: `absent_holder_hides_new_site`, `wipe_hides_relabelling`, `late_link_keeps_labels_masked`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_masked_labels.py`, `tests/node/test_late_site.py::test_local_encoder_that_has_finished_training_still_shows_unlearned_labels`

## How it showed

A holder of 2,000 labels was retired, and another stored 2,000 of a new site. A neighbour at that site stayed at 28, against 67
while the first holder ran. Wrong labels that were corrected together with a wipe did not retrain the encoder either.

## Cause

The log restarts its rate schedule when the stored weight exceeds its greatest so far, which included the lost labels.

## Fix

Each holder counts by how much its weight has outgrown the log's since the last restart. It reports that once `local` has scored
significantly above `shared`, and the log restarts as for any new labels. The simulated neighbour goes from 25 to 61.

## Cost

It takes about 40 rounds, until `local` has trained. A node without `local` or without a score is not helped. A neighbour at the
lost site fell from 69 to 61. A wiped holder that stores the same labels again can cause one needless restart, which cost nothing
in one run.

## Attempts that failed

Keeping the lost labels in the anchor held the new site at 46, and the lost one fell as far.
Counting `local` only in rounds with an update missed a node that had finished training it before its link came up.
Reliability does not tell new labels from those that the log has learned: it was 1.0 for a new site that shares one of two features.
