# A restarted host answers from an outdated disk before its guest has linked

- State: fixed
- Rank: 2
- Promises: P21, P27
- Scripts: `outdated_host_answers_before_guest`, `host_misses_searching_guest`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/node/test_discovered_readiness.py::test_outdated_host_catches_up_with_its_guest_before_it_answers`, `tests/node/test_discovered_readiness.py::test_outdated_bus_asks_every_candidate_before_it_answers`, `tests/node/test_discovered_readiness.py::test_outdated_host_waits_for_a_guest_with_many_absent_candidates`

## How it showed

After 14 rounds of downtime, about half of the starts answered with an accuracy of 29 in place of 88, and then returned to 503.
The fix for cut-off starts had introduced this.

## Cause

An intact node counted as cut off after 1.5 rounds, unless an active link had been heard. A guest links after up to 2 rounds, and is on
standby until then. A bus with a long list had not asked every candidate by then either.

## Fix

A certificate on any link, also on standby, extends the wait. For a bus the wait counts from its last link request.
A host with only guests waits for the whole timeout, and a bus asks the hosts that it lost last in every round.

## Cost

A bus with over 40 candidates that starts cut off with an outdated disk answers only after its search. A host with only guests
answers after 6 rounds, as in 0.3.0.

## Attempts that failed

At first such a host also counted as cut off after 1.5 rounds. A bus with 16 absent candidates asked it only in every third round, so it answered at 30 in place of 86.
