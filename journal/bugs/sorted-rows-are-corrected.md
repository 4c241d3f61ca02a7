# Correct labels that are sorted by beam count as a change of the site

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 2
- Scripts: none
- Found by: an independent model that tested labels, as a lead
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

In-process, drift correction moved 1 to 15% of the labels in 4 of 64 sets of real rows that were sorted by their best beam. In 64 further sets, 5 had 1 to 13%.
In 8 synthetic sets of 600 sorted rows whose beams have a noise of 4, it moved over half of the labels in 3. With a noise of 2 it moved at most 3%, and with 1 none. The stored labels do not change.

## Cause

The filter takes the rows' order for time. Runs of one beam then look like a stuck receiver, and their order like a gradual rotation.

## Fix

None has been tried. [The manual](../../docs/operations/drift.md) requires the recorded order, but `ingest` does not check it.
