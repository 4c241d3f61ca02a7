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

**What remains.** A node that boots alone with a clock that is ahead repeats one round number until mesh time catches
up, while it keeps training. A node that has lost its disk, has a slow clock and hears nobody has no way to know its
last round.
