"""Each rival's constants, and the pattern search that chose them by the score at round 150."""

from pathlib import Path

from benchmarks.rivals.trial import Constants, Trial, get_constant, run_trials

TUNING_ROUNDS = (50, 100, 150)

# The values that differ from those in the source.
TUNED_CONSTANTS: dict[str, Constants] = {
    "gossip": {},
    "power": {"LEARNING_RATE": 1, "MAX_TOTAL_MIXING_WEIGHT": 1.2},
    "choco": {
        "LEARNING_RATE": 4,
        "MIXING_LABEL_EXPONENT": 1,
        "MAX_TOTAL_MIXING_WEIGHT": 0.6,
        "CHOCO_BITS_PER_VALUE": 2.5,
    },
    "whole": {
        "LEARNING_RATE": 4,
        "MIXING_LABEL_EXPONENT": 1,
        "MAX_TOTAL_MIXING_WEIGHT": 0.6,
        "OWN_COPY": "sent",
        "WHOLE_BITS_PER_WEIGHT": 3,
    },
}

_SHARED_SPACE = {
    "LEARNING_RATE": (0.25, 0.5, 1, 2, 4, 8, 16, 32),
    "MOMENTUM": (0, 0.5, 0.8, 0.9, 0.95),
    "WEIGHT_DECAY": (0, 0.01, 0.02, 0.04),
    "SCHEDULE_EXPONENT": (0, 0.7, 1.4, 2.1),
    "MIN_AVERAGING_RATE": (0.05, 0.15, 0.4, 1),
    "STEP_LABEL_EXPONENT": (0, 0.25, 0.5, 0.75, 1),
    "MIXING_LABEL_EXPONENT": (0, 0.5, 1, 2),
    "MAX_TOTAL_MIXING_WEIGHT": (0.05, 0.1, 0.2, 0.35, 0.6, 0.9, 1.2, 1.6),
}
_POWER_SPACE = _SHARED_SPACE | {"BITS_PER_VALUE": (2, 2.5, 3, 4, 5, 6)}
SEARCH_SPACES = {
    "gossip": _POWER_SPACE,
    "power": _POWER_SPACE,
    "choco": _SHARED_SPACE
    | {
        "OWN_COPY": ("sent", "current"),
        "CHOCO_COMPRESSOR": ("top-k", "low-rank"),
        "CHOCO_BITS_PER_VALUE": (2.5, 3, 4, 5),
    },
    "whole": _SHARED_SPACE | {"OWN_COPY": ("sent", "current"), "WHOLE_BITS_PER_WEIGHT": (2, 3, 4, 5, 6, 8)},
}


def list_changes(method: str, constants: Constants) -> list[Constants]:
    """Return no change, then each move of one constant to an adjacent value."""
    changes: list[Constants] = [{}]
    for name, values in SEARCH_SPACES[method].items():
        index = values.index(constants[name])
        changes += [{name: values[other]} for other in (index - 1, index + 1) if 0 <= other < len(values)]
    return changes


def tune_method(method: str, scenario: Path, pass_count: int, output_directory: Path, process_count: int) -> None:
    """In pass `n`, on seed `n`, try each constant's adjacent values, then adopt each one's best."""
    best = {name: get_constant(name) for name in SEARCH_SPACES[method]} | TUNED_CONSTANTS[method]
    for seed in range(pass_count):
        changes = list_changes(method, best)
        trials = [Trial(method, str(scenario), seed, TUNING_ROUNDS, best | change) for change in changes]
        results = run_trials(trials, output_directory, process_count)
        print(f"{method}, seed {seed}, around {best}")
        scores = [result.scores[TUNING_ROUNDS[-1]] for result in results]
        for score, change, result in sorted(zip(scores, changes, results, strict=True), key=lambda row: row[0]):
            print(f"  {change or 'unchanged'}: {result.scores}", flush=True)
            if score > scores[0]:
                best = best | change
    print(f"{method}: {best}")
