"""Laws 5 read the time that a `source` quotes."""

import pytest

from .plant import record
from .product import Twinlaw
from .sketches import Sketch
from .test_laws_2 import _read

HOUR = 3_600_000


@pytest.mark.parametrize(
    ("source", "row_mark", "hours"),
    [
        ("CMM 3 (bay 2)", None, 0),
        ("a:2 (20260301T080017)", 7, 0),
        ("a:2", 7, 0),
        ("a (2).qif:2", None, 25),
        ("a:2 (March 1, 2026)", None, 25),
        ("a:2 (3:30 AM 2026-03-01)", 7, 49),
        ("a:2 (30.03.2026/22:00 31.03.2026/02:00)", None, 73),
        ("a:2 (01/03/2026 02/03/2026)", None, 25 + 31 * 24),
        ("a:2 (1 Mar 2026 2 Mar 2026)", None, None),
        ("a:2 (20260301 20260302)", None, None),
    ],
)
def test_an_earlier_releases_value_has_the_span_that_its_source_shows(
    twinlaw: Twinlaw, source: str, row_mark: int | None, hours: int | None
) -> None:
    for later in (0, 1):
        sketch = Sketch(laws=4)
        tail = [None, None, None, source, None, None, None, row_mark]
        value = record(0, 0, None, "C1", None, "G", None, 0, *tail)
        sketch.write(sketch.tablet, "A", [value], schema=4)
        since = (10**6 if hours is None else hours) * HOUR + later
        sketch.order("A", [[20, "dropped", "G", bytes(32), since]], [[4]])
        counts = [bool(_read(twinlaw, sketch, laws)["measurements"]) for laws in (4, 5)]
        assert counts == [since > 0, later == 1 and hours is not None]
