# Holders that reject a manifest lose the relays of their log

- State: open
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_publish.py::test_relay_passes_on_the_log_of_holders_that_reject_a_weights_manifest`

## How it showed

Two holders that were linked through a relay lacked the factory of a published encoder with a weights file. They rejected the manifest and kept the replaced log, which the relay dropped.

## Cause

A node [relays the replaced log](bug-weights-transfer-splits-encoder.md) only while a neighbour lacks blocks of the file. Nothing tells it that a holder has rejected the manifest.

## Possible fix

Announce the applied version, and relay the replaced log while any holder is behind. Until then, install the factory or publish the earlier definition. During a canary all nodes relay both logs.
