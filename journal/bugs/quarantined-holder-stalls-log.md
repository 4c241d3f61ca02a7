# A wiped holder does not catch up beside a quarantined one

- State: fixed
- Rank: 2
- Found by: the fault search, in seed 143
- Tests: `tests/sync/log/test_faulty_nodes.py::test_wiped_holder_catches_up_with_a_quarantined_one_and_becomes_the_sequencer`, `tests/simulator/test_fault_search.py::test_wiped_holder_converges_with_a_quarantined_one`

## How it showed

The wiped one of two holders answered 503 until the other's quarantine ended, which can take 1,024 rounds.

## Cause

A quarantined holder appended no entry. The only copy of the log therefore had no live head to catch up with.

## Fix

If no other holder has appended an entry for 6 rounds, a quarantined one does. Its entries are empty and resign the role. The first healthy holder in its survey becomes the successor.

## Cost

Its entries' headers, such as the schedule and the ledger, come from a faulty node. They change no weights unless a deletion or a revert is due.

## Attempts that failed

At first the quarantined holder kept the role. A successor's score counts the labels below it, so a leaf's was 0.

Without the 6 rounds, every faulty sequencer handed its role over. Successors are distant holders, whose links often fail. In `district` with faulty sequencers
(seed 301), that cost 2.6 points, against 0.8 with an election.
