# An upgraded node exits at every start if its encoder has an empty buffer that training fills

- State: fixed
- Rank: 2
- Promises: P104, P152, P155
- Scripts: `empty_buffer_stops_upgrade`
- Found by: a comparison of the layouts of 13 kinds of buffer under the three releases, 3f129c4 and 22344a2, and an independent model that tested upgrades
- Tests: `tests/migrations/test_encoders.py::test_stored_model_serves_until_a_rollout_replaces_its_layout`

**How it showed.** After an upgrade from 0.2.0 or 0.3.0 with no file changed: "cannot build the earlier radar encoder".

**Cause.** The digest covers the layout, and [an earlier fix](empty-parameter-crashes-node.md) removed the slots of empty tensors.
The layout of 3f129c4 differed too, for [every buffer that training reshapes](upgrade-changes-encoder-layout.md).

**Fix.** A stored model is rebuilt with whichever of the three layouts gives its digest. It then serves as `retained`, while the
current layout is rolled out. Node processes of all three releases and of 3f129c4 started with such encoders, and scored no less than before.

**Cost.** Such an encoder trains anew. Converting its log in place would have given each node of a fleet another hash of the same entry.
