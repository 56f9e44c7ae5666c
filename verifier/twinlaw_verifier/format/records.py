"""Records, and the small values in them: entries.md, "Records"."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from fractions import Fraction
from functools import cached_property
from typing import TypeVar

from ..refusal import Refusal, require
from . import fields
from .cbor import Value
from .fields import MIB, Id

T = TypeVar("T")

LIST_ITEMS_MAX = 100_000


class Record:
    """Hands out a record's fields in order. Call `finish` after the last."""

    def __init__(self, value: Value) -> None:
        self.values = fields.array(value)
        self.taken = 0
        require(self.values[-1:] != (None,), "a record ends in null")

    def maybe(self, parse: Callable[[Value], T]) -> T | None:
        self.taken += 1
        present = self.taken <= len(self.values)
        return fields.optional(parse, self.values[self.taken - 1] if present else None)

    def take(self, parse: Callable[[Value], T]) -> T:
        found = self.maybe(parse)
        if found is None:
            raise Refusal(f"a record lacks its field {self.taken - 1}")
        return found

    def finish(self, result: T) -> T:
        require(len(self.values) <= self.taken, "a record has too many fields")
        return result


class Word(IntEnum):
    """A number in the bytes, and a word in JSON."""

    @property
    def word(self) -> str:
        return self.name.lower().replace("_", "-")


class Verdict(Word):
    PASS = 0
    FAIL = 1


class Taken(Word):
    BEFORE = 0
    AFTER = 1


class Disposition(Word):
    USE_AS_IS = 0
    REWORK = 1
    REPAIR = 2
    SCRAP = 3
    NO_DEFECT = 4
    REWORK_VERIFIED = 5


@dataclass(frozen=True)
class Decimal:
    scale: int
    integer: int

    @staticmethod
    def of_text(text: str) -> "Decimal | None":
        """The decimal that a reading writes just so."""
        if not re.fullmatch(r"-?[0-9]{1,38}(\.[0-9]{1,64})?", text):
            return None
        value = Decimal(len(text.partition(".")[2]), int(text.replace(".", "")))
        return value if abs(value.integer) < 10**38 and str(value) == text else None

    @cached_property
    def number(self) -> Fraction:
        return Fraction(self.integer, 10**self.scale)

    def __str__(self) -> str:
        sign = "-" if self.integer < 0 else ""
        whole, fraction = divmod(abs(self.integer), 10**self.scale)
        return f"{sign}{whole}.{fraction:0{self.scale}}" if self.scale else f"{sign}{whole}"


@dataclass(frozen=True, order=True)
class Fields:
    """Names with their texts, ascending by name. There is at least one."""

    pairs: tuple[tuple[str, str], ...]


def trimmed(text: str) -> str:
    return text.strip(" \t\n\f\r")


def stated_fields(value: Value) -> Fields:
    flat = fields.array(value)
    require(len(flat) % 2 == 0 and 1 <= len(flat) // 2 <= 32, "fields are 1 to 32 pairs")
    names = [fields.text(each, 1, 128) for each in flat[::2]]
    texts = [fields.text(each, 1, 4096) for each in flat[1::2]]
    fields.require_ascending(names, "the names of fields")
    require(all(map(trimmed, texts)), "a field's text is blank")
    return Fields(tuple(zip(names, texts, strict=True)))


def name(value: Value) -> str:
    return fields.text(value, 0, 1024)


def prose(value: Value) -> str:
    return fields.text(value, 0, MIB)


def time(value: Value) -> int:
    return fields.integer(value, -62_135_596_800_000, 253_370_764_799_999)


def verdict(value: Value) -> Verdict:
    return Verdict(fields.integer(value, 0, max(Verdict)))


def taken(value: Value) -> Taken:
    return Taken(fields.integer(value, 0, max(Taken)))


def disposition(value: Value) -> Disposition:
    return Disposition(fields.integer(value, 0, max(Disposition)))


def decimal(value: Value) -> Decimal:
    scale, digits = fields.array(value, 2)
    if isinstance(digits, bytes):
        integer = int.from_bytes(fields.blob(digits, 16), "big", signed=True)
        require(not -(2**63) <= integer < 2**63, "a decimal is in the long form, but fits an int")
        require(abs(integer) < 10**38, "a decimal has more than 38 digits")
    else:
        integer = fields.integer(digits)
    return Decimal(fields.integer(scale, 0, 64), integer)


def entry_ids(value: Value) -> tuple[Id, ...]:
    ids = fields.ids(value)
    require(len(ids) <= LIST_ITEMS_MAX, "too many ids")
    return ids
