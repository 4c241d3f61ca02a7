# A machine that is reinstalled while its neighbour is down spends a second privacy budget

- State: fixed; open if no reachable neighbour has the total
- Rank: 2
- Promises: C85
- Scripts: `cut_off_reinstall_renews_privacy_budget`
- Found by: an independent model that tested the runtime
- Tests: `tests/sync/log/test_privacy_durability.py::test_updates_without_a_neighbor_leave_only_if_no_record_is_lost`, `::test_updates_without_a_neighbor_wait_for_the_report_of_a_second_one`; expected to fail: `::test_reinstalled_node_whose_neighbor_lacks_its_total_spends_no_second_budget`

## How it showed

A holder spent 7.2 of its 18.9, was reinstalled, and spent 18.7 alone. Its neighbour returned and adopted that branch, so it had received 25.9.
A restore of the whole machine had the same effect.

## Cause

The node released its log before any neighbour had returned its total. Its record's version had meanwhile passed the neighbour's, so it ignored that total, and overwrote it.

## Fix

The record has the latest version that the node may have reported. That advances only after the process has had a neighbour's report, so training alone cannot hide a loss.
It also notes whether a budget was charged before such a report. The node then releases nothing until one arrives. If it has a later version, the log becomes private
and is replaced, like that of a node without peers.

The first report used to decide, so at a heal a neighbour without the total could win a race against one with it. The node now waits for the reports of all its links, for up to 2.2 rounds after the first.
That wait at first restarted with each contact. An independent model that tested it showed that a bus with only short contacts then never joined its log (`::test_holder_that_starts_isolated_joins_the_log_although_each_contact_is_short`). A process now waits once.

Waiting for a report before the first update was rejected without a trial: a new node looks the same, and a restored one does not have an empty account.

## Cost

After training alone from its start, a holder with a budget joins its neighbours up to one hello later, or three if one of its links is down. One that has lost records loses that log's steps, and their
charges stay in its account.

## What stays open

In the expected failure, every machine loses its disk and its `identity.key.state`. No record of the charges is left, so the fleet is in the state of a new one, and no rule can tell them apart.
If only a neighbour that is down has the total, the holder has the inputs of a new node beside one that is not installed yet. Waiting for that neighbour would keep such a node from contributing.
