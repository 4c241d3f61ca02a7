# Five fresh fault seeds fail

- State: open: Five of 390 random fault schedules fail: in three a node fails up to 12 requests, and in two it scores about 7 points less.
- Rank: 2
- Scripts: `python benchmarks/fault_seeds.py --first-seed SEED --seed-count 1`
- Tests: none

## What is known

These failed at 882e215c. None is diagnosed.

| seed | `--publications` | failures | at b874faad |
| --- | --- | --- | --- |
| 950199 | yes | 17 of `answers`; a node is 7.2 points lower in round 62 | The run did not finish. |
| 950249 | yes | 12 of `availability`, from round 11 | The same. |
| 950289 | no | 1 of `availability`, in round 25 | Not run. |
| 950296 | yes | 1 of `availability`, in round 31 | The same. |
| 950426 | no | 8 of `answers`; a node is 6.5 points lower in round 9 | Not run. |
