"""Each story is told twice. The right telling must pass every check, and the wrong one must fail the named check."""

import pytest

from checker.promises import CHECKS, judge

from . import keeping, pieces, reading, releasing, searching, starting, writing  # noqa: F401 (they fill PLOTS)
from .story import PLOTS, Plot, Story


def broken_promises(plot: Plot, wrong: bool) -> dict[str, list[str]]:
    story = Story()
    verdicts = judge(plot(story, wrong) or story.finish())
    return {name: verdict.violations for name, verdict in verdicts.items() if verdict.violations}


@pytest.mark.parametrize(("check", "plot"), PLOTS, ids=[plot.__name__ for _, plot in PLOTS])
def test_only_the_wrong_telling_fails(check: str, plot: Plot) -> None:
    assert broken_promises(plot, wrong=False) == {}
    assert check in broken_promises(plot, wrong=True)


def test_every_check_has_a_planted_fault() -> None:
    assert {check for check, _ in PLOTS} == {check.__name__.replace("_", "-") for check in CHECKS}
