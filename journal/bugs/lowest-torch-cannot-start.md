# No node starts with the lowest PyTorch that the package allows

- State: fixed
- Rank: 2
- Scripts: `lowest_allowed_torch_cannot_start`
- Found by: an independent model that tested other software's effects
- Tests: `tests/cli/test_upgrades.py::test_lowest_pytorch_has_the_operator_tags`

## How it showed

With PyTorch 2.6, every start exited with 1, and `export` failed.

## Cause

`Tag.reduction` exists from 2.10 on, and `make test-lower-bounds` omits PyTorch.

## Fix

The bound is 2.10. Under 2.10.0 the script passes, and so do 396 of 403 tests of the models, the export and the stored fleet of 0.5.0. The other 7 export a variable length, which the manual limits to 2.13.

## Cost

An installation with PyTorch 2.6 to 2.9 must upgrade it.

## Attempts that failed

Not chosen: a bound of 2.13. `pip install --upgrade` would then replace PyTorch 2.11 before any node had a fingerprint of its constants.
