# Leads that are not yet bugs

None has a test. Each was seen once or twice, or only outside a real node. [The list of bugs](bugs.md) has those that were confirmed.

- Three score drops in recorded fleets, one of F1 81 to 16, may come from the harness's own wrong labels. Three large nodes briefly lost 5 to 6 points.
- Recorded fleets on overloaded cores had gaps between commits and slow links, and two missed a heal. Two with wrong clocks each refused a request that P17 owes.
- In an audit, a restored node gave its outdated encoder a weight of 0.16 and lost 3 points. In another, two nodes stayed 2 to 3 points lower for 60 rounds or more after deleting wrong labels; one gave all weight to a model that was frozen during its recovery.
- A link that flapped after a wrong ingest cost 20 points in one of four runs. In two runs, a small node stayed at 17 to 23 after another's correction, against 29 to 43.
- Six deletions in a rollout cost a node with 30 labels 3 points.
- After an antenna's correction, one seed dipped from 88 to 48. Six later seeds did not.
- Without ids, a slow sensor's log with late labels is often refused after a deletion, and a new file can lose first rows that equal a short earlier one.
- A candidate that is lost again is not asked first. With fragments, `sheaf_weight` is nonzero only once per turn.

These tests pass close to their limits, so a change to early training can fail them:
`test_loser_blends_with_its_branch_only_if_the_winner_trained_apart`, `test_node_that_answers_before_it_has_caught_up_is_found` and
`test_three_of_the_first_five_seeds_follow_a_reported_rotation`.

## After the fixes of 0.5.0's bugs

Independent testers left these. None has been reproduced on real processes, unless it says so. A lead that was a bug has its own file.

Labels and models:

- A rotation among two interleaved real users was corrected after 350 labels, and not after 200 (real processes). With two translated roads, one took 80 labels against 20.
- In-process, `tasks/beam/extent.py` missed a rotation on 1 or 2 of 4 seeds, across the ends of the beam axis and at a site with one stop. A very noisy second sensor can hide a rotation.
- After a local change, rows outside the head's history train the encoders with their old labels. With 3,000 and 7,500 old rows of a position, the changed area still scored 99 to 100 in-process; a camera was not tried.
- Two drives of a stuck receiver cost up to 24 points more than unlabelled ones ([figures](drift-filter.md#abstaining)).
- 150 to 1,500 independent array snapshots count as 1 to 6 scenes; one set fell from 384 to 51 with the rule for few frames. `rare-events` gained 0.11 in one run of the privacy review.
- A rotation that is undone is not followed from the labels of one stop.
- A node that was stopped while it retrained `local` after a deletion scored 77 in place of 88 for about 35 rounds (real processes, once). A simulated kill in that retraining cost nothing.
- A site with 1% of blockages kept a rollout open once. A site without any may never leave `local` for an equally good `shared`.
- If under 90% of a wiped node's samples return, each restart may retrain `local`. `LocalTrial` counts empty entries as a log's age.
- The snapshot of `local` is not backed up, so a wipe may lose its gain.
- A node that has not served in a rollout may end a rollback after one round without growth, in place of [10](bugs/rollback-never-ends-after-wipe.md#fix).
- A first obstacle can be missed with 18 labels in its area. 2,000 random labels took a node with 200 correct ones to 77 points.
- Partial sweeps after an archive of full ones still raise `live_score_drop` briefly, to 64.
- New fleets with 600 labels on each node scored 5 to 7 points less than training alone.

Samples:

- A route that repeats 24 values to within float32 is refused as a rounded copy.

Changes and the log:

- A mixture fell from 91 to 67 around a further `publish` in an open rollout (real processes, once).
- A reinstalled holder behind a relay of 0.5.0 once answered 503 for 50 rounds of a weights rollout. Release 0.5.0 takes a limited averaging rate for convergence.
- From reading: holders that have applied a new encoder fork if only rejecting holders connect them.
- Links that really change accumulate toward a manifest's limit of 256 KiB. `status --mesh` can miss a quarter of the nodes.
- A night shift at one large holder harms the small ones, so the log reverts repeatedly and the alert fires. At a freshness of 1, errors must double before a vote reverts.
- An ordered point that only a deep or lossy holder has may need more than six surveys. The readiness bound ignores `uplink_kbps`, and files and training together can reach 1.5 times it.
- From reading: a second or batched deletion evades the limit of two thirds for keeping an earlier model. That model is now distilled after each retraining, but its required lead does not apply in an open rollout. The status calls a snapshot from before a retraining `shared`.
- A hub's leaves lag by up to 9 entries for up to 10 rounds when its overload starts, also at 2bb62d82.
- `test_no_node_falls_below_its_best_in_fault_free_fleets[34]` is close to its limit: under 1 of 7 roundings the node `near` loses 2.0 points, as at 2bb62d82.
- Across links of 1.5 s, a relay that asks for a rival branch's whole entry from a neighbour with only its header once took 8 rounds to change the branch.
- A late survey can count a small holder's labels twice for one entry.
- After [a correction of fast clocks](bugs/corrected-clocks-refuse-updates.md), an update that overtakes its sender's first report could be applied out of order. A node that returns to 0.5.0 while its high-water marks are ahead of mesh time probably refuses updates.

Among [12,000 real nodes](where-the-time-goes.md), in one run with a partition:

- After the heal, surveys counted up to 124,665 holders for a log with at most 6,343. We did not trace which offers repeat a subtree, or what the counts did to the steps.
- One rooftop did not commit for 2.5 rounds in round 20. Its log has only late rounds. In five such runs, no request failed at the start, as some had at release 0.5.0.

Serving:

- A program does not notice a generator inside a C extension.
- A local user can reach grpcio's own socket, outside the descriptor limit.
- The check on constant frames may refuse a sound encoder whose readings are tiny. After a slow reload, a node was once not ready for 3 rounds.
- `audit operate` fails `progress` and `reconvergence` [also on idle cores](bugs/busy-node-is-late.md#the-audits-of-0c5019ad). [The load checker](load-checker.md) has its own page.

Not tried: an upgrade during a fork's blend or with a fetched substitute, `cluster --resume` of an old run, wrong blocks from a peer with a valid key, publishing in an earlier `format_version`, a real power loss, a revert or deletion while movement is withheld, 16 to 31 holders with churn, and a holder of 0.5.0 that replays make-up entries.

## Tried, and no bug

| lead | how | result |
| --- | --- | --- |
| A change of an adapter's `scale` or `offset` costs a regression 10 points | real processes | 99.6 before, and 99.4 to 99.5 after |
| Two sensors that share 10 or 25 samples answer worse together | real processes | 100 together, as from the better one |
| A change of unit together with a rotation is not adopted | in-process, factors of 0.001 to 1,000 | 97 after 20 labels |
| Templates harm windows of three beams | three DeepSense sites | no loss |
| A replaced `token_file`; `samples delete` and `evaluate` as root; `--single-process` | real processes | as documented; files keep their owner |
| Flipped, truncated, duplicated and replayed datagrams | two real nodes behind a proxy | both stay ready and in sync |
| An interrupted `enroll` | an interrupt at each of 22 file replacements | a repeat ends with the right keys |
| Voted reverts with a kill and a cut | 13 real nodes, one run | in sync, without a quarantine |
| An evicted sample's corrected label stays in `identity.key.corrections` | reading | it is the current label, which a backup needs |
| `PUT /v1/peers` cannot end a kept link | reading | true, and now in the manual: a corrected address would otherwise end the link that connects the mesh |
| An encoder that is worse only in combination passes with another sensor's rollback | reading | [a recorded limit](bugs/rollback-forces-other-sensor.md#cost): no model has the restored encoder beside the replaced one, so the loss may be the rollback's |
| Repeated restarts of the trainer renew an earlier model's 10 rounds | real processes, 7 kills in a row | it ended 10 rounds after the first new trainer's start, or 2 after a deletion, and stayed ended |
| A node whose clock is 40 s ahead commits late | three real nodes | under libfaketime it stalled also at an offset of 0; with the offset in Python alone, it committed every round in sync |
| An upgrade changes a small node's answers | real processes of 0.4.0 | equal accuracy after a restart and an upgrade |

At 0f94cc6d, none of the fault seeds 2710000 to 2710299 failed.
At 4eeaa4c6, all 138 reproductions of the bugs of 48160976 passed in one run, without their variants.
At 377efd07, none of the fault seeds 3110000 to 3110099 failed. Of the 120 reproductions outside `upgrades`, 119 passed; `reload_drops_unstored_revocation` passes since d3d05965.
