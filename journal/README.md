# The journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and what failed. An entry describes the code of its time, and [the manual](../README.md#documentation) today's.
Start with [the targets](targets.md), [the run at full size](full-size.md) and [the comparison with 0.5.1](release-0.6.0.md).

## Targets and measurements

- [targets](targets.md): The present state of each target.
- [full-size](full-size.md): 12,000 real nodes with 5M parameters, where their time goes, and how to repeat the run.
- [release-0.6.0](release-0.6.0.md): Release 0.6.0 beside 0.5.1 and the gossip rivals: rounds, points, CPU and latency.
- [where-the-time-goes](where-the-time-goes.md): The profile of 12,000 nodes with 0.1M parameters, before the cohort.
- [targets-0.5.0](targets-0.5.0.md): The targets at release 0.5.0.
- [scale-0.5.0](scale-0.5.0.md): Release 0.5.0 with 1,000 and 12,000 real nodes.
- [rounds-to-target](rounds-to-target.md): Why release 0.5.0 needed more rounds than 0.4.0.
- [targets-0.3.0](targets-0.3.0.md): The targets at release 0.3.0.
- [scale](scale.md): The first runs from 100 to 12,000 real processes.
- [first-release-figures](first-release-figures.md): The figures of release 0.1.0, with its rivals.
- [baseline](baseline.md): The first commit that trained real processes.
- [rivals](rivals.md): How the published methods were tuned for the comparison.
- [gossip](gossip.md): The PowerGossip engine, which is the main rival.

## Training the shared encoders

- [outer-optimizer](outer-optimizer.md): Local steps, and the optimizer that applies their mean.
- [shared-encoder](shared-encoder.md): Changes that made the encoder learn faster on real data.
- [cohort-rule](cohort-rule.md): Which holders contribute to a step, and how they train.
- [folding](folding.md): Sharing one update among hidden units, so that a step teaches more at 5M parameters.
- [learning-rows](learning-rows.md): Two defects around position, what gains nothing at 0.1M parameters, and the cities with few labels.
- [factor-codec](factor-codec.md): The low-rank format of sums and entries.
- [streams](streams.md): Following labels that arrive over time.
- [step-rows](step-rows.md): The rows of a local step on small datasets.
- [cold-start](cold-start.md): Why a new CNN stalled in its first steps.
- [cross-sensor](cross-sensor.md): The loss by which sensors teach each other.
- [raytraced-gap](raytraced-gap.md): What limits the mesh on the ray-traced city.
- [fine-tuning](fine-tuning.md): Training a pretrained encoder without destroying it.
- [erasure-target](erasure-target.md): The weights toward which a large deletion moves the encoder.

## Heads and the sheaf

- [head-fitting](head-fitting.md): Ridge heads, and the loss that trains the encoders.
- [kernel-head](kernel-head.md): Gaussian kernel heads beside the linear one.
- [memorised-rows](memorised-rows.md): Choosing heads on rows that the encoders have memorised.
- [encoder-section](encoder-section.md): A prior for beams that the shared encoders hold.
- [sheaf-sections](sheaf-sections.md): What a link carries.
- [sheaf-privacy](sheaf-privacy.md): Which part of a head a link may reveal.
- [sheaf-codebook](sheaf-codebook.md): The code head, and statistics of the codebook.
- [sheaf-figures](sheaf-figures.md): The sheaf's gains with linear heads.
- [sheaf-formulation](sheaf-formulation.md): The first design of the sheaf, since replaced.

## The served model and its scores

- [mixture](mixture.md): One stacking rule for the current and the frozen models.
- [selection](selection.md): One owner of the choice among shared, local and pinned models.
- [ensemble](ensemble.md): Averaging a small node's earlier models, which preceded the mixture.
- [rollout](rollout.md): Changing an encoder in a running fleet.
- [readiness](readiness.md): When a node may answer after a start.
- [late-jobs](late-jobs.md): Why a late job never replaces a better model.
- [typed-model-artifact](typed-model-artifact.md): A typed record of a stored model, which was not built.
- [honest-scores](honest-scores.md): A held-out score that predicts new data.
- [held-out-state](held-out-state.md): How a node remembers its held-out rows.
- [live-score](live-score.md): The score on labels before they train.
- [mesh-gain](mesh-gain.md): The first estimate of the gain over training alone.
- [fault-seed-drops](fault-seed-drops.md): The causes of score drops in the fault search.

## The log's steps

- [log-protocol](log-protocol.md): Carrying the fleet's mean update over the mesh.
- [log-state-machine](log-state-machine.md): The explicit roles of a node in a log.
- [quorum-steps](quorum-steps.md): Steps that wait for most of a cohort.
- [near-cohort](near-cohort.md): Taking only holders whose sums can arrive in time.
- [round](round.md): Returning the sums of a large fleet.
- [entry-size](entry-size.md): One rule for the size of entries.
- [push-flood](push-flood.md): Pushing entries along a tree.
- [trunk-pushes](trunk-pushes.md): Admission by the budget's window, and finer sums.
- [budget-admission](budget-admission.md): Larger entries within a relay's budget.
- [busy-relays](busy-relays.md): Why sums were late in fleets of 100 nodes.
- [trunk-budget](trunk-budget.md): What fills the budgets of a city's relays, and a profile of a node's CPU.
- [flood-congestion](flood-congestion.md): Congestion in a new log's first rounds.
- [deep-meshes](deep-meshes.md): The first changes for 12,000 nodes.
- [faulty-nodes](faulty-nodes.md): Checks against nodes that miscompute.

## Partitions and heals

- [scheduled-activation](scheduled-activation.md): Serving each entry late, so that copies agree.
- [delay-cost](delay-cost.md): What that delay costs a label stream.
- [lagging-holders](lagging-holders.md): The earlier limit for holders that lag, since deleted.
- [forks](forks.md): Which branch wins a fork.
- [deletion-records](deletion-records.md): Deletions that outlast forks and backups.
- [withdrawn-labels](withdrawn-labels.md): Unlearning deleted labels, and the evidence of holders with spent budgets.
- [catch-up](catch-up.md): Faster heals, and waiting for links that flap.
- [local-heals](local-heals.md): Keeping one district's heal from slowing the city.
- [catch-up-order](catch-up-order.md): Old entries before new ones, from any neighbour, and the checks of the fourth promise.
- [slow-meshes](slow-meshes.md): Timeouts that follow saturated machines.
- [local-faults-and-starts](local-faults-and-starts.md): Local faults, blackouts and joins in a large fleet.
- [failing-links](failing-links.md): Learning behind bridges that are often down.
- [streaming-transfer](streaming-transfer.md): One protocol for snapshots and files.

## Links, time and keys

- [transport](transport.md): Encrypted datagrams in place of QUIC.
- [round-clock](round-clock.md): A round number that survives wrong clocks.
- [roaming](roaming.md): Changing addresses, and buses that find their neighbours.
- [revocation](revocation.md): Revoking a key without restarts.
- [forward-secrecy](forward-secrecy.md): A design that was not built.

## Privacy

- [reading-privacy](reading-privacy.md): The noise and the budget that hide readings in updates.
- [reading-privacy-review](reading-privacy-review.md): Independent attacks on that defence.
- [stream-privacy](stream-privacy.md): The budget under a stream of labels.
- [scene-count](scene-count.md): Counting repeats of a static scene once.
- [masked-sums](masked-sums.md): Why sums are not masked.

## Samples and storage

- [storage](storage.md): Durable rounds and samples in SQLite.
- [node-writes](node-writes.md): Where a node's written bytes go.
- [unchanged-work](unchanged-work.md): Skipping the fits and writes of a converged node.
- [sample-keys](sample-keys.md): Keys for rows without ids.
- [sample-deletion](sample-deletion.md): The earlier ways of identifying and deleting samples.
- [sample-files](sample-files.md): Reading CSV, Parquet and MATLAB files by declared types.
- [class-ids](class-ids.md): Storing labels by class id.
- [known-issues-of-0.5.1](known-issues-of-0.5.1.md): Which of them declarations have ended, and the stores of six releases.
- [sample-buffer](sample-buffer.md): Which samples stay in memory.
- [normalization](normalization.md): Scaling readings of any unit.
- [missing-values](missing-values.md): Readings that lack single values.
- [training-set-costs](training-set-costs.md): What the fixes of scenes and normalisation cost.

## Radios, tasks and changing sites

- [radio-loop](radio-loop.md): Feedback, beam sets and out-of-distribution readings.
- [partial-sweeps](partial-sweeps.md): Training on a few measured beams.
- [beam-labels](beam-labels.md): The targets of the beam and blockage tasks.
- [beam-forecasts](beam-forecasts.md): Beam prediction ahead in time, and predicted powers.
- [blockage-in-a-mesh](blockage-in-a-mesh.md): What nodes at one site gain for blockage, and why not more.
- [task-figures](task-figures.md): The built-in tasks on real recordings, at release 0.2.0.
- [deepsense](deepsense.md): Results on the DeepSense 6G drives.
- [site-changes](site-changes.md): Declared changes of a site, and local experts.
- [drift](drift.md): The first inferred corrections of labels, since deleted.
- [unit-changes](unit-changes.md): Inferring a sensor's new unit, since deleted.
- [drift-posterior](drift-posterior.md): A posterior over the antenna's orientation, since deleted.
- [drift-filter](drift-filter.md): A change-point filter, since deleted.
- [drift-false-corrections](drift-false-corrections.md): How those corrections harmed unchanged sites.

## Custom encoders

- [learning-core](learning-core.md): One training path for any module.
- [encoder-manifest](encoder-manifest.md): Declaring an encoder's properties in place of probing them.
- [architectures](architectures.md): The architectures that train, serve and export.
- [module-state](module-state.md): Buffers and other state that training changes.
- [user-code-failures](user-code-failures.md): Containing the failures of a user's task.
- [default-encoders](default-encoders.md): The built-in encoders for images and variable lengths.
- [devices](devices.md): Training on a GPU.
- [onnx-export](onnx-export.md): Export to ONNX.

## Serving and a node's resources

- [serving](serving.md): Recorded programs and the C executor.
- [serving-process](serving-process.md): A server process that outlives the trainer.
- [serving-throughput](serving-throughput.md): The server's requests a second.
- [node-limits](node-limits.md): One node under a radio's loop.
- [node-cpu](node-cpu.md): A node's CPU time with 5M parameters.
- [busy-node](busy-node.md): A node under heavy requests and labels.
- [memory](memory.md): Memory with a large encoder, and the one limit.
- [factored-replicas](factored-replicas.md): Low-rank replicas and snapshots of a pretrained encoder.
- [ordinary-hosts](ordinary-hosts.md): Containers, systemd and ordinary networks.

## Operating a fleet

- [control-plane](control-plane.md): Publishing changes through the mesh.
- [fleet-summary](fleet-summary.md): The fleet's status from one node.
- [operator-results](operator-results.md): Results in dB and beams, and the measured gain from the mesh.
- [history](history.md): A node's history, and the live page.
- [planner](planner.md): Choosing links from coordinates.
- [fleet-operations](fleet-operations.md): Upgrades, certificates and the fleet's table.

## The testbed

- [simulator](simulator.md): The virtual clock and the fault search.
- [link-emulator](link-emulator.md): Emulated links and faults between real processes.
- [load-generator](load-generator.md): A load generator that does not measure itself.
- [testbed-density](testbed-density.md): Fitting 12,000 large nodes on few machines.
- [data-generator](data-generator.md): The synthetic city.
- [raytraced-city](raytraced-city.md): A dataset that we did not model ourselves.
- [references](references.md): Tuning the local and central references.
- [checkers](checkers.md): Checking the promises from outside the nodes.
- [regression-checker](regression-checker.md): The checker of the fifth promise.
- [long-faults](long-faults.md): The search over faults of up to a day.
- [fault-operations](fault-operations.md): An operator's changes in the fault search.
- [test-duration](test-duration.md): The duration of CI.
- [test-kernels](test-kernels.md): Tests that pass with any CPU's rounding.

## Bugs, reviews and release checks

- [bugs](bugs.md): Every bug since 0.3.0, with its state. Each has a file in `bugs/`.
- [leads](leads.md): Observations that are not yet confirmed as bugs.
- [fix-costs](fix-costs.md): What the fixes cost together.
- [label-checks](label-checks.md): Checks that correct labels keep training.
- [narrowed-promises](narrowed-promises.md): Promises whose text changed after 0.5.0.
- [audit](audit.md): What the audit found.
- [load-checker](load-checker.md): The verdicts of an independent checker under load.
- [test-review](test-review.md): Reviews of changed tests and checkers.
- [test-review-0.6.0](test-review-0.6.0.md): What became weaker since 0.5.1, and the release as a newcomer installs it.
- [input-review](input-review.md): A review of sample files and users' code.
- [code-size](code-size.md): Mechanisms that were deleted to shrink the code.
- [check-of-0.6.0-first](check-of-0.6.0-first.md): The first independent check of 0.6.0.
- [check-of-0.6.0-second](check-of-0.6.0-second.md): The second one.
- [check-of-0.6.0-third](check-of-0.6.0-third.md): The third one, with the four audits.
- [release-0.6.0-audits](release-0.6.0-audits.md): The audits and the recorded load on the release candidate.
- [reproductions-0.6.0](reproductions-0.6.0.md): The runs of all outside reproductions on 0.6.0, their twins, and the privacy attacks.
- [release-candidate](release-candidate.md): The release checks after 0.5.0.
- [release-0.5.0](release-0.5.0.md): The checks of release 0.5.0.
- [release-0.4.0](release-0.4.0.md): The checks of release 0.4.0.
- [upgrade-checks](upgrade-checks.md): Checks of the upgrade from each release.
- [release-checks](release-checks.md): How a release is checked from outside.
