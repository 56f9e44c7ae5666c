"""Inspection plans: entries.md, "Plans"."""

from dataclasses import dataclass

from ..refusal import require
from . import cbor, fields, hashes
from .cbor import Value
from .fields import Id
from .records import LIST_ITEMS_MAX, Decimal, Fields, Record, decimal, name, prose, stated_fields


@dataclass(frozen=True)
class Line:
    characteristic: str
    required: bool
    lower: Decimal | None
    upper: Decimal | None
    unit: str | None
    nominal: Decimal | None
    requirement: str | None
    fields: Fields | None
    demands: Fields | None


@dataclass(frozen=True)
class Plan:
    """`lines` is by characteristic, in the plan's order."""

    id: Id
    lines: dict[str, Line]
    demands: Fields | None


def parse(data: bytes) -> Plan:
    listed, demands = cbor.decode(data), None
    if (whole := fields.array(listed))[:1] == (4,):
        _, listed, demanded = fields.array(whole, 3)
        demands = stated_fields(demanded)
    lines = fields.each(_line, listed)
    require(len(lines) <= LIST_ITEMS_MAX, "the plan has too many lines")
    fields.require_ascending([line.characteristic for line in lines], "the plan's lines")
    return Plan(hashes.of_bytes("p", data), {line.characteristic: line for line in lines}, demands)


def _line(value: Value) -> Line:
    record = Record(value)
    line = Line(
        characteristic=record.take(name),
        required=record.take(fields.boolean),
        lower=record.maybe(decimal),
        upper=record.maybe(decimal),
        unit=record.maybe(name),
        nominal=record.maybe(decimal),
        requirement=record.maybe(prose),
        fields=record.maybe(stated_fields),
        demands=record.maybe(stated_fields),
    )
    if line.lower is not None and line.upper is not None:
        require(line.lower.number <= line.upper.number, "a lower limit is above its upper one")
    return record.finish(line)
