# A suspended machine's clock stands still, and sets a neighbour's round back

- State: fixed
- Rank: 2
- Promises: P11, P44, P45, P57
- Scripts: `suspended_node_sets_time_back`
- Found by: an independent model that tested the mesh
- Tests: `tests/runtime/test_suspension.py::test_node_counts_the_time_for_which_its_machine_was_suspended`, `tests/mesh/test_ticks.py::test_age_bound_is_valid_again_after_the_peers_clock_has_stood_still`, `tests/node/test_external_record.py::test_round_does_not_decrease_after_a_lost_disk_and_a_slow_clock`

## How it showed

A node was suspended for 40 rounds. Its neighbour then started with a new disk, took its time, and reported a round 40 below its last.

## Cause

The driver read `CLOCK_MONOTONIC`, which stops during a suspension. The neighbours also kept their estimate of that clock, which then
led it, so the echoed tick no longer bounded a datagram's age.

## Fix

The driver reads `CLOCK_BOOTTIME`. A hypervisor can stop that too, as the script does. The record outside the data directory then keeps the
neighbour's round from going back, and a neighbour drops an estimate that a recent datagram contradicts.

## Cost

None. No real machine was suspended; the test advances the clock that the driver reads.
