# An added task lowers the earlier task's score on a node that serves `local` encoders

- State: fixed
- Rank: 3
- Promises: P138
- Scripts: none
- Found by: `tests/node/test_documented_changes.py`, whose limit for this case had been raised from 2 to 5 points
- Tests: `tests/node/test_documented_changes.py::test_no_answer_is_worse_after_a_change_or_its_reversal[local-added_task]`

**How it showed.** With encoders of four hidden units, beam accuracy went from 91.3 to 88.4 in 14 rounds, and settled at 87.8.
A lone node with the default encoders lost 0.4.

**Cause.** The encoders train for both tasks, and have too few units for that.

**Fix.** When `local` gets a further head, its state is retained and blended in for the earlier tasks only, for 10 rounds and while
it scores higher. Accuracy then stayed between 90.6 and 91.9 for 60 rounds. The test's limit is 2 points again.

**Cost.** One more head fit per round, and a second forward pass, while that blend lasts. The shared encoders get no such blend,
since other holders' tasks move them too.

**Attempts that failed.** The ordinary blend, over both tasks, ended after 10 rounds, and the loss was then the same.
