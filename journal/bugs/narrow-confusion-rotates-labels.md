# An unchanged site's labels are rotated by half a beam

- State: fixed
- Rank: 2
- Found by: [the audit](../audit.md), check `node_regression`
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A node with 593 correct beam indices fell from 92.8 to 81.5 for eight rounds, which is the interval between drift estimates. A neighbour had just received mirrored labels.
That was a wrong lead: a lone node with the same samples changes 16% of its labels, with or without a report.

## Cause

The filter selects the width of its confusion on few rows, and chose one that was too narrow. Shifting the oldest quarter of the rows by half a beam widens every prediction.
That gave 33 nats for a rotation.

## Fix

A rotation's evidence excludes what a symmetric blur of the same rows gains, up to 0.3 nats a block. The log odds of a change in that history fall from 22 to -7.
The cost for true rotations of one beam or less was not measured.
