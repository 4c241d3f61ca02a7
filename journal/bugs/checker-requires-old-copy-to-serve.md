# The availability checker requires an old copy on a full disk to answer

- State: fixed
- Rank: 3
- Found by: the fault search, in seed 950249 with `--publications`
- Tests: `tests/simulator/test_fault_search.py::test_old_copy_on_a_full_disk_must_refuse_since_its_answers_are_a_rollback`, `tests/simulator/test_fault_search.py::test_refusal_with_a_restored_copy_of_the_last_round_on_a_full_disk_is_found`, `tests/simulator/test_fault_search.py::test_refusal_with_an_old_copy_after_space_is_freed_is_found`

## How it showed

A node served round 8, was restored to a copy of round 7, and restarted on a full disk. It answered 503 for the 12 rounds until space was freed.

## Cause

The node was right. Answering as round 7 breaks promise 1, and a later round needs a commit. docs/guarantees.md prescribes 503 for this case. The checker
took any disk of the last 4 rounds for current, so every node failed either `availability` or `rollback`. The first test shows both.
A real node makes that commit from its reserve file, which the simulator does not have.

## Fix

A checkpoint below a round that the record shows as reported is not current. Its refusals are exempt only until two rounds after space is freed. The node is unchanged.
An independent model agreed that the checker was wrong, and asked for the other two tests.
