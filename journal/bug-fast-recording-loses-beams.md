# A recording at 100 Hz gives wrong beams

- State: open: A real node that starts with 99,900 frames recorded at 100 Hz scores 18 on beams, where one with a tenth of them scores 94.
- Rank: 1
- Scripts: `fast_label_stream_lowers_accuracy`
- Tests: none

## What is known

A lone node ingests 333 synthetic scenes of 300 consecutive camera frames, and runs for 40 rounds. Five runs, at commits from 474133de on, scored 17 to 22 on beams.
Blockage is unaffected. When the history was built, the same run scored 93.2.

A `Trainer` by itself scores 91 on the same rows, also through the loader, with no drift correction and no outdated unit. So the cause is in the rest of the node.
Since only beams suffer, a false drift correction is the first suspect; `drift_correction = false` would show that.
