# Leads that are not yet bugs

None has a test. Each was seen once or twice, or only outside a real node. [The list of bugs](bugs.md) has those that were confirmed.

- Three score drops in recorded fleets, one of F1 81 to 16, may come from the harness's own wrong labels. Three large nodes briefly lost 5 to 6 points.
- Recorded fleets on overloaded cores had gaps between commits and slow links, and two missed a heal. Two with wrong clocks each refused a request that P17 owes.
- In an audit, a restored node gave its outdated encoder a weight of 0.16 and lost 3 points. In another, two nodes stayed 2 to 3 points lower for 60 rounds or more after deleting wrong labels; one gave all weight to a model that was frozen during its recovery.
- A request whose client times out is logged as "the node's trainer has stopped during the request".
- A link that flapped after a wrong ingest cost 20 points in one of four runs. In two runs, a small node stayed at 17 to 23 after another's correction, against 29 to 43.
- Six deletions in a rollout cost a node with 30 labels 3 points. A lidar of only zeros cost another sensor's requests 15.
- After an antenna's correction, one seed dipped from 88 to 48. Six later seeds did not.
- Without ids, a slow sensor's log with late labels is often refused after a deletion, and a new file can lose first rows that equal a short earlier one.
- A candidate that is lost again is not asked first. With fragments, `sheaf_weight` is nonzero only once per turn.
- An encoder that masks NaN padding only after its first layer skips steps with an error in the log, but no counter.
- The client refuses a `range` of ids that crosses 2^63. `export` refuses `avg_pool1d(kernel_size=length)`, and an exported pooling before a GRU refuses lengths 2 and 3.

These tests pass close to their limits, so a change to early training can fail them:
`test_loser_blends_with_its_branch_only_if_the_winner_trained_apart`, `test_node_that_answers_before_it_has_caught_up_is_found` and
`test_three_of_the_first_five_seeds_follow_a_reported_rotation`.
