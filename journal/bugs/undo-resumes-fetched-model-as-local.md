# After an undone rollout, a wiped node serves `local` in place of the shared encoder

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that reviewed the changed tests
- Tests: `tests/node/test_rollout.py::test_node_that_is_wiped_during_a_rollout_does_not_serve_an_untrained_encoder`

## How it showed

A node with 12 labels was wiped during a rollout, and served the replaced encoder from its neighbours at 49.7 points. After the change was undone, it served `local`
for all 31 further rounds of the run, and fell to 42.8. With the shared encoder it scores 51.7. The test had switched off the transfer of definitions, so its node fetched nothing.

## Cause

An undo resumes the replaced model under its earlier source, and took a slot without a sheaf for `local`. A fetched model has no sheaf either.
A selected `local` stays until held-out rows show that `shared` is as good, and this node has none.

## Fix

A fetched model resumes as `shared`. `FrozenModel.is_private` already made that distinction.

## Cost

None: the fetched model still serves until the restored log has half of its evidence.
