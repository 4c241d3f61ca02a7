# A single site sends the table of its own code head

- State: fixed
- Rank: 3
- Scripts: `single_site_sends_label_section`
- Found by: an independent model that tested guards
- Tests: `tests/sheaf/test_quorum.py::test_label_statistics_need_three_sites`

## How it showed

The neighbour's copy of the `labels` section correlated at 0.99 with the sender's `log_weights`.

## Cause

That space had no quorum.

## Fix

It has the same quorum and the same limit on a site's weight as the spaces of heads.

## Cost

A site contributes only if its labels show uneven gains significantly. In the tests' fleet with a gain deviation of 0.1, one of three sites does with
400 labels, and all do with 1,000. Until three do, nobody gets that section. The effect on scores was not measured. Nodes of earlier releases do not
count for this quorum.
