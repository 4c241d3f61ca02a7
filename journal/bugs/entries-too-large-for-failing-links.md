# Entries no longer shrink behind failing links

- State: fixed
- Rank: 3
- Promises: the fourth
- Found by: [the measurements of scheduled activation](../scheduled-activation.md#results)
- Tests: `tests/sync/log/test_flapping.py`

## How it showed

In `valley` with seed 7321 and no training, factors grew from about 400 bytes to 900 to 1,270. The time until 90% of the holders have an entry rose from 1 to 3 s to 8 to 22 s, and the elections from 19 to 78.
With training, the far side still lacked a snapshot 74 rounds after the heal. That seed's heal had also failed before.

## Cause

The holders' mean lag used to shrink the entries, and was [deleted](../local-heals.md) since it spread a local fault over the fleet. The cohort landed in between, and the two changes were not separated.

## Fix

Holders count their outages, and the relays above many such holders [limit the size](../entry-size.md#failing-links). With training, that seed now heals in 44 rounds, which is exactly its bound.
