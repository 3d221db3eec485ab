"""Checks that each fault hook has taken effect, since one that reaches no code tests nothing."""

from dataclasses import dataclass, field
from pathlib import Path

from .cluster import wait_until
from .history import Json


def read_log(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


@dataclass
class HookEffects:
    # By hook, the logs of the nodes that have had it, each with its length at that time.
    _offsets: dict[str, dict[Path, int]] = field(default_factory=dict)

    def expect_effects(self, log_paths: list[Path], faults: Json) -> None:
        for hook in faults:
            offsets = self._offsets.setdefault(hook, {})
            for path in log_paths:
                offsets.setdefault(path, len(read_log(path)))

    def list_missing_effects(self) -> list[str]:
        """Returns the hooks of which no node has logged an effect since it got them."""
        return [
            hook
            for hook, offsets in self._offsets.items()
            if not any(
                f"the fault hook {hook} has taken effect".encode() in read_log(path)[offset:]
                for path, offset in offsets.items()
            )
        ]

    async def wait_for_effects(self) -> None:
        async def has_effects() -> bool:
            return not self.list_missing_effects()

        await wait_until(f"the hooks {self.list_missing_effects()} take effect", has_effects)
        self._offsets.clear()
