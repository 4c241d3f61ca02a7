# Promises whose text the fixes after 0.5.0 have narrowed

Models that wrote none of the code compared the manual with that of 48160976, by reading. The ids are those of the list of that commit's promises.
Most rows are a refusal or a wait in place of a wrong answer, or a limit that 48160976 had without stating it. No promise may become weaker,
so each row needs either a fix or the finding that it is a fix's recorded cost.

[Scheduled activation](scheduled-activation.md) has since replaced the movement limit, so the rows C3, C5, C19 and C88 on that limit no longer apply.

| promise | the manual now says |
| --- | --- |
| C92, I116 | A reported rotation needs 4 labels (was 2 to 4), indices 4 to 6 (3 to 6); "many reflections" is a new exception. drift-filter.md measures only 57 points at 4 labels. |
| C93 | One constant beam is never an obstacle (was: from 56 observations). A rotation under 1.25 times the labels' scatter, or in fewer than 2 or 3 areas, is not corrected. |
| C28, I118 | A slow first job delays a restart's answers, or an unpin, if the stored model has learned samples that are deleted or relabelled. That is [a fix's cost](bugs/ended-model-answers-after-restart.md). |
| I13 | After a pause of the trainer or the server beyond a deletion's deadline, predictions get 503 until the refit commits. That is [a fix's cost](bugs/ended-model-answers-after-pause.md#cost). |
| I46 | An export that repeats a stored file's rows at their indices is refused, also if it is an exact lap. That is [a fix's cost](bugs/export-after-moved-file-duplicates.md#cost). |
| I62 | The labels of an unpublished class stop training if it is published under another name. That is [a fix's cost](bugs/list-before-history-takes-other-class.md#cost). |
| I103, I9 | The status `round` can be null again after a commit, "while a first model is being published". |
| I13 | New exception: everything needs the trainer while a compilation lasts over 20 s, over 2 s after a deletion, or into the earlier model's last round after a reload or a restart. |
| I49 | "Live predictions" now remain after a deletion too; `identity.key.corrections` holds relabelled samples' current labels. |
| I1, I28, I31 | Without a token, another local user can no longer send feedback or samples (403). Needs an upgrade step. |
| I113, I38 | A 0.4.0 client's rows without ids get 410. A grown earlier file needs `resume`, not `skip`. |
| I45 | A dB row with a maximum of 1 and no negative value is refused without a marker (was: only files of 4 or more such rows). |
| I111, I112 | The module decides only unchanged readings and tokens. Any other is refused by `upgrade`, `publish` and an untrained node (was: only a format 4 logarithm or gain). |
| I84 | A promotion is compared if the rollout also has a later or unpromoted change. |
| I66 | A rollback waits while another sensor's new encoder is worse; a restored encoder that never served is compared. |
| I52 | A sensor answers alone after any outage only "while the store has" its samples. |
| I53 | Exact copies no longer always train once. |
| I43 | A unit change is adopted only if its labels "cover the earlier labels". |
| C2, I11 | A task may not fuse a small or constant sensor; with over five sensors only some subsets have a head. |
| C27, C28 | A wiped node that served `local` also waits until it has retrained it. That outlasts the catch-up if its jobs are slow. |
| C34, I95 | On Btrfs with older files or snapshots, or an old Linux, a full disk can end the trainer with SIGBUS. |
| C36 | The write-ahead log exceeds 32 MiB while another process reads. |
| C76 | No holder counts as worse while freshness is 0.1 above the approved point's. |
| C87 | An account that neighbours return counts for new readings too, so it no longer renews. |
| I54 | A node with other constants after a PyTorch upgrade does not start. PyTorch 2.10 is now the minimum (was 2.6). |
| I59 | Pooling over a variable length needs PyTorch 2.13. |
| I97 | The watchdog does not limit the first start. |
| I13 | Also need the trainer: user code that makes Python numbers, draws random numbers, reads a clock or changes a global variable, or a task that changes its attributes. |
| I5, I68 | New 429 at 128 `/v1` requests and 64 model changes; a pin can wait for a new trainer. |
| I66 | A rollback also waits for 10 held-out rows of another sensor, and keeps comparing while another sensor's rollout is open. |
| I75, I76 | A node enrolled by 0.5.0 keeps its own copy's keys until they change in the fleet directory. For an older one without `upgrade`, an edit from before the first command replaces no value of its own copy. |
| I117 | After a wipe, a moved file with a corrected row needs `--equal-rows skip`, or `resume` if it has more of a row whose copies were all corrected. A new recording that repeats a corrected row under the old path is refused. |
| I43 | A new origin takes 50 to 200 labels (was 50 to 100). |
| I66 | Without a manifest, a node that never served the restored encoder switches only once another holder attests the rollback, which nodes of 0.5.0 neither do nor relay. |
| I81 | A node needs free space of twice a weights file, and a holder 3.5 times for its three copies. |
| I100 | With `max_guest_links = 0`, a node accepts one guest that a manifest links to it. |
| I112 | A scaling that 0.5.0 converted, and that equals its guess, yields to another declaration. |
| C19 | Among 32 or more holders, fewer than an eighth may exceed the threshold in an outage, by no stated bound. In any fleet, so may a holder that misses a retraining, a revert, a large join or a snapshot. The exemptions for label streams and for an entry in flight are gone. |
| C34 | After its wall clock was set back between two runs on one boot, a node must commit before it answers. |
| I85 | A mount point, the working directory and a directory in a read-only parent get `node.sqlite` last, in place of appearing complete. `backup` refuses an `identity_file` inside the data directory. |
| I43 | Swapped axes with a factor of 8 to 500 under few classes are not adopted. After a change of scale, earlier readings of up to 8 features keep training, which costs the new unit up to 16 points at 200 labels. |
| I13 | Ill-conditioned encoders and attention on values that are not finite need the trainer. |
| C4 | Noisy readings of 6 to 31 values can lose their privacy budget, unless they follow their labels along a road and those labels [do not cluster](bugs/noisy-road-counts-as-few-scenes.md#cost). |
| C48 | The snapshots' file has up to 19 MiB for encoders of over 115,000 parameters (was about 4). [The cost](bugs/wipe-loses-stepped-weights.md#cost) of keeping their score through a wipe. |
| C67 | A holder that has used some of a finite privacy budget keeps a model from before the retraining, without a time limit, while that has a lower error. Its encoder is [distilled](bugs/earlier-model-serves-deleted-labels.md#distillation), and keeps what the deleted labels have taught about readings like the node's own. [The cost](bugs/deletion-erases-spent-holders.md#cost) of keeping its score. |
| C44 | On a node with a spent budget, two kinds of slot stay without weight until the logs converge (was 10 rounds). The same fix's cost. |
| C4 | Holders whose frozen weights differ send no updates, so one such holder can stop its log's training. [The cost](bugs/constants-change-under-one-digest.md#cost) of not training one log on two models. |
| C88 | The movement limit delays nightfall by about 10 rounds, and a small stream with an often absent holder by about 100, which costs 7 points. A new stream of 20 nodes reaches its target in 75 to 85 rounds (was 22 to 35). [The cost](bugs/limit-delays-label-streams.md) of keeping C19. |
| C3, C5 | 12,000 nodes reach the target in 29 rounds from an archive (was 16 to 18). With a stream they have not reached it by round 90 (was: in 75), and end at 83.3 points (was 86.8). Each is one run, on another seed. The same limit's cost, [after its fix](bugs/city-stops-learning.md). |
| I23 | A ninth pair of `coverage` and `tolerance_db` is rounded to a stricter one, so its sets are larger. [The cost](bugs/ninth-target-loses-coverage.md#cost) of keeping I22. |
| I29, I5 | Feedback gets 409 after a change of `beam_count`, and 429 beyond the limit on waiting samples. |
| I33 | A client of `connect_node` gets 400 for predictions after classes were reordered, renamed or removed, until it connects again. So does its `evaluate` after classes were appended. [The cost](bugs/predict-returns-other-class-order.md) of not returning scores in another order. |
| I34 | A node's directory that is restored to another host or path needs `--installed` until the node has started from it. [The cost](bugs/copied-config-hides-node.md#cost) of refusing copies. |
| I46 | An exported id that is deleted and has other readings is refused, not skipped. It stays deleted. [The cost](bugs/exports-of-two-nodes-collide.md#cost) of not skipping another recording. |
| I62 | An edit of `classes` that may replace a class, or rename and move it, is refused, and takes two changes. [The cost](bugs/replaced-class-takes-labels.md#cost) of not giving labels to another class. |
| I62 | The first class names of a task cannot move until a manifest has made them stable. [The cost](bugs/canary-moves-first-class-names.md#cost) of giving all nodes the same labels. |
| I85 | Without a manifest, a backup from 0.5.0 or a replaced machine is refused after an ambiguous change of classes. [The cost](bugs/restore-after-wipe-returns-class-samples.md#cost) of not mislabelling it. |
| I75, I79, I101 | A link that a manifest removes stays while one that replaces it has never been up, also after `PUT /v1/peers`. [The cost](bugs/wrong-address-splits-mesh.md#cost) of keeping the mesh connected. |
| I112 | Under formats 2 and 3, the module does not decide if its first layer is TorchScript or functional. [The cost](bugs/unhooked-first-layer-loses-scaling.md) of not guessing. |
| I76, I92 | `enroll` refuses a new node whose default `http_address` a moved node keeps on that host, also if the two only share a public address. [The cost](bugs/new-node-takes-kept-http-address.md#cost) of not enrolling a node that cannot start. |
| I75, I110 | A manifest at its size limit hides an upgraded fleet's `is_fleet_large` from nodes of 0.5.0. [The cost](bugs/large-upgraded-fleet-cannot-publish.md#cost) of not refusing it. |
| I54, I55 | `enroll` and `publish` refuse an encoder that applies dropout in evaluation mode. [The cost](bugs/dropout-in-evaluation-mode.md#cost) of not serving random answers. |
| C101, I8 | A regression output that no sample labels is answered with NaN, or `null` in JSON (was 0). [The cost](bugs/unlabelled-output-is-zero.md#cost) of not inventing a value. |
| I13 | A model that has ended after a deletion, while its trainer was paused, stays ended. The node answers 503 until the refit is committed. [The cost](bugs/ended-model-answers-after-pause.md#cost) of keeping I16. |
| I66 | A node without a record of the restored log's evidence switches once that has stopped growing for 10 rounds, which can be below half of it. [The cost](bugs/rollback-never-ends-after-wipe.md#cost) of ending its rollback. |
| C109 | An edit of over a third of the samples ends the comparison with earlier live scores, and so the report of a true drop. [The cost](bugs/deleted-samples-keep-reference.md#cost) of not reporting a false one. |
| I38, I113 | A stored CSV file without ids that has pandas' index name below a row of units needs `--equal-rows skip` once. [The cost](bugs/index-name-becomes-sample.md#cost) of not storing that name. |
| I40, I45 | An export is refused if it repeats a stored file at the same row indices, also if it is an exact lap. [The cost](bugs/export-after-moved-file-duplicates.md#cost) of not storing those rows twice. |
| I68 | After a restart, an unpin awaits the first refit for deleted or relabelled samples. [The cost](bugs/ended-model-answers-after-restart.md#cost) of keeping I16. |

Besides those with a link, the fixers have found these rows to be a fix's cost, which its journal file records: C2, C4, C92, C93, I11, I38, I43, I45, I52 to I54, I66, I75, I76, I81, I84, I100, I111 to I113, I116 and I117.
By their reading, I49, I59, C36 and the Btrfs row state limits that 48160976 had too. Nobody has ruled on the others.

## Where the manual has followed the code, without a fix

Unless a row says so, these are no fix's cost. Each promise still stands, and is not kept.

| promise | the manual now says | expected failure |
| --- | --- | --- |
| I27 | After a reload that changes no `input_shape`, or a trainer's restart, `is_out_of_distribution` may follow the previous commit's samples (was: true until the first commit). [48160976 did not keep it either](bugs/model-without-programs-has-no-references.md#fix), once a client had asked for the flag. | None. A test requires the present behaviour. |
| C41 | After the deletion of a wrong ingest that outnumbers its other samples, a node can stay [up to 7 points lower](bugs/deleted-ingest-leaves-lower-score.md). | `test_deleted_ingest.py` |
| C66 | Other holders' steps can [overwrite](bugs/deletion-erases-spent-holders.md) the part of the shared encoder that holders with spent budgets have taught (was: it stays). | `test_spent_holders.py` |
| I49 | A saved model keeps its normalisation mean, which is [a parked vehicle's deleted position](bugs/saved-model-keeps-position.md). | `test_saved_offsets.py` |
| C93 | An obstacle's correction can lapse if later labels [reach its edge](bugs/later-labels-undo-correction.md) or [number thousands](bugs/history-drops-obstacle.md). One that [returns](bugs/returning-obstacle.md) may be followed in part. | `test_earlier_changes.py` |
| C92 | A rotation needs labels from over two fifths of the site, or 55% at one end, [among the earlier readings](bugs/second-lane-counts-as-rotation.md#cost). That is [a fix's cost](bugs/obstacle-undoes-rotation.md#cost). An obstacle soon after it can undo it, and a lane under about 8 times the position noise away can count as one. | `test_consecutive_changes.py` |
| I13 | If a trainer is [killed before its model has programs](bugs/trainer-stops-before-programs.md), predictions wait for the next one. | `test_late_programs.py` |
| C19 | Among over 1,000 holders, one that is cut off for over two rounds can exceed the threshold until it has caught up. That is [a fix's cost](bugs/city-stops-learning.md#cost): waiting for those holders stopped a city's learning. | `test_movement_limit.py` |
| C12 | After a correction of two neighbours' fast clocks, their updates are [ordered by the sender's round numbers](bugs/corrected-clocks-refuse-updates.md), not by mesh time. If the sender has lost those, either runs 0.5.0, or `encoder.sync` is not `log`, they are refused, or applied if their mark was dropped. | `test_corrected_clocks.py`, for the refusal |
| I99 | For a name with only an IPv6 address, nodes that were enrolled earlier need `listen_address = "[::]:PORT"` by hand. That is [a fix's cost](bugs/host-name-fleet-cannot-publish.md). | None |
| C66 | A deletion by a holder in the pool [does not reach the winning branch](bugs/partition-loses-small-deletion.md) once its own branch has retrained. | `test_pooled_deletions.py` |
| C41, C67 | Another holder's deletion can [cost a present holder up to 10 points](bugs/deletion-lowers-present-holder.md). | `test_expiring_snapshots.py` |

## Where a page promises more than the code does

The promise is unchanged, and the page with the exception states it.

| promise | the code |
| --- | --- |
| Heads never leave (C16) | `sheaf.mode` `frozen` and `gradient` are not private; first sections are mostly the sender's. |
| 2 points, except 1 to 3 nodes with few labels (C41) | README: 4.6 with 500 labels, 5 when all are late. |
| Miscomputed results are dropped (C70) | Up to three wrong updates leave first. |
| An error has changed nothing (I3) | A `/v1` request cut by the trainer's death. api.md now says so too. |
| Only hashes, times and the latest head's sketches remain (I49) | A pin keeps its sketches; a request's readings stay in memory for 10 minutes, which data.md now says too. |
| Encoders keep their logs (I111) | A zero output layer under formats 1 to 3 gets a new log (it had never trained). configuration.md now says so too. |
| Milliseconds without a trainer (I13) | serving.md's list; everything without a C compiler. |
