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

A relay is also congested while a holder lags behind it, if the smallest entries and the hellos for the neighbours that it serves take over 40% of its budget
or uplink. That alone heals running fleets, though not always within the bound. So `enroll` also counts each peer's entries at the skipping rate. A node starts
with the old minimum, so an upgrade stops no fleet.

These are the rounds until all holders serve one entry, in lossless stars of `benchmarks/protocol_model` with one default encoder for 32 values. The partitions
were rounds 10 to 18, and 30 to 60. A dash is no agreement within 1.5 times the bound.

| leaves | budget | bound | before | a limit of 60% | **of 40%** |
| --- | --- | --- | --- | --- | --- |
| 2 | 2,900 | 24 | 6, - | 6, - | 5, 17 |
| 4 | 2,900 | 24 | -, - | 19, 35 | 19, 35 |
| 4 | 4,000 | 21 | -, 18 | 8, 18 | 8, 18 |
| 5 | 4,000 | 21 | -, 26 | 13, 27 | 13, 27 |
| 5 | 6,000 | 18 | -, 16 | -, 16 | 6, 14 |

The formula's constants are from such runs. Five leaves missed the bound in one of four partitions at 5,867 bytes (20 rounds against 18), and in none at eight budgets from
their new minimum of 6,233 to 8,865. Sixteen leaves missed it at 11,774 and not at 14,391; their minimum is 15,119.

## Cost

`enroll` asks for more: 5,425 bytes in place of 2,900 for the script's hub. The default budget suffices for 15 peers with the four default encoders.
A saturated relay costs the fleet three entries in four while holders lag behind it.
