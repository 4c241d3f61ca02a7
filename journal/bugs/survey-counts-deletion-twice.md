# A survey counts a smaller deletion twice

- State: fixed
- Rank: 2
- Scripts: none
- Found by: [the audit](score-dips-in-label-stream.md)
- Tests: `tests/sync/log/test_deletion_survey.py`, `tests/sync/log/test_labels.py::test_smaller_deletion_counts_once_in_subtrees_with_different_largest_holders`, `tests/sync/log/test_labels.py::test_deletions_that_an_earlier_release_reports_without_parts_are_added`

## How it showed

Thirty simulated holders behind failing links each reported one deleted label. The sequencer counted up to 32, which can retrain a log for deletions that do not suffice.

## Cause

A holder is in two of the subtrees that a node merges if its earlier survey is late, or if an unacknowledged survey goes to a second neighbour. A survey listed only the eight largest deletions by holder.

## Fix

A node assigns its deletions to the round of its head, once. A survey has a sum for each of its six latest rounds, and a second neighbour gets it without those. No sum can then have a holder twice.
The sequencer adds the sums of one round over its entries, so subtrees that are always late count too. The total is the greatest sum, or that of the eight listed holders.

The same fleet now counts exactly 30 in every entry from the 14th on; it had counted 20 to 32.

## Cost

Up to six entries of four integers in a survey, and only after deletions. The count can err low: a survey that is lost, rerouted or over five entries later than the others adds only its listed holders.
The next complete round corrects that.

A relay of an earlier release still adds its subtrees as before. A wrong count within the limits of a survey is believed, since the holder could have made that deletion.

## Attempts that failed

Listing holders alone, first one and then eight. No summary of a fixed size tells an unlisted holder from a new one.
