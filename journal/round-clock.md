# The round clock

**Problem.** Rounds must never go backward, yet a wall clock can be an hour wrong in either direction, and a disk can be
empty or an old copy. A node that believes a clock that is ahead finds every neighbour stale for an hour.

| option | why not |
| --- | --- |
| Trust the wall clock. | One wrong clock cuts its node off, or drags the fleet forward. |
| Resume at the durable round, and jump only when two sources agree. | A leaf with a slow clock never has two sources, and an old or empty disk reports a round that went backward. |
| Separate the mesh time from the reported round (chosen). | The reported round is `max(durable, mesh time)`, so it can stall but not fall, and an unconfirmed mesh time may still be corrected in either direction. |

The wall clock is read only at boot, so a step while running has no effect.

The fault search found two mistakes in the first version (120 seeds, 5 failures). A contradicted clock postponed the
first commit until a datagram proved itself fresh, which cannot happen during the silent first round, so the node
answered late; now a neighbour's time that is more than 64 rounds behind is taken at once. And a node that restarted on
a full disk never served. Our fix, to serve the stored model under its stored round, was wrong: a node cannot tell its
own disk from an old copy, and seed 235 reported round 2 after round 13. It now answers 503 until it has committed.

## One model per round number

`max(durable, mesh time)` had a flaw. A node that booted alone with a clock an hour ahead reported round 370, was
corrected to 10, and then committed a new model as 370 in every round for an hour. Five assignments to one field
covered the other ways to repeat a number. One rule replaced them: a commit takes its mesh round or the first unused
number, whichever is greater. The open question was how the numbers return to mesh time.

| option | result |
| --- | --- |
| Commit nothing until mesh time catches up. | Not built: the node would serve one model for an hour. |
| Never return. | Not built: any later wipe would be a rollback, for the rest of the node's life. |
| Work every second round. | Seeds 173 and 1607 failed. Nodes in opposite phases never served the same entry. |
| Skip one round in eight, the same one on every node (chosen). | No failure in the 1,320 seeds below 10,000 that have a clock step, apart from the negative rounds below and one that is not about clocks. |

The checkpoint now also holds the mesh round, and the clock starts from that. Starting from the number would have let a
node that is one ahead push the fleet's time forward at each restart.

| finding | outcome |
| --- | --- |
| An empty node with a clock an hour before the epoch never started (seed 6449; 84 of 10,002 seeds were excused for it, or for the milder case below). | A clock more than 15 minutes early is read as the epoch. The wait cannot go altogether, because `cluster` boots its nodes up to minutes before round 0. 41 seeds with a clock 25 s early remain. |
| By reading: of two unconfirmed clocks in conflict the later won. One fast clock and one restarted neighbour, cut off together for three rounds, moved the whole fleet forward for good. | The earlier wins. That was impossible while a node whose time stepped back had to repeat its round number. |
| By reading: on a full disk, the last model kept `encoders_in_sync: true` for ever. | The mark expires two rounds after its commit. |
| With every clock right, a node that was paused before its clock was confirmed read 8-round-old datagrams from its socket, took their time and passed it on (seed 1217, `none`; the limit `mesh_time_behind` had hidden this). | A step back that a delay could explain needs a second datagram with the same lag, 0.4 round later. |
| The new schedule trained a negative round after a step back to before the epoch (seeds 6712, 7991, 9697), and an empty node waited with its slow neighbours (21193). | A clock that has passed the epoch ignores a time before it. |

## Rollbacks after a lost disk

30 of those 1,320 seeds report a lower round after a wipe or a restore. In some the lost disk had reported rounds from a
fast clock; in the others the node boots with a slow clock and hears nobody in time.

- Always waiting up to 0.7 round for a neighbour, also with a plausible wall clock, removes 3 of the 30 (891, 3744, 6695).
  It would delay the first answer after every ordinary restart by up to 7 s, so it was not adopted.
- Neighbours could remember a node's last number. That helps only if the node reconnects before it loses its disk and
  the neighbour does not restart. It needs a field in the hello, and was not built.

## Starting on a full disk

Can neighbours confirm that a stored round is the last one reported? No. Take two histories: a node commits round 10,
is cut off, crashes, and restarts in round 14; or its disk is copied at 10, it is cut off, reports 11 to 13, and restarts
in round 14 from the copy. The node and its neighbours have the same state in both, and answering as round 10 is a
rollback in the second. Only a stored round that equals the current one is safe.

The testbed's full disk fails every write, which hid what a real one does. On a full 16 MB tmpfs, with commits of 13 kB:

| the store had | and ended by | commits after the start | with a 512 KiB reserve |
| --- | --- | --- | --- |
| 20 commits | a crash | 0 | 20 |
| 20 commits | a clean stop | did not open | 18 |
| 400 commits | a crash | 497 of 500 | 349 |
| 400 commits | a clean stop | did not open | 17 |

A clean stop deletes the write-ahead log, and SQLite cannot recreate it. With the reserve file the first commit
succeeds in all four cases, so the node answers. The third row loses commits because the reserve is taken again after
the first. `gossip` and `none` write whole encoders, so the reserve covers them only up to about 0.1M parameters.

That reserve served one start. It was free from the start to the first commit, when samples or another program could
take it; the write-ahead log kept it afterwards; and it was allocated again whole or not at all. Now it is free only
while the database opens and during the first commit, that commit truncates the log if the disk is full, and the reserve
takes back whatever is free. `tests/storage/full_disk.py`, with `START_COUNT = 200`, refills a 4 MiB tmpfs before and
after each opening, and commits 34 kB of which 4 kB are new:

| reserve | starts that commit, each stopped | each killed |
| --- | --- | --- |
| free until the first commit | 0 | 0 |
| free during the opening and the first commit, with the log truncated | 11 | not counted; over 30 |
| also allocated after closing, which deletes the log's 32 KiB index | 80 | 105 |
