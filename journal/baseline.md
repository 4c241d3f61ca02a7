# The baseline

Commit `d753a12`, tagged `baseline`: the first one on which `sheafmesh cluster` and `make demo` trained real processes
end to end. Its only engine is PowerGossip, and the generator was frozen just before it (`3d250f4`).

| run (real processes, 0.1M parameters, 32,000 bytes) | mesh | local | central | most bytes in a round | violations |
| --- | --- | --- | --- | --- | --- |
| `sheafmesh cluster scenarios/district.toml --seed 101 --speed 5`, 100 nodes, 150 rounds | 66.9 | 62.1 | 85.1 | 31,195 | 0 |
| `make demo` on a fresh clone, 12 nodes, 40 rounds, seed 0 | 56.8 | 61.5 | 79.4 | 30,713 | 0 |

Per node on `district`: 28 MiB PSS, 0.066 CPU seconds and 251 kB of disk writes per round. Both runs shared a 32-core
machine with other work (load average up to 180), and each is a single seed. In the demo the final disagreement was
0.89, and the mesh scored *below* training alone: the encoders memorised their few labels (held-out score 96).

## What it is good for

The gossip in this commit is not tuned. Larger steps, momentum and weighting by label count raised it to 78.6 on
`district` at round 150 (seed 0, simulated) soon after, and the trainer changed after that. We considered
moving the tag, and kept it, because its figures were measured on exactly this commit and every later one already
contains the log engine. So a ratio against the tag flatters later versions. Claims against gossip use the tuned rivals
of `journal/rivals.md`, which run on the current trainer.
