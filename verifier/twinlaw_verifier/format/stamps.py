"""Warrants, stamps and a revision's needs: stamp-laws.md, "Layouts" and "Sound stamps"."""

from dataclasses import dataclass, field
from functools import lru_cache
from typing import TypeAlias

from ..refusal import Refusal, require
from . import cbor, enrolments, fields, hashes, signatures
from .cbor import Value
from .fields import Id
from .records import Disposition, disposition, name, time

ROLES_MAX, NEEDS_MAX = 16, 8
REGISTRAR = "registrar"


@dataclass(frozen=True)
class Warrant:
    key: bytes
    person: str
    roles: tuple[str, ...]
    start: int
    until: int
    signature: bytes

    def is_issued_by(self, issuer: bytes, fleet: Id) -> bool:
        said = (fleet, issuer, self.key, self.person, self.roles, self.start, self.until)
        return signatures.is_valid(issuer, hashes.of_value("W", said), self.signature)


@dataclass(frozen=True)
class Credential:
    """`root` is an enrolment as CBOR, which need not be valid."""

    root: bytes
    warrants: tuple[Warrant, ...]

    def is_sound(self, fleet: Id) -> bool:
        try:
            root = enrolments.parse(cbor.decode(self.root))
        except Refusal:
            return False
        issuers = [root.key, *(warrant.key for warrant in self.warrants)]
        return (
            (root.fleet, root.role) == (fleet, enrolments.Role.ROOT)
            and all(it.is_issued_by(issuers[n], fleet) for n, it in enumerate(self.warrants))
            and all(REGISTRAR in warrant.roles for warrant in self.warrants[:-1])
        )


@dataclass(frozen=True)
class Needs:
    release: tuple[str, ...]
    dispose: tuple[str, ...]
    revise: tuple[str, ...]

    def to_cbor(self) -> bytes:
        return cbor.encode((self.release, self.dispose, self.revise))


@dataclass(frozen=True)
class ForRelease:
    operation: str | None


@dataclass(frozen=True)
class ForDisposition:
    finding: Id
    verdict: Disposition


@dataclass(frozen=True)
class ForRevision:
    revision: str
    plan: Id
    needs: Needs | None


Meaning: TypeAlias = ForRelease | ForDisposition | ForRevision


@dataclass(frozen=True)
class SignedStamp:
    """`signed` is its fields before the signature, as they are stored."""

    id: Id
    credential: Credential
    role: str
    meaning: Meaning
    at: int
    evidence: bytes
    signature: bytes
    signed: tuple[Value, ...] = field(compare=False)

    @property
    def holder(self) -> Warrant:
        return self.credential.warrants[-1]


@dataclass(frozen=True)
class Stamp:
    """The patch, and the step."""

    stamp: SignedStamp


@dataclass(frozen=True)
class Grant:
    credential: Credential


@lru_cache(maxsize=4096)
def is_sound(stamp: SignedStamp, part: str, fleet: Id) -> bool:
    digest = hashes.of_value("S", (part, *stamp.signed))
    return (
        stamp.credential.is_sound(fleet)
        and stamp.role in stamp.holder.roles
        and all(it.start <= stamp.at <= it.until for it in stamp.credential.warrants)
        and signatures.is_valid(stamp.holder.key, digest, stamp.signature)
    )


def stamp(value: Value) -> SignedStamp:
    *signed, signature = fields.array(value, 6)
    issued, role, meaning, at, evidence = signed
    return SignedStamp(
        id=hashes.of_value("I", value),
        credential=credential(issued),
        role=_role(role),
        meaning=_meaning(meaning),
        at=time(at),
        evidence=fields.b32(evidence),
        signature=fields.blob(signature, 64),
        signed=tuple(signed),
    )


def credential(value: Value) -> Credential:
    root, warrants = fields.array(value, 2)
    enrolments.grants(root)
    require(1 <= len(fields.array(warrants)) <= 2, "a credential has 1 or 2 warrants")
    return Credential(cbor.encode(root), fields.each(_warrant, warrants))


def needs(value: Value) -> Needs:
    found = Needs(*map(_list_of_needs, fields.array(value, 3)))
    require(found.revise != (), "nothing guards the replacement of these needs")
    return found


def _list_of_needs(value: Value) -> tuple[str, ...]:
    found = fields.each(lambda need: fields.text(need, 1, 129), value)
    require(len(found) <= NEEDS_MAX, "too many needs")
    fields.require_ascending(found, "the needs")
    return found


def _role(value: Value) -> str:
    role = fields.text(value, 1, 64)
    require("@" not in role, "a role has an @")
    return role


def _warrant(value: Value) -> Warrant:
    key, person, listed, start, until, signature = fields.array(value, 6)
    roles = fields.each(_role, listed)
    require(1 <= len(roles) <= ROLES_MAX, f"a warrant has 1 to {ROLES_MAX} roles")
    fields.require_ascending(roles, "the roles")
    holder = fields.b32(key), fields.text(person, 1, 128)
    return Warrant(*holder, roles, time(start), time(until), fields.blob(signature, 64))


def _meaning(value: Value) -> Meaning:
    match fields.tagged(value):
        case 0, (operation,):
            return ForRelease(fields.optional(lambda it: fields.text(it, 1, 64), operation))
        case 1, (finding, verdict):
            return ForDisposition(fields.b32(finding), disposition(verdict))
        case 2, (revision, plan, needed):
            return ForRevision(name(revision), fields.b32(plan), fields.optional(needs, needed))
        case kind, rest:
            raise Refusal(f"no meaning is of kind {kind} with {len(rest)} fields")
