# A node loses points that release 0.4.0 kept

- State: open: Under one fault schedule a node ends 18 points below its earlier score, and a node that trains alone loses 2.9 when a task is added.
- Rank: 1
- Tests: `tests/simulator/test_fault_search.py` (seed 995), `tests/node/test_documented_changes.py` (`local-added_task`)

## What is known

Both passed in 0.4.0, and fail since the stacked mixture. Neither is diagnosed. Real lidar also ends 3 to 4 points lower on seeds 101 and 202.
