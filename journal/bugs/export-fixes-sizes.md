# An exported file accepts only the sizes of its example

- State: fixed
- Rank: 3
- Promises: P148
- Scripts: `exported_max_pool_takes_only_length_8`, `exported_cdist_refuses_26_rows`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_exported_sizes.py`

## How it showed

`export` exited with 0. With `MaxPool1d`, the file refused every length but 8; with `torch.cdist`, more than 25 rows or
points.

## Cause

PyTorch specialises both operators. The padding of empty readings hid the fixed length from `torch.export`'s own check.

## Fix

Both are traced through equivalent calls that stay symbolic. A file that would accept only one length, as after a Python
loop over the points, is refused. An encoder that fails on 8 points is traced on 64.

## Cost

None.

## Attempts that failed

None.
