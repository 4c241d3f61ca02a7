# A wiped node that then receives a worse encoder never answers

- State: fixed
- Rank: 2
- Found by: `benchmarks/fault_seeds.py --publications`, seed 950120
- Tests: `tests/simulator/test_publisher.py::test_node_that_gets_a_worse_encoder_just_after_a_wipe_fetches_the_replaced_one`

## How it showed

A node returned with an empty disk, and received a manifest whose lidar encoder the other holders found 30 points worse. It answered 503 for the remaining 60 rounds.

## Cause

It needed the replaced definition to fetch their encoder. A node wrote that only from its checkpoint, and after its new configuration had been loaded.

## Fix

A node keeps the definition that it runs before it tries a manifest. One that never ran the others' definition still needs [the files](../../docs/operations/rollouts.md#rollouts).

## Cost

One small file beside the identity for each replaced definition.
