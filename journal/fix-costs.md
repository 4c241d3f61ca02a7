# What the fixes since 0.3.0 cost together

Each [bug's file](bugs.md) has its own cost. These runs alternated between the two commits on an idle 32-core AMD EPYC machine, with
the references cached:

```sh
python -m benchmarks.targets runs/targets scenarios/district.toml --round-count 30 --workers 8
```

| commit | points, seeds 201 to 203 | rounds to the target | CPU seconds for all three: median and range of three runs |
| --- | --- | --- | --- |
| 03a54f2 | 85.8, 85.5, 87.2 | 10, 9, 9 | 1,092 (1,069 to 1,094) |
| 44a7006 | 85.6, 85.3, 86.8 | 12, 9, 10 | 1,553 (1,537 to 1,622) |

The CPU time includes the simulator and the scoring. Requests per second have not been measured again.
