"""The verdict on one history."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Report:
    # Pairs of a promise and a description of how it was broken.
    violations: list[tuple[str, str]] = field(default_factory=list)
    # What the history exercised.
    counts: Counter[str] = field(default_factory=Counter)

    def require(self, condition: object, promise: str, description: str) -> bool:
        if not condition:
            self.violations.append((promise, description))
        return bool(condition)
