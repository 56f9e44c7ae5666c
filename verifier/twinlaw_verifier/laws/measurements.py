"""One measurement with its corrections, and what a limit makes of it: laws.md, "Measurements"."""

import re
from collections.abc import Hashable
from dataclasses import dataclass
from enum import Enum, auto

from ..format.fields import Id
from ..format.patches import Measure
from ..format.plans import Line, Plan
from ..format.records import Decimal, Verdict
from ..format.runs import Entry
from .units import differ


class Fate(Enum):
    """The first that applies."""

    REPEAT = auto()
    WITHDRAWN = auto()
    VOIDED_BY_ID = auto()
    VOIDED_BY_GAUGE = auto()
    INCOMPLETE = auto()
    COUNTS = auto()


@dataclass(frozen=True)
class Break:
    """The limits and the unit that a value fails, in one plan or among its own."""

    lower: Decimal | None
    upper: Decimal | None
    unit: str | None
    plan: Id | None


def is_companion(measure: Measure) -> bool:
    last = (measure.sample or "").rpartition("/")[2]
    return last != "gauge 1" and re.fullmatch("gauge [0-9]+", last) is not None


def is_extreme(measure: Measure) -> bool:
    return (measure.sample or "").rpartition("/")[2] in {"min", "max", "to", "overall"}


def repeated(measure: Measure) -> Hashable:
    """What a value and its companions have in common."""
    sample = measure.sample
    if sample is not None and is_companion(measure):
        sample = sample.rpartition("/")[0] if "/" in sample else None
    return measure.characteristic, measure.value, measure.verdict, sample


def has_limits(limits: Measure | Line) -> bool:
    return limits.lower is not None or limits.upper is not None


def broken(
    limits: Measure | Line, value: Decimal | None, unit: str | None, plan: Id | None, laws: int
) -> Break | None:
    lower, upper = limits.lower, limits.upper
    below = value is not None and lower is not None and value.number < lower.number
    above = value is not None and upper is not None and value.number > upper.number
    other_unit = unit is not None and limits.unit is not None and differ(unit, limits.unit, laws)
    if not (below or above or other_unit):
        return None
    return Break(
        lower if below else None,
        upper if above else None,
        limits.unit if other_unit else None,
        plan,
    )


@dataclass(frozen=True)
class Measurement:
    """`value` and `verdict` are the corrected ones."""

    entry: Entry
    own: Measure
    value: Decimal | None
    verdict: Verdict | None
    fate: Fate
    is_fixed: bool
    is_companion: bool

    @property
    def judges_itself(self) -> bool:
        return self.verdict is not None or has_limits(self.own)

    def meets(self, line: Line) -> bool:
        return self.value is not None or not has_limits(line)

    def is_accepted_by(self, plan: Plan, laws: int) -> bool:
        line = plan.lines.get(self.own.characteristic)
        if line is None or (line.required and not has_limits(line)):
            return False
        return broken(line, self.value, self.own.unit, plan.id, laws) is None
