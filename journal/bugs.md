# Bugs since 0.3.0

Of 188 bugs, 158 are fixed and 30 are not. Failures that share a cause count as one. Rank 1 is lost data, a wrong answer, a serious
hole or a crash loop; rank 2 is the rarer or smaller of those; rank 3 is any other broken promise.

| rank | bug | state |
| --- | --- | --- |
| 1 | [Deleted labels count again in a fork once a node has trained on others](bug-refilled-node-wins-fork.md) | open: a cut-off node that deletes many samples and then trains on a few keeps the evidence of the deleted ones, and its encoder can replace a better one at the heal; wipe its data directory before linking it. |
| 2 | [A long drive far from the site rescales its route](bug-distant-drive.md) | open: If over 15% of a node's positions come from a long drive far from its site, they set the scale, and accuracy at the site falls. |
| 2 | [A node can score less in the mesh than alone](bug-worse-than-alone.md) | open: a node with few labels can score less than it would alone, by up to 9.4 points in the ray-traced city and 15 with a very narrow encoder. |
| 2 | [A node that is wiped during a rollout does not regain the fleet's training of the retained encoder](bug-wiped-node-loses-fleet-training.md) | open: a node that is wiped during a rollout trains the earlier encoder on its own samples alone, or with few labels takes the new one, and scores 3 to 26 points lower until the rollout ends or is undone. |
| 2 | [A node that was down accepts a revoked key until it hears of the revocation (K17)](bug-uninformed-node-accepts-revoked-key.md) | given up: A node that was down during a revocation, or whose whole machine was restored, accepts the key until it hears an informed neighbour, unless its `fleet.toml` is current. |
| 2 | [A node with few labels falls below its best score](bug-few-labels-fall-below-best.md) | open: a node with few labels can fall below its best score, by 15 and 31 points in two fault schedules. |
| 2 | [A wiped holder never contributes again, even with new samples](bug-wiped-holder-keeps-spent-budget.md) | open: a wiped node that has spent its privacy budget trains no shared encoder until it has more samples than before, even if all are new. |
| 2 | [After a neighbour's true turn, one outlier turns an unchanged node's labels](bug-outlier-after-true-report.md) | given up: After a neighbour's antenna has really turned, one outlier can turn an unchanged node's labels until its next label arrives. |
| 2 | [After an outage of one sensor, its requests get 503](bug-sensor-outage.md) | open: Once a sensor is missing from a head's newest 1,024 to 4,096 samples, requests with only that sensor get 503 until it has 8 new ones. |
| 2 | [An upgraded node refuses a validation file of linear powers that may be dB](bug-upgrade-refuses-validation-file.md) | given up: Linear beam powers whose maximum is 6 to 150 may need `power_unit = "linear"`; without it, `ingest` refuses them, and a node with them in its `validation_file` does not start. |
| 2 | [Buses that fill their slots with each other never link to the fleet again](bug-bus-group-never-rejoins.md) | open: A group of buses that have filled all their `max_candidate_links` with each other (at least seven, by default) stops searching, and stays apart from the fleet until one of those links fails. |
| 2 | [Copies can disagree at the bound behind failing links, or after a lost entry](bug-copies-disagree-at-bound.md) | open: a holder behind failing links, or one whose entry was lost, can be over the disagreement threshold at the bound. |
| 2 | [Holders that spent their privacy budgets on a lost branch count as evidence of the winner](bug-spent-holders-inflate-evidence.md) | open: labels whose privacy budget was spent on a discarded branch count for the log that their holder follows, so a weaker log can win a later fork. |
| 2 | [Noisy repeats of many static scenes earn a privacy budget (K14)](bug-unrecognised-static-scenes.md) | open: a neighbour may rebuild static scenes if there are 15 or more with noise as large as their differences, or if a few are repeated beside 350 distinct rows. |
| 2 | [Random new labels that an encoder memorises change the older labels](bug-memorised-random-labels.md) | open: A few hundred random labels that an encoder memorises can be taken for a change of the site, which alters the older labels until they are deleted. |
| 2 | [Rows without ids that an earlier release deleted return after a task is removed](bug-old-tombstones-hash-whole-rows.md) | given up: A row that was deleted or relabelled before 0.4.0 can return if its first ingest after the upgrade has fewer arrays or reordered classes, so ingest such files once before changing the node. |
| 2 | [Sections give away the head of a node that has all of an area's labels (K16)](bug-sections-reveal-only-head.md) | open: if one node has all of an area's labels, a neighbour with a few labels gets as good a head from its sections; `sheaf.mode=off` prevents that. |
| 2 | [Without ids, rows of files with different arrays can be paired wrongly](bug-rows-without-ids-are-ambiguous.md) | open: Without an `id` column, a row with other sensors or tasks than an earlier file is matched on their common arrays, so recurring readings can be skipped, merged or stored twice. |
| 3 | [A budget under about 5,800 bytes silently turns beam sections off](bug-small-budget-disables-sheaf.md) | open: a `budget_bytes` under about 5,800 is accepted, but no beam section is sent. |
| 3 | [A flood of replays from ever new addresses keeps new guests out (K17)](bug-replay-flood-delays-new-links.md) | open: While someone replays introductions from ever new addresses or ports, a node may admit no new guest and find no peer that has moved; links that are up keep working. |
| 3 | [A node whose peer list was emptied reports being in sync](bug-empty-peer-list-in-sync.md) | open: after `PUT /v1/peers` with an empty list, a node without links answers with `encoders_in_sync` true. |
| 3 | [A report judges no heal while one node's disk is full](bug-full-disk-disables-heal-check.md) | open: a report does not judge a heal while a `full_disk` event lasts, so a fleet that never agrees can pass. |
| 3 | [A restart into a rollout stalls commits for about 3 rounds](bug-restart-into-rollout-stalls.md) | open: after a restart into a rollout, the first trained round can take about 3 rounds, while the stored model answers. |
| 3 | [A task whose number of targets depends on the rows trains on only some of them](bug-task-with-varying-target-count.md) | open: if `compute_targets` returns a number of columns that depends on the labels, as `one_hot` without `num_classes` does, the node logs it once and trains on the rows of the most common number. |
| 3 | [Equal rows without ids in different files are stored once (K21)](bug-equal-rows-of-two-files.md) | given up: Without an `id` column, equal rows of two files are one sample, which changes label frequencies if readings are discrete. |
| 3 | [Repeated starts on a disk that stays full use up the reserve (K19)](bug-reserve-runs-out.md) | open: On a disk that stays full, each start uses a little of `node.reserve`, and after many starts the node answers 503 until space is freed. |
| 3 | [Two neighbours that boot with the same fast clock move the fleet's round for good (K19)](bug-fast-clocks-move-round.md) | given up: Two neighbours that boot with the same fast clock, while they hear no running node, move the fleet's round forward when they rejoin. |
| 3 | [`drift-small` misses its own expectation on some seeds](bug-small-drift-misses-expectation.md) | open: After a small turn with few new labels, the mesh may close only 85% of its gap to central training, where `drift-small` expects 90%. |
| 3 | [`export` writes no file for an encoder that reads a size or a value in Python](bug-export-cannot-trace-python-reads.md) | open: `export` fails with an error for an encoder that `torch.export` cannot trace, such as one with `int(x.shape[0])` or a branch on a tensor's values. |
| 3 | [`held_out_score` is too high for samples that trained under release 0.1.0](bug-score-after-first-release.md) | open: After an upgrade from 0.1.0, `held_out_score` is too high while the encoders remember the samples of that time. |
| 1 | [A branch that loses to a log with four times its evidence is discarded uncompared](bug-lost-fork-skips-blend.md) | fixed |
| 1 | [A change of the fleet discards the better half of a served blend](bug-change-discards-blend.md) | fixed |
| 1 | [A client changes whichever node answers at the address](bug-request-reaches-another-node.md) | fixed |
| 1 | [A deletion in progress removes samples that were restored and acknowledged meanwhile](bug-deletion-loses-restored-samples.md) | fixed |
| 1 | [A deletion or a pin that was refused for a failed sync takes effect after a restart](bug-refused-write-applied-after-restart.md) | fixed |
| 1 | [A failed export destroys the earlier file, and exports are readable by all users](bug-export-overwrites-in-place.md) | fixed |
| 1 | [A gain from another comparison ends a node's rollout to a worse encoder](bug-gains-of-other-comparisons.md) | fixed |
| 1 | [A neighbour could rebuild a node's static scenes from its sections](bug-sections-reveal-static-scenes.md) | fixed |
| 1 | [A node that has deleted all its samples wins a fork](bug-emptied-node-wins-fork.md) | fixed |
| 1 | [A node that is wiped during a rollout serves the rejected encoder, or never answers](bug-wiped-node-in-rollout.md) | fixed |
| 1 | [A node that keeps a window of samples erases what absent holders taught](bug-sample-window.md) | fixed |
| 1 | [A node's own export erases labels or is refused](bug-export-unreadable-after-change.md) | fixed |
| 1 | [A null, a repeated parameter or a truncated body widens a deletion](bug-request-widens-deletion.md) | fixed |
| 1 | [A reboot ends a rollout without a comparison](bug-restart-adopts-trial-encoder.md) | fixed |
| 1 | [A repeated ingest brings back deleted samples and removed labels after a late label or a change of tasks](bug-repeated-ingest-undoes-corrections.md) | fixed |
| 1 | [A request was answered from other clients' rows (K11)](bug-requests-share-rows.md) | fixed |
| 1 | [A request with some of a node's sensors gets a head that was not fitted for them](bug-sensor-subsets.md) | fixed |
| 1 | [A restart undoes the correction of an antenna turn](bug-restart-discards-correction.md) | fixed |
| 1 | [A revoked node's token and certificate stay valid after a reissue](bug-reissue-keeps-credentials.md) | fixed |
| 1 | [A row got another answer alone than in a batch](bug-single-row-changes-hidden-layer.md) | fixed |
| 1 | [A sequencer with three leaves sends 7% of its sections](bug-entries-starve-sections.md) | fixed |
| 1 | [A start loads unusable rows in place of usable ones, or decodes the whole store](bug-loaded-rows.md) | fixed |
| 1 | [A substitute stops training when it begins to serve](bug-substitute-frozen-on-first-labels.md) | fixed |
| 1 | [A successful ingest leaves a node that can neither commit nor delete](bug-ingest-fills-disk-with-log.md) | fixed |
| 1 | [A task hook that returns a tensor crashed the node](bug-task-results-crash-node.md) | fixed |
| 1 | [A time that is not ISO 8601 is misread, and widens a deletion](bug-misread-deletion-time.md) | fixed |
| 1 | [A trace with its coordinates on the first axis is normalised to a constant](bug-channels-first.md) | fixed |
| 1 | [A trained node that restarts while cut off neither answers nor commits for 6 rounds](bug-cut-off-restart-refuses.md) | fixed |
| 1 | [A vehicle that parks for minutes erases the model, while the status says 100](bug-parked-vehicle.md) | fixed |
| 1 | [A wiped node with few labels serves its substitute in place of a trained log](bug-substitute-displaces-trained-log.md) | fixed |
| 1 | [A wiped or restored node reports an earlier round, or reuses a number](bug-round-goes-back.md) | fixed |
| 1 | [After `round_seconds` is raised, nodes misjudge the age of their disks](bug-disk-age-after-longer-round.md) | fixed |
| 1 | [An adapter or encoder that works in place changed the node's own readings](bug-user-code-writes-to-readings.md) | fixed |
| 1 | [An empty node with slow jobs never becomes ready](bug-slow-empty-node-never-ready.md) | fixed |
| 1 | [An export or a listing silently leaves samples out](bug-partial-sample-pages.md) | fixed |
| 1 | [Boolean labels are stored inverted](bug-booleans-become-class-indices.md) | fixed |
| 1 | [CSV rows are shifted, dropped, or made from summaries](bug-csv-rows-misread.md) | fixed |
| 1 | [Class and horizon columns are stored in another order](bug-columns-in-wrong-order.md) | fixed |
| 1 | [Commands send a token in clear text, or to another host](bug-token-in-clear-text.md) | fixed |
| 1 | [Copies of an encoder ran the original's layers, or could not be made](bug-module-copies-share-closures.md) | fixed |
| 1 | [Encoders that trained on wrong labels keep them after a relabelling](bug-private-copy-keeps-wrong-labels.md) | fixed |
| 1 | [Entries are too large for the worst relay or uplink](bug-hub-leaves-never-catch-up.md) | fixed |
| 1 | [Failed commits, a crash loop, a wipe or a restore renewed the privacy budget (K15, part of K14)](bug-privacy-budget-renewed.md) | fixed |
| 1 | [Heads serve without one of the sensors for which they were fitted](bug-unfitted-heads-serve.md) | fixed |
| 1 | [Holders keep their own log although a trained one is three relays away](bug-fetch-of-winning-branch-restarts.md) | fixed |
| 1 | [MATLAB struct matrices lose samples, and flat rows are permuted](bug-matlab-order-and-count.md) | fixed |
| 1 | [One stored reading on which an adapter raises crashed the node at every start](bug-adapter-exception-crashes-node.md) | fixed |
| 1 | [One task's samples destroy another task's head](bug-busy-task.md) | fixed |
| 1 | [Outliers, or rows that have just begun to train, change all labels of an unchanged site](bug-false-drift-correction.md) | fixed |
| 1 | [Positions from a depot, or lost fixes, rescale the route](bug-distant-positions.md) | fixed |
| 1 | [Reordering a task's classes swaps the meaning of the stored labels](bug-reordered-classes-swap-labels.md) | fixed |
| 1 | [Repeated readings lose their label frequencies](bug-label-frequencies.md) | fixed |
| 1 | [Replayed link requests take a node's whole budget](bug-replays-exhaust-budget.md) | fixed |
| 1 | [Requests without a token stop predictions, and small compressed ones count as large](bug-decompression-before-token.md) | fixed |
| 1 | [Restored samples count as the newest, which reverses a drift correction](bug-restored-samples-count-as-newest.md) | fixed |
| 1 | [Rows that are kept for a missing output or sensor decide answers with outdated labels](bug-outdated-labels.md) | fixed |
| 1 | [Rows with one power on all beams corrupt the beam head](bug-outage-rows.md) | fixed |
| 1 | [Some changes of classes restore deleted samples or swap labels](bug-class-changes-misread-labels.md) | fixed |
| 1 | [Squared errors are compared in different units](bug-regression-rollout-never-ends.md) | fixed |
| 1 | [The API without a token serves web pages' requests](bug-api-accepts-web-pages.md) | fixed |
| 1 | [The changelog's step for misread CSV files leaves a node without samples](bug-upgrade-step-loses-samples.md) | fixed |
| 1 | [The client stores masked values as data](bug-client-ignores-masks.md) | fixed |
| 1 | [The recorded program gave other answers than the module, and passed its check](bug-recorded-program-gives-wrong-answers.md) | fixed |
| 1 | [The shared encoder never learns a site whose labels arrive late](bug-late-site.md) | fixed |
| 1 | [Two equal branches across a slow path stay forked](bug-equal-branches-never-converge.md) | fixed |
| 1 | [Undoing a rollout replaces a `local` model with the worse `shared` one](bug-reversal-drops-local-model.md) | fixed |
| 1 | [`retained` and `local` models ignore a neighbour's report of an antenna turn](bug-rotation-reports-skip-candidates.md) | fixed |
| 2 | [A bus asks a candidate only at the address to which it last followed it](bug-candidate-keeps-obsolete-address.md) | fixed |
| 2 | [A change soon after a reboot opens no rollout](bug-change-after-reboot-skips-rollout.md) | fixed |
| 2 | [A cleared inventory cell keeps its value](bug-enroll-keeps-cleared-cells.md) | fixed |
| 2 | [A database that lost acknowledged writes is used without an error (K2)](bug-unsynced-watermark.md) | fixed |
| 2 | [A deleted row is skipped although its missing reading has been filled in](bug-corrected-reading-is-skipped.md) | fixed |
| 2 | [A deletion moves the held-out blocks onto trained rows](bug-deletion-inflates-score.md) | fixed |
| 2 | [A failed erasure makes an answer false, is not retried, or holds up a start](bug-erasure-failures.md) | fixed |
| 2 | [A fleet table in `node.toml` gets `format_version` 3 by default](bug-inline-fleet-changes-format-version.md) | fixed |
| 2 | [A flipped bit in a time of arrival lets a deletion by age remove a new sample](bug-damaged-arrival-time.md) | fixed |
| 2 | [A holder that deleted samples and left hides another holder's deletion](bug-departed-holder.md) | fixed |
| 2 | [A link counts as up although one direction is lost, or all its datagrams are stale](bug-link-up-without-delivery.md) | fixed |
| 2 | [A model that is exported after a deletion holds the deleted positions (K18)](bug-export-holds-deleted-readings.md) | fixed |
| 2 | [A new district that wins a fork answers 503 at the heal](bug-fork-winner-stops-answering.md) | fixed |
| 2 | [A node that is down turns a report's checks off](bug-absent-nodes-disable-checks.md) | fixed |
| 2 | [A party without a key moves a working link to its own address](bug-replay-moves-link.md) | fixed |
| 2 | [A paused node, or a host whose guests have left, answers with encoders_in_sync true](bug-sync-flag-outlives-links.md) | fixed |
| 2 | [A refused relabelling or ingest has applied its first requests](bug-refused-command-applies-a-part.md) | fixed |
| 2 | [A repeated enroll returns a node to earlier pretrained weights](bug-weights-filename-reused.md) | fixed |
| 2 | [A report passes although part of the run was not observed](bug-incomplete-record-passes.md) | fixed |
| 2 | [A restarted host answers from an outdated disk before its guest has linked](bug-outdated-host-answers-before-guest.md) | fixed |
| 2 | [A resumed shard blames a node for the testbed's wipe](bug-resume-forgets-wipe.md) | fixed |
| 2 | [A reversed `round_seconds` leaves marks that block a link](bug-marks-of-another-round-length.md) | fixed |
| 2 | [A sensor that only buses with over three candidates hold is never in sync](bug-bus-sensor-never-in-sync.md) | fixed |
| 2 | [A stored peer list returns after it has ended, or prevents the start](bug-stored-peer-lists.md) | fixed |
| 2 | [A substitute keeps its own rollout open after the fleet's has ended](bug-finished-rollout-reopens.md) | fixed |
| 2 | [A suspended machine's clock stands still, and sets a neighbour's round back](bug-suspended-clock.md) | fixed |
| 2 | [A turned antenna is not corrected on drives in recorded order](bug-turn-on-recorded-drives.md) | fixed |
| 2 | [A validation file with sparse labels, or one failing row, is ignored](bug-validation-rows.md) | fixed |
| 2 | [A wiped node answers 503 throughout a rollout that `enroll` has not recorded](bug-upgraded-rollout-blocks-wiped-node.md) | fixed |
| 2 | [Adding a missing label counts as a withdrawal](bug-added-labels-count-as-withdrawn.md) | fixed |
| 2 | [After a swap of all sensors and a new `embedding_size`, every prediction gets 500](bug-sensor-swap-keeps-old-fusion-size.md) | fixed |
| 2 | [After a task is removed, a node refuses its own files](bug-archive-with-removed-task.md) | fixed |
| 2 | [After the upgrade, a file whose ids are now read differently is stored twice](bug-upgrade-changes-file-ids.md) | fixed |
| 2 | [An acknowledged promotion leaves the rollout open](bug-promotion-leaves-rollout-open.md) | fixed |
| 2 | [An empty bus with many candidates answers from its own log](bug-candidate-search-outlasts-timeout.md) | fixed |
| 2 | [An encoder that derives tensors from its weights in evaluation mode served outdated ones](bug-evaluation-cache-is-outdated.md) | fixed |
| 2 | [An ingest across a slow link always times out](bug-slow-link-ingest.md) | fixed |
| 2 | [An output without recent labels is answered as 0](bug-output-without-recent-labels.md) | fixed |
| 2 | [An unusable pin of release 0.2.0 prevents the start after the upgrade](bug-legacy-pin-prevents-start.md) | fixed |
| 2 | [Beam powers in positive dB are read as linear](bug-positive-decibels.md) | fixed |
| 2 | [Buses that list each other leave a later one without a link](bug-mutual-candidates-isolate-node.md) | fixed |
| 2 | [Columns x0, y0, z0, ... are stored transposed](bug-point-columns-transposed.md) | fixed |
| 2 | [Empty buses that fill each other's slots report being in sync](bug-depot-buses-verify-each-other.md) | fixed |
| 2 | [Ids from Parquet, MATLAB and savetxt are lost or changed](bug-file-ids-changed.md) | fixed |
| 2 | [MATLAB files of one sample, or with complex readings, are misread or refused](bug-matlab-misread.md) | fixed |
| 2 | [Malformed requests flood the log, and can put the token there](bug-malformed-http-in-log.md) | fixed |
| 2 | [On a nearly full disk, a large deletion takes effect but never removes its rows](bug-deletion-cannot-free-full-disk.md) | fixed |
| 2 | [One deletion stops the commits of a node with a costly encoder](bug-deletion-recomputes-embeddings.md) | fixed |
| 2 | [One failing row made `evaluate` score nothing](bug-failed-row-aborts-evaluation.md) | fixed |
| 2 | [One fast oscillator makes current disks look outdated](bug-clock-drift-delays-restart.md) | fixed |
| 2 | [One huge label of a user's task stopped the encoder's training for all tasks](bug-large-target-stops-training.md) | fixed |
| 2 | [One long point cloud took over a gigabyte in a prediction](bug-long-reading-memory.md) | fixed |
| 2 | [Rows that get the bias in a rollout are not counted](bug-prior-row-count-ignores-rollout.md) | fixed |
| 2 | [Shuffled copies of samples degrade the model, while the status says 100](bug-shuffled-duplicates.md) | fixed |
| 2 | [Stored models depend on the path and the presence of a weights file](bug-stored-models-need-weights-files.md) | fixed |
| 2 | [The client pads a short reading, and refuses valid ones](bug-client-guesses-shapes.md) | fixed |
| 2 | [The exported model differed from the node, or could not be written](bug-export-differs-from-node.md) | fixed |
| 2 | [The idle timeout closes connections with a request in progress](bug-idle-timeout-closes-requests.md) | fixed |
| 2 | [The reserve does not cover an outdated start, or one beside another writer](bug-reserve-does-not-cover-start.md) | fixed |
| 2 | [The status scores only one half of a served blend](bug-status-scores-half-of-blend.md) | fixed |
| 2 | [Two recordings with different sensors are merged if their common reading is constant](bug-constant-reading-merges-recordings.md) | fixed |
| 2 | [Under a steady stream of corrections no model is saved](bug-steady-corrections-stop-model-saving.md) | fixed |
| 2 | [`export` and `evaluate` use a model that the node does not serve](bug-export-writes-untrained-model.md) | fixed |
| 2 | [`sheafmesh_ready` is 1 while a task answers 503](bug-ready-metric-ignores-tasks.md) | fixed |
| 2 | [enroll undoes a revocation](bug-enroll-forgets-revocation.md) | fixed |
| 2 | [status --fleet calls healthy nodes late while others time out](bug-slow-poll-reports-late.md) | fixed |
| 3 | [--external-partitions puts two areas on one machine](bug-external-partition-shares-host.md) | fixed |
| 3 | [A backup that is copied over a killed node's directory is refused as corrupt](bug-stale-log-after-restore.md) | fixed |
| 3 | [A relabelling exceeds the sample limit, and a stopped node refuses where a running one evicts](bug-sample-limit-not-applied.md) | fixed |
| 3 | [A report counts the documented wait for the epoch as a stall](bug-epoch-wait-counts-as-stall.md) | fixed |
| 3 | [A reused id with another sensor and an equal label is merged in place of a conflict](bug-reused-id-merges-samples.md) | fixed |
| 3 | [A task whose `compute_targets` fails for a single row never served](bug-task-fails-on-single-rows.md) | fixed |
| 3 | [An encoder whose time is not in matrix products made the node skip commits](bug-uncounted-cost-skips-commits.md) | fixed |
| 3 | [An interrupted enroll leaves an empty secret](bug-empty-secret.md) | fixed |
| 3 | [Each ingest on a node without labels sends the sections again](bug-unlabelled-ingest-floods-sections.md) | fixed |
| 3 | [No alert fires for an isolated node that has only guests](bug-guest-host-isolation-alert.md) | fixed |
| 3 | [One large response delays all small ones](bug-large-response-blocks-loop.md) | fixed |
| 3 | [One unreadable token or certificate aborts status --fleet](bug-one-file-aborts-fleet-status.md) | fixed |
| 3 | [Revocation messages take more than 15% of the budget](bug-revocations-exceed-share.md) | fixed |
| 3 | [SIGTERM waits for a name server that does not answer](bug-dns-outage-delays-sigterm.md) | fixed |
| 3 | [SIGTERM waits for all queued writes, and refuses a pin that it then commits](bug-stop-during-requests.md) | fixed |
| 3 | [The default adapter averages coordinates with intensity](bug-adapter-mixes-columns.md) | fixed |
| 3 | [The migration to format 4 needs more free space than the changelog stated](bug-migration-needs-more-space.md) | fixed |
| 3 | [The only holder of a sensor is ready after 6 rounds, not 3 to 4](bug-sole-holder-slow-readiness.md) | fixed |
| 3 | [The outer of two nested restore_disk events restores the inner one's copy](bug-nested-restores.md) | fixed |
| 3 | [The report page shows figures that were not measured](bug-report-page-misleads.md) | fixed |
| 3 | [Threads overwrote each other's activations in a hook's global table](bug-global-hook-table-races.md) | fixed |
| 3 | [Three valid CSV files are refused](bug-valid-csv-refused.md) | fixed |
| 3 | [`export` refuses a running node after a deletion, and a pin that predates the deleted sample](bug-export-refused-after-deletion.md) | fixed |
| 3 | [`sys.exit` in an encoder stopped the node for one request](bug-encoder-exit-stops-node.md) | fixed |
| 3 | [status --fleet calls a node cut off in an intact mesh](bug-false-cut-off.md) | fixed |
