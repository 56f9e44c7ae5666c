"""What an exporter signs: format.md, "Exports", rule 2."""

from dataclasses import dataclass

from ..refusal import require
from . import cbor, enrolments, fields, hashes
from .cbor import Value
from .enrolments import Role, Writer
from .fields import Basis, Id


@dataclass(frozen=True)
class Statement:
    exporter: Writer
    at: int
    part: str
    basis: Basis
    heads: dict[str, Basis]
    is_as_held: bool


def first_line(version: int, is_as_held: bool = False) -> bytes:
    return b"twinlaw export %d%s\n" % (version, b" as held" if is_as_held else b"")


def id_of(body: Value, version: int, is_as_held: bool = False) -> Id:
    covered = first_line(version, is_as_held) if version >= 2 else b""
    return hashes.of_bytes("t", covered + cbor.encode(body))


def parse(value: Value, version: int, is_as_held: bool, rest: bytes) -> Statement:
    """`rest` is every byte of the file after the statement."""
    body, signature = fields.array(value, 2)
    enrolment, at, part, basis, lanes_value, rest_hash = fields.array(body, 6)
    exporter = enrolments.parse(enrolment)
    require(exporter.role is not Role.ROOT, "a root may not export")
    exporter.require_signed(id_of(body, version, is_as_held), fields.blob(signature, 64))
    require(hashes.sha256(rest) == rest_hash, "the rest of the file is not what was signed")

    lanes = fields.each(_lane, lanes_value)
    fields.require_ascending([name for name, _ in lanes], "the lanes")
    statement = Statement(
        exporter,
        fields.integer(at),
        fields.text(part),
        fields.basis(basis),
        dict(lanes),
        is_as_held,
    )
    require(statement.part in statement.heads, "its part is not among its lanes")
    require(bool(statement.basis) and all(statement.heads.values()), "a basis is empty")
    return statement


def _lane(value: Value) -> tuple[str, Basis]:
    part, heads = fields.array(value, 2)
    return fields.text(part), fields.basis(heads)
