"""From the record of a run to its verdict, `report.json`, `report.html` and the printed summary."""
