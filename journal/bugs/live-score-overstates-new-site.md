# The live score of a slow drive overstates the accuracy elsewhere

- State: open
- Rank: 2
- Scripts: none
- Found by: [the study of the live score](../live-score.md)
- Tests: `tests/node/test_live_score.py::test_live_score_of_a_slow_drive_holds_for_the_rest_of_its_road`

## How it showed

At nightfall, a node that got every frame's label scored about 70 live, and 22 on other night frames. When labels stopped, the held-out score of the day returned.

## Cause

The model has just trained on a drive's previous frames. The live score is right about the labelled stream, and no label describes the rest of the new site.

The second part is fixed: an input shift now outlasts the live score (`tests/node/test_live_score.py::test_input_shift_outlasts_the_live_score`).

## Attempts that failed

Predicting new labels with the model of an earlier round. In the test's drive, the last 8 rounds' requests score 100, and the whole new road 15. The live score is 92 with
the served model, 64 with that of 4 rounds before, and 0 with that of 12. The last also fires the alert, although those requests are answered rightly.

Keeping the model from before the drive gives 0 ± 44 and a drop of 100, which fires the alert, while requests on the labelled tenth of the road score 100. The served model gives 92 ± 67.

No estimate can be right here. If the unlabelled nine tenths had the beams that the model answers, the node would get the same rows and the road would score 100.
