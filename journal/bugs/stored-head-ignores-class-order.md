# `evaluate` and `export` use a head in its earlier class order

- State: fixed
- Rank: 2
- Promises: P29, P138, P149
- Scripts: `evaluate_and_export_ignore_class_order`, `stored_head_ignores_class_order`
- Found by: two independent models that tested changes and the operator's tools
- Tests: `tests/node/test_stored_heads.py::test_head_of_a_redefined_task_is_not_restored`, `tests/runtime/test_client_class_order.py`

**How it showed.** Between the `enroll` of reordered classes and the restart, a model that scores 100 was evaluated as 0, and
exported with permuted columns.

**Cause.** Only a pinned or retained model's tasks were compared with the configured ones, and the client sent its class order only with labels.

**Fix.** Both commands refuse a redefined task until the node has run with it, as they do for changed sensors. The client's `evaluate`
has the node check its class order first.

**Cost.** `evaluate` and `export` are refused between the change of a task and the node's next start.
