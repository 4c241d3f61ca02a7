# The live score

## Problem

At nightfall a camera node answered 17% of requests correctly, and its status said 98 ± 14. The held-out rows were day frames.
The live score predicts each new label before it trains. Its first margin had not been measured on correlated frames.

## The margin

`python -m benchmarks.task_study.live_score DIRECTORY` predicts unseen real drives with a fixed model. These figures are from tuning seeds 1 and 2
with `--round-count 20`, on four position sites and one camera. s is the mean step between consecutive labels, over that between random ones.

| rows per observation | coverage %, positions: every frame; every fourth | camera | false alerts %, every frame: positions; camera | labels until an alert: positions; camera |
| --- | --- | --- | --- | --- |
| 1 / s, the first version | 63; 56 | 66; 72 | 17.4; 7.0 | 8; 4 |
| 1 / s² | 88; 70 | 96; 86 | 3.6; 4.5 | 32; 8 |
| **2 / s² − 1** | 92; 81 | 96; 94 | 0.8; 4.0 | 120; 24 |

The alerts have since got [a stricter rule](bugs/false-live-score-drop.md).

In random order all three cover 95 to 97%, and alert after 4 to 8 labels. The errors of real drives stay correlated for 6 to 20 frames, and at one site
for 60, where 1 / s gives 3. On a smooth simulated road the chosen formula left two observations in four drives, so it is bounded by 6 / s.

## Withholding the held-out score

With the wider margin, 27 hits in 40 night frames no longer differed significantly from 99 ± 11, so that score returned.
Treating the frames as independent for this decision still failed, at 13 hits in 18. Now a held-out score is also withheld if its whole interval lies above
a live score of 12 or more rows. That sometimes withholds a correct score, which costs little.

## Withholding it after an input shift

The nightfall reproduction failed once more, with 34 hits in 40 night frames and a score of 30 on other night frames. The model had trained on each frame's predecessors,
so the live score was right about its stream, and no rule on it could notice the shift. Only that run's last status was kept, and six repeats passed.

The held-out score is now also withheld if a sensor's 12 newest readings are all over two deviations from the mean of its rows. On real camera frames that are darkened
by 20 to 75%, that holds from the 12th label until they are 9 to 19% of the rows. On seven unchanged real streams it holds in at most 0.1% of windows.
On the camera's it holds for the last 200 of 2,300 frames, in which the recording gets darker.

## After a restart

The status had no live score until the first commit, and showed the contradicted held-out score. The score is now stored with its window.

## Open

- Every fourth frame of position drives is covered in about 80% of windows, not 95%. Its labels look nearly independent, but a position error lasts for a drive.
- If every frame is labelled at once, the model learns from the previous frames. At nightfall it then scored 72 to 76 on the next frame, and 22 on other night frames.
- In that run the node stayed `healthy` for 40 consecutive night frames, with a live score near 70 ± 35 and no held-out score.
- When labels stop, the window expires, and the held-out score returns unless the input is shifted.
