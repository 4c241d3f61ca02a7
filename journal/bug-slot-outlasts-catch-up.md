# A frozen model keeps its weight after a catch-up

- State: open: After a restored or wiped node has caught up, it can keep averaging with its earlier model, so `encoders_in_sync` stays false.
- Rank: 3
- Tests: `tests/node/test_readiness.py::test_disk_that_is_restored_with_its_clock_is_found_to_be_outdated_until_the_timeout`, `tests/node/test_replaced_logs.py::test_wiped_node_serves_the_earlier_encoder_within_the_bound_and_rejoins_its_log_later`

## What is known

These passed in 0.4.0. Likely a slot that has lost its `entry_ids` counts as a lost branch. Only each test's last assertion is an expected failure.
