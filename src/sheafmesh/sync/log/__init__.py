"""`encoder.sync=log`: fleet-wide averaging of encoder updates through a hash-chained log.

A round is one run of the echo algorithm per sensor: `wave` floods the new entry, and `echo` and `route` return the
sums. `transfer` moves every object, through `download` and `upload`. `relay` composes those, and `holder` adds
`catchup`, `contributor`, `election` and `sequencer`.
"""
