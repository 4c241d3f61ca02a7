# A node that is wiped during a rollout serves the rejected encoder, or never answers

- State: fixed
- Rank: 1
- Promises: P17, P26
- Scripts: `wiped_node_serves_rejected_encoder`, `wiped_node_refuses_throughout_rollout`
- Found by: the fault search (K4)
- Tests: `tests/node/test_replaced_logs.py`, `tests/cli/test_earlier_fleets.py::test_enroll_keeps_each_definition_with_a_replaced_encoder_also_for_new_nodes`

## How it showed

The two scripts, and fault seeds 131, 7538, 7673, 7819, 20309 and 25587.

## Cause

The node had only the new definition, and judged its log by evidence, which says nothing about accuracy.

## Fix

`enroll` keeps replaced definitions in each node's directory. Holders attest the id of the log that they retain, and
pool their significant losses by new log. A node with an empty disk trains the attested earlier encoder alone, and opens
a rollout with it unless the holders have compared the new one and found no loss. A node that reaches no holder tries
its latest earlier definition, and decides on its own rows. Without the definition, a node waits while the log is
rejected.

In the scripts the node is ready after 12 rounds. Five of the seeds pass; [7538](wiped-node-loses-fleet-training.md)
keeps one of its three kinds of failure.

## Cost

The readiness report has a fourth attestation, in protocol 4. The substitute scored 86.7 where the node had 90.4, and
93.5 where it had 97.5.

## Attempts that failed

A serving node first took its substitute on any significant loss on its own rows. In `audit changes --seed 302` it then
switched six times, so the holders must now doubt the log too.

Opening the rollout only if the new encoder is rejected left seed 131 failing: nodes with 20 labels compare nothing.
Fitting the substitute only without a RETAINED left a node of seed 7538 refusing, since it had a blend.
