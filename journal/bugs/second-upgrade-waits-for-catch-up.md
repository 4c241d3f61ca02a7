# A node that is upgraded for a second time takes its current disk for an outdated one

- State: fixed
- Rank: 3
- Promises: P22, P153
- Scripts: `second_upgrade_waits_for_catch_up`
- Found by: an independent model that tested upgrades
- Tests: `tests/node/test_repeated_upgrade.py::test_record_dates_only_a_disk_that_is_not_later`

**How it showed.** After a return to 0.3.0 and another upgrade, the node answered 503 for 6 rounds.

**Cause.** That release does not write `identity.key.state`, so the time in which it ran counted as downtime.

**Fix.** That file does not date a later checkpoint of an earlier release. It still keeps the round and the privacy budget.
With rounds of 5 s, the script's node is ready after 0.3 rounds, against 6.0. With its own 2 s, it and its control both failed on a busy machine.

**Cost.** None.
