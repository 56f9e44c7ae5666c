"""Who may write: format.md, "Enrolments"."""

from dataclasses import dataclass
from enum import Enum

from ..refusal import require
from . import fields, hashes, signatures
from .cbor import Value
from .fields import Id

GRANTS_MAX = 16


class Role(Enum):
    ROOT = 0
    PLANT = 1
    TABLET = 2


@dataclass(frozen=True)
class Writer:
    """The last grant of an enrolment that is valid in `fleet`."""

    fleet: Id
    id: Id
    key: bytes
    name: str
    role: Role

    def require_signed(self, id: Id, signature: bytes) -> None:
        valid = signatures.is_valid(self.key, id, signature)
        require(valid, f"the signature is not by {self.name!r}")


def grants(value: Value) -> list[tuple[bytes, str, Role, bytes]]:
    """Checks only the layout."""
    stored = [fields.array(grant, 4) for grant in fields.array(value)]
    require(1 <= len(stored) <= GRANTS_MAX, f"an enrolment has 1 to {GRANTS_MAX} grants")
    return [
        (
            fields.b32(key),
            fields.text(name, 1, 128),
            Role(fields.integer(fields.array(role, 1)[0], 0, 2)),
            fields.blob(signature, 64),
        )
        for key, name, role, signature in stored
    ]


def parse(value: Value) -> Writer:
    """Checks every grant. The caller must check that the fleet is the one it trusts."""
    found = grants(value)
    fleet = hashes.of_bytes("f", found[0][0])
    writers: list[Writer] = []
    for key, name, role, signature in found:
        id = hashes.of_value("w", (fleet, key, name, (role.value,)))
        writer = Writer(fleet, id, key, name, role)
        issuer = writers[-1] if writers else writer
        require(issuer.role is Role.ROOT, f"the issuer of {writer.name!r} is not a root")
        issuer.require_signed(writer.id, signature)
        writers.append(writer)
    return writers[-1]
