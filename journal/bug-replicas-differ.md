# Two holders compute different weights for one entry

- State: open: In about 3 of 25 fault schedules at one commit, two holders had different weights at the same entry; the cause is unknown.
- Rank: 1
- Tests: `tests/simulator/test_fault_search.py` (seed 700165), which passes now

## What is known

Seed 700165 failed the `replica` invariant at ed362c3f, and seeds 81100, 81119 and 81143 at about that commit. 700165 and 81119 pass at later ones, without a fix that
aimed at them, and so do seeds 81200 to 81229. Reproduce it at ed362c3f.
