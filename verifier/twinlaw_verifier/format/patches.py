"""What tablets write: entries.md, "Patches". Classes and fields have the names that it gives."""

from dataclasses import dataclass
from typing import TypeAlias

from ..refusal import Refusal, require
from . import fields, stamps
from .cbor import Value
from .fields import MIB, Id
from .records import (
    Decimal,
    Fields,
    Record,
    Verdict,
    decimal,
    entry_ids,
    name,
    prose,
    stated_fields,
    time,
    verdict,
)
from .stamps import Stamp

PHOTO_BYTES_MAX = 32 * MIB
TIE_MAX = 1024


@dataclass(frozen=True)
class Attachment:
    name: str
    type: str
    photo: Id
    length: int


@dataclass(frozen=True)
class Measure:
    characteristic: str
    value: Decimal | None
    gauge: str | None
    unit: str | None
    verdict: Verdict | None
    sample: str | None
    lower: Decimal | None
    upper: Decimal | None


@dataclass(frozen=True)
class Flag:
    code: str
    text: str
    ref: str | None
    severity: str | None
    characteristic: str | None
    attachment: Attachment | None


@dataclass(frozen=True)
class Note:
    text: str
    attachment: Attachment | None


@dataclass(frozen=True)
class Tag:
    tag: str


@dataclass(frozen=True)
class Untag:
    tag: str
    adds: tuple[Id, ...]


@dataclass(frozen=True)
class Count:
    counter: str
    delta: int


@dataclass(frozen=True)
class Correct:
    target: Id
    text: str
    value: Decimal | None
    verdict: Verdict | None


Content: TypeAlias = Measure | Flag | Note | Tag | Untag | Count | Correct | Stamp


@dataclass(frozen=True)
class Patch:
    """`number` is a measurement's count of further values, or a fix's number. It is 0 if absent."""

    at: int
    by: str | None
    content: Content
    source: str | None
    fields: Fields | None = None
    tie: int | None = None
    number: int = 0
    row_mark: int | None = None


def is_fix(correct: Correct) -> bool:
    return correct.value is not None or correct.verdict is not None


def parse(kind: int, record: Record, schema: int) -> Patch:
    at, by, content = record.take(time), record.maybe(name), _content(kind, record, schema)
    if schema < 4:
        return Patch(at, by, content, record.maybe(name))
    source, stated, tie = record.maybe(name), record.maybe(stated_fields), record.maybe(_tie)
    number = record.maybe(lambda value: fields.integer(value, 1, 2**32 - 1)) or 0
    row_mark = record.maybe(lambda value: fields.integer(value, 1, 2**62))
    if not isinstance(content, Measure):
        require(tie is None, "only a measurement has a tie")
        has_number = isinstance(content, Correct) and is_fix(content)
        require(number == 0 or has_number, "only a measurement or a fix has a number")
    return Patch(at, by, content, source, stated, tie, number, row_mark)


def _tie(value: Value) -> int:
    tie = fields.integer(value, -TIE_MAX, TIE_MAX)
    require(tie != 0, "a measurement is tied to itself")
    return tie


def _content(kind: int, record: Record, schema: int) -> Content:
    take, maybe = record.take, record.maybe
    match kind:
        case 0:
            measure = Measure(
                characteristic=take(name),
                value=maybe(decimal),
                gauge=maybe(name),
                unit=maybe(name),
                verdict=maybe(verdict),
                sample=maybe(name),
                lower=maybe(decimal),
                upper=maybe(decimal),
            )
            empty = measure.value is None and measure.verdict is None
            require(not empty, "a measurement has neither a value nor a verdict")
            return measure
        case 1:
            return Flag(
                take(name), take(prose), maybe(name), maybe(name), maybe(name), maybe(_attachment)
            )
        case 2:
            return Note(take(prose), maybe(_attachment))
        case 3:
            return Tag(take(name))
        case 4:
            return Untag(take(name), take(entry_ids))
        case 5:
            return Count(take(name), take(_delta))
        case 6:
            return Correct(take(fields.b32), take(prose), maybe(decimal), maybe(verdict))
        case 10 if schema >= 6:
            return Stamp(take(stamps.stamp))
        case _:
            raise Refusal(f"unknown kind of entry {kind}")


def _delta(value: Value) -> int:
    return fields.integer(value, 1 - 2**53, 2**53 - 1)


def _attachment(value: Value) -> Attachment:
    title, type, photo, length = fields.array(value, 4)
    size = fields.integer(length, 0, PHOTO_BYTES_MAX)
    return Attachment(name(title), name(type), fields.b32(photo), size)
