# Entries are too large for the worst relay or uplink

- State: fixed
- Rank: 1
- Promises: P5, P61
- Scripts: `hub_leaves_never_catch_up`, `entries_ignore_uplink`
- Found by: an independent model that tested the mesh
- Tests: `tests/sync/log/test_hubs.py::test_leaves_of_one_hub_in_a_larger_fleet_stay_at_the_head`, `tests/sync/log/test_hubs.py::test_entries_fit_an_uplink_that_carries_less_than_the_budget`, `tests/sync/log/test_backlog_share.py`

**Cause.** Overload was divided by the fleet's holder count, the uplink was ignored, and backlog had no share of the budget.

**Fix.** A relay with a lasting overload or a slow uplink reports the size that it can carry, and the least applies. Waiting
backlog reserves 14% of the budget.

**Failed attempt.** The first version passed with leaves that sent no sums, and failed the script. A waiting head held back all
backlog, and the limit ended with the overload. Backlog now passes such a head, the limit is 30% of the relay's bytes lower for each
leaf that lags, and it lasts 256 rounds. After that, entries grow, and leaves can lag again for about 10 rounds.

`test_backlog_share.py` has no training. Its backlog gets no byte without the reserved share, or if it cannot pass a waiting head.

**Cost.** One hub shrinks the whole fleet's entries. With random updates and one seed, factors averaged 1,010 bytes with the limit
and 1,043 without it over `district`'s first 25 rounds, and 1,102 and 1,100 over `city-1000`'s first 15. Rounds to the target were not compared.
