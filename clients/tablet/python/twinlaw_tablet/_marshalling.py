"""Quicker stand-ins for the few generated classes through which every value passes.

UniFFI's own call into `ctypes` for each field. These give the same bytes. They lean on private names of the generated
module, which is one reason why the crate pins UniFFI's version.
"""

import ctypes
import dataclasses
import struct
from collections.abc import Sequence
from typing import Any

from ._bindings import twinlaw_tablet as generated

_pack_length, _unpack_length = struct.Struct(">i").pack, struct.Struct(">i").unpack_from


class Builder(generated._UniffiRustBufferBuilder):
    def __init__(self) -> None:
        self.written = bytearray()
        vars(self).update(write=self.written.extend, write_u8=self.written.append)

    def _pack_into(self, size: int, format: str, value: float) -> None:
        self.written += struct.pack(format, value)

    def discard(self) -> None:
        pass

    def finalize(self) -> generated._UniffiRustBuffer:
        buffer: generated._UniffiRustBuffer = generated._UniffiRustBuffer.alloc(len(self.written))
        ctypes.memmove(buffer.data, bytes(self.written), len(self.written))
        buffer.len = len(self.written)
        return buffer


class Stream(generated._UniffiRustBufferStream):
    def __init__(self, data: ctypes.c_char_p, size: int) -> None:
        self.data: bytes = ctypes.string_at(data, size)
        self.len, self.offset = size, 0

    def read_u8(self) -> int:
        self.offset += 1
        return self.data[self.offset - 1]

    def read_i32(self) -> int:
        self.offset += 4
        number: int = _unpack_length(self.data, self.offset - 4)[0]
        return number

    def read_string(self) -> str:
        start = self.offset + 4
        self.offset = end = start + _unpack_length(self.data, start - 4)[0]
        return self.data[start:end].decode()

    def read_optional_string(self) -> str | None:
        self.offset += 1
        return self.read_string() if self.data[self.offset - 1] else None


def _write_string(value: str, to: Builder) -> None:
    encoded = value.encode()
    to.written += _pack_length(len(encoded)) + encoded


def _check_strings(values: Sequence[str]) -> None:
    """A bare string would pass for a list of its letters."""
    if isinstance(values, str) or not all(isinstance(value, str) for value in values):
        raise TypeError("argument must be a list of str")


def _show(record: object) -> str:
    return f"{type(record).__name__}({', '.join(f'{name}={value!r}' for name, value in vars(record).items())})"


def install() -> None:
    module: Any = generated
    module._UniffiRustBufferBuilder, module._UniffiRustBufferStream = Builder, Stream
    module._UniffiFfiConverterString.read = Stream.read_string
    module._UniffiFfiConverterString.write = _write_string
    module._UniffiFfiConverterOptionalString.read = Stream.read_optional_string
    module._UniffiFfiConverterSequenceString.check_lower = _check_strings
    # The generated records declare no fields, so they would print as `Work()`.
    for record in filter(dataclasses.is_dataclass, vars(module).values()):
        setattr(record, "__repr__", _show)  # noqa: B010
