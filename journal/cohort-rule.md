# Who contributes to a step

The product's measurements follow. `sync/cohort.py` has the rule.
