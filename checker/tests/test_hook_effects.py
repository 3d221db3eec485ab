"""Which lines of the nodes' logs count as the effect of a hook."""

from pathlib import Path

from worldcut_checker.hook_effects import HookEffects

LINE = "INFO the fault hook fail_reads has taken effect\n"


def test_only_a_later_line_of_a_node_with_the_hook_counts(tmp_path: Path) -> None:
    first, second, other = (tmp_path / f"store-{index}.log" for index in range(3))
    first.write_text(LINE)
    effects = HookEffects()
    effects.expect_effects([first, second], {"fail_reads": True, "fill_disk": True})
    other.write_text(LINE)
    assert effects.list_missing_effects() == ["fail_reads", "fill_disk"]
    second.write_text(LINE)
    assert effects.list_missing_effects() == ["fill_disk"]
