# A sensor changes its unit

Since 0.6.0, [declarations and local experts](site-changes.md) replace the inferred corrections of this entry.

## Problem

Two real nodes learned positions in metres, and then got positions in a unit box, with 60 labels a round. They stayed at 40% top-1 for
1,200 rounds, where a new node reaches 95. Their saved models still had the frame for metres, and only 1,350 of 68,000 rows trained.

There were two causes.

1. **The new rows counted as one parked vehicle.** A narrow run of 1,024 rows was a scene even if its readings explained its labels, to cover
   vehicles that park side by side. Its labels only had to vary less than the others', as index labels do beside powers.
2. **The frame was fitted to both units.** It then resolves only the wider one, until that has under 15% of the rows.

## Decision

- A narrow run is a scene only if its readings explain nothing beyond four stops (`data/scenes.py`).
- Readings in an earlier unit do not train (`data/units.py`). The rule has no state, and uses the frames' outlier ratio of 8.

## Result

Simulated: two nodes with 600 rows and 20 more a round, top-1 of each, seed 1. The first case has 1,200 recorded rows and 60 more a round.

| change | before: round 5 after it | 20 | 40 | now: round 5 | 20 |
| --- | --- | --- | --- | --- | --- |
| recorded metres, then the unit box | 32, 42 | 82, 49 | 28, 47 | 85, 84 | 97, 96 |
| position times 0.02 | 41, 35 | 56, 57 | 84, 65 | 86, 77 | 94, 91 |
| position times 50 | 81, 68 | 91, 91 | 93, 90 | 86, 77 | 94, 92 |
| position plus 30 | 39, 15 | 59, 60 | 77, 73 | 86, 77 | 94, 91 |
| radar times 0.02, beside an unchanged position | 94, 85 | 96, 94 | 97, 95 | 94, 93 | 98, 96 |
| position times 2, below the ratio | 93, 89 | 95, 94 | 97, 95 | | |
| position plus 0.5, below the ratio | 68, 55 | 89, 86 | 96, 93 | | |
| none | 94, 93 | 95, 94 | 97, 95 | | |

The first change by itself removes the fall from round 20 to 40 of the first row: no row of four sites is merged any more. The other rows are the second change's.

## Not built

- **Converting the earlier readings.** An affine map from the moments of 600 rows is off by 4% of a deviation, which is a third of a beam here.
- **Fitting the frame to the newest rows, whatever their labels.** A parked vehicle or a dead sensor would then erase the model.

## Open

- The rule needs about 50 to 100 labels in the new unit, and nearest readings that explain them. A small object in a large image may need far more.
- An offset within the readings' own spread gives contradicting labels. They are outvoted, not removed: the seventh row takes 30 rounds.

The rule has since been narrowed to [labels that overlap](bugs/new-classes-count-as-new-unit.md) and to changes of scale; a new origin is translated instead, and a separate cluster of positions is magnified. [Several runs](bugs/alternating-units.md) are not covered.
