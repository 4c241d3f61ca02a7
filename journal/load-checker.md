# Verdicts of the independent load checker

An independent model wrote a load script for five real nodes under faults, and a checker of its record. The checker has exited with 1 on most seeds since. This page traces those failures.

## Three fresh seeds

Each run had 200 s of the default faults, rounds of 2.5 s, and four cores that tests shared at times. Only the load script's ports were changed. They ran before the fixes of
[the first model's wait](bugs/first-model-waits-for-programs.md), except for 60413, and of [a correction's wait](bugs/correction-waits-for-earlier-compilation.md). Every sample was linearizable, and no model version decreased.

| seed | exit status | failed rule (violations) | cause |
| --- | --- | --- | --- |
| 60411 | 1 | A serving node keeps serving (9) | Checker, 1 |
| | | A ready status means answers (1) | Checker, 2 |
| 60412 | 1 | A serving node keeps serving (6) | Checker, 1 |
| | | A prediction takes under 2 s (3) | Product, 3 |
| 60413 | 1 | A serving node keeps serving (5) | Checker, 1, for three. Checker and product, 4, for two. |
| | | Ready only once caught up (2) | Checker, 5 |

1. A model that lacks a correction ends two rounds after it, once its trainer stops. The checker allows that around a reload, but dates the reload by the log's line for its end.
   These 503s came between its beginning and its end. With the line for the beginning added, and no other change to the rule, they pass.
2. The rule takes two ready statuses of one round for one ready period. The node was stopped and started between them, and a restarted node may report its stored round again. With such pairs left out, it passes.
   No run had a 503 between two consecutive ready statuses that were under 2 s apart.
3. The trainer hung for 5 s and was killed, a few rounds after a reload and several deletions. Predictions waited 13 s for the next trainer, so the model had no programs, and the log names no refusal.
   A refit after a deletion waits only 2 s for its programs, as the manual says. The earlier model may not answer any more, so nothing else can. Compiling the general program before the others would [only shorten that time](bugs/trainer-stops-before-programs.md#what-is-open).
4. The whole node was paused for 6 rounds, while its model lacked a relabelling from 4 rounds earlier. The server resumed before it heard from the trainer, and refused the waiting requests, as the manual says.
   The checker allows that only near a reload or a kill. The model should have been replaced before the pause, which is [fixed](bugs/correction-waits-for-earlier-compilation.md).
5. A restored node was paused for 14 rounds at the end of its catch-up. It then became ready with the entries 59 and 54, which two of the holders had when the pause began. The checker compares it with their entries at the pause's end.
   A node that is paused just after it gets ready gives the same answers, and both report that they are not in sync.

Two earlier seeds, 60401 and 60402, are void: their copy of the source lacked the compiled executor, so no model had programs. The first exited with 1 for two slow predictions, and the second was stopped.

## A fourth seed

Seed 60414 ran with both fixes, and no tests on its cores. It exited with 1 for one rule: two of 23,840 predictions took over 2 s. The one that we examined took 10 s, so its model had no programs.
That model was the first after a reload that followed a deletion. A second reload came about half a round later, and then a SIGTERM of the trainer.
Probably it was [published early](bugs/first-model-waits-for-programs.md), and the reload dropped its compilation: `finish_publishing` waited for a model's publication, not for its programs. [That is fixed, but for a trainer that is killed](bugs/trainer-stops-before-programs.md). The seed was not run again.

## Seed 9101

- **No large regression (1 of 519): product.** During an unpin, a status had the pinned model's round and sources with `pinned_round` null. The checker so took the score of the pinned model of round 12 for a regression. [That status is fixed](bugs/status-mixes-two-pins.md).
- **Under a tenth of ordinary rows are flagged (13 of 120): product.** [A model without programs had no references](bugs/model-without-programs-has-no-references.md).

## Seeds 70541 and 70542

Both ran on three cores of a busy machine, at half the traffic, and exited with 1. No rule on samples or model versions failed.

- **70541, a ready status means answers (1 of 239): checker,** as in 2 above.
- **70541, under a tenth of ordinary rows are flagged (14 of 101): checker.** They followed two starts, and the manual has the flag true until the first commit.
- **70542, a serving node keeps serving (74 of 223).** We traced the two that it printed. One followed a kill of the server after a correction's deadline, on a node whose job took over 5 rounds; that is [a fix's cost](bugs/ended-model-answers-after-reload.md#cost).
  The other fits 1 above, or [a silent trainer](bugs/ended-model-answers-after-pause.md).
- **70542, commands succeed (1 of 9).** A revert was refused, since that node had no restore point yet.

## Five seeds at 4ac782ba

The first three ran the unchanged script for 200 s, and the others a second model's extension with changed classes. Each had six cores, whose host took up to a quarter of the machine's time.
Every sample was linearizable, and no model version decreased. The extension's corrected checker passes 84621, and fails the same rules for 84622 and 84623. A run of 9101 was stopped unchecked after a minute, since that seed was not fresh.

| seed | exit status | failed rule (violations) | cause |
| --- | --- | --- | --- |
| 84621 | 1 | A serving node keeps serving (1) | Checker, 1 above. |
| | | A ready status means answers (1) | Checker, 2 above. |
| | | No earlier model answers after an unpin (36) | Checker: the node had no pin, so the unpin ended no model. |
| 84622 | 1 | SIGTERM (1 of 5) | Product, on starved cores: the exit took 5.1 s, against the manual's 5 s. The ports had closed by 4.6 s. It was not repeated. |
| 84623 | 1 | A pinned model is constant (2,004), not in sync under a pin (42) | Checker: two backups with a pin were restored under running servers, which rightly answered until a trainer read the disk. Without those 87 answers, the record passes. |
| 84624, with disk faults | 1 | A prediction takes under 2 s (3) | Product: [models without programs](bugs/trainer-stops-before-programs.md), as their latency shows. One prediction waited 18 s for a paused trainer, and two took about 2.3 s from a busy one. |
| 84625, 110 s without faults | 0 | None | |

One lead is open. In 84624, three nodes had median latencies of 18 to 370 ms in place of 3 ms for most of 45 to 75 rounds, and jobs of up to 14 rounds. No log names a refused program.
Perhaps predictions in the trainer delay the compilation that would end them. In 84625, such latencies lasted for up to 5 rounds.
