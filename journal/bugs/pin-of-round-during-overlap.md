# During a reload, a pin of the status's round gets 400, and a pin skips the check for missing heads

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the server's and the trainer's fixes, by reading the code
- Tests: `tests/runtime/test_pin_during_overlap.py`

## How it showed

It was not run against a node.

## Cause

Both need the driver's served model, and a new driver has none while the previous one's answers.

## Fix

Such a pin waits for the new driver's model, as one without a round does. A saved model with every task's head is still pinned at once.

## Cost

The refusal of a round that does not exist may wait for up to 10 rounds during a reload.
