"""The outcome of one check."""

from dataclasses import dataclass, field


@dataclass
class Result:
    """A check with no observation has shown nothing, which is not a pass."""

    observation_count: int = 0
    violations: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def add_observation(self, is_valid: bool, violation_message: str) -> None:
        self.observation_count += 1
        if not is_valid:
            self.violations.append(violation_message)
