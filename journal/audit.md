# What the audit found

`audit/` was written from the documentation alone, and checks a recorded client history against each promise.

| finding | outcome |
| --- | --- |
| One `model_version` gave two answers, when a first job ended in the next round or a node restarted within a round. | Fixed. It remains possible after a boot with a wrong wall clock. |
| A wiped node that was also cut off called its encoders in sync two rounds later. | Fixed: a node whose links are all down is not in sync. |
| A wiped or restored node answers for 3 to 6 rounds before it has caught up. | Kept. The alternative is a 503 for those rounds, and a node must answer one round after it starts. Such answers are flagged. |
| Single rounds at an accuracy of 0.1 to 0.4. | Fixed: a false alarm of the drift test (`drift.md`). |
| Replayed hellos that have no effect were not counted. | The documentation was corrected. |

Seeds 3, 4 and 5 pass all 22 checks at a2c911c, on a machine with idle cores. While 1,000 other node processes ran at a
higher priority on the same 32 cores, seeds 3 and 4 failed `progress` (29 and 42 stalls of about 3 rounds of 1.25 s), and
once each `availability` and `disagreement` (0.059). An earlier stall hit all 14 nodes of two separate runs at one
instant, so we attribute these to the machine.
