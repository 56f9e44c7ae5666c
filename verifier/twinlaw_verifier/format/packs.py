"""Frames of items under an optional seal: format.md, "Packs"."""

from dataclasses import dataclass

from ..refusal import require, within
from . import cbor, compression, fields, hashes, items, seals, stencils
from .cbor import Value
from .enrolments import Writer
from .fields import MIB, Id
from .items import Item
from .seals import Seal
from .stencils import Stencil

PACK_BYTES_MAX = 128 * MIB
RAW_BYTES_MAX = 64 * MIB
ITEMS_MAX = 2**20
FRAME_ITEMS_MAX = 16_384
BARE_BYTES_MAX = 4096


@dataclass(frozen=True)
class Frame:
    count: int
    raw_size: int
    hash: bytes | None
    stored: bytes


@dataclass(frozen=True)
class ClosedPack:
    """A pack whose sizes are known, but whose frames are not decoded yet."""

    short_seal: Value
    frames: tuple[Frame, ...]
    stencils: tuple[Stencil, ...] = ()


@dataclass(frozen=True)
class Pack:
    seal: Seal | None
    items: tuple[Item, ...]


def split(data: bytes) -> ClosedPack:
    if data.startswith(b"\0"):
        return _bare(data)
    reader = cbor.Reader(data)
    head = cbor.decode(reader.take(fields.unsigned(reader.value())))
    encoding, _ = fields.tagged(head)
    require(encoding in (1, 2), f"unknown pack encoding {encoding}")
    _, short_seal, frame_heads, *rest = fields.array(head, 3 if encoding == 1 else 4)
    frames = fields.each(lambda frame_head: _frame(frame_head, reader), frame_heads)
    require(reader.at_end(), "bytes are left over after the last frame")
    raw_size = sum(frame.raw_size for frame in frames)
    require(raw_size <= RAW_BYTES_MAX, "too many raw bytes")

    start = 0
    for number, frame in enumerate(frames):
        power = 1 << (frame.count - 1).bit_length()
        whole = frame.count == power or number == len(frames) - 1
        require(whole and start % power == 0, f"frame {number} is no node of the Merkle tree")
        start += frame.count
    require(start <= ITEMS_MAX, "too many items")
    return ClosedPack(short_seal, frames, stencils.parse(rest[0], raw_size) if rest else ())


def _bare(data: bytes) -> ClosedPack:
    require(len(data) <= BARE_BYTES_MAX, "the bare pack is too large")
    reader = cbor.Reader(data[1:])
    writer, previous, signature = reader.take(32), reader.take(32), reader.take(64)
    number, *values = [reader.value(), *reader.values()]
    require(bool(values), "the bare pack has no items")
    raw = data[129 + len(cbor.encode(number)) :]
    frame = Frame(len(values), len(raw), None, raw)
    return ClosedPack((1, writer, number, previous, False, signature), (frame,))


def _frame(head: Value, reader: cbor.Reader) -> Frame:
    count, raw_size, stored_size, hash = fields.array(head, 4)
    return Frame(
        count=fields.integer(count, 1, FRAME_ITEMS_MAX),
        raw_size=fields.u32(raw_size),
        hash=fields.b32(hash),
        stored=reader.take(fields.u32(stored_size)),
    )


def raw_bytes(frame: Frame, pack: ClosedPack) -> bytes:
    if len(frame.stored) < frame.raw_size and frame.stored.startswith(b"\x84"):
        return stencils.expand(frame.stored, frame.raw_size, pack.stencils)
    return compression.expand(frame.stored, frame.raw_size)


def open_pack(pack: ClosedPack, fleet: Id) -> Pack:
    """Checks all but the signatures of seals, which need enrolments from anywhere in the file."""
    sealed = pack.short_seal is not None
    found: list[Item] = []
    leaves: list[bytes] = []
    for number, frame in enumerate(pack.frames):
        with within(f"frame {number}"):
            values = list(cbor.Reader(raw_bytes(frame, pack)).values())
            require(len(values) == frame.count, f"it has {len(values)} items, not {frame.count}")
        for value in values:
            with within(f"item {len(found)}"):
                found.append(items.parse(value, fleet, sealed))
        own = [hashes.leaf(value) for value in values]
        matches = frame.hash in (None, hashes.tree(own))
        require(matches, f"frame {number}: its items have another hash")
        leaves += own
    if not sealed:
        return Pack(None, tuple(found))

    seal = seals.from_short(pack.short_seal, fleet, len(leaves), hashes.tree(leaves))
    if seal.number == 1:
        enrolled = bool(found) and isinstance(found[0], Writer) and found[0].id == seal.writer
        require(enrolled, "a writer's first pack must start with its enrolment")
    return Pack(seal, tuple(found))
