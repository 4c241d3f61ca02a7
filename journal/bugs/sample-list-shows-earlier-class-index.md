# After a class is inserted, `samples list` shows another class for the earlier samples

- State: fixed
- Rank: 3
- Scripts: `sample_list_shows_earlier_class_index`
- Found by: an independent model that tested the clients
- Tests: `tests/cli/test_sample_list.py`

## How it showed

Two samples of `bus` were listed as `argmax:1` and `argmax:2`.

## Cause

Stored labels keep their size. Only training and exports converted them.

## Fix

The list converts them too. A label of a removed class keeps its size, which follows its index.

## Cost

None.
