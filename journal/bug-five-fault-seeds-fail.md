# A lost branch leaves on noise: the last of five failing fault seeds

- State: open: A fork's loser can drop its lost branch too early, and then score less: by 7 points in one of about 1,000 random fault schedules.
- Rank: 2
- Scripts: `python benchmarks/fault_seeds.py --first-seed 950199 --seed-count 1 --publications`, at 5c8ab9ea
- Tests: none

## The seeds

The first five failed at 882e215c, and 960418 was the one failure in about 650 later seeds. All six pass at 9425af72.

| seed | `--publications` | cause |
| --- | --- | --- |
| 950199 | yes | Open; see below. It passes only because the run now takes another course. |
| 950249 | yes | [The checker required a rollback](bug-checker-requires-old-copy-to-serve.md). |
| 950289, 950296 | no, yes | [A catch-up interrupted a rollout](bug-catch-up-interrupts-rollout.md). |
| 950426 | no | [Rejected updates entered the stepped weights](bug-rejected-update-enters-stepped-weights.md). |
| 960418 | no | [A narrow encoder displaced the better head](bug-narrow-encoder-displaces-readings.md). |

## Cause

A node with 564 labels loses a fork in round 46. Its two retained slots keep 0.44 of the weight. On its 45 held-out rows the winner's error is lower by 12 ± 22%, which
`_is_superseded` accepts as not inferior. Both slots leave in round 61, and the score falls from 78.1 to 71.9.

## A measured option

If the winner's error must be significantly lower, the slots stay, and the node remains above 75.7. Lost branches then serve for longer, which costs CPU and keeps
`encoders_in_sync` false. It also reverses a case of an existing test, and no fault search or audit has run with it.
