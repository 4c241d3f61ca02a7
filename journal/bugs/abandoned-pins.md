# Abandoned unpins block every pin for as many rounds

- State: fixed
- Rank: 2
- Scripts: `abandoned_pins_block_model_changes`
- Found by: an independent model that tested under stress
- Tests: `tests/runtime/test_abandoned_promotion.py::test_abandoned_changes_are_dropped_and_waiting_ones_have_a_limit`

## How it showed

After 200 requests whose clients had timed out, a pin had no answer after 74 rounds.

## Cause

Each change waited for a lock without a limit, and held it for a round.

## Fix

A change whose client has left before its turn is dropped, and beyond 64 waiting ones a change gets 429. The script's pin now takes 2 rounds.

## Cost

None.
