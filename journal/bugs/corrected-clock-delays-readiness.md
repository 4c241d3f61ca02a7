# A node that restarts at once with a corrected wall clock catches up first

- State: fixed
- Rank: 3
- Promises: P22
- Scripts: `corrected_clock_delays_readiness`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_external_record.py::test_node_that_restarts_at_once_with_a_corrected_clock_is_ready_within_a_round`

## How it showed

A node ran with a wall clock that was 60 s slow, and restarted at once with the right time. It answered 503 for 3.3 to
5.5 rounds, where 0.3.0 took 0.5.

## Cause

The step of the wall clock counts as downtime.

## Fix

The external record has the kernel's boot id and `CLOCK_BOOTTIME`, which measure the downtime whatever the wall clock does. After a reboot only the
wall clock is left. A node whose clock was corrected during one is exactly like a node that was down for as long, and still catches up first.

## Cost

None.

## Attempts that failed

None.
