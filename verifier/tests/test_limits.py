"""Both verifiers draw each line in the same place: at the limits, and at odd but legal bytes."""

import pytest
import zstandard

from twinlaw_verifier.format import cbor, hashes
from twinlaw_verifier.format.fields import MIB

from .drafts import Tree, pack_bytes
from .product import Twinlaw
from .sketches import HELD, HOLD, NOTE, ORDER, Sketch


def _measure(value: Tree) -> Tree:
    return [0, 0, None, "C1", value]


def _long(number: int) -> Tree:
    return _measure([0, number.to_bytes(16, "big", signed=True)])


def _ids(count: int) -> list[bytes]:
    return [number.to_bytes(32, "big") for number in range(count)]


# Each is a patch that is well formed, and one just past it that is not.
PATCHES: dict[str, tuple[Tree, Tree]] = {
    "name": ([3, 0, None, "é" * 512], [3, 0, None, "é" * 512 + "x"]),
    "prose": ([2, 0, None, "x" * MIB], [2, 0, None, "x" * (MIB + 1)]),
    "first-time": ([2, -62_135_596_800_000, None, ""], [2, -62_135_596_800_001, None, ""]),
    "last-time": ([2, 253_370_764_799_999, None, ""], [2, 253_370_764_800_000, None, ""]),
    "delta": ([5, 0, None, "c", 2**53 - 1], [5, 0, None, "c", 2**53]),
    "negative-delta": ([5, 0, None, "c", 1 - 2**53], [5, 0, None, "c", -(2**53)]),
    "scale": (_measure([64, -1]), _measure([65, -1])),
    "short-digits": (_measure([0, 2**63 - 1]), _measure([0, 2**63])),
    "long-digits": (_long(2**63), _long(2**63 - 1)),
    "negative-long-digits": (_long(-(2**63) - 1), _long(-(2**63))),
    "most-digits": (_long(10**38 - 1), _long(10**38)),
    "most-negative-digits": (_long(1 - 10**38), _long(-(10**38))),
    "adds": ([4, 0, None, "t", _ids(100_000)], [4, 0, None, "t", _ids(100_001)]),
    "result": ([0, 0, None, "C1", None, None, None, 0], [0, 0, None, "C1"]),
    "last-field": ([*NOTE, None, "source"], [*NOTE, None]),
    "field-count": ([*NOTE, None, "source"], [*NOTE, None, "source", "more"]),
    "photo": ([*NOTE, ["", "", ORDER, 32 * MIB]], [*NOTE, ["", "", ORDER, 32 * MIB + 1]]),
}


def _stating(*tail: Tree | int | None) -> Tree:
    """A measurement with these after its source."""
    return [*_measure([0, 1]), *[None] * 7, *tail]


def _fields(count: int) -> Tree:
    return [text for number in range(count) for text in (f"{number:02}", "t")]


_FIX: Tree = [6, 0, None, ORDER, "", None, 0, None, None, None]
# The same in schema 4. Schema 1 has neither.
STATED: dict[str, tuple[Tree, Tree]] = {
    "fields": (_stating(_fields(32)), _stating(_fields(33))),
    "no-fields": (_stating(_fields(1)), _stating([])),
    "odd-fields": (_stating(["a", "t"]), _stating(["a", "t", "b"])),
    "field-order": (_stating(["aa", "t", "b", "t"]), _stating(["b", "t", "aa", "t"])),
    "field-name": (_stating(["é" * 64, "t"]), _stating(["é" * 64 + "x", "t"])),
    "field-text": (_stating(["a", "t" * 4096]), _stating(["a", "t" * 4097])),
    "blank-text": (_stating(["a", "\v\xa0"]), _stating(["a", " \t\n\f\r"])),
    "tie": (_stating(None, 1024), _stating(None, 1025)),
    "tie-back": (_stating(None, -1024), _stating(None, -1025)),
    "no-tie": (_stating(None, 1), _stating(None, 0)),
    "count": (_stating(None, None, 2**32 - 1), _stating(None, None, 2**32)),
    "no-number": ([*_FIX, 1], [*_FIX, 0]),
    "withdrawal": ([*_FIX, 1], [*_FIX[:6], None, *_FIX[7:], 1]),
    "tied-fix": ([*_FIX, 1], [*_FIX[:-1], 1]),
}

# Each is a submission's steps, its order id and indexes, and its receipt's fields after `token`.
MALFORMED_ORDERS: dict[str, tuple[Tree, Tree, Tree]] = {
    "no-steps": ([], [], [[]]),
    "id-with-no-indexes": ([HOLD], [ORDER], [[HELD]]),
    "too-many-indexes": ([HOLD], [ORDER, [0, 1]], [[HELD]]),
    "index-past-the-limit": ([HOLD], [ORDER, [100_000]], [[HELD]]),
    "indexes-descend": ([HOLD, HOLD], [ORDER, [1, 0]], [[HELD, HELD]]),
    "hold-with-a-part": ([[*HOLD, "A"]], [ORDER, [0]], [[HELD]]),
    "part-in-one-lane": ([[7, "B", "A"]], [], [[], None, None, [0, 14, 0, []]]),
    "void-of-nothing": ([[4, "", []]], [], [[[4]]]),
    "void-of-neither": ([[4, ""]], [], [[[4]]]),
    "outcome-missing": ([HOLD], [], [[]]),
    "named-is-empty": ([HOLD], [], [[HELD], None, []]),
    "named-descends": ([HOLD], [], [[HELD], None, [["C", [], False], ["B", [], False]]]),
}


@pytest.mark.parametrize("name", PATCHES)
def test_patches(twinlaw: Twinlaw, name: str) -> None:
    for patch, valid in zip(PATCHES[name], (True, False), strict=True):
        sketch = Sketch()
        sketch.write(sketch.tablet, "A", [patch])
        assert twinlaw.agrees_on(sketch.to_bytes(), name) == valid


@pytest.mark.parametrize("name", STATED)
def test_patches_of_schema_4(twinlaw: Twinlaw, name: str) -> None:
    good, bad = STATED[name]
    for patch, schema, valid in [(good, 4, True), (good, 1, False), (bad, 4, False)]:
        sketch = Sketch()
        sketch.write(sketch.tablet, "A", [patch], schema=schema)
        assert twinlaw.agrees_on(sketch.to_bytes(), name) == valid


@pytest.mark.parametrize("name", MALFORMED_ORDERS)
def test_malformed_orders(twinlaw: Twinlaw, name: str) -> None:
    steps, shared, receipt = MALFORMED_ORDERS[name]
    sketch = Sketch()
    sketch.write(sketch.plant, "A", [[7, "key", "", steps, *shared], [8, 0, "", *receipt]])
    assert not twinlaw.agrees_on(sketch.to_bytes(), name)


def _piece(count: int) -> Tree:
    return [8, ORDER, _ids(count), ""]


# Each is a step, its receipt's fields after `token`, and the schemas in which that is valid.
SCHEMAS: dict[str, tuple[Tree, Tree, list[int]]] = {
    "hold": (HOLD, [[HELD]], [1, 2, 3, 4, 5, 6]),
    "fields": ([*HOLD, None, None, _fields(1)], [[HELD]], [4, 5, 6]),
    "allow-stale": (HOLD, [[HELD], None, None, None, True], [2, 3, 4, 5, 6]),
    "allow-stale-false": (HOLD, [[HELD], None, None, None, False], []),
    "piece": (_piece(1), [[[7]]], [2, 3, 4, 5, 6]),
    "piece-of-nothing": (_piece(0), [[[7]]], []),
    "piece-with-a-part": ([*_piece(1), "A"], [[[7]]], []),
    "clear": ([9, ORDER, ""], [[[7]]], [2, 3, 4, 5, 6]),
    "recall": ([10, "G", ""], [[[7]]], [2, 3, 4, 5, 6]),
    "recall-answered-as-a-void": ([10, "G", ""], [[[4]]], []),
    "end-recall": ([11, "G", ""], [[], None, None, [0, 16, 1, ["G"]]], [2, 3, 4, 5, 6]),
    "void-for-a-recall": ([12, "", "G", ORDER, 253_370_764_799_999], [[[4]]], [2, 3, 4, 5, 6]),
    "void-before-the-year-9999": ([12, "", "G", ORDER, 253_370_764_800_000], [[[4]]], []),
    "void-for-no-recall": ([12, "", "G"], [[[4]]], []),
    "void-for-an-end-to-be-seen": ([13, "", "G", ORDER, 0], [[[4]]], [3, 4, 5, 6]),
    "void-for-no-end-to-be-seen": ([13, "", "G", ORDER], [[[4]]], []),
    "unknown-step": ([14, "G", ""], [[[7]]], []),
}


@pytest.mark.parametrize("name", SCHEMAS)
def test_schemas(twinlaw: Twinlaw, name: str) -> None:
    step, receipt, valid = SCHEMAS[name]
    for schema in (1, 2, 3, 4, 5, 6, 7):
        sketch = Sketch()
        entries = [[7, "key", "", [step]], [8, 0, "", *receipt]]
        sketch.write(sketch.plant, "A", entries, schema=schema)
        assert twinlaw.agrees_on(sketch.to_bytes(), name) == (schema in valid)


@pytest.mark.parametrize("laws", [1, 2, 3, 4, 5, 6])
def test_only_schemas_1_and_4_to_6_have_patches_and_only_1_has_joins(
    twinlaw: Twinlaw, laws: int
) -> None:
    for entry in (NOTE, [9]):
        sketch = Sketch()
        sketch.write(sketch.tablet if entry is NOTE else sketch.plant, "A", [entry], schema=laws)
        assert twinlaw.agrees_on(sketch.to_bytes(), "schema") == (
            laws == 1 or (laws >= 4 and entry is NOTE)
        )


@pytest.mark.parametrize("laws", [1, 2, 3, 4, 5, 6])
def test_reason_16_is_not_in_schema_1(twinlaw: Twinlaw, laws: int) -> None:
    """The failing step is in a lane that the file lacks, so only the receipt's form decides."""
    sketch = Sketch(laws)
    named: Tree = [["B", [], True]]
    sketch.order("A", [HOLD], [], shared=[ORDER, [1]], named=named, rejection=[0, 16, 0, []])
    assert twinlaw.agrees_on(sketch.to_bytes(), "reason") == (laws >= 2)


@pytest.mark.parametrize(("laws", "mib"), [(1, 8), (2, 32), (3, 32)])
def test_the_size_of_a_run(twinlaw: Twinlaw, laws: int, mib: int) -> None:
    for count in (mib - 1, mib):
        sketch = Sketch(laws)
        sketch.order("A", [[4, "x" * MIB, None, "G"]] * count, [[4]] * count)
        assert twinlaw.agrees_on(sketch.to_bytes(), "size") == (count < mib)


def _with_frames(frames: Tree, stored: bytes) -> bytes:
    sketch = Sketch()
    sketch.write(sketch.tablet, "A", [NOTE])
    sketch.add_pack(pack_bytes([1, None, frames], stored))
    return sketch.to_bytes()


@pytest.mark.parametrize(
    ("counts", "valid"),
    [
        *((counts, True) for counts in ([], [2, 1], [4, 3], [1, 1, 2], [16_384])),
        *((counts, False) for counts in ([0], [1, 2], [3, 1], [2, 3], [16_385])),
    ],
)
def test_items_in_frames(twinlaw: Twinlaw, counts: list[int], valid: bool) -> None:
    photo = (3, b"x")
    raw = cbor.encode(photo)
    frames = [
        [n, n * len(raw), n * len(raw), hashes.tree([hashes.leaf(photo)] * n)] for n in counts
    ]
    assert twinlaw.agrees_on(_with_frames(frames, raw * sum(counts)), "frames") == valid


def _zstandard_cases() -> tuple[bytes, dict[str, tuple[bytes, bool]]]:
    """A photo that ends as it begins, and frames of it in blocks of under 1 KiB."""
    noise = b"".join(map(hashes.sha256, _ids(100)))
    photo = noise + bytes(20_000) + noise
    raw = cbor.encode((3, photo))

    def compress(checksum: bool) -> bytes:
        stream = zstandard.ZstdCompressor(write_checksum=checksum).compressobj()
        blocks = [
            stream.compress(raw[at : at + 900]) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
            for at in range(0, len(raw), 900)
        ]
        return b"".join(blocks) + stream.flush()

    plain, summed = compress(checksum=False), compress(checksum=True)
    skippable = bytes.fromhex("502a4d1800000000")

    def window(log: int) -> bytes:
        return plain[:5] + bytes([log - 10 << 3]) + plain[6:]

    def with_one_block_of_zeros(log: int) -> bytes:
        start = raw[: -len(noise) - 20_000]
        blocks = [(900, 0, start[at : at + 900]) for at in range(0, 2700, 900)]
        blocks += [(len(start) - 2700, 0, start[2700:]), (20_000, 2, b"\0")]
        blocks += [(800, int(at == 2400), noise[at : at + 800]) for at in range(0, 3200, 800)]
        body = b"".join((n << 3 | kind).to_bytes(3, "little") + data for n, kind, data in blocks)
        return plain[:4] + bytes([0, log - 10 << 3]) + body

    return photo, {
        "block-within-the-window": (with_one_block_of_zeros(15), True),
        "block-past-the-window": (with_one_block_of_zeros(14), False),
        "no-content-size": (plain, True),
        "checksum": (summed, True),
        "match-past-the-window": (window(10), True),
        "large-window": (window(27), True),
        "too-large-a-window": (window(28), False),
        "wrong-checksum": (summed[:-4] + bytes(4), False),
        "dictionary": (plain[:4] + b"\x01" + plain[5:6] + b"\x05" + plain[6:], False),
        "skippable-first": (skippable + plain, False),
        "skippable-last": (plain + skippable, False),
        "empty-frame-last": (plain + zstandard.compress(b""), False),
    }


PHOTO, ZSTANDARD = _zstandard_cases()


@pytest.mark.parametrize("name", ZSTANDARD)
def test_zstandard(twinlaw: Twinlaw, name: str) -> None:
    stored, valid = ZSTANDARD[name]
    frame = [1, len(cbor.encode((3, PHOTO))), len(stored), hashes.leaf((3, PHOTO))]
    assert twinlaw.agrees_on(_with_frames([frame], stored), name) == valid
