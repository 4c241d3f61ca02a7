# An upgraded node exits at every start if its encoder has a buffer that training reshapes

- State: fixed
- Rank: 2
- Promises: P104, P152, P155
- Scripts: `upgrade_changes_encoder_layout`
- Found by: an independent model that tested upgrades
- Tests: `tests/migrations/test_encoders.py::test_cache_has_a_slot_but_never_enters_an_update`

**How it showed.** After an upgrade from 0.3.0 with no file changed: "cannot build the earlier radar encoder".

**Cause.** [An earlier fix](module-copies-share-closures.md) left such buffers out of the layout, which the encoder's digest covers.
Another moved a probe pass to a copy of the module, after which a buffer that holds the last batch seemed constant.

**Fix.** They have their slots again, as in 0.3.0, and no update changes those.

**Cost.** An encoder of this kind that was stored by a development version between those two fixes has the other digest, and
[is rolled out anew](earlier-layout-prevents-start.md).
