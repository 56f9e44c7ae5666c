"""Bytes that are stored as they are, or as one Zstandard frame: format.md, "Packs"."""

from zstandard.backend_cffi import ffi, lib  # type: ignore[attr-defined]

from ..refusal import require

_ZSTD_MAGIC = bytes.fromhex("28b52ffd")
_SINGLE_SEGMENT_FLAG = 0x20
_WINDOW_DESCRIPTOR_MAX = 0x88


def expand(stored: bytes, raw_size: int) -> bytes:
    if len(stored) == raw_size:
        return stored
    require(len(stored) < raw_size, "the stored size is above the raw size")
    require(stored.startswith(_ZSTD_MAGIC), "the stored bytes are no Zstandard frame")
    # libzstd's one-pass call. The usual ones stream, and so may refuse a match past the window.
    size = len(stored)
    whole = lib.ZSTD_findFrameCompressedSize(stored, size) == size
    require(whole, "the stored bytes are not exactly one Zstandard frame")
    flags, window = stored[4:6]
    small = bool(flags & _SINGLE_SEGMENT_FLAG) or window <= _WINDOW_DESCRIPTOR_MAX
    require(small, "the window is larger than 128 MiB")
    raw = bytearray(raw_size)
    decoded = lib.ZSTD_decompress(ffi.from_buffer(raw), len(raw), stored, size)
    require(decoded == raw_size, "it does not decode to its raw size")
    return bytes(raw)
