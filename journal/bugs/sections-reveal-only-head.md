# Sections give away the head of a node that has all of an area's labels (K16)

- State: fixed
- Rank: 2
- Promises: P16, P55
- Scripts: none
- Found by: the journal
- Tests: `tests/sheaf/test_section_privacy.py::test_sections_do_not_give_a_neighbour_the_head_of_the_only_contributor`

## Resolution

The promise outranks the gain. Nodes first gossip which sites can contribute (`sheaf/quorum.py`), and send no section of heads
without three. So an area with one or two contributing sites loses the whole gain of those sections: 24 points in the case below.
With the quorum, `sheaf_sites.py codebooks` gains 7.0 points of top-1 on four real sites, at 20 labels in the recorded order (seeds 101 to 103).
An earlier commit gained 6.4 without it (seeds 101 to 104). That is no controlled comparison, and the cost on whole scenarios is unmeasured.

## How it showed

On the sheaf tests' features, a neighbour with 6 labels rises from 76 points to the sender's 100.

## Cause

A section is the mean of the contributors' heads. With one contributor, what the neighbour gains is that head.

## Attempts

More noise, over 300 rounds and three seeds: at 4 times the default the neighbour still reached 100, and at 16 times 90 to
95, since a section averages fresh noise away. Waiting for a second contributor was not built: the first message of either
would still be its own head.

No fix is possible that keeps P4 and P6. Those require that the sections of a node with many labels improve the head of a neighbour with few, and with
one contributor that improvement can only be toward its head. Sending nothing is `sheaf.mode=off`.
