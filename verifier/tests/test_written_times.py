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


@pytest.mark.parametrize(
    ("source", "at", "row_mark", "schema", "count"),
    [
        ("b:7 (1/1/70 8:00:00 p.m.)", 18 * HOUR, 7, 5, 1),
        ("b:7 (20:00:00,0 1 Jan 1970)", 30 * HOUR, 7, 5, 1),
        ("a:2 (20:00)", 18 * HOUR, 8, 5, 1),
        ("a:2 (20:00)", 19 * HOUR, 8, 4, 1),
        ("a:2 (20:00)", 19 * HOUR, 8, 5, 2),
        ("a:3 (20:00)", 18 * HOUR, 8, 5, 2),
        ("a:2 (21:00)", 19 * HOUR, 7, 5, 2),
        ("a:2 (20:00 CEST)", 18 * HOUR, 7, 5, 2),
        ("a:2 (20:00:00+0200)", 18 * HOUR, 7, 5, 2),
        ("a:2 (20:00 21:00)", 18 * HOUR, 7, 5, 2),
    ],
)
def test_copies_of_a_row_have_one_local_time(
    twinlaw: Twinlaw, source: str, at: int, row_mark: int, schema: int, count: int
) -> None:
    sketch = Sketch(laws=5)
    for text, time, mark, number in [
        ("a:2 (20:00)", 19 * HOUR, 7, 5),
        (source, at, row_mark, schema),
    ]:
        tail = [None, None, None, text, None, None, None, mark]
        value = record(0, time, None, "C1", None, "G", None, 0, *tail)
        sketch.write(sketch.tablet, "A", [value], schema=number)
    assert _read(twinlaw, sketch, 5)["measurements"]["C1"]["count"] == count
