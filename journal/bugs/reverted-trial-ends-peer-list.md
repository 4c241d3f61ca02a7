# A reverted trial of other peers ends the list of `PUT /v1/peers`

- State: fixed
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_publish.py::test_only_an_accepted_trial_of_other_peers_ends_the_list_of_put_peers`

## Cause

A start with other configured peers deleted the stored list, also in a trial.

## Fix

The list stays stored, and unused, until the trial is accepted.

## Cost

If the node stops between the acceptance and the deletion, its next start outside a trial deletes the list.
