"""A header and its entries, with their ids and heights: format.md, "Runs"."""

import hashlib
from dataclasses import dataclass
from typing import TypeAlias

from ..refusal import Refusal, require, within
from . import cbor, fields, hashes, patches, receipts, submissions
from .cbor import Value
from .enrolments import Role
from .fields import HEIGHT_MAX, MIB, Basis, Id, Position
from .patches import Patch
from .receipts import Receipt
from .records import Record
from .submissions import Revise, Submission

SCHEMAS = (1, 2, 3, 4, 5, 6)
RUN_BYTES_MAX, ORDER_BYTES_MAX = 8 * MIB, 32 * MIB
PARENTS_MAX = 16_384
ENTRIES_MAX = 65_535
MOVE_MARK_START = bytes([254] * 19)


@dataclass(frozen=True)
class Join:
    pass


Body: TypeAlias = Patch | Submission | Receipt | Join


@dataclass(frozen=True)
class Entry:
    """`schema`, `nonce`, `seen` and the marks are from its run, and `index` is its place there."""

    id: Id
    height: int
    parents: Basis
    writer: Id
    schema: int
    nonce: bytes
    seen: frozenset[Id]
    call_mark: Id | None
    move_mark: Id | None
    index: int
    body: Body

    @property
    def position(self) -> Position:
        return Position(self.height, self.id)


@dataclass(frozen=True)
class Run:
    """`role` is the only one that may write it."""

    writer: Id
    role: Role
    part: str
    nonce: bytes
    entries: tuple[Entry, ...]

    @property
    def parents(self) -> Basis:
        return self.entries[0].parents

    @property
    def last(self) -> Entry:
        return self.entries[-1]

    @property
    def cited_plans(self) -> list[Id]:
        body = self.entries[0].body
        steps = body.steps if isinstance(body, Submission) else ()
        return [step.action.plan for step in steps if isinstance(step.action, Revise)]


def parse(writer: Id, data: bytes) -> Run:
    reader = cbor.Reader(data)
    with within("header"):
        header = reader.value()
        schema = fields.tagged(header)[0]
        require(schema in SCHEMAS, f"unknown schema {schema}")
        require(len(data) <= ORDER_BYTES_MAX, "the run is too large")
        _, part_value, nonce_value, parents_value, seen_value = fields.array(header, 5)
        part = fields.text(part_value, 1, 1024)
        nonce = fields.blob(nonce_value, 8)
        parents = fields.basis(parents_value)
        require(len(parents) <= PARENTS_MAX, "too many parents")
        seen = frozenset(fields.ids(seen_value))
        kinds = [kind.to_bytes(4, "big") for kind in range(3 if schema >= 4 else 1)]
        mark = min((id for id in seen if id[:8] == nonce and id[24:28] in kinds), default=None)
        moved = min(
            (id for id in seen if id.startswith(MOVE_MARK_START) and not mark), default=None
        )

    hasher = hashlib.sha256(hashes.prefix("e") + writer + cbor.encode(header))
    found: list[Entry] = []
    while not reader.at_end():
        with within(f"entry {len(found)}"):
            require(len(found) < ENTRIES_MAX, "too many entries")
            start = reader.offset
            body = _body(reader.value(), part, schema, found[-1].body if found else None)
            hasher.update(data[start : reader.offset])
            height = 1 + max((parent.height for parent in parents), default=0)
            require(height <= HEIGHT_MAX, "its height is past the limit")
        id = hasher.digest()
        index = len(found)
        found.append(
            Entry(id, height, parents, writer, schema, nonce, seen, mark, moved, index, body)
        )
        parents = (found[-1].position,)
    role = _role([entry.body for entry in found])
    if schema == 1 or not isinstance(found[0].body, Submission):
        require(len(data) <= RUN_BYTES_MAX, "the run is too large")
        allowed = (1, 4, 5, 6) if role is Role.TABLET else (1,)
        require(schema in allowed, f"schema {schema} has no such run")
    return Run(writer, role, part, nonce, tuple(found))


def _body(value: Value, part: str, schema: int, before: Body | None) -> Body:
    record = Record(value)
    match record.take(fields.unsigned):
        case 7:
            return record.finish(submissions.parse(record, part, schema))
        case 8:
            if not isinstance(before, Submission):
                raise Refusal("a receipt does not follow a submission")
            return record.finish(receipts.parse(record, before, schema))
        case 9:
            return record.finish(Join())
        case kind:
            return record.finish(patches.parse(kind, record, schema))


def _role(bodies: list[Body]) -> Role:
    match bodies:
        case [Join()] | [Submission(), Receipt()]:
            return Role.PLANT
        case [_, *_] if all(isinstance(body, Patch) for body in bodies):
            return Role.TABLET
        case _:
            raise Refusal("a run is patches, or a submission and its receipt, or one join")
