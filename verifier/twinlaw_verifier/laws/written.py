"""What the `source` of a file's row says of its time: laws.md, "Written times"."""

import re

from ..format.fields import Id
from ..format.patches import Measure, Patch
from ..format.runs import Entry
from .gauges import SPAN, UNDATED

ORDERS = [(0, 1, 2), (2, 1, 0), (2, 0, 1)]


def _written_time(patch: Patch) -> str | None:
    place, text = patch.source or "", ""
    if place.endswith(")") and " (" in place:
        place, _, text = place[:-1].rpartition(" (")
    return text if re.search(r":[0-9]+\Z", place) else None


def _days_apart(text: str) -> int | None:
    numbers = re.findall("[0-9]+", re.sub("[0-9]*:[^ ]*", "", text))
    if len(numbers) <= 3 and sum(len(it) >= 8 for it in numbers) <= 1:
        return 0
    if len(numbers) % 3 or any(len(it) > 4 for it in numbers):
        return None
    dates = [[int(it) for it in numbers[at : at + 3]] for at in range(0, len(numbers), 3)]
    readings = [
        [372 * it[year] + 31 * it[month] + it[day] for it in dates]
        for year, month, day in ORDERS
        if all(it[month] <= 12 and it[day] <= 31 for it in dates)
    ]
    return max((max(days) - min(days) for days in readings), default=None)


def seen_by(entry: Entry) -> frozenset[Id]:
    """Its run's `seen`, and the span mark that an earlier release did not write."""
    patch = entry.body
    if entry.schema >= 5 or not isinstance(patch, Patch) or not isinstance(patch.content, Measure):
        return entry.seen
    if patch.content.gauge is None or (text := _written_time(patch)) is None:
        return entry.seen
    clocks, days = sum(":" in word for word in text.split(" ")), _days_apart(text)
    is_overnight = clocks > 1 or re.match("[0-9]*:", text) is not None
    if days == 0 and (
        (patch.row_mark and not is_overnight) or (not text and UNDATED in entry.seen)
    ):
        return entry.seen
    span = 2**64 - 1 if days is None else (24 * (days + is_overnight) + 25) * 3_600_000
    return entry.seen | {SPAN + span.to_bytes(8, "big")}
