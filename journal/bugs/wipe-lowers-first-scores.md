# A wiped node in a trained fleet scores lower for its first rounds

- State: fixed
- Rank: 2
- Promises: P63
- Found by: [an audit](../check-of-0.6.0-third.md), check `node_regression`
- Tests: `tests/model/test_kernel_head.py::test_tuning_of_an_earlier_model_continues_only_near_its_encoders`, `tests/model/test_kernel_head.py::test_encoder_heads_have_equal_shares_unless_one_has_a_far_higher_error`

## How it showed

A wiped node with 600 samples served 2.1 to 2.6 points below its best for three rounds. That run's record is gone, so the audit's seven nodes ran in the simulator, with its samples and label rates.
Four of them were wiped in round 78 of seed 9104, each in its own copy of the run. Two lost points for about five rounds, while their served entries stayed the same.

## Two causes

**The kernels took the tuning of an early model.** A wiped node continues its last early model's stepped weights, by a fraction that falls with the encoders' movement since round 12. It took that model's tuning whole.
On `west-bus`, the kernel of round 12 rested on one of its two sensors, and that of round 78 on the other. Eight rounds of tuning had only partly reversed that. It now has the same fraction as the stepped weights.

**A new average of the stepped weights kept half of the weight, whatever its error.** On `east-pole`, its held-out error was twice that of the head on the shared encoders.
The shares were fitted only if the shared encoders' error was far higher. They now are if either one is.

These are the lowest scores in the first rounds after the wipe:

| change | `west-bus` | `east-pole` |
| --- | --- | --- |
| The mean of rounds 68, 73 and 78, before the wipe | 95.2 | 90.8 |
| None | 92.4 | 89.2 |
| **The tuning's fraction** | 94.6 | 89.2 |
| **That, and the fitted shares** | 94.6 | 91.5 |

On seed 9105, which chose nothing, five nodes were wiped in round 66 with both changes. Four fell by at most 0.6 points, and `west-pole` by 1.3.

The fitted shares changed `label-stream` by 0.01 points in rounds 26 to 40 of seed 8102. A model of over 524,288 parameters has no stepped weights, so neither change reaches the large city with 5M.

## Attempts that failed

Each is by itself. The audit's node had recovered when its position encoder changed, which suggested the snapshot's rounding; the simulated ones recovered without any change of entry.

| change | `west-bus` | `east-pole` |
| --- | --- | --- |
| The first delta is scaled by the real unexplained variance | 92.0 | 89.5 |
| The first six rounds add their deltas to the log's average, in place of its trained weights | 93.7 | 89.5 |
| No head on the stepped weights | 89.9 | 91.5 |
| No pull of the sheaf | 92.3 | not run |
| 40 tuning steps in each of the first rounds | 94.4 | 89.6 |
