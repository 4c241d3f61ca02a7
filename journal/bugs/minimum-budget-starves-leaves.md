# At the least budget that `enroll` accepts, a hub's leaves never heal

- State: fixed
- Rank: 2
- Scripts: `minimum_budget_starves_leaves`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_congested_hub.py::test_hub_heals_within_the_bound_at_the_least_budget_that_enroll_accepts`, `tests/sync/log/test_congested_hub.py::test_hub_heals_at_the_least_budget_with_which_it_starts`, `tests/cli/test_operator_commands.py::test_enroll_refuses_a_budget_with_which_a_node_would_start_but_not_heal`

## How it showed

A hub with four leaves ran at 2,900 bytes. Three leaves were still behind 90 rounds after a heal, against a bound of 25.

## Cause

The minimum counted two copies of an entry, whatever the number of peers. Entries already had their least size, so only skipped rounds could leave
budget to the backlog. But the sequencer skips rounds only for a backlog of over four budgets, and a small model's snapshots never add up to that.

## Fix

A relay is also congested while a holder lags behind it, if the smallest entries and the hellos for the neighbours that it serves, and one datagram of
backlog, take over 55% of its budget or uplink. That alone heals running fleets, though not always within the bound. So `enroll` also counts each peer's entries at the skipping rate. A node starts
with the old minimum, so an upgrade stops no fleet.

These are the rounds until all holders serve one entry, in lossless stars of `benchmarks/protocol_model` with one default encoder for 32 values. The partitions
were rounds 10 to 18, and 30 to 60. A dash is no agreement within 1.5 times the bound.

| leaves | budget | bound | before | after |
| --- | --- | --- | --- | --- |
| 2 | 2,900 | 24 | 6, - | 5, 17 |
| 4 | 2,900 | 24 | -, - | 19, 35 |
| 4 | 4,000 | 21 | -, 18 | 8, 18 |
| 4 | 5,426, at the new minimum | 19 | | 13, 13 |
| 5 | 4,000 | 21 | -, 26 | 13, 27 |
| 5 | 6,000 | 18 | -, 16 | 6, 14 |

The formula's constants are from such runs, with up to 16 leaves and with one or four encoders. No run at or above the new minimum missed the bound under the final rule.

## Cost

`enroll` asks for more: 5,425 bytes in place of 2,900 for the script's hub. The default budget suffices for 15 peers with the four default encoders.
A saturated relay costs the fleet three entries in four while holders lag behind it.

## A regression of that fix

An independent model that tested the fix found that `enroll --revoke` failed in an upgraded fleet with a hub of 17 peers (`upgraded_hub_blocks_revocation`). The new minimum now applies only to a node
that is new, or has further links or sensors or other byte limits than at its last enrolment. A larger encoder for the same sensor is checked only against the old minimum.
`test_enroll_revokes_in_a_fleet_that_an_earlier_release_enrolled_with_a_smaller_budget` shows it.

## Attempts that failed

- A limit of 40% without the datagram also took a hub of 16 leaves at the default budget for saturated, and changed when it takes snapshots.
- A limit of 75% with two datagrams left four leaves with four encoders at 15,513 bytes unhealed for 38 rounds, against a bound of 35.
