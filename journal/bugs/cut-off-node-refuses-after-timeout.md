# A node that started cut off stops answering when its link returns just after the timeout

- State: fixed
- Rank: 3
- Promises: P17
- Found by: two recorded fleets, in which a node answered for 4 rounds and then refused for 2
- Tests: `tests/node/test_external_record.py::test_cut_off_nodes_keep_serving_if_they_reach_a_later_log_after_the_timeout`

## How it showed

A node with an intact disk restarts after 23 rounds, with its link down. These are simulated times in rounds after its start. It answers from 1.5 on.

| the link returns at | it refuses |
| --- | --- |
| 5.0 | from 5.45 to 7.0 |
| 5.9 or 6.3 | from 6.45 to 7.95 |
| 6.8 or 7.5 | never |

## Cause

The first row is [the documented rule](../../docs/guarantees.md#readiness), and matches the recorded fleets: until the timeout of 6 rounds, a node catches up first with any
holder that it reaches. The second row broke that rule. The timeout took effect only with the next commit, up to a round later.

## Fix

The timeout itself ends the rule.

## Attempts that failed

None. We kept the first row. A node whose first hellos are lost counts as cut off by mistake, and would otherwise serve an old model throughout its catch-up.
