# Leads that are not yet bugs

None has a test. Each was seen once or twice, or only outside a real node. [The list of bugs](bugs.md) has those that were confirmed.

- Three score drops in recorded fleets, one of F1 81 to 16, may come from the harness's own wrong labels. Three large nodes briefly lost 5 to 6 points.
- Recorded fleets on overloaded cores had gaps between commits and slow links, and two missed a heal. Two with wrong clocks each refused a request that P17 owes.
- In an audit, a restored node gave its outdated encoder a weight of 0.16 and lost 3 points. In another, two nodes stayed 2 to 3 points lower for 60 rounds or more after deleting wrong labels; one gave all weight to a model that was frozen during its recovery.
- A request whose client times out is logged as "the node's trainer has stopped during the request".
- A link that flapped after a wrong ingest cost 20 points in one of four runs. In two runs, a small node stayed at 17 to 23 after another's correction, against 29 to 43.
- Six deletions in a rollout cost a node with 30 labels 3 points. A lidar of only zeros cost another sensor's requests 15.
- After an antenna's correction, one seed dipped from 88 to 48. Six later seeds did not.
- Without ids, a slow sensor's log with late labels is often refused after a deletion, and a new file can lose first rows that equal a short earlier one.
- A candidate that is lost again is not asked first. With fragments, `sheaf_weight` is nonzero only once per turn.
- An encoder that masks NaN padding only after its first layer skips steps with an error in the log, but no counter.
- The client refuses a `range` of ids that crosses 2^63. `export` refuses `avg_pool1d(kernel_size=length)`, and an exported pooling before a GRU refuses lengths 2 and 3.

These tests pass close to their limits, so a change to early training can fail them:
`test_loser_blends_with_its_branch_only_if_the_winner_trained_apart`, `test_node_that_answers_before_it_has_caught_up_is_found` and
`test_three_of_the_first_five_seeds_follow_a_reported_rotation`.

## After the fixes of 0.5.0's bugs

Independent testers left these. None has been reproduced on real processes, unless it says so.

Labels and models:

- With feedback in bursts of 100 to 500 frames and a shift, beam sets had all 64 beams in 16 to 50% of the requests, in-process. At 48160976 they never did.
- A rotation among two interleaved real users was corrected after 350 labels, and not after 200 (real processes).
- 5,000 rows from one spot took a site from 100 to 22 at 48160976. Today, 15,000 rows within 1, 3 or 10% of the road left it at 100 (real processes). An unlabelled regression output is answered with 200.
- A change of unit together with a rotation was not adopted for one seed of two. Templates may harm tracking windows of three beams; that predates the limit on their peak.
- Two drives of a stuck receiver cost up to 24 points more than unlabelled ones ([figures](drift-filter.md#abstaining)).
- 150 to 1,500 independent array snapshots count as 1 to 6 scenes; one set fell from 384 to 51 with the rule for few frames. 512 noisy requests of one scene form a training generation.
- A site with 1% of blockages kept a rollout open once. A site without any may never leave `local` for an equally good `shared`.
- If under 90% of a wiped node's samples return, each restart may retrain `local`. A sensor without readings may keep its node from going idle.

Samples:

- An evicted sample's corrected label stays in `identity.key.corrections`.
- `matches_readings` accepts a sample without readings. A sample that is restored without one sensor gets it back from an older backup.
- After a restore, a moved file and an earlier export together stored rows twice (real processes, three times).
- A route that repeats 24 values to within float32 is refused as a rounded copy. A new file may evade a refusal of `--first-row-index` under another `.npy` name.
- Feedback that gets 507 stops the calibration of beam sets. A large relabelling's dry run ignores the sample limit. Saved models keep the normalisation offset of deleted positions.
- `evaluate` as root may leave an `identity.key.scalings.json` that the node cannot read. `_read_scaling` may discard a choice of 0.3.0 for a `ScriptModule`.

Changes and the log:

- A node without earlier files may take a return to an upgraded fleet's first encoder for a rollback. An encoder that is worse only in combination passes with another sensor's rollback.
- `enroll` with an older copy's inventory may undo published sensors and links. `publish` ignores `is_durable` of a revocation.
- A night shift at one large holder harms the small ones, so the log reverts repeatedly and the alert fires. At a freshness of 1, errors must double before a vote reverts.
- An ordered point that only a deep or lossy holder has may need more than six surveys. The readiness bound ignores `uplink_kbps`, and files and training together can reach 1.5 times it.

Serving:

- A program does not notice a generator inside a C extension, or state in a global variable. A restarted server does not know which model the previous one had ended.
- A local user can reach grpcio's own socket, outside the descriptor limit. Feedback bypasses the limit on pending samples.
- The load checker's rule "a ready status means answers" fails when a restart lies between two statuses of one round. Two models traced that to the checker.
- `audit operate` failed `progress` and `reconvergence` on three shared cores. It has not run on idle ones.

From the next testers:

- A late survey can count a holder's labels twice for one entry. A wiped holder with under a fifth of the labels can lose its unreported deletions.
- After a wipe, a file's second recording and an export of it are both stored. A label that `relabel` gave to an unlabelled sample loses to the file's. A restore can lose a relabelling if one store got the row from an export, and the other from a moved file. All three are from in-process runs.
- Deleting the corrections file under a running node may block erasures until a restart.
- Blocks are verified on the event loop at each start, which took 1.5 s for 100 MB. After a slow reload, a node was once not ready for 3 rounds.
- The load checker exited with 1 on seeds 9101 to 9103. Four of its six failed checks were its own faults; C41 and I26 on seed 9101 are not traced. With jobs of 6 to 9 rounds on shared cores, seed 7104 failed C19.
- From reading: a holder that is absent for 20 of every 25 rounds never times out, and keeps slowing the served weights. Release 0.5.0 takes a limited averaging rate for convergence. `LocalTrial` counts empty entries as a log's age.
- In a new fleet, a node whose site the shared encoders explain up to 20 points worse than its own still waits for the idle training of `local`.
- In-process, `tasks/beam/extent.py` missed a rotation on 1 or 2 of 4 seeds, across the ends of the beam axis and at a site with one stop. A very noisy second sensor can hide a rotation.
- From reading: a wipe may lose the class versions of a task that was named, unnamed and named again. `change_lineage(0)` forgets a store. Two published class lists with equal names and different keys collide. `backup` into an empty directory replaces its mode and owner.
- A reinstalled holder behind a relay of 0.5.0 once answered 503 for 50 rounds of a weights rollout. A holder with other constants may still send updates. A second canary that drops the first one's `input_shape` may leave its adapters.
- The audit of a program misses a NumPy generator inside an iterator. The check on constant frames may refuse a sound encoder whose readings are tiny.

At 0f94cc6d, none of the fault seeds 2710000 to 2710299 failed.
At 4eeaa4c6, all 138 reproductions of the bugs of 48160976 passed in one run, without their variants.
