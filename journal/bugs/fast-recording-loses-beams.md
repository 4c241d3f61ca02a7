# A recording at 100 Hz gives wrong beams

- State: fixed
- Rank: 1
- Scripts: `fast_label_stream_lowers_accuracy`
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A lone node ingests 333 synthetic scenes of 300 consecutive camera frames, and runs for 40 rounds. Five runs, at commits from 474133de on, scored 17 to 22 on beams.
Blockage is unaffected. When the history was built, the same run scored 93.2.

## Cause

The drift filter counts a block of rows as one observation, and ends a block after a path of fixed length. At 100 Hz a step is mostly noise, so five vehicles counted
as 174 blocks. Each predicted the next block of its own pass, which looked like a local change. The filter then replaced up to 73% of the labels.

## Fix

Where rows travel slowly, their speed is measured over 16 steps. These are the labels changed in two estimates on each of five seeds, which also chose the rule:

| rule | most labels changed | |
| --- | --- | --- |
| Before | 73% | |
| Rows that are near at a lag of 16 are slow | 0 | Two tests failed: independent rows beside an obstacle are near too. |
| The distance must also grow with the lag | 0 | One failed: it grows at the edge of such an area. |
| It must grow in both directions | 1.2% | Two failed, as with the previous rule: a drive that turns back is near its earlier rows. |
| A step must also be mostly noise | 2.1% | An occlusion or the start of a pass has no measurable speed. Its 46 frames with one beam counted as 19 blocks of a stuck receiver. |
| Equal outcomes in a fast recording take their neighbours' speed | 0 | These rules also halved the blocks of a real camera at 10 Hz. A reported rotation's correction then lapsed, from 96 points to 5. |
| **Only equal outcomes use the slow speed** | 0 | Outcomes that vary show their own speed. The correction holds again. |

On fresh seeds 101 to 103, five of six estimates change no label, and one changes 2 of 4,096. On the raw readings of the four real position sites, the rule changes no block.
