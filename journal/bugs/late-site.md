# The shared encoder never learns a site whose labels arrive late

- State: fixed
- Rank: 1
- Promises: P4, P5
- Scripts: `late_site_is_never_learned`
- Found by: an independent model that tested the fixes
- Tests: `tests/node/test_late_site.py::test_labels_get_their_weight_if_a_local_encoder_can_predict_them`, `tests/sync/test_freshness.py::test_labels_are_fresh_again_once_they_get_their_weight`

## How it showed

A node stored 4,000 clean labels of a new site after 50 rounds. Its neighbour at that site stayed at 13, against 67 to
78 with the same labels from the start.

## Cause

An update's weight follows how well the heads predict its labels, on the shared encoder. That had discarded the new
site's features, so the labels looked random.

## Fix

Once `local` is significantly better than `shared` on held-out rows, its reliability counts too, and the labels are
fresh again. The neighbour reaches 64.

## Cost

It takes until `local` has trained, which starts 32 rounds after a start. A node whose encoders are too costly for
`local`, or which has no score, is not helped.

## Attempts that failed

Taking the reliability from the kernel on the readings left the neighbour at 15.
