"""The frames of encoding 2: stencils.md."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import islice

from ..refusal import require
from . import cbor, columns, compression, fields
from .cbor import Value
from .columns import WIDTH_MAX

STENCILS_MAX = 256
SLOTS_MAX = 32
WEIGHT_MAX = 2 * fields.MIB
LINE_WEIGHT = 32
CELLS_MAX = 2**21

_NO_NUMBER, _INTEGER, _CLOCK, _CODE_MAX = 0, 1, 2, 22


@dataclass(frozen=True)
class Block:
    number: int
    outline_size: int
    stored: bytes
    bits: bytes

    def open(self, length: int) -> tuple[tuple[Value, ...], cbor.Reader]:
        outline = cbor.decode(compression.expand(self.stored, self.outline_size))
        return fields.array(outline, length), cbor.Reader(self.bits)


def _block(value: Value) -> Block:
    number, size, stored, bits = fields.array(value, 4)
    block = Block(fields.u32(number), fields.u32(size), fields.blob(stored), fields.blob(bits))
    require(len(block.stored) <= block.outline_size, "an outline is larger stored than raw")
    return block


def _piece(value: Value) -> bytes:
    piece = fields.blob(value)
    require(bool(piece) and piece[-1] <= _CODE_MAX, "a piece has no known code")
    return piece


@dataclass(frozen=True)
class Slot:
    """Its columns go by line in a stencil, and by row in a frame."""

    pieces: Sequence[bytes]
    picks: Sequence[int]
    numbers: Sequence[int]
    widths: Sequence[int] = ()


@dataclass(frozen=True)
class Stencil:
    block: Block

    @cached_property
    def outline(self) -> tuple[Sequence[int], Sequence[Slot]]:
        """Each line's next, and the slots."""
        (column, values), bits = self.block.open(2)
        lines, slots = fields.integer(self.block.number, 1), []
        following = columns.read_up_to(lines - 1, column, bits, lines)
        require(1 <= len(fields.array(values)) <= SLOTS_MAX, "a stencil has 1 to 32 slots")
        for value in fields.array(values):
            pieces, *both, widths = fields.array(value, 4)
            picks, numbers = (columns.read(column, bits, lines) for column in both)
            own_widths = columns.read_up_to(WIDTH_MAX, widths, bits, lines)
            slots.append(Slot(fields.each(_piece, pieces), picks, numbers, own_widths))
        require(bits.at_end(), "a stencil has bits left over")
        return following, slots


def parse(value: Value, raw_size: int) -> tuple[Stencil, ...]:
    """The stencils of a pack that has so many raw bytes."""
    blocks = fields.each(_block, value)
    require(len(blocks) <= STENCILS_MAX, "too many stencils")
    weight = sum(block.outline_size + LINE_WEIGHT * block.number for block in blocks)
    require(weight <= min(WEIGHT_MAX, raw_size), "the stencils are too large")
    return tuple(map(Stencil, blocks))


def _lines(codes: Sequence[int], following: Sequence[int]) -> Iterator[int]:
    expected = 0
    for code in codes:
        line = fields.integer(code, 1, len(following)) - 1 if code else expected
        expected = following[line]
        yield line


def _slot(value: Value, bits: cbor.Reader, usual: Slot, rows: Sequence[tuple[int, int]]) -> Slot:
    """Each of `rows` is a line and the width of a stretch."""
    own, picks, numbers = fields.array(value, 3)
    require(len(fields.array(own)) <= len(rows), "a slot has more pieces than rows")
    widths = [max(usual.widths[line], width) for line, width in rows]
    return Slot(
        fields.each(_piece, own) or usual.pieces,
        columns.read(picks, bits, len(rows), [usual.picks[line] for line, _ in rows]),
        columns.read(numbers, bits, len(rows), [usual.numbers[line] for line, _ in rows], widths),
    )


def _written(code: int, number: int, first_number: int) -> bytes:
    if code == _NO_NUMBER:
        return b""
    if code == _INTEGER:
        return cbor.encode(number)
    if code == _CLOCK:
        second = columns.wrapped(number + first_number // 1000) % 86_400
        return b"%02d:%02d:%02d" % (second // 3600, second // 60 % 60, second % 60)
    return b"%0*d" % (code - _CLOCK, number % 2**64)


def _cells(slots: Sequence[Slot]) -> Iterator[bytes]:
    for row, first_number in enumerate(slots[0].numbers):
        for slot in slots:
            piece = slot.pieces[fields.integer(slot.picks[row], 0, len(slot.pieces) - 1)]
            yield piece[:-1] + _written(piece[-1], slot.numbers[row], first_number)


def expand(stored: bytes, raw_size: int, stencils: Sequence[Stencil]) -> bytes:
    """The raw bytes of a stencilled frame."""
    block = _block(cbor.decode(stored))
    require(block.number < len(stencils), "the pack has no such stencil")
    require(block.outline_size <= raw_size, "the outline is larger than the raw bytes")
    following, usual = stencils[block.number].outline
    (text, count, *of_stretches, codes, values), bits = block.open(7)
    literal, rows_max = fields.blob(text), min(CELLS_MAX, 2 * raw_size) // len(usual)
    gaps, lengths, widths = (
        columns.read_up_to(most, column, bits, fields.integer(count, 0, rows_max))
        for most, column in zip((len(literal), rows_max, WIDTH_MAX), of_stretches, strict=True)
    )
    lines = _lines(columns.read(codes, bits, fields.integer(sum(lengths), 1, rows_max)), following)
    of_rows = (width for width, length in zip(widths, lengths, strict=True) for _ in range(length))
    rows = list(zip(lines, of_rows, strict=True))
    slots = zip(fields.array(values, len(usual)), usual, strict=True)
    cells = _cells([_slot(value, bits, slot, rows) for value, slot in slots])
    require(bits.at_end(), "the frame has bits left over")

    raw, rest = bytearray(), cbor.Reader(literal)
    for gap, length in zip(gaps, lengths, strict=True):
        raw += rest.take(gap)
        for cell in islice(cells, length * len(usual)):
            raw += cell
            require(len(raw) <= raw_size, "it expands past its raw size")
    raw += literal[rest.offset :]
    require(len(raw) == raw_size, f"it expands to another size, {len(raw)}")
    return bytes(raw)
