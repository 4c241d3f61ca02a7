# --external-partitions puts two areas on one machine

- State: fixed
- Rank: 3
- Promises: P165, P171
- Scripts: `external_partition_shares_machine`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cluster/test_setup.py::test_small_area_gets_a_host_of_its_own_under_external_partitions`

## How it showed

No real cut could produce the scenario's partition, and its heal passed.

## Cause

A small area's share was rounded to no host.

## Fix

Each area gets at least one, and too few hosts are an error.

## Cost

None.

## Attempts that failed

None.
