# Ten of 750 fault seeds fail without training

- State: open
- Rank: 3
- Promises: the fourth, for each holder
- Scripts: `python -m benchmarks.fault_seeds --random-updates --seed-count 1 --first-seed SEED`, with `--early-delay` from 421000 on
- Found by: [the checks of the catch-up](../catch-up-order.md#the-checks-of-the-fourth-promise)

Random updates make any two entries differ beyond the threshold, so this search is stricter than the one with training. Six of these seeds also fail before the changes of the catch-up and the flood. Seeds 421240 and 421282 pass there, and 421013 and 421306 were not tried.

| seeds | finding | cause |
| --- | --- | --- |
| 421144, and probably 421023 | A holder serves later weights than the others for five rounds | **It boots with a clock that is an hour fast, and so activates all its pending entries.** It never returns to an earlier one, so the others must join it. Its first job should not activate by an unconfirmed clock. |
| 420177, 420198, 421013, and probably 421220 and 421306 | Copies differ in the probes of activation rounds | A clock step has moved mesh time, so that the probes fall on the instant of the switch. The holders' clocks differ a little. |
| 421282 | `agreement`, in one round | Two equal branches replace each other for four rounds after a heal, within its bound. |
| 421240 | `double_count`, when a relay resumes from a pause of 19 rounds | Nothing counts twice. The relay resumes and releases a sum that was sent to it 19 rounds earlier. The invariant charges that release to a credit which it has let expire, so the invariant needs the fix. |
| 421019 | A node loses 10 points in a long partition, after another's faulty updates | Not traced. This seed does train. |
