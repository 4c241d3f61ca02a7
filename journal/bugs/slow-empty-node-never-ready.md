# An empty node with slow jobs never becomes ready

- State: fixed
- Rank: 1
- Promises: P23, P106
- Scripts: `slow_empty_node_never_ready`
- Found by: the journal
- Tests: `tests/node/test_sync_flag.py::test_empty_node_whose_jobs_take_several_rounds_becomes_ready`

**Cause.** Readiness required a served entry within two of the head, which no job of several rounds returns (K3).

**Fix.** The node has caught up if it serves the head of its job's start, and its chain is at the present head. Such a holder also
attests its log.

**A second cause.** The small chunks of [another fix](uncounted-cost-skips-commits.md) multiplied the script's fixed cost per
pass, so it failed again. Only a node that serves uses them now. The script's node is ready after 54 of its 60 seconds.
