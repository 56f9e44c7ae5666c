"""Integers that are packed in a block's bits: stencils.md, "Columns"."""

from collections.abc import Sequence
from itertools import accumulate

from ..refusal import Refusal
from . import cbor, fields
from .cbor import Value

WIDTH_MAX = 64


def wrapped(number: int) -> int:
    """As a signed integer of 64 bits."""
    return (number + (1 << 63)) % (1 << 64) - (1 << 63)


def _group(bits: cbor.Reader, widths: Sequence[int]) -> list[int]:
    data, numbers = bits.take((sum(widths) + 7) // 8), []
    for at, width in zip(accumulate(widths, initial=0), widths, strict=False):
        word = int.from_bytes(data[at // 8 : at // 8 + 9], "little")
        numbers.append((word >> at % 8) & ((1 << width) - 1))
    return numbers


def _terms(bits: cbor.Reader, centre: Value, widths: Sequence[int]) -> list[int]:
    middle, numbers = fields.integer(centre), zip(_group(bits, widths), widths, strict=True)
    return [middle + number - (1 << width) // 2 for number, width in numbers]


def _even(width: Value, count: int) -> list[int]:
    return [fields.integer(width, 0, WIDTH_MAX)] * count


def _given(of_rows: Sequence[int] | None) -> Sequence[int]:
    if of_rows is None:
        raise Refusal("a column needs what no line gives it")
    return of_rows


def read(
    column: Value,
    bits: cbor.Reader,
    count: int,
    usual: Sequence[int] | None = None,
    own_widths: Sequence[int] | None = None,
) -> Sequence[int]:
    if column is None:
        return _given(usual)
    if not isinstance(column, tuple):
        return [fields.integer(column)] * count
    mode, start, step, centre, width, outliers, outer_centre, outer_width = fields.array(column, 8)
    terms = _terms(bits, centre, _given(own_widths) if width is None else _even(width, count))
    indexes = _group(bits, [count.bit_length()] * fields.integer(outliers, 0, count))
    outer = _terms(bits, outer_centre, _even(outer_width, len(indexes)))
    for index, term in zip(indexes, outer, strict=True):
        terms[fields.integer(index, 0, count - 1)] = term

    is_by_line, is_summed = divmod(fields.integer(mode, 0, 3), 2)
    first, factor = fields.integer(start), fields.integer(step)
    bases = _given(usual) if is_by_line else [0] * count
    sums = zip(accumulate(terms) if is_summed else terms, bases, strict=True)
    return [wrapped(first + factor * term + base) for term, base in sums]


def read_up_to(most: int, column: Value, bits: cbor.Reader, count: int) -> list[int]:
    return [fields.integer(number, 0, most) for number in read(column, bits, count)]
