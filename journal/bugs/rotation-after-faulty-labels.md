# A rotation that directly follows random labels is taken for more of them

- State: fixed
- Rank: 2
- Promises: C92
- Scripts: `rotation_after_random_labels_is_ignored`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

After 100 random labels and 30 correct ones of a rotated antenna, a node scored 0. It needed 60.

## Cause

An interval of invalid labels can end only in a return to the old labels, so it took in the rotated ones too.

## Fix

If the filter finds a change but no rotation, it also runs on the rows before each burst together with the burst's last 16 observations.
Of 12 synthetic sets with random labels, all failed before. None of 36 with random labels fails now, nor of 36 with stuck ones.

## Cost

[That of the search at a burst's start](obstacle-undoes-rotation.md#cost). Most of those 16 observations must be rotated.
