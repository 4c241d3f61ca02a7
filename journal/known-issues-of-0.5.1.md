# What declarations did to the known issues of 0.5.1

Declared site changes, class ids and sample keys were to end the known issues of the mechanisms that they replace: each case had to pass, or be refused with its remedy.
The README of 139a2c3a lists 22 such issues, with those of mixed fleets. **17 are gone, 1 is refused in part, and 4 remain.** So that goal is missed.

The tests ran at 69022d26. A *history* is a case of `tests/model/test_site_changes.py`, on seed 0 of a synthetic road. A *class case* is one of `tests/control/test_class_ids.py`, with its renamings declared.
The original reproductions of the sites and classes were not available, so these ports stand for them. Where an issue showed in one of six runs, one seed is weak evidence.

## Sites

| issue | check | result |
| --- | --- | --- |
| [A second lane counts as a rotation](bugs/second-lane-counts-as-rotation.md) | The histories `lane at 4 times the noise` and `undeclared turn, a new lane and a repair` | Gone. |
| [So does a crossing road](bugs/crossing-road-counts-as-rotation.md) | `crossing road` | Gone. On real sites, a new road still costs [35 points at worst](site-changes.md). |
| [One of several distant roads scores under 50](bugs/further-road-discards-roads.md) | All layouts of `tests/data/test_second_road.py` pass. | **Remains listed:** the 90 random layouts were not run again. |
| [A long stop ends a new unit's training](bugs/new-unit-counts-as-earlier.md) | `unit, then a long stop near the origin` | Gone with a declaration. |
| [A sensor alternates between units](bugs/alternating-units.md) | `alternating units` | Gone with declarations. |
| [Later labels undo an obstacle's correction](bugs/later-labels-undo-correction.md) | `obstacle, then labels up to its edge`, `ended obstacle, then labels elsewhere` | Gone. A [road beside an obstacle](bugs/road-ends-local-expert.md) is a new issue. |
| [An obstacle undoes a rotation](bugs/obstacle-undoes-rotation.md) | `declared turn, then a busy obstacle`, and its undeclared twin | Gone. |
| [A returning obstacle is followed in part](bugs/returning-obstacle.md) | `returning obstacle` | Gone. |
| [Sorted labels count as a change](bugs/sorted-rows-are-corrected.md) | `sorted labels` | Gone. |
| [Thousands of labels displace an obstacle](bugs/history-drops-obstacle.md) | Seeds 0 to 3: two fail after 6,000 labels from elsewhere, and all after 12,000. | **Remains.** |

## Classes

| issue | check | result |
| --- | --- | --- |
| [A backup is mislabelled after several changes](bugs/restore-after-wipe-returns-class-samples.md) | The class case of that name | Gone. |
| [A list from before a manifest's history](bugs/list-before-history-takes-other-class.md) | The same | Gone. |
| [An unpublished removal counts as a renaming](bugs/missed-draft-renames-removed-class.md) | The same | Gone. |
| [An unpublished renaming loses labels](bugs/draft-renaming-loses-labels.md) | The same | Gone. |
| [A returning class misdirects a renaming](bugs/returning-class-misdirects-renaming.md) | The same | Gone. |

## Sample keys

| issue | check | result |
| --- | --- | --- |
| [A discrete sensor's export is refused](bugs/discrete-export-is-refused.md) | `test_export_of_a_discrete_sensor_is_stored_beside_an_equal_file`, and its twin with a corrected file | Gone. |
| [A new recording repeats the earlier file](bugs/new-recording-repeats-earlier-file.md) | `overwritten_recording_loses_first_rows`, and a model of a logger | **Refused with its remedy** if the file was replaced, as in 0.5.1. A file that is truncated in place, or an exact lap, has the bytes of a grown log, and still loses its first rows. |
| [A restore deletes a sample that 0.5.0 restored](bugs/older-relabelling-undoes-later-correction.md) | Not run: it needs a return from 0.5.1 to 0.5.0. | **Remains.** |
| [So do an earlier and then a later backup](bugs/earlier-backup-undoes-later-corrections.md) | Reproduced with backups of 48160976. `ingest` notes the skipped row, and `--restore-deleted` stores it. | **Remains.** |

Release 0.5.0 recorded no restoration, so both stores equal one from before the deletion. To prefer the stored sample would undo real deletions.

## Mixed fleets

| issue | check | result |
| --- | --- | --- |
| [A rollback stops at nodes of 0.5.0](bugs/rollback-stops-at-earlier-release.md) | Not run. No link to such a node comes up. | Gone. |
| [Those nodes compare no frozen weights](bugs/constants-change-under-one-digest.md) | The same | Gone. |
| [They refuse updates after a corrected clock](bugs/corrected-clocks-refuse-updates.md) | The same | Gone for 0.5.0. Its other causes remain. |

The three remaining parts that [name earlier releases](class-ids.md#code-for-old-programs-and-mixed-fleets) stay, since none is safe to delete:

| part | without it |
| --- | --- |
| The status 410 | A client of 0.4.0 takes the 404 for an older node, and derives ids that lose rows. The code is a refusal. |
| Optional fields in `status --fleet` | The command would fail on the nodes that an upgrade has not reached. |
| `Tally.restorable_order` | It also serves this release. A tally keeps only the greatest target, which may be of another branch, and would then hide the ordered point. This is from reading the code. |

## Three other known issues of samples

| issue | why it stays |
| --- | --- |
| [A copy of a node's directory takes commands](bugs/copied-config-hides-node.md) | In each remaining case, all that a command can read equals a case that the manual accepts. |
| [pandas' index name becomes an empty sample](bugs/index-name-becomes-sample.md) | It does not train. Skipping it would shift the keys of stored files, and of logs whose first row is a status. |
| [A saved model keeps a parked position](bugs/saved-model-keeps-position.md) | Only deleting the file erases it, and that would leave nothing to pin after a wrong ingest. |

## The stores of the six releases

Each released commit ingested 360 rows, with and without ids, in part through its running node. From 0.2.0 on, it deleted 20 and relabelled 20 there. The node was then killed with SIGKILL.
This release started on that directory, and ingested the same files again. Each time, the ids, their order, the readings in float32 and the labels equalled those that the earlier release read. Each ran with one seed at 69022d26, and with another at 2078cd69.

| commit | samples | deleted rows that returned | the file without ids | that release's backup, restored |
| --- | --- | --- | --- | --- |
| 8aaee8e | 360 of 360 | It had no deletions. | Refused with its remedy, `--equal-rows=skip` | It had no backups. |
| cba8f12, 03a54f2, 20a7c9b | 340 of 340 | 0 of 20 | The same | The same |
| 48160976, 139a2c3a | 340 of 340 | 0 of 20 | Accepted | Equal |

`tests/compatibility/test_random_upgrades.py` makes a like comparison against a model, with grown files.
