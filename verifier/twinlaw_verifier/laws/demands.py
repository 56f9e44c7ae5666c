"""What a revision demands of a measurement's fields: laws.md, "Fields"."""

from typing import NamedTuple

from ..format.patches import Measure, Patch
from ..format.plans import Plan
from ..format.records import Fields, trimmed
from ..format.runs import Entry

BLOCKER_BYTES_MAX = 1024


class Mismatch(NamedTuple):
    characteristic: str
    field: str
    stated: str
    demanded: str

    def as_blocker(self) -> str:
        text = f'{self.characteristic}: {self.field} is "{self.stated}", not "{self.demanded}"'
        return text.encode()[:BLOCKER_BYTES_MAX].decode(errors="ignore")


def texts(fields: Fields | None) -> dict[str, str]:
    """Trimmed, by name."""
    return {name: trimmed(text) for name, text in fields.pairs} if fields else {}


def mismatches(entry: Entry, revision: str, plan: Plan) -> list[Mismatch]:
    """Of a measurement, with the revision that has this name and plan."""
    patch = entry.body
    assert isinstance(patch, Patch) and isinstance(patch.content, Measure)
    characteristic = patch.content.characteristic
    line = plan.lines.get(characteristic)
    demanded = {"revision": trimmed(revision)} | texts(plan.demands)
    demanded |= texts(line.demands if line else None)
    return [
        Mismatch(characteristic, field, stated, demanded[field])
        for field, stated in texts(patch.fields).items()
        if demanded.get(field, stated) != stated
    ]
