# Targets of release 0.6.0

The state of each target. Figures are simulated unless stated, and from a busy machine. [Those of 0.5.0](targets-0.5.0.md) have the earlier figures.

## The main job

| target | measured | verdict |
| --- | --- | --- |
| 12,000 nodes, 5M, arriving labels: 90% of the gap at round 30, on real processes | 25% at 139a2c3a ([the baseline](full-size.md)) | Not run with the cohort. |
| A step counts most of its cohort at 5M | 83 to 87% of the weight, in steps of 1.5 rounds; 1,850 holders, no training, one seed ([quorum](quorum-steps.md)) | Met in that model. |
| No contribution counts twice | A model-based test of the real sender and receiver passes, and finds three planted bugs ([quorum](quorum-steps.md#evidence-that-no-contribution-counts-twice)) | Met. |
| One rule for every fleet size | The horizon and the rotation are deleted. `is_fleet_large` still decides a new log's first election and entry sizes | Open. |

## The fourth promise and heals

| target | measured | verdict |
| --- | --- | --- |

## Right answers, leaks and CI

| target | measured | verdict |
| --- | --- | --- |

## A node's limits

| target | measured | verdict |
| --- | --- | --- |

## Declarations

| target | measured | verdict |
| --- | --- | --- |
| Labels stored by class id; sample keys without content; no code for mixed fleets | | Not started. |

## The operator's features and the release

Not started.
