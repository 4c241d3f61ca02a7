# One transfer for snapshots and files

## Problem

There were three protocols for large objects. The log's snapshots used the chunks of entries: a relay passed them on
unverified, and a restart lost them. Replaced logs and the control plane each had another. 45 MB took an extrapolated 4.6 hours.

## Design

[The transfer](../docs/transfer.md) replaces all three. Entries and sums keep their chunks, since they are a few
datagrams long and must not wait for a status.

| question | chosen | rejected, and why |
| --- | --- | --- |
| The unit that is verified | One datagram, for 1.4% of its bytes | Sixteen: each hop waited for all of them, and then for a round trip. A 12 kB snapshot would not be pipelined at all. |
| Finding who is ahead | The node that lacks blocks asks. | Progress in hellos: every finished node paid for it for ever. |
| Reaching a copy through nodes without the sensor | The log's tree gives routes. | A search: two more crossings of each flapping link. Only replaced logs, which have no tree, search. |
| Recovering from silence | A poll, which only an idle source answers | Repeating the request: each repetition wastes a window on a link that is down in one direction. |

## Results

All figures are simulated.

| case | before | now |
| --- | --- | --- |
| 2.25 MB reach 99% of `district`, seed 1, in rounds | 78 | 62 |
| 250 nodes with 5M parameters: 99% of the holders agree after a heal that needs snapshots, seed 1 | 26 | 23 |
