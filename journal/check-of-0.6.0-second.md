# The second independent check of 0.6.0

The checker wrote none of the code. It used each feature that followed [the first check](check-of-0.6.0-first.md) from its manual page, on real processes, and compared what its clients sent and received with the promises.
It also read the changes of tests, checkers and promises since 799110e2.

No run lost an acknowledged sample, undid an acknowledged correction or lowered a round. These faults were found:

| finding | rank | state |
| --- | --- | --- |
| An export that was made during a merge of `bus` and `van` returned each `van` as `bus`. | 1 | Fixed in 0e993b3f, and rerun. Such a label now has the id `bus\|van`, and only a backup keeps the classes apart. |
| After that fix, a file or an earlier export that names `van` is stored as `bus\|van` during the merge. After a split those labels do not train: 70 of 107 on one node. Their file was then refused. | 2 | **Open in part.** Since 456a064f, ingesting the file again restores them. It is a [known issue](class-ids.md#what-remains). |
| The history recorded `recovered` while a score stayed at 13 of an earlier 55. | 2 | Fixed in e804af2e, and rerun on replayed statuses |
| The manual's ONNX example failed: an integer input gave an invalid graph beside a second sensor. | 2 | Fixed in baadd6e1, and rerun |
| A growing file was refused for good after one of its classes was renamed. | 3 | Fixed in 0e993b3f. After a removal it still is, and after a second renaming unless both earlier names are declared, which counts as a merge. |
| A radio that always measured 32 of 32 beams was reported with up to 32.7. | 3 | Fixed in e804af2e; the rerun reported 31.75 to 32. |
| None of 30 nodes had a gain in round 95, against "about 60 rounds". Beside a full cohort, the baseline also yields to a busy machine, and the manual names only late jobs. | 3 | Fixed in e32be72c, and [rerun by its author](operator-results.md#a-large-fleet) |

The machine's load was between 25 and 195 on 32 cores. The clusters had two of them, and some of the other runs used idle time on the rest. Every run is listed, except those that ended on a mistake in their script.

## Classes

The promises: no change of configuration rewrites a label or gives it to another class, and a node that misses changes, or starts from an old backup, ends like the others.
Three nodes ran random steps: ten kinds of edits as publications or canaries, promotions, aborts, kills during reloads, downtime, backups, restores, wipes, exports, deletions and relabellings.
After each step, two nodes' labels and predictions were compared with a model of the manual.

| commit, seed | outcome |
| --- | --- |
| 5de8ad2b, 1 | 60 steps passed. |
| 75f52fce, 2 | It **failed** in step 36, with the second finding. Before that, a node whose neighbours were all down reverted three manifests, as documented. |
| f81d6773, 3 | 60 steps passed, with the model changed to the documented compound ids. They had six merges and one split. |

Scripted cases covered labels of probabilities, tasks with `class_count`, 13 invalid or extreme values of `class_ids`, and the refusal of an undeclared replacement.
At f81d6773, a row that narrows a compound label overrode no correction, and one of a third class was refused.

## Sample keys

The promises: a repeated row is stored once, an ambiguous file is refused whole, and a deletion or relabelling outlasts repeated files, restores and wipes (5de8ad2b and baadd6e1).

| case | outcome |
| --- | --- |
| Grown, rolled, miscounted, rotated, overwritten, merged and edited files, then a wipe, an old backup and the node's own export | As documented |
| A kill during an ingest of 60,000 rows | The repetition stored each row once. |
| An added or replaced sensor; eviction; a retry of deleted feedback | The corrections held. |
| A corrections file that is missing, empty, outdated, truncated or random | The store rebuilt it. |
| A deletion while every write fails | It was refused, and changed nothing. |
| The bytes of 100 deleted readings, in all of the node's files | None was found. |
| A kill between the effect of `delete --all` and its answer | The store stayed empty, and the corrections file followed within 12 s. A second kill before that, and a restore, returned the samples. That deletion was never acknowledged. |
| A deleted row that recurs at another index of its own source | It is a new sample. The manual's rule says so, but its list of undetected mistakes does not. |
| A file and its copy in one command | The first is stored and the second refused, and the error says so. |

## The upgrade

A node of 139a2c3a ran 30 random operations on files, corrections, backups and classes, and was killed. The new code opened its store, an old backup or a wiped directory, and ran 30 more.
Odd seeds had a manifest. Seeds 0, 1 and 3 to 11 passed, on commits from 5de8ad2b to 12e637e4.

- In three of them, a growing file was refused after a wipe or a restore. Its path had held an earlier recording, and the remaining records named that one.
- Seed 2 never reached the upgrade. After some changes of classes, the export of a running node of 139a2c3a had labels in other columns than expected. In the one store that was examined, the labels were right.
  That ended first attempts at four other seeds too, so the later runs compare the labels only from the upgrade on.
- A store of 30,000 samples with 6,000 deletions and 4,286 relabellings was killed repeatedly during its first starts, and so was its earlier backup. Both ended with the same export as before.
- A renaming, a reordering, a reused name and a removal under 139a2c3a came out right from the store and from two backups, with and without a manifest.
  On a new machine without a manifest and without `identity.key.classes.json`, the older backup silently gave the labels of `bus` to the new class of that name. The changelog says to copy that file.
- Stored ids such as `12` and `12.0` stay apart. After a wipe, their file and their export are refused, as the changelog says.

## The operator's features

| promise | check | outcome |
| --- | --- | --- |
| The served figures | Five nodes, whose radios recorded each answer (5de8ad2b) | On four nodes with over 250 rows, the loss was within 0.01 dB of the record, the set size within 0.05 and the coverage within 0.4 points. On one that had just been wiped, the set size was 0.2 too high. |
| The gain | Eight nodes at speed 5, against the report's references (12e637e4, seed 8301) | It was 21.2 ± 7.4 points in round 110. The references give 14.0 in round 120, which is at the edge of that margin. |
| The history | A stuck sensor, a kill, a wipe and 12 invalid or extreme queries, through another node | The events were right, apart from the finding above. On late nodes, labels counted in a neighbouring minute. |
| Texts stay text | Areas and groups with HTML, quotes, backslashes and a terminal's escape sequence | The status, the metrics and the page in Chromium showed them as text. |
| The tutorial | As written (802a647f) | Scores within a minute, a gain within three, and the fault within 30 s |
| `plan` | Seven inventories of 1 to 200 sites, among them the date line, the pole and equal positions, against independent distances and NetworkX | Ranges, degrees, connectivity, diameters and the numbers of single points agreed. Planning a result again changed nothing. |
| ONNX | A pinned node with a camera, a variable length, coordinates and three tasks, on eight kinds of input, among them missing readings and distant positions (f81d6773) | All outputs agreed within the limit. In an earlier run with `--input-dtype gps=float32`, the beam scores differed by up to 0.12 from the node's on float64 coordinates. |

## The protocol and the disk

| run | commit, seed | outcome |
| --- | --- | --- |
| 30 nodes with a cohort of 8, 0.1M parameters and two tasks | 9f3daee5, 8101 | Stopped in round 31. It shared its cores with five other nodes, and was late in most rounds. |
| The same with 20,000 parameters and one task, for 100 rounds of 10 s. Sequencers were killed twice, 12 nodes were cut off for 16 rounds, and 8 lost power. | 648dcce7, 8101 | Passed, with 94% of the gap, 90% from round 19, and 4% late rounds. The partition healed in 8 rounds against a bound of 15. It had 697 update jobs, 13 released sums and 16 elections. |
| That fleet for 20 rounds at speed 1.2, with one kill of the sequencers | 6e8a3360, 8102 | Passed, with just under 90% of the gap. |
| 3 nodes with over 1,200 samples, a memory limit of 480 MB and speed 3. They had 12 power cuts, 2 full disks and random crashes. | 75f52fce, 8201 | **Failed** `availability` twice, and no other checker. 44% of its rounds were late. The case that was examined is a restart that took 7 s to serve, with rounds of 3.3 s. |

A further client sent samples to the two long runs, and deleted some in the last. It compared the node's export and round with its record after each of 44 restarts.
None of its 2,869 remaining samples was missing or changed at such a comparison, and none of the 57 deleted ones returned.

## Changed tests, checkers and promises

No checker, audit check, reference or scenario file changed (read up to 6e8a3360). Most changed tests follow a signature, or went with their mechanism. These became weaker:

| change | remark |
| --- | --- |
| A rounded copy at another path, and an export of rows that the node has under other keys, were refused. They are now stored, with their deleted rows. | Documented. The tests of those refusals have no equally strict successor. |
| A deletion no longer reaches a backup that has the row under another key; the node only logs it. | Documented |
| A new machine without a manifest refused a backup whose classes were ambiguous. It now relies on `identity.key.classes.json`. | See the upgrade above. |
| "Every change can be undone" now holds only for the labels from before it. | The open finding |
| The model of `test_sample_keys.py` no longer expects the refusal of an overwritten file of a discrete sensor if its only comparable rows were corrected. | Changed in 75f52fce, whose message does not say so |
| `test_switch_from_local_to_shared_is_mixed_with_the_local_model` ignores a mixture while `local` serves. | It could no longer tell that model from a snapshot of the same round. |
| One path delay in `test_entry_size.py` went from 400 to 250. | It follows a lowered constant. |
| A wiped node with only pretrained encoders could serve before it had caught up. A node with under 150 samples beside a full cohort trains no idle `local`. | The first was undone, since an empty disk must catch up before it answers. The second is in the guarantees. |
| Two strict expected failures of mixed fleets were deleted unfixed. | Links to earlier releases stay down. |
| 16 of the new ONNX cases run only in the release check. | CI keeps four kinds. |

## Not checked

- The promised memory: the limit was set, but no node's use was compared with it, and none ran in a cgroup.
- A cohort of 200, the rules that need over 200 holders, and a partition of a fleet larger than its cohort after 648dcce7.
- The upgrade of a linked fleet, or from a release before 139a2c3a; corrections on two machines; a really full file system.
- The page with more than five sites or on another address than loopback, the times that `plan` predicts, and custom encoders in ONNX.
- `python -m audit` and `make release-check`. Run both on the release, and repeat the power cuts on idle cores, where `availability` can be judged.
