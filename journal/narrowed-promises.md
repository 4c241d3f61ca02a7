# Promises whose text the fixes after 0.5.0 have narrowed

A model that wrote none of the code compared the manual with that of 48160976, by reading. The ids are those of the list of that commit's promises.
Most rows are a refusal or a wait in place of a wrong answer, or a limit that 48160976 had without stating it. No promise may become weaker,
so each row needs either a fix or the finding that it is a fix's recorded cost.

| promise | the manual now says |
| --- | --- |
| C92, I116 | A reported rotation needs 4 labels (was 2 to 4), indices 4 to 6 (3 to 6); "many reflections" is a new exception. drift-filter.md measures only 57 points at 4 labels. |
| C93 | One constant beam is never an obstacle (was: from 56 observations). A rotation under 1.25 times the labels' scatter, or in fewer than 2 or 3 areas, is not corrected. |
| I103, I9 | The status `round` can be null again after a commit, "while a first model is being published". |
| I13 | New exception: everything needs the trainer while a compilation lasts over 20 s, or over 2 s after a deletion. |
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
| C27, C28 | A wiped node that served `local` also waits until it has retrained it. |
| C34, I95 | On Btrfs with older files or snapshots, or an old Linux, a full disk can end the trainer with SIGBUS. |
| C36 | The write-ahead log exceeds 32 MiB while another process reads. |
| C76 | No holder counts as worse while freshness is 0.1 above the approved point's. |
| C87 | An account that neighbours return counts for new readings too, so it no longer renews. |
| I54 | A node with other constants after a PyTorch upgrade does not start. PyTorch 2.10 is now the minimum (was 2.6). |
| I59 | Pooling over a variable length needs PyTorch 2.13. |
| I97 | The watchdog does not limit the first start. |
| I13 | Also need the trainer: user code that makes Python numbers, draws random numbers, reads a clock, or a task that changes its attributes. |
| I5, I68 | New 429 at 128 `/v1` requests and 64 model changes; a pin can wait for a new trainer. |
| I66 | A rollback also waits for 10 held-out rows of another sensor, and keeps comparing while another sensor's rollout is open. |
| I75, I76 | A node enrolled by 0.5.0 keeps its own copy's keys until they change in the fleet directory. |
| I117 | After a wipe, a moved file with a corrected row needs `--equal-rows skip`. |
| I43 | A new origin takes 50 to 200 labels (was 50 to 100). |
| I66 | Without a manifest, a node that never served the restored encoder switches only once another holder serves it. |
| I81 | A node needs free space of 2 to 2.5 times a weights file. |
| I100 | With `max_guest_links = 0`, a node accepts one guest that a manifest links to it. |
| I112 | A scaling that 0.5.0 converted, and that equals its guess, yields to another declaration. |
| C19 | Among 16 or more holders, fewer than an eighth may differ by twice the threshold in an outage. The exemptions for label streams and for an entry in flight are gone. |
| C34 | After its wall clock was set back between two runs on one boot, a node must commit before it answers. |
| I85 | A mount point, the working directory and a directory in a read-only parent get `node.sqlite` last, in place of appearing complete. |
| I43 | A new origin of one later feature is not adopted, nor swapped axes with a factor of 8 to 500 under few classes. |
| I13 | Ill-conditioned encoders and attention on values that are not finite need the trainer. |
| C4 | Noisy readings of 6 to 31 values can lose their privacy budget. |

The fixers have found these rows to be a fix's cost, which its journal file records: C2, C4, C92, C93, I11, I38, I43, I45, I52 to I54, I66, I75, I76, I81, I84, I100, I111 to I113 and I116.
By their reading, I49, I59, C36 and the Btrfs row state limits that 48160976 had too. Nobody has ruled on the others.

## Where a page promises more than the code does

The promise is unchanged, and the page with the exception states it.

| promise | the code |
| --- | --- |
| Heads never leave (C16) | `sheaf.mode` `frozen` and `gradient` are not private; first sections are mostly the sender's. |
| 2 points, except 1 to 3 nodes with few labels (C41) | README: 4.6 with 500 labels, 5 when all are late. |
| Miscomputed results are dropped (C70) | Up to three wrong updates leave first. |
| An error has changed nothing (I3) | A `/v1` request cut by the trainer's death. |
| Only hashes, times and the latest head's sketches remain (I49) | A pin keeps its sketches; a request's readings stay in memory for 10 minutes. |
| Encoders keep their logs (I111) | A zero output layer under formats 1 to 3 gets a new log (it had never trained). |
| Milliseconds without a trainer (I13) | serving.md's list; everything without a C compiler. |
