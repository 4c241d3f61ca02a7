# The checks of release 0.5.0

## Audits before the release candidate

A model that wrote none of the code listed [the promises](../audit/promises.md), added the schedule `operate`, and ran the audits.

## A refusal after a cut-off start

In the checks of 0.4.0, a node answered after a cut-off start and then refused for two rounds when its link returned. That is deterministic.
Five leaves of one hub ran as real processes at 5c5fd2d4, with rounds of 1.5 s. Each was down for over 10 rounds, and then started without a link.

| the link returns after | first answer | 503 again |
| --- | --- | --- |
| 2.5 rounds | 1.6 | from 3.0 to 4.6 |
| 4 | 1.6 | from 4.9 to 7.5 |
| 5.5, 7, 10 | 1.6 to 1.9 | never |

A node that reaches nobody serves its intact disk after 1.5 rounds. If it hears a ready holder that is over 2 entries ahead before its timeout of
6 rounds, `Readiness.observe_mesh` ends that, and the node catches up first. It is no longer cut off then, and its disk is outdated, so the
[rule of readiness](../docs/guarantees.md#readiness) applies, which states this case. `operate` checks that a link which returns after the timeout interrupts nothing.
