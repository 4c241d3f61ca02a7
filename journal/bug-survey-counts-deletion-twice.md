# A survey counts a smaller deletion twice

- State: open: With more than eight holders that have deleted since a retraining, a survey can count one of the smaller deletions twice, and retrain the log early.
- Rank: 2
- Scripts: none
- Found by: [the audit](bug-score-dips-in-label-stream.md)
- Tests: `tests/sync/log/test_labels.py::test_smaller_deletion_counts_once_in_subtrees_with_different_largest_holders`, `tests/sync/log/test_labels.py::test_deletions_that_an_earlier_release_reports_without_parts_are_added`, `tests/sync/log/test_labels.py::test_deletion_counts_once_beside_more_larger_ones_than_a_survey_tracks`

## Cause

After a change of the tree, or after a late survey, a holder is in two of the subtrees that a node merges. A survey named only the holder with the largest deletion.

## What is fixed

A survey lists the eight largest deletions by holder, in an optional field. Up to eight deleting holders are therefore counted exactly. Beyond that, of two subtrees that share a listed holder only the
larger counts. The cost is up to eight entries of four integers in a survey, and only after deletions.

## What remains

A deletion that is smaller than eight others of its subtree is not listed. No summary of a fixed size counts any number of holders exactly. The next step is to let the sequencer take the lower of two consecutive
surveys, which would delay each such retraining by an entry.

A wrong deletion count within the limits of a survey is still believed, since the holder could have made that deletion.
