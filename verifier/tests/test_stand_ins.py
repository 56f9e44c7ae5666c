"""A stand-in for a value is a finding only while a plan fails that value."""

import pytest

from .plant import record
from .product import Twinlaw
from .sketches import Sketch, effect
from .test_laws_2 import _read, _revise


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize(("word", "count"), [("2", 0), ("-0.50", 0), ("2.1", 1), ("01", 1)])
def test_a_plan_judges_a_stated_value(
    twinlaw: Twinlaw, word: str, count: int, is_released: bool
) -> None:
    sketch = Sketch(laws=5)
    first = _revise(sketch, [["C1", False, None, [0, 2], "mm"]], [], [])
    if is_released:
        _revise(sketch, [], first, [effect(sketch.order("A", [[5]], [[5, [], first, first, 1]]))])
    flag = record(1, 0, None, "refused-value", f"{word} x", None, None, "C1", *[None] * 5, 7)
    sketch.write(sketch.tablet, "A", [flag], schema=5)
    assert len(_read(twinlaw, sketch, 5)["open_findings"]) == count
