"""`encoder.sync=log`: fleet-wide averaging of encoder updates through a hash-chained log.

A round is one run of the echo algorithm per sensor. `state` has the node's role and every transition, and `parameters`
every tuning value. A `Relay` composes `flood`, which spreads the new entry, `echo`, which returns the sums, and
`download` and `upload`, which move entries and snapshots. A `Holder` adds `catchup`, `weights`, `contributor` and
`sequencer`.
"""
