# A repeated enroll returns a node to earlier pretrained weights

- State: fixed
- Rank: 2
- Promises: P123, P139
- Scripts: `enroll_reuses_weights_filename`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_credentials.py::test_name_of_deleted_weights_is_not_given_to_others`

## How it showed

After the earlier copy was deleted from the fleet directory, an unchanged `enroll` opened a rollout back to it.

## Cause

The copy's name depended on which files existed.

## Fix

Only a node's first weights get the plain name. Later ones are named by their content.

## Cost

None.

## Attempts that failed

None.
