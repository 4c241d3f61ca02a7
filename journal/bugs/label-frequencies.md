# Repeated readings lose their label frequencies

- State: fixed
- Rank: 1
- Promises: P103
- Scripts: `cyclic_readings_lose_label_frequencies`, `late_second_label_outweighs_majority`
- Found by: an independent model that tested storage
- Tests: `tests/data/test_retention.py::test_fixed_route_keeps_its_label_frequencies`, `tests/data/test_retention.py::test_late_second_label_keeps_its_frequency`, `tests/model/test_repeated_scenes.py::test_fixed_stops_get_their_usual_beams_and_no_score`

## How it showed

On a fixed route the usual beam was picked at 14 of 30 stops. A frequency of 0.083 was predicted as 0.54.

## Cause

Rows were dropped for good on arrival, by their labels: as a replayed run, or as the 257th with equal labels.

## Fix

The buffer drops a row only when it is full, and never by its label. The rows that train are chosen anew from it, in
proportion to a scene's labels. The scripts give 30 of 30 stops, and 0.079.

## Cost

A scene's frequencies are rounded to 1 / 256.

## Attempts that failed

Keeping the rule for replayed runs where no reading's labels differ. A route without any variation then trained on 30
rows, and got 73% of its stops right.
