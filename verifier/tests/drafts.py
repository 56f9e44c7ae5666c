"""Takes a test export apart, and signs it again after any change.

The keys of the test fleet are public: each seed is one byte, 32 times. Damage to a file that is
not signed again is caught by the statement's hash alone, and so tests no other rule.
"""

from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

from nacl.signing import SigningKey

from twinlaw_verifier.format import cbor, exports, hashes, lanes, packs, runs, statements
from twinlaw_verifier.format.enrolments import Role, Writer
from twinlaw_verifier.format.fields import Id
from twinlaw_verifier.format.runs import Entry, Run
from twinlaw_verifier.refusal import Refusal

Tree = list[Any]
"""A CBOR array that may be changed, into anything."""

_KEYS = {bytes(key.verify_key): key for key in (SigningKey(bytes([n]) * 32) for n in range(16))}


def thaw(value: cbor.Value) -> Tree:
    assert isinstance(value, tuple)
    return [thaw(item) if isinstance(item, tuple) else item for item in value]


def sized(data: bytes) -> bytes:
    return len(data).to_bytes(4, "big") + data


def sign(writer: Writer, id: Id) -> bytes:
    return _KEYS[writer.key].sign(id).signature


def last_id(writer: Id, run: bytes) -> Id:
    return hashes.of_bytes("e", writer + run)


def claimed_run(writer: Id, values: Tree) -> Run:
    """The run of a header and entries. If an entry is malformed, a stand-in with the same head.

    A file must state that head, or a verifier that missed the fault would refuse it all the same.
    """
    data = b"".join(map(cbor.encode, values))
    try:
        return runs.parse(writer, data)
    except Refusal:
        header = [1, *values[0][1:]] if isinstance(values[0], list) else values[0]
        join = runs.parse(writer, cbor.encode(header) + cbor.encode([9]))
        height = join.last.height + len(values) - 2
        return replace(join, entries=(replace(join.last, id=last_id(writer, data), height=height),))


@dataclass
class Pack:
    """`stored` is its bytes in the file, as long as its seal and items are left alone."""

    seal: Tree | None
    items: Tree
    stored: bytes | None

    def head_and_frame(self) -> tuple[Tree, bytes]:
        raw = b"".join(map(cbor.encode, self.items))
        root = hashes.tree([hashes.leaf(item) for item in self.items])
        frames = [[len(self.items), len(raw), len(raw), root]] if self.items else []
        return [1, self.seal, frames], raw

    def to_bytes(self) -> bytes:
        return self.stored or pack_bytes(*self.head_and_frame())


def pack_bytes(head: Tree, frames: bytes) -> bytes:
    encoded = cbor.encode(head)
    return cbor.encode(len(encoded)) + encoded + frames


class Draft:
    """`export` is the file as it came, and does not follow changes."""

    def __init__(self, data: bytes) -> None:
        self.export = exports.parse(data)
        reader = cbor.Reader(data)
        self.version = self.export.version
        reader.take(data.index(b"\n") + 1)
        self.body: Tree = thaw(cbor.decode(reader.sized(len(data))))[0]
        self.sightings = thaw(cbor.decode(reader.sized(len(data))))
        self.packs: list[Pack] = []
        while not reader.at_end():
            stored = reader.sized(len(data))
            pack = packs.split(stored)
            raw = b"".join(packs.raw_bytes(frame, pack) for frame in pack.frames)
            seal = None if pack.short_seal is None else thaw(pack.short_seal)
            self.packs.append(Pack(seal, thaw(tuple(cbor.Reader(raw).values())), stored))

    def writers(self, role: Role) -> list[Writer]:
        return [writer for writer in self.export.writers.values() if writer.role is role]

    def items(self, kind: int) -> list[Tree]:
        return [item for pack in self.packs for item in pack.items if item[0] == kind]

    def proven(self, writer: Id, run: bytes) -> Tree:
        """A foreign run, under a seal of its own."""
        sealer = self.export.writers[writer]
        root = hashes.leaf((0, last_id(writer, run)))
        body = (1, sealer.fleet, writer, 1, None, False, 1, root)
        return [1, writer, run, [[list(body), sign(sealer, hashes.of_value("s", body))], 0, []]]

    def set_runs(self, foreign_runs: list[Tree]) -> None:
        for pack in self.packs:
            if pack.seal is None:
                pack.items, pack.stored = [item for item in pack.items if item[0] != 1], None
        self.packs.append(Pack(None, foreign_runs, None))

    def state_heads(self, found: list[Run], part: str) -> None:
        """States the lanes that `found` makes, and asks for the latest reading of `part`."""
        entries = defaultdict[str, list[Entry]](list)
        for run in found:
            entries[run.part] += run.entries
        heads = {name: lanes.heads(entries[name]) for name in sorted(entries)}
        self.body[2:5] = [part, heads[part], list(heads.items())]

    def rest(self) -> bytes:
        sections = [cbor.encode(self.sightings), *(pack.to_bytes() for pack in self.packs)]
        return b"".join(map(sized, sections))

    def to_bytes(self, rest: bytes | None = None) -> bytes:
        rest = self.rest() if rest is None else rest
        body = [*self.body[:-1], hashes.sha256(rest)]
        signature = sign(self.export.statement.exporter, statements.id_of(body, self.version))
        return statements.first_line(self.version) + sized(cbor.encode([body, signature])) + rest
