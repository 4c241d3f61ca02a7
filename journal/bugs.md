# Bugs since 0.3.0

Failures that share a cause count as one. Rank 1 is lost data, a wrong answer, a serious hole or a crash loop; rank 2 is the rarer or smaller of those;
rank 3 is any other broken promise. A bug that is fixed in part counts as open. The open ones come first, by rank, and [the known issues](../docs/known-issues.md) have those that affect users.

| state | rank 1 | rank 2 | rank 3 |
| --- | --- | --- | --- |
| open | 3 | 28 | 18 |
| given up | 0 | 1 | 2 |
| closed as a limit | 0 | 3 | 6 |
| fixed | 154 | 320 | 253 |

| rank | bug | state |
| --- | --- | --- |
| 1 | [With four to six unequal roads, the last one stops earlier roads from training](bugs/further-road-discards-roads.md) | fixed for the regression; open for the cases under What remains |
| 1 | [One holder's deletion erases what holders with spent privacy budgets had taught](bugs/deletion-erases-spent-holders.md) | fixed for those holders; open for the cases under Cost |
| 1 | [With a copy of `node.toml`, `ingest` and `samples delete` succeed and never reach the node](bugs/copied-config-hides-node.md) | fixed, except for the copies under Limit, for which no fix is possible; the rest is open |
| 2 | [After a wipe, a correction can miss its row in a backup, or apply to a new recording](bugs/corrections-miss-other-keys.md) | open; fixed for the first case |
| 2 | [Thousands of later labels displace those that show an obstacle](bugs/history-drops-obstacle.md) | open |
| 2 | [A drifting position overrides a better sensor](bugs/drifting-position.md) | fixed for most drives in recorded order; open for two whose errors agree along the road, for some shuffled drives, and for masks with about 100 labels |
| 2 | [A heal across several failing links in series can miss its bound](bugs/heal-across-failing-links.md) | open: across links in series that are each down a fifth of the time, about 6% of the forks outlast the bound, from 20%. |
| 2 | [A machine that is reinstalled while its neighbour is down spends a second privacy budget](bugs/cut-off-reinstall-renews-budget.md) | fixed; open if no reachable neighbour has the total |
| 2 | [A node can score less in the mesh than alone](bugs/worse-than-alone.md) | open: A node with few labels can score less than it would alone: by up to 3 points in 30 simulated cases with the default encoder, and 22 with four hidden units. In 0.4.0, the ray-traced city's worst tenth lost 5 points, and one node with 12 labels 23 F1 points. |
| 2 | [Another holder's deletion takes a present holder's snapshots, and 14 to 24 points](bugs/deletion-lowers-present-holder.md) | fixed up to the score of the holder's `local`; the rest is open |
| 2 | [A node does not regain its score after the deletion of a large wrong ingest](bugs/deleted-ingest-leaves-lower-score.md) | open |
| 2 | [A node with few labels falls below its best score](bugs/few-labels-fall-below-best.md) | open: in 2 of 40 fresh fleets, a node with few labels falls 2.3 or 5.0 points below its best score without a fault, and nodes with about 500 labels lost up to 4.6 in audits. |
| 2 | [The start of a rollout changes a small node's mixture, and lowers its score](bugs/rollout-start-reweights-models.md) | open |
| 2 | [One new label moves a node's score by 10 points](bugs/one-label-flips-score.md) | open |
| 2 | [A node's score dips while labels keep arriving](bugs/score-dips-in-label-stream.md) | open only in a build without kernel heads, whose late nodes dip by up to 3.4 points. [Unmodified nodes](bugs/score-dips-in-label-stream.md#unmodified-nodes) dipped by at most 1.6 in 27 runs. The loss after a wipe [has its own file](bugs/wipe-loses-stepped-weights.md). |
| 2 | [A reinstalled node never answers while a rollout to a worse encoder is open](bugs/reinstalled-node-never-answers.md) | fixed for published changes and for built-in encoders; open if the change was not published and the replaced encoder has a custom factory or a weights file |
| 2 | [A removed link ends although its replacement has never been up](bugs/kept-link-ends-too-early.md) | fixed; the rest is open |
| 2 | [A wiped node with few labels scores less than before](bugs/wipe-loses-stepped-weights.md) | fixed, except for snapshots that release 0.5.0 took, whose earlier rounds no node has kept; the rest is open |
| 2 | [An older relabelling in the corrections file undoes a later correction of the same sample](bugs/older-relabelling-undoes-later-correction.md) | fixed, except for the case under Limit; the rest is open |
| 2 | [Copies can disagree at the bound behind failing links, or while an entry is in flight](bugs/copies-disagree-at-bound.md) | fixed for delayed entries; open for the others |
| 2 | [Most positions with an offset are not out of distribution](bugs/shifted-positions-are-not-flagged.md) | open: `is_out_of_distribution` flags only 27 to 51% of the positions that are shifted by one standard deviation, at three of four real sites. |
| 2 | [Neighbours refuse each other's updates after their fast clocks are corrected](bugs/corrected-clocks-refuse-updates.md) | fixed; open if the sender has lost its `identity.key.state`, either end runs 0.5.0, or `encoder.sync` is not `log` |
| 2 | [Frames of a single static scene count as distinct samples](bugs/lone-scene-counts-as-distinct.md) | fixed for white noise; open for varying gain |
| 2 | [Noisy repeats of static positions count as distinct samples](bugs/noisy-positions-count-as-distinct.md) | fixed; open for under a tenth of the sets in very mixed units |
| 2 | [Once one holder serves a draft, the others take that for a rollback](bugs/served-draft-counts-as-rollback.md) | fixed; the rest is open |
| 2 | [Random labels get full weight if consecutive frames share them](bugs/correlated-random-labels-get-weight.md) | fixed for the readings' lead; open for the held-out rows of shuffled frames |
| 2 | [Small holders keep answering from another holder's deleted wrong labels](bugs/earlier-model-serves-deleted-labels.md) | fixed for the answers; the rest is open |
| 2 | [The leaves of a hub catch up after the bound](bugs/hub-heal-exceeds-bound.md) | open: A hub with 12 leaves that lose a fork together heals in 29 to 37 rounds, about twice what its snapshots require, and one with 8 can take 26 in a new fleet; the usual bound is 23 or 24. |
| 2 | [The live score of a slow drive overstates the accuracy elsewhere](bugs/live-score-overstates-new-site.md) | open |
| 2 | [The shared encoder does not learn a kind of site that only small holders have](bugs/late-small-holders.md) | their updates now get their weight; an encoder that has already trained still learns less from them (open) |
| 2 | [After a restore of an earlier backup, a later backup loses its corrections](bugs/earlier-backup-undoes-later-corrections.md) | fixed, except for the case under Limit; the rest is open |
| 3 | [A small node keeps an early model after a neighbour's labels were replaced](bugs/snapshot-outlasts-replaced-labels.md) | open |
| 3 | [A busy node needs more CPU than in 0.4.0](bugs/busy-node-is-late.md) | open: With the audit's rounds of 1.25 s, nodes with two or three sensors stall for up to 5.2 rounds, which fails `progress` in 6 of 9 audits of 0.6.0. |
| 3 | [A restarted server ends a model whose refit is overdue](bugs/restarted-server-ends-model.md) | open |
| 3 | [A new log's first surveys are incomplete, and its cohort overshoots](bugs/new-log-overshoots-cohort.md) | open |
| 3 | [An encoder with dropout in evaluation mode is enrolled, and answers at random](bugs/dropout-in-evaluation-mode.md) | fixed for PyTorch's dropout; open for an encoder's own random masks |
| 3 | [A link that is added, installed and removed by hand stays in force](bugs/unseen-edit-stays-in-force.md) | fixed for fleets whose keys and links compress to 16 KiB; open for larger ones, and for any key of a node that release 0.5.0 has enrolled |
| 3 | [A new fleet whose labels arrive as a stream misses its target at round 20](bugs/streamed-labels-close-gap-late.md) | open: A new fleet of small nodes whose labels arrive as a stream closes 70 to 83% of its gap to central training by round 20, against a target of 90%. |
| 3 | [A new recording loses the rows that equal the whole earlier file](bugs/new-recording-repeats-earlier-file.md) | fixed, except for a file that is truncated in place and for an exact lap, for which no fix is possible |
| 3 | [A node without earlier files skips the comparison of an encoder from before the upgrade](bugs/return-to-first-encoder-is-forced.md) | open |
| 3 | [A restored node exits on a full disk if samples were deleted after its backup](bugs/restored-node-exits-on-full-disk.md) | fixed, except for the case under Limit; the rest is open |
| 3 | [Ten of 750 fault seeds fail without training](bugs/fault-seeds-without-training.md) | open for the cases under What remains; the three most frequent causes are fixed |
| 3 | [A saved model keeps a deleted position as its normalisation offset](bugs/saved-model-keeps-position.md) | open |
| 3 | [A small node's score dips while a fleet of 0.1.0 is upgraded](bugs/score-dips-in-upgrade-from-first-release.md) | open only while a node still runs 0.1.0; the part after its own upgrade is within the limit of 2 points |
| 3 | [Independent frames with one background and one label count as one scene](bugs/independent-rows-count-as-scene.md) | open |
| 3 | [Predictions wait for the next trainer if one stops before its model's programs are compiled](bugs/trainer-stops-before-programs.md) | open: A model is published before its programs at a first start, and if their compilation is late. If its trainer is killed or hangs in that time, predictions wait for the next one, which took 13 s on overloaded cores. A reload and a SIGTERM are fixed. |
| 3 | [A small holder's deletion during a partition never retrains the fleet's branch](bugs/partition-loses-small-deletion.md) | open |
| 3 | [Two neighbours that boot with the same fast clock move the fleet's round for good (K19)](bugs/fast-clocks-move-round.md) | open: Two neighbours that boot with the same fast clock, or with a fast and a reset one, while they hear no running node, move the fleet's round forward when they rejoin. |
| 3 | [The row with pandas' index name becomes an empty sample](bugs/index-name-becomes-sample.md) | fixed; open below named column levels |
| 2 | [A machine that is restored with its clock while cut off reports an older round](bugs/restored-machine-reports-older-round.md) | fixed if the host has not rebooted; given up after a reboot or a resumed snapshot, where another model has checked that no fix is possible |
| 3 | [Only 256 repeats of a reading train, even if their labels differ](bugs/only-some-repeats-train.md) | given up: Only 256 repeats of one reading train, so its label frequencies are rounded to 1/256; in 0.3.0 all trained. |
| 3 | [`drift-small` misses its own expectation on some seeds](bugs/small-drift-misses-expectation.md) | given up: In a fleet of small nodes, the privacy budgets limit the shared encoders: the mesh may close only 83% of its gap to central training, where `drift-small` expects 90%. |
| 2 | [A node that was down accepts a revoked key until it hears of the revocation (K17)](bugs/uninformed-node-accepts-revoked-key.md) | a limit, stated in docs/guarantees.md: A node that was down during a revocation, or whose whole machine was restored, accepts the key until it hears an informed neighbour, unless its `fleet.toml` is current. |
| 2 | [Fault seed 980189 has a node that does not answer](bugs/fault-seed-980189.md) | no fault of the node; the `availability` checker gives a false alarm in this rare case |
| 2 | [Independent samples of a noisy road count as a few scenes](bugs/noisy-road-counts-as-few-scenes.md) | closed as a limit: such rows send no update |
| 3 | [A fork's loser answers with `encoders_in_sync` false long after the heal](bugs/fork-loser-reports-no-sync.md) | not a bug: the flag says that part of the answer comes from a lost branch. |
| 3 | [A job that takes longer than a round delays commits and the first answer](bugs/jobs-outlast-short-rounds.md) | closed: the first answer is fixed; late commits and heals are a limit, which docs/guarantees.md states. |
| 3 | [A relabelling succeeds before its erasure if the disk fails in between](bugs/relabelling-outlasts-disk.md) | closed: it is a limit, which docs/reference/api.md states. |
| 3 | [A valid CSV file with a column of `None` is refused](bugs/none-column-refuses-csv.md) | closed as a limit: a short row does not show which cell it lacks, so every ragged row is refused. |
| 3 | [After a deletion, a stopped node or a pinned model cannot be exported](bugs/export-waits-for-refit.md) | a limit, stated in docs/reference/models.md: After a deletion or relabelling, `export` refuses a model that was pinned before it until `unpin`. |
| 3 | [`export` writes no file for an encoder that leaves PyTorch, or loops on a value](bugs/export-needs-tensor-code.md) | closed as a limit: an encoder must suit the format of `torch.export`. |
| 1 | [A city's served encoders stop learning after their first 16 entries](bugs/city-stops-learning.md) | fixed |
| 1 | [64 labels of a stuck receiver replace 1,000 correct ones](bugs/stuck-receiver-replaces-labels.md) | fixed |
| 1 | [A backup with read-only access exits with 0, and is corrupt](bugs/unlocked-backup-is-corrupt.md) | fixed |
| 1 | [A blockage horizon without labels is answered as clear](bugs/unlabelled-horizon-is-always-clear.md) | fixed |
| 1 | [A branch that loses to a log with four times its evidence is discarded uncompared](bugs/lost-fork-skips-blend.md) | fixed |
| 1 | [A canary's adapter feeds the stable encoder](bugs/abort-keeps-canary-adapter.md) | fixed |
| 1 | [A change of the fleet discards the better half of a served blend](bugs/change-discards-blend.md) | fixed |
| 1 | [A class that is added after another was removed inherits its samples](bugs/added-class-inherits-labels.md) | fixed |
| 1 | [A client changes whichever node answers at the address](bugs/request-reaches-another-node.md) | fixed |
| 1 | [A command during a restart of the trainer ends the node](bugs/command-during-trainer-restart.md) | fixed |
| 1 | [A corrected mistake in a canary's classes renames the fleet's labels](bugs/replaced-canary-renames-class.md) | fixed |
| 1 | [A deletion in progress removes samples that were restored and acknowledged meanwhile](bugs/deletion-loses-restored-samples.md) | fixed |
| 1 | [A deletion or a pin that was refused for a failed sync takes effect after a restart](bugs/refused-write-applied-after-restart.md) | fixed |
| 1 | [A deletion that a full disk refuses leaves a database that no start accepts](bugs/refused-deletion-marks-database-corrupt.md) | fixed |
| 1 | [A failed export destroys the earlier file, and exports are readable by all users](bugs/export-overwrites-in-place.md) | fixed |
| 1 | [A few blockages keep a node on a far worse shared encoder](bugs/rare-task-blocks-local.md) | fixed |
| 1 | [A further change in an open rollout drops the better model](bugs/further-change-drops-better-model.md) | fixed |
| 1 | [A gain from another comparison ends a node's rollout to a worse encoder](bugs/gains-of-other-comparisons.md) | fixed |
| 1 | [A moving average in a parameter without gradients is neither stored nor kept apart](bugs/frozen-parameter-state-is-lost.md) | fixed |
| 1 | [A neighbour could rebuild a node's static scenes from its sections](bugs/sections-reveal-static-scenes.md) | fixed |
| 1 | [A neighbour's rows end the rollout of a node with many consecutive frames](bugs/neighbor-ends-rollout.md) | fixed |
| 1 | [A node guesses the input scaling of an inherited encoder](bugs/node-guesses-input-scaling.md) | fixed; a scaling that 0.5.0 has guessed recovers once `fleet.toml` is converted |
| 1 | [A node loses points that release 0.4.0 kept](bugs/mixture-loses-points.md) | fixed |
| 1 | [A node of 0.3.0 in a rollout crashes at every start after the upgrade](bugs/open-rollout-prevents-start.md) | fixed |
| 1 | [A node that has deleted all its samples wins a fork](bugs/emptied-node-wins-fork.md) | fixed |
| 1 | [A node that is wiped during a rollout serves the rejected encoder, or never answers](bugs/wiped-node-in-rollout.md) | fixed |
| 1 | [A node that is wiped in a rollout of pretrained weights crashes at every start](bugs/backup-names-lost-weights-copy.md) | fixed |
| 1 | [A node that keeps a window of samples erases what absent holders taught](bugs/sample-window.md) | fixed |
| 1 | [A node's own export erases labels or is refused](bugs/export-unreadable-after-change.md) | fixed |
| 1 | [A null, a repeated parameter or a truncated body widens a deletion](bugs/request-widens-deletion.md) | fixed |
| 1 | [A parameter of size 0 crashes the node at every start](bugs/empty-parameter-crashes-node.md) | fixed |
| 1 | [A partial sweep restores a deleted row, or refuses its file](bugs/partial-sweep-undoes-corrections.md) | fixed |
| 1 | [A program answers with a value that a task computed once](bugs/program-freezes-values.md) | fixed |
| 1 | [A program's operators ignore options, and differ from PyTorch's on special values](bugs/program-operators-differ.md) | fixed |
| 1 | [A promotion ends the rollout of an encoder that the canary did not change](bugs/promotion-forces-unrelated-rollout.md) | fixed |
| 1 | [A reboot ends a rollout without a comparison](bugs/restart-adopts-trial-encoder.md) | fixed |
| 1 | [A recording at 100 Hz gives wrong beams](bugs/fast-recording-loses-beams.md) | fixed |
| 1 | [A reload repeats a deletion, which removes acknowledged samples](bugs/reload-repeats-deletion.md) | fixed |
| 1 | [A removed `evict_oldest` is reported as applied and stays](bugs/removed-setting-stays-in-force.md) | fixed |
| 1 | [A repeated ingest brings back deleted samples and removed labels after a late label or a change of tasks](bugs/repeated-ingest-undoes-corrections.md) | fixed |
| 1 | [A request was answered from other clients' rows (K11)](bugs/requests-share-rows.md) | fixed |
| 1 | [A request with some of a node's sensors gets a head that was not fitted for them](bugs/sensor-subsets.md) | fixed |
| 1 | [A restart undoes the correction of an antenna turn](bugs/restart-discards-correction.md) | fixed |
| 1 | [A restored backup makes the fleet erase its encoder a second time](bugs/restore-repeats-deletion-in-log.md) | fixed |
| 1 | [A return to an earlier machine deletes restored samples and undoes relabellings](bugs/return-to-machine-undoes-corrections.md) | fixed; no release had it |
| 1 | [A revert from a partition stalls the fleet's log, or is dropped](bugs/revert-order-names-foreign-point.md) | fixed |
| 1 | [A reverted trial swaps the stored labels of two classes](bugs/reverted-trial-swaps-classes.md) | fixed |
| 1 | [A revoked node's token and certificate stay valid after a reissue](bugs/reissue-keeps-credentials.md) | fixed |
| 1 | [A rollback of one sensor forces a worse new encoder of another](bugs/rollback-forces-other-sensor.md) | fixed |
| 1 | [A rotation during a sensor's outage is not corrected](bugs/outage-undoes-rotation-correction.md) | fixed |
| 1 | [A row got another answer alone than in a batch](bugs/single-row-changes-hidden-layer.md) | fixed |
| 1 | [A run of equal labels, or two interleaved users, discard the history](bugs/constant-labels-discard-history.md) | fixed |
| 1 | [A running client reads the scores of reordered classes as its own](bugs/predict-returns-other-class-order.md) | fixed |
| 1 | [A sequencer with three leaves sends 7% of its sections](bugs/entries-starve-sections.md) | fixed |
| 1 | [A short road near a long one stops the earlier of the two from training](bugs/side-road-counts-as-unit.md) | fixed |
| 1 | [A slowly drifting altitude ruins the model for later drives](bugs/drifting-altitude.md) | fixed |
| 1 | [A small sensor that alone shows a rare class is not fused](bugs/small-sensor-of-rare-class.md) | fixed; no release had it |
| 1 | [A standing user on a reflected beam rotates all labels](bugs/standing-user-rotates-site.md) | fixed |
| 1 | [A start loads unusable rows in place of usable ones, or decodes the whole store](bugs/loaded-rows.md) | fixed |
| 1 | [A substitute stops training when it begins to serve](bugs/substitute-frozen-on-first-labels.md) | fixed |
| 1 | [A successful ingest leaves a node that can neither commit nor delete](bugs/ingest-fills-disk-with-log.md) | fixed |
| 1 | [A task hook that returns a tensor crashed the node](bugs/task-results-crash-node.md) | fixed |
| 1 | [A time that is not ISO 8601 is misread, and widens a deletion](bugs/misread-deletion-time.md) | fixed |
| 1 | [A trace with its coordinates on the first axis is normalised to a constant](bugs/channels-first.md) | fixed |
| 1 | [A trained node that restarts while cut off neither answers nor commits for 6 rounds](bugs/cut-off-restart-refuses.md) | fixed |
| 1 | [A vehicle that parks for minutes erases the model, while the status says 100](bugs/parked-vehicle.md) | fixed |
| 1 | [A wiped node that served its local model answers from a far worse one](bugs/wipe-discards-local.md) | fixed |
| 1 | [A wiped node whose samples return after its first round never retrains its local model](bugs/empty-rounds-use-recovery-updates.md) | fixed |
| 1 | [A wiped node with few labels serves its substitute in place of a trained log](bugs/substitute-displaces-trained-log.md) | fixed |
| 1 | [A wiped or restored node reports an earlier round, or reuses a number](bugs/round-goes-back.md) | fixed |
| 1 | [After `round_seconds` is raised, nodes misjudge the age of their disks](bugs/disk-age-after-longer-round.md) | fixed |
| 1 | [After a class is added, a relabelling withdraws every row of its table](bugs/unchanged-labels-count-as-withdrawn.md) | fixed |
| 1 | [After a class is inserted, a client's indices name other classes](bugs/inserted-class-shifts-indices.md) | fixed |
| 1 | [After a turned antenna is turned back, the correction rewrites the right labels](bugs/repaired-antenna.md) | fixed |
| 1 | [An adapter or encoder that works in place changed the node's own readings](bugs/user-code-writes-to-readings.md) | fixed |
| 1 | [An adapter that pads with NaN fails every request](bugs/padding-adapter-fails-requests.md) | fixed |
| 1 | [An added class takes a removed one's labels if an earlier list had that size](bugs/earlier-list-size-renames-class.md) | fixed |
| 1 | [An earlier client's rows without ids are dropped, doubled or restored](bugs/earlier-client-loses-rows.md) | fixed |
| 1 | [An empty node with slow jobs never becomes ready](bugs/slow-empty-node-never-ready.md) | fixed |
| 1 | [An encoder gets raw readings that it cannot learn from, or normalised tokens](bugs/encoder-gets-wrong-input-scale.md) | fixed |
| 1 | [An encoder that takes the logarithm of powers far from 1 stops learning, and the score disappears](bugs/uncentred-logarithm-collapses.md) | fixed |
| 1 | [An encoder with frozen layers trains without its mask, and serves with it](bugs/frozen-cache-drops-used-readings.md) | fixed |
| 1 | [An encoder's random constants differ in each process](bugs/random-constants-differ-by-process.md) | fixed |
| 1 | [An export from before a reordering of classes is read with swapped labels](bugs/export-lacks-class-order.md) | fixed |
| 1 | [An export or a listing silently leaves samples out](bugs/partial-sample-pages.md) | fixed |
| 1 | [An obstacle that has gone returns with labels from another area](bugs/ended-obstacle-returns.md) | fixed; no release had it |
| 1 | [An unread or quantised buffer prevents a start](bugs/unread-buffer-prevents-restart.md) | fixed; no release had it |
| 1 | [Beam sets miss their coverage if feedback is late or batched](bugs/late-feedback-lowers-coverage.md) | fixed |
| 1 | [Beam sets miss their coverage if only some clients send their feedback late](bugs/batched-radio-loses-coverage.md) | fixed |
| 1 | [Boolean labels are stored inverted](bugs/booleans-become-class-indices.md) | fixed |
| 1 | [CSV rows are shifted, dropped, or made from summaries](bugs/csv-rows-misread.md) | fixed |
| 1 | [Class and horizon columns are stored in another order](bugs/columns-in-wrong-order.md) | fixed |
| 1 | [Commands send a token in clear text, or to another host](bugs/token-in-clear-text.md) | fixed |
| 1 | [Copies of an encoder ran the original's layers, or could not be made](bugs/module-copies-share-closures.md) | fixed |
| 1 | [Deleted labels count again in a fork once a node has trained on others](bugs/refilled-node-wins-fork.md) | fixed |
| 1 | [Deleted labels that never trained a log are subtracted from the other holders' labels](bugs/withdrawals-exceed-contributions.md) | fixed |
| 1 | [Eight labels without the position undo a corrected rotation](bugs/rows-without-sensor-undo-rotation.md) | fixed |
| 1 | [Encoders that trained on wrong labels keep them after a relabelling](bugs/private-copy-keeps-wrong-labels.md) | fixed |
| 1 | [Entries are too large for the worst relay or uplink](bugs/hub-leaves-never-catch-up.md) | fixed |
| 1 | [Failed commits, a crash loop, a wipe or a restore renewed the privacy budget (K15, part of K14)](bugs/privacy-budget-renewed.md) | fixed |
| 1 | [Full sweeps after a rotation rotate the current partial sweeps again](bugs/current-partial-sweeps-rotated.md) | fixed |
| 1 | [Heads serve without one of the sensors for which they were fitted](bugs/unfitted-heads-serve.md) | fixed |
| 1 | [Holders keep their own log although a trained one is three relays away](bugs/fetch-of-winning-branch-restarts.md) | fixed |
| 1 | [Independent readings with heavy tails count as one static scene](bugs/heavy-tails-count-as-scene.md) | fixed |
| 1 | [Labels from a fifth road stop the first four from training](bugs/fifth-road-discards-earlier-roads.md) | fixed |
| 1 | [Labels from the edge of an obstacle stop the whole site from training](bugs/small-area-counts-as-new-unit.md) | fixed |
| 1 | [Linear labels without their marker are read as dB](bugs/linear-labels-read-as-decibels.md) | fixed |
| 1 | [MATLAB struct matrices lose samples, and flat rows are permuted](bugs/matlab-order-and-count.md) | fixed |
| 1 | [New classes or a second road stop all earlier rows from training](bugs/new-classes-count-as-new-unit.md) | fixed |
| 1 | [Night frames count as one scene](bugs/night-frames-count-as-one-scene.md) | fixed |
| 1 | [One edit that removes a class and appends another gives the new one its labels](bugs/replaced-class-takes-labels.md) | fixed |
| 1 | [One stored reading on which an adapter raises crashed the node at every start](bugs/adapter-exception-crashes-node.md) | fixed |
| 1 | [One task's samples destroy another task's head](bugs/busy-task.md) | fixed |
| 1 | [Outliers, or rows that have just begun to train, change all labels of an unchanged site](bugs/false-drift-correction.md) | fixed |
| 1 | [Positions from a depot, or lost fixes, rescale the route](bugs/distant-positions.md) | fixed |
| 1 | [Publishing a replaced canary's encoder deletes the served model](bugs/retried-encoder-deletes-served-model.md) | fixed |
| 1 | [Random new labels change the older labels](bugs/memorised-random-labels.md) | fixed |
| 1 | [Regression labels of 1e20 end the node](bugs/huge-labels-end-node.md) | fixed |
| 1 | [Reordering a task's classes swaps the meaning of the stored labels](bugs/reordered-classes-swap-labels.md) | fixed |
| 1 | [Repeated readings lose their label frequencies](bugs/label-frequencies.md) | fixed |
| 1 | [Replayed link requests take a node's whole budget](bugs/replays-exhaust-budget.md) | fixed |
| 1 | [Requests for a paused trainer block all predictions](bugs/paused-trainer-blocks-predictions.md) | fixed |
| 1 | [Requests without a token stop predictions, and small compressed ones count as large](bugs/decompression-before-token.md) | fixed |
| 1 | [Restored samples count as the newest, which reverses a drift correction](bugs/restored-samples-count-as-newest.md) | fixed |
| 1 | [Rows that are kept for a missing output or sensor decide answers with outdated labels](bugs/outdated-labels.md) | fixed |
| 1 | [Rows with one power on all beams corrupt the beam head](bugs/outage-rows.md) | fixed |
| 1 | [Setting `power_unit` to `db` makes a repeated ingest restore deleted rows and duplicate the others](bugs/power-unit-restores-deleted-rows.md) | fixed |
| 1 | [Some changes of classes restore deleted samples or swap labels](bugs/class-changes-misread-labels.md) | fixed |
| 1 | [Squared errors are compared in different units](bugs/regression-rollout-never-ends.md) | fixed |
| 1 | [Sweeps on a fixed grid of beams outvote the full sweeps](bugs/coarse-sweeps-override-full-sweeps.md) | fixed |
| 1 | [The API without a token serves web pages' requests](bugs/api-accepts-web-pages.md) | fixed |
| 1 | [The changelog's step for misread CSV files leaves a node without samples](bugs/upgrade-step-loses-samples.md) | fixed |
| 1 | [The client stores masked values as data](bugs/client-ignores-masks.md) | fixed |
| 1 | [The equal frames of an empty road train as one row](bugs/frequent-state-counts-as-copy.md) | fixed |
| 1 | [The interleaved frames of two users make the drift correction overwrite correct labels](bugs/interleaved-users-rotate-labels.md) | fixed |
| 1 | [The labels of a retired or wiped holder keep the shared encoder from learning new ones](bugs/lost-labels-mask-new-ones.md) | fixed |
| 1 | [The recorded program gave other answers than the module, and passed its check](bugs/recorded-program-gives-wrong-answers.md) | fixed |
| 1 | [The shared encoder does not learn the largest site if its holder starts a few rounds late](bugs/largest-site-loses-weight.md) | fixed |
| 1 | [The shared encoder never learns a site whose labels arrive late](bugs/late-site.md) | fixed |
| 1 | [Two equal branches across a slow path stay forked](bugs/equal-branches-never-converge.md) | fixed |
| 1 | [Two holders report different weights for one entry](bugs/replicas-differ.md) | fixed |
| 1 | [Under `torch.inference_mode()`, a program stores a cast as a constant](bugs/program-freezes-inference-mode-cast.md) | fixed |
| 1 | [Undoing a change during a rollout deletes the good model](bugs/undo-forces-unproven-encoder.md) | fixed |
| 1 | [Undoing a rollout replaces a `local` model with the worse `shared` one](bugs/reversal-drops-local-model.md) | fixed |
| 1 | [`ingest --url` converts labels with a unit that a manifest has replaced](bugs/remote-ingest-ignores-published-unit.md) | fixed |
| 1 | [`publish` from a backup undoes the nodes' keys](bugs/missing-node-directory-undoes-changes.md) | fixed |
| 1 | [`retained` and `local` models ignore a neighbour's report of an antenna turn](bugs/rotation-reports-skip-candidates.md) | fixed |
| 1 | [`rollout abort` exits with 0 and the group stays on the canary](bugs/abort-rejected-after-added-sensor.md) | fixed |
| 1 | [systemd would discard every notification for its watchdog](bugs/watchdog-wrong-process.md) | fixed |
| 1 | [Correct labels of a second lane count as a rotation](bugs/second-lane-counts-as-rotation.md) | fixed: [its mechanism is deleted](site-changes.md) |
| 1 | [Correct labels of a crossing road count as a rotation](bugs/crossing-road-counts-as-rotation.md) | fixed: [its mechanism is deleted](site-changes.md) |
| 1 | [Later labels from another area undo the correction of an obstacle or a rotation](bugs/later-labels-undo-correction.md) | fixed: [its mechanism is deleted](site-changes.md) |
| 1 | [Readings in a new unit count as an earlier one if the newest lie near the origin](bugs/new-unit-counts-as-earlier.md) | fixed: [its mechanism is deleted](site-changes.md) |
| 1 | [An obstacle in a busy area counts as a rotation, and undoes an earlier one](bugs/obstacle-undoes-rotation.md) | fixed: [its mechanism is deleted](site-changes.md) |
| 2 | [After a wipe, samples that return only in part can count as later than a declared change](bugs/partial-return-misplaces-declaration.md) | fixed; with unordered ids, up to 3% of the samples still count as later |
| 2 | [A new road beside an obstacle ends that obstacle's expert](bugs/road-ends-local-expert.md) | fixed; no release had it |
| 2 | [A wiped node in a trained fleet scores lower for its first rounds](bugs/wipe-lowers-first-scores.md) | fixed |
| 2 | [Without a manifest, a rollback does not pass a node of release 0.5.0](bugs/rollback-stops-at-earlier-release.md) | fixed |
| 2 | [An upgrade of PyTorch changes frozen weights under the same digest](bugs/constants-change-under-one-digest.md) | fixed |
| 2 | [After reordered classes and a wipe, a restore undoes the corrections of rows without ids](bugs/restore-after-wipe-returns-class-samples.md) | fixed |
| 2 | [A store whose class list precedes the manifest's history gives a removed class's labels to an added one](bugs/list-before-history-takes-other-class.md) | fixed |
| 2 | [A new name renames the wrong class if the same edit brings back a removed one](bugs/returning-class-misdirects-renaming.md) | fixed |
| 2 | [A node that is enrolled with an unpublished renaming loses its labels of that class](bugs/draft-renaming-loses-labels.md) | fixed |
| 2 | [A store that missed a draft gives a removed class's labels to a renamed one](bugs/missed-draft-renames-removed-class.md) | fixed |
| 2 | [Labels of a withdrawn draft class become those of the next draft's class](bugs/withdrawn-draft-class-is-renamed.md) | fixed |
| 2 | [The movement limit delays a label stream, and makes up only part of a long wait](bugs/limit-delays-label-streams.md) | fixed |
| 2 | [2 MB of gRPC messages without a token take 800 MiB](bugs/grpc-messages-exhaust-memory.md) | fixed |
| 2 | [A CSV file that is saved again with 15 digits brings back its deleted rows](bugs/rounded-copy-restores-deleted-rows.md) | fixed |
| 2 | [A Parquet file that is saved with another time unit is stored twice](bugs/timestamp-id-depends-on-unit.md) | fixed |
| 2 | [A backup in which a sample is relabelled ignores its deletion by 0.5.0](bugs/relabelling-undoes-earlier-release-deletion.md) | fixed |
| 2 | [A relabelling that fills missing horizons counts as a withdrawal](bugs/filled-horizons-count-as-withdrawn.md) | fixed |
| 2 | [Deletions of two copies of an old store share one record](bugs/tombstones-share-record.md) | fixed |
| 2 | [After the rollback of a promoted encoder, a node that needs `local` stays without it](bugs/rollback-starts-no-local-trial.md) | fixed |
| 2 | [A backup from before a finished rollout cannot start](bugs/restore-after-finished-rollout-prevents-start.md) | fixed |
| 2 | [A backup on a new machine gives a removed class's labels to another](bugs/replaced-machine-renames-removed-class.md) | fixed |
| 2 | [A backup returns a reading that a sample was restored without](bugs/backup-returns-removed-reading.md) | fixed |
| 2 | [A backup that is restored while its node is cut off can bring the deleted labels' branch back](bugs/cut-off-backup-undoes-deletion.md) | fixed |
| 2 | [A blockage node never adopts a change from metres to degrees](bugs/degrees-count-as-small-area.md) | fixed |
| 2 | [A bus asks a candidate only at the address to which it last followed it](bugs/candidate-keeps-obsolete-address.md) | fixed |
| 2 | [A bystander's backup, or a holder that leaves at a deletion, brings the deleted labels' branch back](bugs/backup-undoes-deletion.md) | fixed |
| 2 | [A canary that first names the classes gives its group other labels than the rest](bugs/canary-moves-first-class-names.md) | fixed |
| 2 | [A canary's adapters reach all nodes when a second canary drops its `input_shape`](bugs/replaced-canary-keeps-adapters.md) | fixed |
| 2 | [A change from powers to beam indices fires the accuracy alert](bugs/index-labels-raise-alert.md) | fixed |
| 2 | [A change soon after a reboot opens no rollout](bugs/change-after-reboot-skips-rollout.md) | fixed |
| 2 | [A change that leaves one best beam for all users is not corrected](bugs/constant-new-labels.md) | fixed |
| 2 | [A cleared inventory cell keeps its value](bugs/enroll-keeps-cleared-cells.md) | fixed |
| 2 | [A constant frame gets two answers from an encoder that standardises it](bugs/program-differs-on-constant-frame.md) | fixed |
| 2 | [A copy from an earlier release gets every label wrong after classes were reordered](bugs/migration-ignores-class-order.md) | fixed |
| 2 | [A copy of the data directory from before 0.5.0 brings back deleted samples and replaced labels](bugs/earlier-release-backup-undoes-corrections.md) | fixed |
| 2 | [A custom task removes all of a node's programs](bugs/custom-task-disables-programs.md) | fixed |
| 2 | [A database that lost acknowledged writes is used without an error (K2)](bugs/unsynced-watermark.md) | fixed |
| 2 | [A deleted row is skipped although its missing reading has been filled in](bugs/corrected-reading-is-skipped.md) | fixed |
| 2 | [A deletion moves the held-out blocks onto trained rows](bugs/deletion-inflates-score.md) | fixed |
| 2 | [A disk fault during a reordering of classes ends the node, and prevents every start](bugs/failed-reordering-ends-node.md) | fixed |
| 2 | [A distant second road with only part of the beams costs the first road 50 points](bugs/remote-road-blurs-first.md) | fixed |
| 2 | [A failed `publish` or `rollout` command changes what the next one does](bugs/failed-rollout-command-takes-effect.md) | fixed |
| 2 | [A failed erasure makes an answer false, is not retried, or holds up a start](bugs/erasure-failures.md) | fixed |
| 2 | [A false turn after a report outlasts the next labels](bugs/outlier-outlasts-next-label.md) | fixed |
| 2 | [A fault before a node's first live labels raises no alert](bugs/first-live-labels-hide-drop.md) | fixed |
| 2 | [A faulty node serves the updates that its own check has rejected](bugs/rejected-update-enters-stepped-weights.md) | fixed |
| 2 | [A few random labels can agree on a turn](bugs/few-random-labels-agree.md) | fixed |
| 2 | [A file from before a class was inserted under an earlier release is not recognised](bugs/class-inserted-before-upgrade.md) | fixed |
| 2 | [A file of whole-number ids returns rows that were deleted under ids with several decimals](bugs/whole-number-ids-return-deleted-rows.md) | fixed |
| 2 | [A node that is wiped in a rollout loses the score of its retained local model](bugs/wipe-in-rollout-loses-local.md) | fixed |
| 2 | [A file that is ingested after a restore or a wipe undoes corrections](bugs/wipe-undoes-corrections-without-ids.md) | fixed |
| 2 | [A file that joins two growing logs can store rows of the second again](bugs/joined-logs-restore-deleted-rows.md) | fixed |
| 2 | [A fixed terminal among scattered, noisy vehicles is no scene](bugs/noisy-vehicles-hide-fixed-terminal.md) | fixed |
| 2 | [A fleet table in `node.toml` gets `format_version` 3 by default](bugs/inline-fleet-changes-format-version.md) | fixed |
| 2 | [A fleet that starts before its labels arrive serves a half-trained encoder](bugs/late-labels-leave-encoder-untrained.md) | fixed |
| 2 | [A flipped bit in a time of arrival lets a deletion by age remove a new sample](bugs/damaged-arrival-time.md) | fixed |
| 2 | [A fork's loser discards a better model that its held-out rows cannot tell from the winner's](bugs/fork-loser-discards-better-model.md) | fixed |
| 2 | [A fork's loser ends its blend although the winning branch is worse for it](bugs/blend-ends-on-worse-branch.md) | fixed |
| 2 | [A frozen parameter that only large batches or late steps change is not stored](bugs/probe-misses-frozen-state.md) | fixed |
| 2 | [A gRPC channel carries only 64 KiB for each round trip](bugs/grpc-window-limits-throughput.md) | fixed |
| 2 | [A holder behind failing links in series times out although it follows the log](bugs/lost-surveys-time-out-holder.md) | fixed |
| 2 | [A holder that deleted samples and left hides another holder's deletion](bugs/departed-holder.md) | fixed |
| 2 | [A holder that missed a large deletion loses 3 to 5 points](bugs/absent-holder-loses-after-deletion.md) | fixed |
| 2 | [A joining node never answers beside a holder with a one-way link](bugs/one-way-link-blocks-joining-node.md) | fixed |
| 2 | [A key that is added to `revoked_keys` and published stays valid](bugs/publish-ignores-revoked-keys.md) | fixed |
| 2 | [A link counts as up although one direction is lost, or all its datagrams are stale](bugs/link-up-without-delivery.md) | fixed |
| 2 | [A local model with a few updates displaces a more accurate snapshot](bugs/untrained-local-displaces-snapshot.md) | fixed |
| 2 | [A log's new idle rows are taken for samples that it no longer has](bugs/new-rows-replace-trimmed-samples.md) | fixed |
| 2 | [A long drive far from the site rescales its route](bugs/distant-drive.md) | fixed |
| 2 | [A long scene takes nearly all centres of the kernel heads](bugs/parked-scene-takes-kernel-centres.md) | fixed |
| 2 | [A lost branch leaves on noise: the last of five failing fault seeds](bugs/five-fault-seeds-fail.md) | fixed |
| 2 | [A manifest that splits the mesh stays applied](bugs/splitting-manifest-is-not-reverted.md) | fixed |
| 2 | [A mask that changes from 0/255 to 0/1 is not adopted as a new unit](bugs/mask-unit-is-not-adopted.md) | fixed; no release had it |
| 2 | [A missing reading fails a request if the encoder refuses zeros](bugs/missing-reading-fails-request.md) | fixed |
| 2 | [A model that is exported after a deletion holds the deleted positions (K18)](bugs/export-holds-deleted-readings.md) | fixed |
| 2 | [A model that is published before its programs flags every row as out of distribution](bugs/model-without-programs-has-no-references.md) | fixed |
| 2 | [A module with both a task and an encoder is imported without a seed](bugs/task-import-is-unseeded.md) | fixed |
| 2 | [A new district that wins a fork answers 503 at the heal](bugs/fork-winner-stops-answering.md) | fixed |
| 2 | [A new node on a retired node's machine runs that node's keys](bugs/new-node-runs-other-nodes-keys.md) | fixed |
| 2 | [A new origin is not adopted if the coordinates follow other features](bugs/origin-of-later-features.md) | fixed |
| 2 | [A node in a rollout refuses requests when it reaches the fleet's log](bugs/catch-up-interrupts-rollout.md) | fixed |
| 2 | [A node leaves a better local model when the comparison becomes undecided](bugs/undecided-comparison-drops-local.md) | fixed |
| 2 | [A node of a new fleet selects its better local model late](bugs/new-fleet-selects-local-late.md) | fixed |
| 2 | [A node selects a local model that has learned its deleted labels](bugs/idle-local-keeps-deleted-labels.md) | fixed |
| 2 | [A node that applies a manifest before its neighbours rejects it permanently](bugs/early-node-rejects-manifest-permanently.md) | fixed |
| 2 | [A node that deleted samples under an earlier release reports a false score after the upgrade](bugs/upgrade-keeps-inflated-score.md) | fixed |
| 2 | [A node that is down turns a report's checks off](bugs/absent-nodes-disable-checks.md) | fixed |
| 2 | [A node that is wiped during a rollout does not regain the fleet's training of the retained encoder](bugs/wiped-node-loses-fleet-training.md) | fixed |
| 2 | [A node that left with a wrong file wins a fork while the fleet's main holder is down](bugs/briefly-shared-deletion-wins-fork.md) | fixed |
| 2 | [A node that misses an abort keeps serving the aborted encoder](bugs/missed-abort-keeps-canary.md) | fixed |
| 2 | [A node that misses two manifests answers `tram` for every bicycle](bugs/missed-manifest-renames-removed-class.md) | fixed |
| 2 | [A node that was promoted on trial keeps the rejected encoder after the change is undone](bugs/undone-trial-keeps-rejected-encoder.md) | fixed |
| 2 | [A node whose link moves while it is down stays isolated](bugs/relinked-node-never-gets-manifest.md) | fixed |
| 2 | [A node with 6,000 revoked keys does not start](bugs/many-revoked-keys.md) | fixed |
| 2 | [A node with a small budget rejects a new weights file](bugs/weights-manifest-exceeds-budget.md) | fixed |
| 2 | [A node with few labels follows its neighbours to an encoder that is worse for it](bugs/small-node-follows-neighbours.md) | fixed |
| 2 | [A node writes an earlier definition that stops its later starts](bugs/node-writes-invalid-earlier-fleet.md) | fixed |
| 2 | [A node's score falls while a narrow encoder trains](bugs/narrow-encoder-displaces-readings.md) | fixed |
| 2 | [A parked vehicle makes an earlier unit train again](bugs/steady-labels-undo-unit-change.md) | fixed |
| 2 | [A parked vehicle or a period without blockage fires the accuracy alert](bugs/steady-labels-raise-alert.md) | fixed |
| 2 | [A party without a key moves a working link to its own address](bugs/replay-moves-link.md) | fixed |
| 2 | [A paused node, or a host whose guests have left, answers with encoders_in_sync true](bugs/sync-flag-outlives-links.md) | fixed |
| 2 | [A pin is acknowledged while the replaced model answers](bugs/pin-before-it-serves.md) | fixed |
| 2 | [A pin or an unpin waits for a late job](bugs/pin-waits-for-job.md) | fixed |
| 2 | [A promotion just after a deletion hangs, blocks pins and applies later](bugs/promotion-hangs.md) | fixed |
| 2 | [A refused relabelling or ingest has applied its first requests](bugs/refused-command-applies-a-part.md) | fixed |
| 2 | [A reinstalled machine spends a second privacy budget on the same readings](bugs/reinstalled-machine-renews-budget.md) | fixed |
| 2 | [A reload forgets a revocation that the disk refused](bugs/reload-drops-revocation.md) | fixed |
| 2 | [A repeated enroll returns a node to earlier pretrained weights](bugs/weights-filename-reused.md) | fixed |
| 2 | [A report passes although part of the run was not observed](bugs/incomplete-record-passes.md) | fixed |
| 2 | [A restart leaves an output with only its few recent labels](bugs/restart-drops-sparse-output.md) | fixed |
| 2 | [A restarted host answers from an outdated disk before its guest has linked](bugs/outdated-host-answers-before-guest.md) | fixed |
| 2 | [A restore deletes a sample whose id a deleted row without readings had](bugs/row-without-readings-deletes-other-sample.md) | fixed |
| 2 | [A restore deletes samples that nobody has deleted](bugs/restore-deletes-other-samples.md) | fixed |
| 2 | [A restore from before a task or a class loses its relabellings](bugs/restore-loses-class-relabelling.md) | fixed |
| 2 | [A restore or a wipe while a class is removed erases the relabellings to that class](bugs/restore-erases-removed-class.md) | fixed |
| 2 | [A restore removes the labels that a restored sample got from a second file](bugs/restore-removes-second-files-labels.md) | fixed |
| 2 | [A restore undoes deletions and relabellings, and the node learns them again](bugs/restore-undoes-corrections.md) | fixed |
| 2 | [A resumed shard blames a node for the testbed's wipe](bugs/resume-forgets-wipe.md) | fixed |
| 2 | [A retained model never regains a sensor that the node had lost meanwhile](bugs/undone-change-loses-sensor.md) | fixed |
| 2 | [A retired node that still runs returns to its installed settings](bugs/retired-node-loses-published-keys.md) | fixed |
| 2 | [A reversed `round_seconds` leaves marks that block a link](bugs/marks-of-another-round-length.md) | fixed |
| 2 | [A reverted trial leaves the labels of a task without class names permuted](bugs/reverted-trial-permutes-unnamed-labels.md) | fixed |
| 2 | [A rollback never ends on a node that lacks the restored log's evidence](bugs/rollback-never-ends-after-wipe.md) | fixed |
| 2 | [A rollout ends on weaker evidence than in release 0.4.0](bugs/rollout-rule-is-weaker.md) | fixed |
| 2 | [A rotation that directly follows random labels is taken for more of them](bugs/rotation-after-faulty-labels.md) | fixed |
| 2 | [A row of 0.1.0 that 0.3.0 extended and then corrected returns after the upgrade](bugs/rounded-part-is-not-recognised.md) | fixed |
| 2 | [A row without readings gets two answers from one mixture](bugs/mixture-prior-depends-on-row-count.md) | fixed |
| 2 | [A running client's class indices are stored as other classes if they are strings](bugs/text-indices-skip-class-order.md) | fixed |
| 2 | [A scene that is repeated beside many distinct rows stands out in a node's updates (K14)](bugs/repeated-scene-stands-out.md) | fixed |
| 2 | [A second canary gives the stored labels of its nodes to other classes](bugs/second-canary-swaps-classes.md) | fixed |
| 2 | [A second revert order hides the first](bugs/second-revert-order-hides-first.md) | fixed |
| 2 | [A sensor that only buses with over three candidates hold is never in sync](bugs/bus-sensor-never-in-sync.md) | fixed |
| 2 | [A sensor's older rows from another part of the site get wrong targets](bugs/other-part-of-site-counts-as-change.md) | fixed |
| 2 | [A sequencer behind a failing link keeps its role, and the fleet settles far below its level](bugs/failing-leaf-keeps-sequencer-role.md) | fixed |
| 2 | [A site with separate areas adopts a new origin in only one of them](bugs/new-origin-splits-site.md) | fixed |
| 2 | [A small node keeps earlier models that had barely trained, or had trained on deleted labels](bugs/earlier-models-withhold-gain.md) | fixed |
| 2 | [A smaller `input_shape` removes the programs](bugs/changed-shape-disables-programs.md) | fixed |
| 2 | [A start migrates copies of the database before the database itself](bugs/start-migrates-database-repeatedly.md) | fixed |
| 2 | [A store that misses the naming and a reordering of its classes mislabels its samples](bugs/missed-class-names-mislabel-samples.md) | fixed |
| 2 | [A stored peer list returns after it has ended, or prevents the start](bugs/stored-peer-lists.md) | fixed |
| 2 | [A stream of correct labels makes a healthy fleet revert its log](bugs/healthy-stream-reverts-log.md) | fixed |
| 2 | [A stuck receiver undoes a corrected rotation](bugs/stuck-receiver-undoes-rotation.md) | fixed |
| 2 | [A substitute keeps its own rollout open after the fleet's has ended](bugs/finished-rollout-reopens.md) | fixed |
| 2 | [A survey counts a smaller deletion twice](bugs/survey-counts-deletion-twice.md) | fixed |
| 2 | [A suspended machine's clock stands still, and sets a neighbour's round back](bugs/suspended-clock.md) | fixed |
| 2 | [A trace with an axis of size 1 is normalised to a constant](bugs/singleton-axis-trace.md) | fixed |
| 2 | [A turned antenna is not corrected on drives in recorded order](bugs/turn-on-recorded-drives.md) | fixed |
| 2 | [A user's ids are refused as the digests of an earlier client](bugs/given-ids-count-as-digests.md) | fixed |
| 2 | [A validation file hides the loss of one sensor](bugs/validation-file-hides-sensor-loss.md) | fixed |
| 2 | [A validation file with only an added sensor ends the node at every start](bugs/validation-file-stops-node.md) | fixed |
| 2 | [A validation file with sparse labels, or one failing row, is ignored](bugs/validation-rows.md) | fixed |
| 2 | [A weak sensor overrides the position while the better one is missing](bugs/outage-ignores-unfused-position.md) | fixed |
| 2 | [A weights file fills a node's disk, and the undo cannot be stored](bugs/weights-file-fills-disk.md) | fixed |
| 2 | [A wholly new list of classes of another size takes the earlier labels](bugs/unrelated-classes-take-labels.md) | fixed; no release had it |
| 2 | [A wipe erases a small node's earlier models, and its score falls](bugs/wipe-erases-earlier-models.md) | fixed |
| 2 | [A wiped holder does not catch up beside a quarantined one](bugs/quarantined-holder-stalls-log.md) | fixed |
| 2 | [A wiped holder never contributes again, even with new samples](bugs/wiped-holder-keeps-spent-budget.md) | fixed |
| 2 | [A wiped node answers 503 throughout a rollout that `enroll` has not recorded](bugs/upgraded-rollout-blocks-wiped-node.md) | fixed |
| 2 | [A wiped node keeps serving a withdrawn encoder](bugs/wiped-node-ignores-rollback.md) | fixed |
| 2 | [A wiped node that then receives a worse encoder never answers](bugs/wiped-node-lacks-replaced-definition.md) | fixed |
| 2 | [A zero-initialised branch from a hook in frozen layers never trains](bugs/frozen-cache-hides-side-branch.md) | fixed |
| 2 | [Abandoned unpins block every pin for as many rounds](bugs/abandoned-pins.md) | fixed |
| 2 | [Adding a missing label counts as a withdrawal](bugs/added-labels-count-as-withdrawn.md) | fixed |
| 2 | [After `enroll`, a fleet of 12,000 nodes with host names can publish nothing](bugs/host-name-fleet-cannot-publish.md) | fixed |
| 2 | [After a class is added, relabelled samples stop training](bugs/corrected-labels-keep-old-size.md) | fixed |
| 2 | [After a neighbour's rotation, two outliers rotate all labels](bugs/outliers-after-report-rotate-labels.md) | fixed |
| 2 | [After a neighbour's true turn, one outlier turns an unchanged node's labels](bugs/outlier-after-true-report.md) | fixed |
| 2 | [After a restore, a relabelled sample gets the class that has taken its class's former name](bugs/reused-class-name-changes-relabelling.md) | fixed |
| 2 | [After a restore, the exports of a stopped node hold deleted samples](bugs/export-after-restore-holds-deleted-samples.md) | fixed |
| 2 | [After a rotation, older rows outside the head's history train the encoders with their old labels](bugs/unrotated-history-trains-encoders.md) | fixed |
| 2 | [After a second deletion, a backup from before the first brings the deleted labels' branch back](bugs/second-deletion-lets-backup-win.md) | fixed |
| 2 | [After a short disk fault, a deletion's retry gets 200, and the deleted samples still answer](bugs/failed-reload-keeps-deleted-samples.md) | fixed |
| 2 | [After a swap of all sensors and a new `embedding_size`, every prediction gets 500](bugs/sensor-swap-keeps-old-fusion-size.md) | fixed |
| 2 | [After a task is removed, a node refuses its own files](bugs/archive-with-removed-task.md) | fixed |
| 2 | [After a wipe, `--equal-rows skip` drops undeleted rows of a long file](bugs/skip-drops-rows-after-wipe.md) | fixed |
| 2 | [After a wipe, a file's label replaces the one that `relabel` gave to an unlabelled sample](bugs/wipe-undoes-first-label.md) | fixed |
| 2 | [After a wipe, a rolling log duplicates the rows of the node's own export](bugs/rolling-log-duplicates-export.md) | fixed; no release had it |
| 2 | [After a wipe, corrections apply to other recordings](bugs/wipe-corrects-other-recordings.md) | fixed |
| 2 | [After an aborted canary with another number of classes, the stored labels do not train](bugs/aborted-class-change-ends-task.md) | fixed |
| 2 | [After an input shift, 3,000 independent samples count as two scenes](bugs/input-shift-counts-as-two-scenes.md) | fixed |
| 2 | [After an outage of one sensor, its requests get 503](bugs/sensor-outage.md) | fixed |
| 2 | [After an undone rollout, a wiped node serves `local` in place of the shared encoder](bugs/undo-resumes-fetched-model-as-local.md) | fixed |
| 2 | [After an unrelated change, an added sensor's rollout is not compared](bugs/added-sensor-counts-as-rollback.md) | fixed |
| 2 | [After an upgrade, a file from before an appended class is stored again](bugs/migration-assumes-one-label-size.md) | fixed |
| 2 | [After an upgrade, an unedited `publish` removes a node's own settings](bugs/upgrade-drops-installed-settings.md) | fixed |
| 2 | [After one edit, a log of exact laps is taken for a rolling log](bugs/edited-laps-restore-deleted-rows.md) | fixed |
| 2 | [After the deletion of a wrong ingest, a node has no score and keeps a spoiled local model](bugs/wrong-ingest-removes-held-out-rows.md) | fixed |
| 2 | [After the disk fills during a trial, every start fails](bugs/full-disk-in-trial-prevents-start.md) | fixed |
| 2 | [After the upgrade, a file whose ids are now read differently is stored twice](bugs/upgrade-changes-file-ids.md) | fixed |
| 2 | [After two rejected definitions, a trial node keeps a rejected encoder when the original is restored](bugs/second-trial-keeps-rejected-encoder.md) | fixed |
| 2 | [An acknowledged promotion leaves the rollout open](bugs/promotion-leaves-rollout-open.md) | fixed |
| 2 | [An altitude that decides a rare task is ignored](bugs/altitude-of-rare-task.md) | fixed |
| 2 | [An empty bus with many candidates answers from its own log](bugs/candidate-search-outlasts-timeout.md) | fixed |
| 2 | [An encoder of angles or differences silently gets normalised readings](bugs/periodic-encoder-gets-wrong-scale.md) | fixed |
| 2 | [An encoder that derives tensors from its weights in evaluation mode served outdated ones](bugs/evaluation-cache-is-outdated.md) | fixed |
| 2 | [An encoder that divides by a trainable scale gets normalised readings](bugs/trainable-scale-gets-normalised-readings.md) | fixed |
| 2 | [An encoder whose last layer starts at zero answers at chance](bugs/zero-output-layer-never-learns.md) | fixed |
| 2 | [An encoder's threshold in physical units is applied to normalised readings](bugs/threshold-gets-normalised.md) | fixed |
| 2 | [An ingest across a slow link always times out](bugs/slow-link-ingest.md) | fixed |
| 2 | [An input shift quarantines a healthy node](bugs/input-shift-quarantines-healthy-node.md) | fixed |
| 2 | [An output without recent labels is answered as 0](bugs/output-without-recent-labels.md) | fixed |
| 2 | [An unchanged site's labels are rotated by half a beam](bugs/narrow-confusion-rotates-labels.md) | fixed |
| 2 | [An unusable pin of release 0.2.0 prevents the start after the upgrade](bugs/legacy-pin-prevents-start.md) | fixed |
| 2 | [An upgrade normalises the readings of an encoder that has trained on raw ones](bugs/unhooked-first-layer-loses-scaling.md) | fixed |
| 2 | [An upgraded fleet gets some fixes only when its operator turns them on](bugs/existing-fleet-keeps-old-rules.md) | fixed |
| 2 | [An upgraded node exits at every start if its encoder has a buffer that training reshapes](bugs/upgrade-changes-encoder-layout.md) | fixed |
| 2 | [An upgraded node exits at every start if its encoder has an empty buffer that training fills](bugs/earlier-layout-prevents-start.md) | fixed |
| 2 | [An upgraded node refuses linear powers or an adapter that release 0.3.0 took](bugs/upgrade-refuses-validation-file.md) | fixed |
| 2 | [At the least budget that `enroll` accepts, a hub's leaves never heal](bugs/minimum-budget-starves-leaves.md) | fixed |
| 2 | [Beam powers in positive dB are read as linear](bugs/positive-decibels.md) | fixed |
| 2 | [Blockage horizons that are 10 ms apart are smoothed into a line](bugs/close-horizons.md) | fixed |
| 2 | [Buses that fill their slots with each other never link to the fleet again](bugs/bus-group-never-rejoins.md) | fixed |
| 2 | [Buses that list each other leave a later one without a link](bugs/mutual-candidates-isolate-node.md) | fixed |
| 2 | [By default, any local user can export, relabel or delete samples](bugs/local-users-change-samples.md) | fixed |
| 2 | [Columns x0, y0, z0, ... are stored transposed](bugs/point-columns-transposed.md) | fixed |
| 2 | [Copies of fewer than 16 samples train as independent rows](bugs/few-copied-samples.md) | fixed |
| 2 | [Deleting a parked vehicle's frames counts as deleting the whole site](bugs/deleted-repeats-erase-encoder.md) | fixed |
| 2 | [Deleting all of one sensor's samples never reaches that sensor's log](bugs/deleted-sensor-is-never-unlearned.md) | fixed |
| 2 | [Each new sample replaces most centres of a kernel head, which moves the score by over 2 points](bugs/new-rows-redraw-kernel-centres.md) | fixed |
| 2 | [Each reload keeps the previous node in memory](bugs/reload-leaks-node.md) | fixed |
| 2 | [Empty buses that fill each other's slots report being in sync](bugs/depot-buses-verify-each-other.md) | fixed |
| 2 | [Encoders that await their retraining become earlier models](bugs/earlier-models-keep-wrong-labels.md) | fixed |
| 2 | [Evicted samples keep training, and cannot be deleted](bugs/evicted-samples-keep-training.md) | fixed |
| 2 | [Feedback for a request from before a change of `beam_count` is stored under the new codebook](bugs/late-feedback-uses-new-codebook.md) | fixed |
| 2 | [Feedback for a second task reloads all samples](bugs/late-label-reloads-all-samples.md) | fixed |
| 2 | [Frames with a small object count as repeats of the empty road](bugs/small-objects-count-as-scene.md) | fixed |
| 2 | [Holders that spent their privacy budgets on a lost branch count as evidence of the winner](bugs/spent-holders-inflate-evidence.md) | fixed |
| 2 | [Idle gRPC connections use up the descriptors, and stop HTTP too](bugs/idle-grpc-connections.md) | fixed |
| 2 | [Ids from Parquet, MATLAB and savetxt are lost or changed](bugs/file-ids-changed.md) | fixed |
| 2 | [Just past a million evictions, a repeated `ingest` stores every row again](bugs/forgotten-rows-restore-evicted-rows.md) | fixed |
| 2 | [Labels from one small area mislead the correction for an obstacle](bugs/local-labels-mislead-correction.md) | fixed |
| 2 | [Labels from the strip beside an obstacle cancel its correction](bugs/adjacent-rows-cancel-correction.md) | fixed |
| 2 | [Lossy leaves of one hub lower the level of nodes on lossless links](bugs/endless-congestion.md) | fixed |
| 2 | [MATLAB files of one sample, or with complex readings, are misread or refused](bugs/matlab-misread.md) | fixed |
| 2 | [Malformed requests flood the log, and can put the token there](bugs/malformed-http-in-log.md) | fixed |
| 2 | [New frames of noisy static scenes renew the privacy budget](bugs/noisy-scenes-renew-budget.md) | fixed |
| 2 | [No node starts with the lowest PyTorch that the package allows](bugs/lowest-torch-cannot-start.md) | fixed |
| 2 | [Nodes disagree on a class that one canary renames and the next moves](bugs/canary-groups-disagree-on-classes.md) | fixed |
| 2 | [Nodes disagree on the indices of a task whose class names were removed](bugs/missed-reordering-before-unnamed-classes.md) | fixed |
| 2 | [Noisy repeats of many static scenes earn a privacy budget (K14)](bugs/unrecognised-static-scenes.md) | fixed |
| 2 | [On a full Btrfs volume, the trainer dies of SIGBUS, and a start cannot commit](bugs/full-btrfs-refuses-overwrites.md) | fixed |
| 2 | [On a full XFS volume, a start never uses its reserve](bugs/full-xfs-leaves-reserve-unused.md) | fixed |
| 2 | [On a nearly full disk, a large deletion takes effect but never removes its rows](bugs/deletion-cannot-free-full-disk.md) | fixed |
| 2 | [One deletion stops the commits of a node with a costly encoder](bugs/deletion-recomputes-embeddings.md) | fixed |
| 2 | [One extreme label ruins a regression head](bugs/extreme-regression-label.md) | fixed |
| 2 | [One failed read of the corrections file returns deleted samples](bugs/failed-read-discards-corrections.md) | fixed |
| 2 | [One failing row made `evaluate` score nothing](bugs/failed-row-aborts-evaluation.md) | fixed |
| 2 | [One fast oscillator makes current disks look outdated](bugs/clock-drift-delays-restart.md) | fixed |
| 2 | [One holder's other constants stop the nodes that serve](bugs/other-constants-stop-serving-nodes.md) | fixed |
| 2 | [One huge label of a user's task stopped the encoder's training for all tasks](bugs/large-target-stops-training.md) | fixed |
| 2 | [One long point cloud took over a gigabyte in a prediction](bugs/long-reading-memory.md) | fixed |
| 2 | [One restart on a cut-off side makes its own deletion count against the fleet](bugs/restart-in-partition-shares-deletion.md) | fixed |
| 2 | [Partial sweeps after an archive of full ones raise a false alert](bugs/partial-sweeps-after-archive-alert.md) | fixed; no release had it |
| 2 | [Rare spikes keep a clamped logarithm from being centred](bugs/spikes-prevent-logarithm-unit.md) | fixed |
| 2 | [Readings in an earlier unit can stay in a head](bugs/outdated-readings-keep-embeddings.md) | fixed |
| 2 | [Reflections let a noisy radar replace an exact position](bugs/reflections-exclude-exact-position.md) | fixed |
| 2 | [Relays drop the log that holders run while they wait for a weights file](bugs/weights-transfer-splits-encoder.md) | fixed |
| 2 | [Repeats of a few exact states of 24 or more values train once](bugs/few-wide-states.md) | fixed |
| 2 | [Requests that wait for the trainer delay all other predictions](bugs/waiting-requests-delay-programs.md) | fixed |
| 2 | [Requests with noisy frames of one static scene train as distinct scenes](bugs/static-scene-requests-train.md) | fixed |
| 2 | [Restoring a backup from before the first link renews a spent privacy budget](bugs/restore-renews-privacy-budget.md) | fixed |
| 2 | [Rows that get the bias in a rollout are not counted](bugs/prior-row-count-ignores-rollout.md) | fixed |
| 2 | [Rows without ids that an earlier release deleted return after a task is removed](bugs/old-tombstones-hash-whole-rows.md) | fixed |
| 2 | [Scenes with 2 to 5 noisy frames count as distinct samples](bugs/few-noisy-frames-count-as-distinct.md) | fixed |
| 2 | [Sections give away the head of a node that has all of an area's labels (K16)](bugs/sections-reveal-only-head.md) | fixed |
| 2 | [Setting `power_unit` makes pinned and saved models unusable](bugs/power-unit-disables-pin.md) | fixed |
| 2 | [Shuffled copies of samples degrade the model, while the status says 100](bugs/shuffled-duplicates.md) | fixed |
| 2 | [Stalled gRPC calls without a token block all gRPC predictions](bugs/stalled-grpc-calls.md) | fixed |
| 2 | [Stored models depend on the path and the presence of a weights file](bugs/stored-models-need-weights-files.md) | fixed |
| 2 | [Sweeps of an outage calibrate beam sets as hits](bugs/outage-sweeps-calibrate.md) | fixed |
| 2 | [The audit misses TorchScript functions, a generator in a slot, and `tensor_split`](bugs/audit-misses-script-functions-and-slots.md) | fixed |
| 2 | [The backup of a replaced machine undoes the new machine's corrections](bugs/replaced-machine-backup-undoes-corrections.md) | fixed |
| 2 | [The built-in model fails its program check](bugs/default-model-has-no-program.md) | fixed |
| 2 | [The client pads a short reading, and refuses valid ones](bugs/client-guesses-shapes.md) | fixed |
| 2 | [The exported model differed from the node, or could not be written](bugs/export-differs-from-node.md) | fixed |
| 2 | [The files of replaced encoders leave no room for the next one](bugs/replaced-weights-block-next-file.md) | fixed |
| 2 | [The first `publish` after an upgrade replaces a key that nobody has changed](bugs/first-publish-replaces-unchanged-key.md) | fixed |
| 2 | [The idle timeout closes connections with a request in progress](bugs/idle-timeout-closes-requests.md) | fixed |
| 2 | [The initial weights depend on `compute.thread_count`](bugs/thread-count-changes-initial-weights.md) | fixed |
| 2 | [The live score skips one of two interleaved users](bugs/live-score-skips-users.md) | fixed |
| 2 | [The migration needs free space for a second copy of the database](bugs/migration-needs-second-copy.md) | fixed |
| 2 | [The movement limit costs a fleet accuracy for good](bugs/dead-holder-costs-accuracy.md) | fixed |
| 2 | [A holder whose link fails just after an unlimited entry is not waited for](bugs/unlimited-entry-forgets-holder.md) | fixed |
| 2 | [The reserve does not cover an outdated start, or one beside another writer](bugs/reserve-does-not-cover-start.md) | fixed |
| 2 | [The sections of a fork's losers lower the winners' scores](bugs/losers-sections-misdirect-winners.md) | fixed |
| 2 | [The status scores only one half of a served blend](bugs/status-scores-half-of-blend.md) | fixed |
| 2 | [The trial of `local` keeps a slow new node from becoming ready](bugs/trial-keeps-slow-node-unready.md) | fixed; no release had it |
| 2 | [The unit of a logarithm moves a radar's peaks into the encoder's clamp](bugs/logarithm-unit-reaches-clamp.md) | fixed |
| 2 | [The unit of one task's labels decides the rules for all tasks](bugs/label-unit-blocks-unit-change.md) | fixed |
| 2 | [The upgrade step for a growing log loses its new rows](bugs/growing-log-step-loses-rows.md) | fixed |
| 2 | [Token ids are normalised if another branch has the first layer](bugs/later-tokens-get-normalised.md) | fixed |
| 2 | [Two holders against two report no dispute](bugs/even-split-is-not-reported.md) | fixed |
| 2 | [Two outdated nodes answer before the timeout, under rounds that are long past](bugs/outdated-pair-serves-early.md) | fixed |
| 2 | [Two published lists with equal names denote different classes](bugs/equal-class-lists-collide.md) | fixed |
| 2 | [Two recordings with different sensors are merged if their common reading is constant](bugs/constant-reading-merges-recordings.md) | fixed |
| 2 | [Under a steady stream of corrections no model is saved](bugs/steady-corrections-stop-model-saving.md) | fixed |
| 2 | [Under steady relabelling, a kill of the trainer ends the model at once](bugs/steady-corrections.md) | fixed |
| 2 | [With 40 or more sensor types, a published change ends nodes](bugs/large-readiness-report-ends-trainer.md) | fixed |
| 2 | [With `identity_file` inside `data_directory`, a restore undoes later deletions](bugs/backup-includes-identity.md) | fixed |
| 2 | [With `inf` in `arguments`, every start after a publication fails](bugs/infinite-argument-prevents-restart.md) | fixed |
| 2 | [With five sensors, a pair answers worse than either sensor](bugs/five-sensors-lack-subset-heads.md) | fixed |
| 2 | [Without a manifest, a change to an enrolled draft counts as a rollback](bugs/enrolled-draft-counts-as-rollback.md) | fixed |
| 2 | [Without ids, rows of files with different arrays can be paired wrongly](bugs/rows-without-ids-are-ambiguous.md) | fixed |
| 2 | [Wrong addresses that split the mesh are not reverted](bugs/wrong-address-splits-mesh.md) | fixed |
| 2 | [`enroll` with an older inventory undoes published sensors and links](bugs/older-inventory-undoes-changes.md) | fixed |
| 2 | [`evaluate` and `export` use a head in its earlier class order](bugs/stored-head-ignores-class-order.md) | fixed |
| 2 | [`export` and `evaluate` use a model that the node does not serve](bugs/export-writes-untrained-model.md) | fixed |
| 2 | [`publish` from an edited older copy undoes later changes](bugs/edited-older-copy-undoes-changes.md) | fixed |
| 2 | [`resume` drops a log's new rows after partial sweeps](bugs/resume-pairs-discarded-sweeps.md) | fixed |
| 2 | [`rollout promote` accepts a canary whose upload has failed](bugs/promote-accepts-failed-upload.md) | fixed |
| 2 | [`rollout status` shows the replaced model's score for a canary](bugs/canary-shows-replaced-score.md) | fixed |
| 2 | [`sheafmesh_ready` is 1 while a task answers 503](bugs/ready-metric-ignores-tasks.md) | fixed |
| 2 | [`status --fleet` calls healthy nodes late after `round_seconds` was raised](bugs/round-lead-reports-nodes-late.md) | fixed |
| 2 | [`upgrade` turns normalisation off because one node needed none](bugs/well-scaled-node-declares-raw-readings.md) | fixed |
| 2 | [enroll undoes a revocation](bugs/enroll-forgets-revocation.md) | fixed |
| 2 | [status --fleet calls healthy nodes late while others time out](bugs/slow-poll-reports-late.md) | fixed |
| 2 | [A healthy node with few labels reports faulty hardware](bugs/healthy-node-quarantines-itself.md) | fixed |
| 2 | [An obstacle that returns is followed only in part](bugs/returning-obstacle.md) | fixed: [its mechanism is deleted](site-changes.md) |
| 2 | [Correct labels that are sorted by beam count as a change of the site](bugs/sorted-rows-are-corrected.md) | fixed: [its mechanism is deleted](site-changes.md) |
| 3 | [Buses carry a cut-off sequencer's entries, so the majority elects no other](bugs/isolated-sequencer-empties-sampled-cohort.md) | fixed |
| 3 | [Holders behind a busy relay miss activations after a short outage](bugs/busy-relay-misses-activations.md) | fixed |
| 3 | [Entries no longer shrink behind failing links](bugs/entries-too-large-for-failing-links.md) | fixed |
| 3 | [A small node stays lower after its neighbour has replaced wrong labels](bugs/small-node-stays-below-after-neighbours-mistake.md) | fixed |
| 3 | [An export of a discrete sensor is refused as a copy](bugs/discrete-export-is-refused.md) | fixed |
| 3 | [An export stores rows again that the node has under another source](bugs/export-after-moved-file-duplicates.md) | fixed |
| 3 | [After a class is appended, a running client's probabilities get 400](bugs/appended-class-refuses-probabilities.md) | fixed |
| 3 | [--external-partitions puts two areas on one machine](bugs/external-partition-shares-host.md) | fixed |
| 3 | [A CSV row with a surplus cell is stored shifted if its last cell is empty](bugs/empty-last-cell-hides-shift.md) | fixed |
| 3 | [A MATLAB file of single points can become one sample](bugs/matlab-single-points-become-one-cloud.md) | fixed |
| 3 | [A TLS client's disconnect ends the idle timeout for good](bugs/tls-disconnect-ends-idle-timeout.md) | fixed |
| 3 | [A backup that is copied over a killed node's directory is refused as corrupt](bugs/stale-log-after-restore.md) | fixed |
| 3 | [A budget under about 5,800 bytes silently turns beam sections off](bugs/small-budget-disables-sheaf.md) | fixed |
| 3 | [A bus's second node without candidates counts as stationary](bugs/bus-leaf-stops-search.md) | fixed |
| 3 | [A class name in decomposed Unicode is refused](bugs/decomposed-class-name-is-refused.md) | fixed |
| 3 | [A class that returns to a former name at another index loses its labels](bugs/former-class-name-counts-as-new.md) | fixed |
| 3 | [A client of the fleet directory cannot predict while a canary appends a class](bugs/client-with-more-classes-cannot-predict.md) | fixed |
| 3 | [A client's timeout is logged as a stopped trainer](bugs/client-timeout-logged.md) | fixed |
| 3 | [A column of only empty labels is refused for a task with several values](bugs/empty-label-column-refused.md) | fixed |
| 3 | [A deeply nested label, or an invalid code point, gets 500](bugs/nested-label-gets-500.md) | fixed |
| 3 | [A deleted corrections file blocks each erasure until a restart](bugs/deleted-corrections-file-blocks-erasure.md) | fixed |
| 3 | [A deleted ingest stays the reference of the live score](bugs/deleted-samples-keep-reference.md) | fixed |
| 3 | [A deletion during a rollout lowers a small node's score](bugs/deletion-in-rollout-lowers-score.md) | fixed |
| 3 | [A deletion of many ids fails for good if a later id is already deleted](bugs/large-deletion-cannot-be-repeated.md) | fixed |
| 3 | [A factory that is added to an imported module is never found](bugs/updated-factory-is-never-retried.md) | fixed |
| 3 | [A node reports its encoders in sync, restarts, and catches up again](bugs/sync-reported-before-commit.md) | fixed |
| 3 | [A fast clock that restarts during a conflict moves its neighbours](bugs/restarted-fast-clock-moves-fleet.md) | fixed |
| 3 | [A file of 3.5 kB takes 1.4 GiB of the trainer's memory](bugs/long-sample-id.md) | fixed |
| 3 | [A filtered log that grows brings its deleted rows back](bugs/filtered-log-restores-deleted-rows.md) | fixed |
| 3 | [A flood of replays from ever new addresses keeps new guests out (K17)](bugs/replay-flood-delays-new-links.md) | fixed |
| 3 | [A fork's loser can keep a restore point of its lost branch](bugs/foreign-restore-point-is-kept.md) | fixed |
| 3 | [A frozen model keeps its weight after a catch-up](bugs/slot-outlasts-catch-up.md) | fixed |
| 3 | [A full store stops the calibration of beam sets](bugs/full-store-stops-calibration.md) | fixed |
| 3 | [A full temporary directory is reported as an error of the database](bugs/temporary-copy-blames-database.md) | fixed |
| 3 | [A further `.npy` file gets the repeated ingest refused](bugs/added-npy-file-changes-source.md) | fixed |
| 3 | [A gRPC call that expires within its message counts as 400](bugs/expired-grpc-message-counts-as-400.md) | fixed |
| 3 | [A healthy node reports a drop of its live score](bugs/false-live-score-drop.md) | fixed |
| 3 | [A holder keeps every weights file that it has run](bugs/holder-keeps-all-weights-files.md) | fixed |
| 3 | [A kill of the server during a certificate's renewal ends the node](bugs/server-restart-during-renewal.md) | fixed |
| 3 | [A killed `samples export` or `backup` leaves a hidden copy of the samples](bugs/killed-export-leaves-samples.md) | fixed |
| 3 | [A label that is corrected to a class added before 0.4.0 can be taken for the old one](bugs/correction-looks-like-inserted-class.md) | fixed |
| 3 | [A large relabelling stops partway at the sample limit](bugs/large-relabelling-stops-partway.md) | fixed |
| 3 | [A local client whose socket is bound to `lo` gets 403](bugs/device-bound-client-gets-403.md) | fixed |
| 3 | [A log of up to 6 entries loses to any older log, even one without labels](bugs/new-log-loses-to-empty-log.md) | fixed |
| 3 | [A log whose thinned copy was ingested first stores those rows again](bugs/thinned-log-is-stored-twice.md) | fixed |
| 3 | [A missing id in a CSV file is stored as the id `NA`](bugs/missing-id-is-stored-as-text.md) | fixed |
| 3 | [A model that ended for withdrawn samples answers again after a reload](bugs/ended-model-answers-after-reload.md) | fixed |
| 3 | [A model that ended for withdrawn samples answers again after a restart of the node](bugs/ended-model-answers-after-restart.md) | fixed |
| 3 | [A model that ended for withdrawn samples answers again when its trainer resumes](bugs/ended-model-answers-after-pause.md) | fixed |
| 3 | [A model that is exported in the rollout of an added sensor refuses that sensor](bugs/export-refuses-added-sensor.md) | fixed |
| 3 | [A model with deleted samples answers until an earlier compilation ends](bugs/correction-waits-for-earlier-compilation.md) | fixed |
| 3 | [A new node gets the `http_address` that a moved node keeps](bugs/new-node-takes-kept-http-address.md) | fixed |
| 3 | [A ninth pair of coverage and tolerance lowers the coverage of all](bugs/ninth-target-loses-coverage.md) | fixed |
| 3 | [A node exits at its start if the disk refuses every write](bugs/start-needs-a-writable-disk.md) | fixed |
| 3 | [A node sends a damaged block until its restart](bugs/damaged-block-is-served.md) | fixed |
| 3 | [A node stays healthy after an input shift](bugs/healthy-after-input-shift.md) | fixed |
| 3 | [A node that an earlier release promoted on trial keeps the rejected encoder after the change is undone](bugs/upgraded-trial-keeps-rejected-encoder.md) | fixed |
| 3 | [A node that is upgraded for a second time takes its current disk for an outdated one](bugs/second-upgrade-waits-for-catch-up.md) | fixed |
| 3 | [A node that misses a revert and is wiped serves the undone weights](bugs/wipe-restores-reverted-snapshot.md) | fixed |
| 3 | [A node that restarts at once with a corrected wall clock catches up first](bugs/corrected-clock-delays-readiness.md) | fixed |
| 3 | [A node that returns to a TLS fleet serves plain HTTP](bugs/returning-node-lacks-tls.md) | fixed |
| 3 | [A node that started cut off stops answering when its link returns just after the timeout](bugs/cut-off-node-refuses-after-timeout.md) | fixed |
| 3 | [A node whose address changes keeps its default HTTP port](bugs/moved-node-keeps-http-port.md) | fixed |
| 3 | [A node whose peer list was emptied reports being in sync](bugs/empty-peer-list-in-sync.md) | fixed |
| 3 | [A node whose samples often lack a sensor logs a traceback and predicts slowly](bugs/sensor-gaps-disable-program.md) | fixed |
| 3 | [A node with a closed standard descriptor exits with 1](bugs/closed-standard-descriptor.md) | fixed |
| 3 | [A node without guest links misses the manifest that moves its links](bugs/relinked-node-without-guests.md) | fixed |
| 3 | [A paused trainer leaves deleted labels in service](bugs/paused-trainer-serves-deleted-labels.md) | fixed |
| 3 | [A peer whose name has only an IPv6 address is unreachable by default](bugs/ipv6-only-name-is-unreachable.md) | fixed |
| 3 | [A peer's host name with several addresses is tried only at the first](bugs/host-name-uses-first-address.md) | fixed |
| 3 | [A pin during a reload gets 400 from a node that answers](bugs/pin-during-reload.md) | fixed |
| 3 | [A pin, an unpin or a revocation on a full disk gets 503, not 507](bugs/pin-on-full-disk-gets-503.md) | fixed |
| 3 | [A plain HDF5 file named `.mat` is transposed](bugs/plain-hdf5-is-transposed.md) | fixed |
| 3 | [A pooling layer with `ceil_mode` has no program, even if all its windows are whole](bugs/ceil-mode-costs-program.md) | fixed; no release had it |
| 3 | [A program counts a negative index from the end, where PyTorch raises](bugs/program-wraps-negative-index.md) | fixed |
| 3 | [A promotion times out in the client, and applies later](bugs/timed-out-promotion-applies.md) | fixed |
| 3 | [A published port moves the default `http_address` only in the fleet directory](bugs/published-port-moves-http-address.md) | fixed |
| 3 | [A regression output without any label is answered with 0](bugs/unlabelled-output-is-zero.md) | fixed |
| 3 | [A relabelling exceeds the sample limit, and a stopped node refuses where a running one evicts](bugs/sample-limit-not-applied.md) | fixed |
| 3 | [A reload reads the wall clock again](bugs/reload-reads-wall-clock.md) | fixed |
| 3 | [A removed peer stays linked to a node that accepts no guests](bugs/removed-peer-returns-as-guest.md) | fixed |
| 3 | [A reordering of classes stops a start on a full disk](bugs/reordering-needs-free-space.md) | fixed |
| 3 | [A repeat of a short discrete file can store rows that its first ingest skipped](bugs/chance-matches-are-not-remembered.md) | fixed |
| 3 | [A repeated request does not renew its 10 minutes](bugs/repeated-request-expires-early.md) | fixed |
| 3 | [A report counts the documented wait for the epoch as a stall](bugs/epoch-wait-counts-as-stall.md) | fixed |
| 3 | [A report judges no heal while one node's disk is full](bugs/full-disk-disables-heal-check.md) | fixed |
| 3 | [A reset clock confirms one fast clock, and the running fleet follows it](bugs/reset-clock-spreads-fast-clock.md) | fixed |
| 3 | [A restart hides the rise in a late site's reliability](bugs/restart-hides-reliability-rise.md) | fixed |
| 3 | [A restart into a rollout stalls commits for about 3 rounds](bugs/restart-into-rollout-stalls.md) | fixed |
| 3 | [A restart returns dropped earlier models from a stale backup](bugs/stale-backup-returns-earlier-models.md) | fixed |
| 3 | [A restarted trainer waits for its programs while the server answers 503](bugs/first-model-waits-for-programs.md) | fixed |
| 3 | [A return to 0.5.0 drops the relabellings of samples that the store lacks](bugs/return-to-earlier-release-drops-relabellings.md) | fixed |
| 3 | [A reused id with another sensor and an equal label is merged in place of a conflict](bugs/reused-id-merges-samples.md) | fixed |
| 3 | [A revert subtracts entries from the step count, and relearns nothing](bugs/revert-restarts-schedule.md) | fixed |
| 3 | [A reverted trial of other peers ends the list of `PUT /v1/peers`](bugs/reverted-trial-ends-peer-list.md) | fixed |
| 3 | [A revocation whose write fails gets an error, but applies](bugs/failed-revocation-applies.md) | fixed |
| 3 | [A rollout ends although requests with only the replaced sensor get worse](bugs/rollout-hides-single-sensor-loss.md) | fixed |
| 3 | [A rollout ends on rows that cannot exclude a loss](bugs/rollout-ends-on-few-rows.md) | fixed |
| 3 | [A running node refuses the middle of a valid file](bugs/later-part-counts-as-misaligned.md) | fixed |
| 3 | [A running node refuses times before 1973 and after 2286](bugs/running-node-refuses-far-times.md) | fixed |
| 3 | [A sensor or task named `file` cannot be exported or sent](bugs/array-named-file.md) | fixed |
| 3 | [A sensor that reports only zeros lowers the score of another](bugs/constant-sensor-lowers-others.md) | fixed |
| 3 | [A sequencer whose link fails for two rounds at a time keeps its role](bugs/short-outages-delay-handover.md) | fixed |
| 3 | [A server that was paused after a deletion answers 503](bugs/resumed-server-refuses.md) | fixed |
| 3 | [A single site sends the table of its own code head](bugs/single-site-sends-label-section.md) | fixed |
| 3 | [A slow sensor's log that spans two earlier files is stored again](bugs/log-spans-two-files.md) | fixed |
| 3 | [A step of the wall clock misorders the earlier definitions](bugs/earlier-definitions-follow-wall-clock.md) | fixed |
| 3 | [A stopped node on a full disk cannot be backed up, listed or exported](bugs/full-disk-prevents-backup.md) | fixed |
| 3 | [A stopping trainer keeps a model with deleted samples in service](bugs/stopping-trainer-extends-deleted-model.md) | fixed |
| 3 | [A survey counts a holder's labels from before and after its deletion](bugs/survey-counts-deleting-holder-twice.md) | fixed |
| 3 | [A task whose `compute_targets` fails for a single row never served](bugs/task-fails-on-single-rows.md) | fixed |
| 3 | [A task whose number of targets depends on the rows trains on only some of them](bugs/task-with-varying-target-count.md) | fixed |
| 3 | [A trainer that crashes every minute fires neither critical alert](bugs/crashing-trainer-fires-no-alert.md) | fixed |
| 3 | [A wipe changes the class of a sample that was relabelled before its classes had names](bugs/wipe-changes-relabelled-class.md) | fixed |
| 3 | [A wipe loses a deletion that no neighbour has heard of](bugs/wipe-loses-deletion-record.md) | fixed |
| 3 | [A wiped node can overwrite the copy of its earlier models before they return](bugs/wiped-node-overwrites-earlier-models.md) | fixed |
| 3 | [After 1,000 revocations, a revoked node's link lasts 60 rounds](bugs/many-revocations-delay-link-end.md) | fixed |
| 3 | [After `models revert`, the undone weights keep answering](bugs/revert-keeps-serving-undone-weights.md) | fixed |
| 3 | [After `upgrade`, undoing an encoder's edit starts an untrained log](bugs/restored-definition-starts-new-log.md) | fixed |
| 3 | [After a change of `beam_count` is undone, late feedback gets 500](bugs/late-feedback-breaks-new-calibrator.md) | fixed |
| 3 | [After a class is inserted, `samples list` shows another class for the earlier samples](bugs/sample-list-shows-earlier-class-index.md) | fixed |
| 3 | [After a restart into a rollout, the round after a deletion is fitted to the deleted samples](bugs/early-job-ignores-deletion.md) | fixed |
| 3 | [After a restore, each deletion gives 503 until the next commit](bugs/restored-store-ends-models-early.md) | fixed |
| 3 | [After a voted revert, the fleet counts its holders twice](bugs/replaced-sequencer-doubles-survey.md) | fixed |
| 3 | [After an added and a renamed class, a sample export cannot be read](bugs/renamed-class-blocks-sample-export.md) | fixed |
| 3 | [After an added class and one new label, a node cannot export its samples](bugs/added-class-prevents-export.md) | fixed |
| 3 | [After an added class, a one-row ingest without ids loads every sample with the same position](bugs/one-row-ingest-loads-all-histories.md) | fixed |
| 3 | [After an early deletion no restore point is approved again](bugs/retraining-ends-approvals.md) | fixed |
| 3 | [After root deletes samples, the node's own deletions get 503](bugs/root-deletion-blocks-erasures.md) | fixed |
| 3 | [An I/O error is reported as a full disk](bugs/io-error-counts-as-full-disk.md) | fixed |
| 3 | [An IPv6 wildcard `http_address` refuses IPv4 clients](bugs/ipv6-wildcard-refuses-ipv4.md) | fixed |
| 3 | [An added task lowers the earlier task's score on a node that serves `local` encoders](bugs/added-task-lowers-earlier-task.md) | fixed |
| 3 | [An empty CSV row shifts a rolling log](bugs/empty-row-shifts-rolling-log.md) | fixed |
| 3 | [An encoder that is not finite for a frame of zeros has no general program](bugs/missing-reading-costs-general-program.md) | fixed; no release had it |
| 3 | [An encoder that returns float64 is enrolled, and then fails every request](bugs/other-embedding-type-fails-requests.md) | fixed |
| 3 | [An encoder whose time is not in matrix products made the node skip commits](bugs/uncounted-cost-skips-commits.md) | fixed |
| 3 | [An encoder with a trainable complex or float64 layer never serves](bugs/complex-layers-never-serve.md) | fixed |
| 3 | [An encoder with an attribute dictionary is refused, and a weak reference points at the original](bugs/module-copy-fails-on-options.md) | fixed |
| 3 | [An export refuses long readings if its encoder uses `int` as a dtype](bugs/export-limits-length-with-int-dtype.md) | fixed |
| 3 | [An exported file accepts only the sizes of its example](bugs/export-fixes-sizes.md) | fixed |
| 3 | [An infinite buffer or a reentrant checkpoint stops training, and a sparse buffer is refused](bugs/encoder-state-stops-training.md) | fixed |
| 3 | [An intermittent sensor is never shifted](bugs/intermittent-sensor-hides-shift.md) | fixed |
| 3 | [An interrupted enroll leaves an empty secret](bugs/empty-secret.md) | fixed |
| 3 | [An upgrade after a return to 0.5.0 undoes the corrections made in between](bugs/second-upgrade-repeats-corrections.md) | fixed |
| 3 | [Another node's export collides with a recording of the same path](bugs/exports-of-two-nodes-collide.md) | fixed; ids that still collide are refused with a remedy |
| 3 | [Another node's numbered sensor is read as the node's own](bugs/other-nodes-columns-are-misread.md) | fixed |
| 3 | [As process 1, a starting node ignores SIGTERM](bugs/early-sigterm.md) | fixed |
| 3 | [Beam sets have all beams after a shift, if feedback arrives in bursts](bugs/beam-sets-overshoot-after-bursts.md) | fixed |
| 3 | [Buses with a wired peer do not rejoin through a node that has candidates](bugs/equal-roots-stay-apart.md) | fixed |
| 3 | [Calls that expire are counted as successes](bugs/expired-calls-count-as-successes.md) | fixed |
| 3 | [Causal attention gets no program](bugs/causal-attention-has-no-program.md) | fixed |
| 3 | [Class names in a `StringDType` array are refused](bugs/variable-width-strings-refused.md) | fixed |
| 3 | [Deleted rows without ids are not restored with their corrected labels](bugs/corrected-rows-are-not-restored.md) | fixed |
| 3 | [Deleting samples of one sensor retrains the logs of the others](bugs/deletion-retrains-other-sensors-log.md) | fixed |
| 3 | [Deletions beside a writer that keeps the disk full use up the reserve](bugs/deletions-drain-reserve.md) | fixed |
| 3 | [Distinct rows that resemble white noise lift the limit on a scene's weight](bugs/isotropic-rows-hide-scene-weight.md) | fixed |
| 3 | [During a reload, a pin of the status's round gets 400, and a pin skips the check for missing heads](bugs/pin-of-round-during-overlap.md) | fixed |
| 3 | [During a reload, a prediction without a program waits for the new model](bugs/reload-delays-predictions-without-programs.md) | fixed |
| 3 | [During an erasure, an export takes a running node for a stopped one](bugs/export-takes-node-for-stopped.md) | fixed |
| 3 | [Each ingest on a node without labels sends the sections again](bugs/unlabelled-ingest-floods-sections.md) | fixed |
| 3 | [Each start verifies the published files on the event loop](bugs/blocks-verified-on-loop.md) | fixed |
| 3 | [Equal rows without ids in different files are stored once (K21)](bugs/equal-rows-of-two-files.md) | fixed |
| 3 | [Feedback bypasses the limit on samples that wait for the next round](bugs/feedback-bypasses-pending-limit.md) | fixed |
| 3 | [Feedback for a request of nearly 16 MiB gets 413](bugs/large-feedback-gets-413.md) | fixed |
| 3 | [Feedback that cannot be stored fires no alert](bugs/refused-feedback-fires-no-alert.md) | fixed |
| 3 | [Feedback with an index for one row and powers for another gets 400](bugs/feedback-mixed-label-forms.md) | fixed |
| 3 | [Feedback with only the strongest beam neither trains nor calibrates](bugs/strongest-beam-is-unused.md) | fixed |
| 3 | [Holders that reject a manifest lose the relays of their log](bugs/rejecting-holders-fork.md) | fixed |
| 3 | [In a large fleet, an `enroll` that is corrected at once blocks every later `publish`](bugs/corrected-inventory-blocks-publish.md) | fixed |
| 3 | [New recordings are refused as copies in another precision](bugs/new-rows-count-as-rounded-copy.md) | fixed |
| 3 | [New rows that replace the end of a log are taken for the removed ones](bugs/replaced-end-loses-rows.md) | fixed |
| 3 | [No alert fires for an isolated node that has only guests](bugs/guest-host-isolation-alert.md) | fixed |
| 3 | [Numbered columns of lists are stored transposed if the reading is square](bugs/list-columns-transposed.md) | fixed |
| 3 | [One NaN discards a whole reading or power vector without a note](bugs/nan-discards-values-silently.md) | fixed |
| 3 | [One failing row makes the client's `evaluate` score nothing](bugs/client-evaluation-fails-for-one-row.md) | fixed |
| 3 | [One gRPC request of 2 MB stops all answers for 10 s](bugs/grpc-request-expands.md) | fixed |
| 3 | [One label after a neighbour's report gives an imprecise turn](bugs/one-label-gives-imprecise-turn.md) | fixed |
| 3 | [One large response delays all small ones](bugs/large-response-blocks-loop.md) | fixed |
| 3 | [One node's fast clock moves the fleet's round after it is corrected](bugs/unconfirmed-round-moves-fleet.md) | fixed |
| 3 | [One promotion also promotes sensors that are added later](bugs/earlier-promotion-forces-later-rollout.md) | fixed |
| 3 | [One unreadable token or certificate aborts status --fleet](bugs/one-file-aborts-fleet-status.md) | fixed |
| 3 | [Over 400 kbps, `publish` never uploads a weights file](bugs/slow-link-weights-upload.md) | fixed |
| 3 | [Predictions for deleted rows stay in the database and in backups](bugs/deleted-rows-stay-in-live-score.md) | fixed |
| 3 | [Repeated starts on a disk that stays full use up the reserve (K19)](bugs/reserve-runs-out.md) | fixed |
| 3 | [Replacing random labels costs more than keeping them](bugs/replaced-labels-are-blurred.md) | fixed |
| 3 | [Requests during a reload for another input shape end the trainer](bugs/requests-in-reload-end-trainer.md) | fixed |
| 3 | [Restored models report the time of the backup](bugs/restore-changes-model-times.md) | fixed |
| 3 | [Revocation messages take more than 15% of the budget](bugs/revocations-exceed-share.md) | fixed |
| 3 | [SIGTERM waits for a name server that does not answer](bugs/dns-outage-delays-sigterm.md) | fixed |
| 3 | [SIGTERM waits for all queued writes, and refuses a pin that it then commits](bugs/stop-during-requests.md) | fixed |
| 3 | [The CSV id 12.0 is read as 12 or 12.0, depending on the other rows](bugs/csv-id-depends-on-other-rows.md) | fixed |
| 3 | [The attack on image encoders raises an exception](bugs/image-attack-raises.md) | fixed |
| 3 | [The availability checker requires an old copy on a full disk to answer](bugs/checker-requires-old-copy-to-serve.md) | fixed |
| 3 | [The checkers excuse failures that the promises do not](bugs/lenient-availability-checks.md) | fixed |
| 3 | [The client refuses a `range` of ids across 2^63](bugs/range-of-large-ids.md) | fixed |
| 3 | [The client refuses a list of 64-bit hashes as ids](bugs/client-refuses-large-ids.md) | fixed |
| 3 | [The client stores only a part of a recording in which a sensor is missing](bugs/client-refuses-sensor-outage.md) | fixed |
| 3 | [The client's `evaluate` scores 0 if the node has another beam count](bugs/evaluate-with-other-beam-count.md) | fixed |
| 3 | [The default adapter averages coordinates with intensity](bugs/adapter-mixes-columns.md) | fixed |
| 3 | [The encoder of a sensor without readings makes the heads start anew](bugs/unused-sensor-resets-heads.md) | fixed |
| 3 | [The migration to format 4 needs more free space than the changelog stated](bugs/migration-needs-more-space.md) | fixed |
| 3 | [The only holder of a sensor is ready after 6 rounds, not 3 to 4](bugs/sole-holder-slow-readiness.md) | fixed |
| 3 | [The outer of two nested restore_disk events restores the inner one's copy](bugs/nested-restores.md) | fixed |
| 3 | [The record of removed links makes a change of links too large to publish](bugs/removed-links-block-publish.md) | fixed |
| 3 | [The report page hides a small breach, and names the wrong cause or budget](bugs/report-hides-small-breach.md) | fixed |
| 3 | [The report page shows figures that were not measured](bugs/report-page-misleads.md) | fixed |
| 3 | [The rollout of a node with few labels and a rare set of sensors never ends](bugs/small-node-rollout-never-ends.md) | fixed |
| 3 | [The status after a reload is the stopped driver's](bugs/status-after-reload.md) | fixed |
| 3 | [The status has `served_sources` `["pinned"]` without a `pinned_round`](bugs/status-mixes-two-pins.md) | fixed |
| 3 | [The status names the earlier manifest while the rejected one still runs](bugs/reverted-manifest-status.md) | fixed |
| 3 | [The status reports encoders in sync while commits fail](bugs/status-in-sync-without-commits.md) | fixed |
| 3 | [The status scores a blend that the node does not serve](bugs/status-scores-declined-blend.md) | fixed |
| 3 | [The thinned first laps of a log of exact laps are stored again](bugs/thinned-laps-are-stored-again.md) | fixed |
| 3 | [Threads overwrote each other's activations in a hook's global table](bugs/global-hook-table-races.md) | fixed |
| 3 | [Three valid CSV files are refused](bugs/valid-csv-refused.md) | fixed |
| 3 | [Training steps fail without a counter](bugs/failed-steps-are-not-counted.md) | fixed |
| 3 | [Up to three beam indices do not correct a reported turn](bugs/index-labels-need-six.md) | fixed if the task declares `is_numbered_by_angle`. Up to three labels of any form correct nothing, since they are the same data as outliers |
| 3 | [User code that needs long readings of variable length is refused](bugs/minimum-length-refused.md) | fixed |
| 3 | [While two holders reject an encoder, a cut-off node reloads repeatedly and reports `rejected`](bugs/cut-off-node-rejects-applied-manifest.md) | fixed |
| 3 | [With only the mesh job, no alert fires when the whole fleet is down](bugs/no-alert-for-blackout.md) | fixed |
| 3 | [Without ids, a new file that could be a version of an earlier one loses its equal rows](bugs/equal-files-are-one-recording.md) | fixed |
| 3 | [Without ids, deleted rows of a discrete sensor return in a file that is unlike their own](bugs/subset-of-discrete-file-returns.md) | fixed |
| 3 | [`--first-row-index 0` does not identify the file of its source](bugs/declared-file-is-not-identified.md) | fixed |
| 3 | [`POST /v1/revocations` takes more than 1 MiB of JSON](bugs/revocations-ignore-json-limit.md) | fixed |
| 3 | [`backup --output .` leaves the shell in an empty directory](bugs/backup-replaces-working-directory.md) | fixed |
| 3 | [`backup` fails if its output is an empty mount point](bugs/backup-to-mount-point.md) | fixed |
| 3 | [`backup` replaces its directory's mode and owner, and root keeps the file of scalings](bugs/commands-change-owners.md) | fixed |
| 3 | [`encoders_in_sync` is true while a model from `local` or a lost branch gives part of the answer](bugs/sync-flag-ignores-earlier-models.md) | fixed |
| 3 | [`enroll --tls` leaves the gRPC host out of the certificate](bugs/certificate-omits-grpc-host.md) | fixed |
| 3 | [`evaluate` scores rows that the server refuses](bugs/evaluate-scores-refused-rows.md) | fixed |
| 3 | [`export` and `evaluate` use a backup's model while the node catches up](bugs/restored-model-is-evaluated.md) | fixed |
| 3 | [`export` fails for a task that predicts an integer index](bugs/export-fails-for-index-task.md) | fixed |
| 3 | [`export` refuses a pooling over a variable length](bugs/export-refuses-pooling.md) | fixed |
| 3 | [`export` refuses a running node after a deletion, and a pin that predates the deleted sample](bugs/export-refused-after-deletion.md) | fixed |
| 3 | [`export` writes no file for an encoder that reads a size or a value in Python](bugs/export-cannot-trace-python-reads.md) | fixed |
| 3 | [`held_out_score` is too high for samples that trained under release 0.1.0](bugs/score-after-first-release.md) | fixed |
| 3 | [`held_out_score` stays too high after an upgrade from 0.1.0 through a later release](bugs/score-after-indirect-upgrade.md) | fixed |
| 3 | [`holder_count` stays up to 2 too high after holders leave](bugs/holder-count-stays-high.md) | fixed |
| 3 | [`ingest` prints a file's terminal escape sequences](bugs/ingest-prints-escape-sequences.md) | fixed |
| 3 | [`is_fleet_large` fills the manifest of an upgraded fleet of 12,000 nodes](bugs/large-upgraded-fleet-cannot-publish.md) | fixed |
| 3 | [`publish` does not say that its node has not stored the revocations](bugs/publish-ignores-unstored-revocation.md) | fixed |
| 3 | [`publish` through a node whose key was reissued reaches no other](bugs/reissue-through-own-node.md) | fixed |
| 3 | [`samples export --url` refuses labels of an earlier size](bugs/remote-export-refuses-earlier-sizes.md) | fixed |
| 3 | [`samples list`, `export` and `relabel --since` do not reach a node by `--url`](bugs/samples-commands-ignore-url.md) | fixed |
| 3 | [`status --mesh` counts 4 nodes in a fleet of 3](bugs/restarted-node-counts-twice.md) | fixed |
| 3 | [`status --watch` calls a node down after its certificate is renewed](bugs/watch-keeps-old-certificate.md) | fixed |
| 3 | [`sys.exit` in an encoder stopped the node for one request](bugs/encoder-exit-stops-node.md) | fixed |
| 3 | [grpcio's log blocks predictions, and quotes the token](bugs/grpc-log.md) | fixed |
| 3 | [status --fleet calls a node cut off in an intact mesh](bugs/false-cut-off.md) | fixed |
| 3 | [`local` learns with smaller entries than a node without peers](bugs/local-log-has-small-entries.md) | fixed |
| 3 | [A power cut of a node that has fetched a snapshot ends the testbed's shard](bugs/power-cut-ends-shard.md) | fixed |
| 3 | [With an encoder whose cost is not counted, `local` delays each commit by 10 rounds or more](bugs/local-trial-blocks-commits.md) | fixed |
| 3 | [A sensor that alternates between two units trains on both](bugs/alternating-units.md) | fixed: [its mechanism is deleted](site-changes.md) |
