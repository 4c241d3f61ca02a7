# Folding the updates of wide layers

At 5M parameters, an entry of 4,900 bytes holds 3 or 4 ranks of each matrix. Giving groups of hidden units one update multiplies the ranks.

| radar, 200 members, 15 steps, in a single-sensor model | points |
| --- | --- |
| 1,008 units | 83.75 |
| the codec folds them into 126 groups | 84.5 |
| the local steps keep to that folding too | 85.05 |
