# A node that an earlier release promoted on trial keeps the rejected encoder after the change is undone

- State: fixed
- Rank: 3
- Promises: P142, P152
- Scripts: `upgraded_trial_keeps_rejected_encoder`
- Found by: an independent model that tested upgrades
- Tests: `tests/node/test_repeated_trials.py::test_node_that_an_earlier_release_promoted_returns_to_the_earlier_encoders`

**How it showed.** A node with 60 labels went from 63 to 29, until a second `promote`.

**Cause.** Earlier releases kept no [record of a promotion](undone-trial-keeps-rejected-encoder.md).

**Fix.** The upgrade takes that record from the replaced logs that the node still has. A node that is then wiped and has no
`fleet.earlier-*.toml` [cannot know of the trial](small-node-follows-neighbours.md), and still needs the second `promote` (`WIPE=1`).

**Cost.** After a rollout that an earlier release ended on its gain, a return is refused only if it is significantly worse or untrained.
