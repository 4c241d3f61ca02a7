"""The record of a run: what `simulate` and `cluster` observe from outside the nodes, and what `report` reads.

Each shard writes one manifest with `format.write_manifest`. Any number of its processes then append to their own
parts through `recorder.Recorder`. `models.ModelObserver` adds scores, probe outputs and the privacy search.
`merge.load_record` merges the parts of all shards, also those that a power loss cut short.

Times are testbed times: fractional rounds since the fleet epoch. Round r is the interval [r, r + 1). The score of
round r is that of the model served at time r, so the last scored round is `round_count`.
"""
