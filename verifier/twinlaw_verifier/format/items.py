"""What a pack holds: format.md, "Items"."""

from dataclasses import dataclass
from functools import cached_property
from typing import TypeAlias

from ..refusal import Refusal, require
from . import enrolments, fields, hashes, plans, runs, seals
from .cbor import Value
from .enrolments import Writer
from .fields import Id
from .patches import PHOTO_BYTES_MAX
from .plans import Plan
from .runs import Run
from .seals import Seal


@dataclass(frozen=True)
class ForeignRun:
    """`seal` is the one that its proof leads to, if it has a proof."""

    run: Run
    seal: Seal | None


@dataclass(frozen=True)
class Photo:
    id: Id


@dataclass(frozen=True)
class Revocation:
    """It trusts `seals` and those before them, and the runs that end with `runs`.

    It changes no reading.
    """

    writer: Id
    seals: frozenset[tuple[int, Id]]
    runs: frozenset[Id] = frozenset()

    @cached_property
    def last_number(self) -> int:
        return max((number for number, _ in self.seals), default=0)

    def trusts(self, seal: Seal) -> bool:
        return (seal.number, seal.id) in self.seals or seal.number < self.last_number


@dataclass(frozen=True)
class SchemaDecree:
    """It changes nothing in an export."""


Item: TypeAlias = ForeignRun | Plan | Photo | Writer | Revocation | SchemaDecree


def parse(value: Value, fleet: Id, sealed: bool) -> Item:
    """An item of an export, where only a root seals packs.

    Own runs, witnesses and keepers (kinds 6 and 9) are for plants and tablets to seal, so none
    is allowed.
    """
    match fields.tagged(value):
        case 1, (writer, data, proof) if not sealed:
            run = runs.parse(fields.b32(writer), fields.blob(data))
            seal = None if proof is None else seals.proven(proof, (0, run.last.id))
            return ForeignRun(run, seal)
        case 2, (data,) if not sealed:
            return plans.parse(fields.blob(data))
        case 3, (data,) if not sealed:
            require(len(fields.blob(data)) <= PHOTO_BYTES_MAX, "the photo is too large")
            return Photo(hashes.of_bytes("b", fields.blob(data)))
        case 4, (enrolment,):
            enrolled = enrolments.parse(enrolment)
            require(enrolled.fleet == fleet, f"{enrolled.name!r} is enrolled in another fleet")
            return enrolled
        case 7, (decree,) if sealed:
            return _decree(decree)
        case kind, rest:
            place = "a root's pack" if sealed else "an unsealed pack"
            raise Refusal(f"{place} may hold no item of kind {kind} with {len(rest)} fields")


def _decree(value: Value) -> Revocation | SchemaDecree:
    match fields.tagged(value):
        case 0, (writer, last):
            return Revocation(fields.b32(writer), frozenset([] if last is None else [tip(last)]))
        case 1, (schema,):
            fields.unsigned(schema)
            return SchemaDecree()
        case 2, (writer, trusted):
            tips, loose_seals, loose_runs = map(fields.array, fields.array(trusted, 3))
            named = frozenset(map(tip, [*tips, *loose_seals]))
            return Revocation(fields.b32(writer), named, frozenset(map(fields.b32, loose_runs)))
        case _:
            raise Refusal("unknown decree")


def tip(value: Value) -> tuple[int, Id]:
    number, id = fields.array(value, 2)
    return fields.height(number), fields.b32(id)
