"""An export file, checked by rules 1 to 7 of format.md, "Exports". Rule 8 is for the laws."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import TypeVar

from ..refusal import Refusal, require, within
from . import cbor, fields, items, lanes, packs, seals, statements
from .cbor import Value
from .enrolments import Role, Writer
from .fields import GIB, MIB, Id
from .items import ForeignRun, Photo, Revocation
from .lanes import Lane
from .packs import Pack
from .plans import Plan
from .runs import Run
from .seals import Seal
from .statements import Statement

T = TypeVar("T")

VERSIONS = (1, 2, 3, 4, 5, 6)
FILE_BYTES_MAX = GIB
SECTION_BYTES_MAX = 64 * MIB
PACKS_MAX = 2**18
RAW_BYTES_MAX = GIB
ITEMS_MAX = 2**22


@dataclass(frozen=True)
class Sighting:
    """`seal` is the one over the witness, and `tip` the id of the seal that the witness names."""

    seal: Seal
    at_ms: int
    tip: Id
    links: tuple[Seal, ...]


@dataclass(frozen=True)
class Export:
    """`version` is also the number of the laws that its reading goes by."""

    version: int
    statement: Statement
    writers: dict[Id, Writer]
    plans: dict[Id, Plan]
    lanes: dict[str, Lane]
    runs: list[ForeignRun]
    revocations: list[Revocation]
    photos: set[Id]
    sightings: list[Sighting]

    def lane(self, part: str) -> Lane:
        """An empty one if the file does not carry it."""
        return self.lanes.get(part, Lane())

    def writer(self, id: Id) -> Writer:
        require(id in self.writers, f"writer {id.hex()} has no enrolment")
        return self.writers[id]

    def sealer(self, seal: Seal) -> Writer:
        """The writer of `seal`, once the seal is seen to be valid."""
        require(seal.fleet == self.statement.exporter.fleet, "the seal is of another fleet")
        writer = self.writer(seal.writer)
        writer.require_signed(seal.id, seal.signature)
        return writer


def parse(data: bytes) -> Export:
    require(len(data) <= FILE_BYTES_MAX, "the file is larger than 1 GiB")
    kinds = [*((version, False) for version in VERSIONS), (6, True)]
    kind = next((it for it in kinds if data.startswith(statements.first_line(*it))), None)
    if kind is None:
        raise Refusal("the file is not a twinlaw export of version 1 to 6")
    version, is_as_held = kind
    reader = cbor.Reader(data)
    reader.take(len(statements.first_line(version, is_as_held)))
    with within("statement"):
        signed = cbor.decode(reader.sized(SECTION_BYTES_MAX))
        statement = statements.parse(signed, version, is_as_held, data[reader.offset :])
    with within("sightings"):
        sightings = fields.array(cbor.decode(reader.sized(SECTION_BYTES_MAX)))
    suffix = _suffix(reader, statement.exporter.fleet)

    export = Export(
        version,
        statement,
        writers={writer.id: writer for _, writer in _each(suffix, Writer)},
        plans={plan.id: plan for _, plan in _each(suffix, Plan)},
        lanes={part: Lane() for part in statement.heads},
        runs=[run for _, run in _each(suffix, ForeignRun)],
        revocations=[revocation for _, revocation in _each(suffix, Revocation)],
        photos={photo.id for _, photo in _each(suffix, Photo)},
        sightings=[],
    )
    _check_root_chains(export, suffix)
    for place, item in _each(suffix, ForeignRun):
        with within(place):
            _add_run(export, item)
    _check_vouching(export, suffix)
    _check_heads(export)
    for number, sighting in enumerate(sightings):
        with within(f"sighting {number}"):
            export.sightings.append(_sighting(export, sighting))
    return export


def _suffix(reader: cbor.Reader, fleet: Id) -> list[Pack]:
    """Checks the sizes of all packs before it decodes any."""
    closed: list[packs.ClosedPack] = []
    while not reader.at_end():
        with within(f"pack {len(closed)}"):
            require(len(closed) < PACKS_MAX, "too many packs")
            closed.append(packs.split(reader.sized(packs.PACK_BYTES_MAX)))
    frames = [frame for pack in closed for frame in pack.frames]
    require(sum(frame.raw_size for frame in frames) <= RAW_BYTES_MAX, "too many raw bytes in all")
    require(sum(frame.count for frame in frames) <= ITEMS_MAX, "too many items in all")

    suffix = []
    for number, pack in enumerate(closed):
        with within(f"pack {number}"):
            suffix.append(packs.open_pack(pack, fleet))
    return suffix


def _each(suffix: list[Pack], kind: type[T]) -> Iterator[tuple[str, T]]:
    """The items of one kind, each with the words that say where it is."""
    for number, pack in enumerate(suffix):
        for index, item in enumerate(pack.items):
            if isinstance(item, kind):
                yield f"pack {number}: item {index}", item


def _check_root_chains(export: Export, suffix: list[Pack]) -> None:
    earlier: set[tuple[Id, int, Id | None]] = set()
    unfinished: dict[Id | None, int] = {}
    for number, seal in enumerate(pack.seal for pack in suffix):
        if seal is None:
            continue
        with within(f"pack {number}"):
            require(export.sealer(seal).role is Role.ROOT, "only a root may seal it")
            follows = (seal.writer, seal.number - 1, seal.previous) in earlier
            require(seal.number == 1 or follows, "no earlier pack has its previous seal")
        earlier.add((seal.writer, seal.number, seal.id))
        unfinished.pop(seal.previous, None)
        if seal.more:
            unfinished[seal.id] = number
    if unfinished:
        raise Refusal(f"pack {min(unfinished.values())}: it says that more follows, and none does")


def _add_run(export: Export, item: ForeignRun) -> None:
    run = item.run
    writer = export.writer(run.writer)
    require(writer.role is run.role, f"only a {run.role.name.lower()} may write this run")
    if item.seal is not None:
        require(export.sealer(item.seal) == writer, "its proof is by another writer")
    for plan in run.cited_plans:
        require(plan in export.plans, f"plan {plan.hex()} is not in the file")
    require(run.part in export.lanes, f"the statement has no lane {run.part!r}")
    export.lanes[run.part].add(run)


def _check_vouching(export: Export, suffix: list[Pack]) -> None:
    unproven = {(item.run.part, item.run.writer) for item in export.runs if item.seal is None}
    proven: dict[tuple[str, Id], list[Run]] = {}
    for item in export.runs:
        if item.seal is not None and (key := (item.run.part, item.run.writer)) in unproven:
            proven.setdefault(key, []).append(item.run)
    vouched = {key: export.lanes[key[0]].vouched_for(runs) for key, runs in proven.items()}
    for place, item in _each(suffix, ForeignRun):
        run = item.run
        covered = run.last.id in vouched.get((run.part, run.writer), ())
        require(item.seal is not None or covered, f"{place}: no proof, and no run vouches for it")


def _check_heads(export: Export) -> None:
    statement = export.statement
    for part, lane in export.lanes.items():
        same = lanes.heads(lane.entries.values()) == statement.heads[part]
        require(same, f"lane {part!r}: its heads are not those stated")
    held = export.lanes[statement.part].holds(statement.basis)
    require(held, "statement: its basis is not in the lane")


def _sighting(export: Export, sighting: Value) -> Sighting:
    witness, proof, links = fields.array(sighting, 3)
    require(fields.tagged(witness)[0] == 0, "its witness is not of a chain")
    _, writer, tip, at = fields.array(witness, 4)
    fields.b32(writer)
    seal = seals.proven(proof, (5, witness))
    require(export.sealer(seal).role is not Role.ROOT, "a root may not witness")
    chain = tuple(fields.each(seals.parse, links))
    found = Sighting(seal, fields.integer(at), items.tip(tip)[1], chain)
    expected: Id | None = found.tip
    for link in chain:
        require(export.sealer(link).id == writer, "a link is by another writer")
        require(link.id == expected, "a link is off the chain")
        expected = link.previous
    return found
