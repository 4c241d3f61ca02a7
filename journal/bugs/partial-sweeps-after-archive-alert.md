# Partial sweeps after an archive of full ones raise a false alert

- State: fixed; no release had it
- Rank: 2
- Promises: I106
- Scripts: `partial_sweeps_after_archive_alert`
- Found by: an independent model that tested the fixes of labels
- Tests: `tests/node/test_live_score.py::test_partial_sweeps_after_an_archive_are_a_drop_only_if_they_measure_the_picks`

## How it showed

A node had trained on 600 full sweeps, and its radio then reported 8 random beams of 32. At a true score of 100 it was `scoring badly`, with a `live_score_drop` of 77.

## Cause

An unmeasured pick is a miss, so such sweeps give any model a live score of about 25. The reference [starts at the held-out score](first-live-labels-hide-drop.md), and stays during a drop.

## Fix

That reference is discarded if one of the first 32 live labels lacks the predicted beam. The live scores then set it. `sweep_beams` includes the pick, so its feedback keeps the reference.

## Cost

A fault before the first live labels raises no lasting alert if the radio sweeps only around the best beam, as in 0.5.0.
A change to such sweeps after a live reference exists is still a drop, since a wrong pick gives the same rows.
