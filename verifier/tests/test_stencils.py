"""Both verifiers expand the same frames to the same bytes, also those that no node would write."""

from random import Random

from twinlaw_verifier.format import cbor, hashes, stencils
from twinlaw_verifier.refusal import Refusal

from .drafts import Draft, Pack, Tree, pack_bytes
from .product import Twinlaw
from .test_vectors import VECTORS

LINES, ROWS, LINE_WIDTH = 2, 32, 5
ODD: Tree = [None, -1, 0, 1, 2, 4, 33, 64, 65, 2**63, b"", b"\x16", b"\x17", [], True]


def _integer(random: Random) -> int:
    return random.randrange(-(2**63), 2**63) >> random.randrange(64)


def _bit(random: Random, bits: bytearray, count: int) -> Tree:
    bits += random.randbytes((count + 7) // 8)
    return [0, 0, 1, 1, 1, 0, 0, 0]


def _numbers(random: Random, bits: bytearray, count: int) -> Tree:
    width = None if count == ROWS and random.random() < 0.3 else random.randint(0, 64)
    outliers, outer = random.randint(0, 2), random.randint(0, 64)
    indexes = sum(random.randrange(count) << at * count.bit_length() for at in range(outliers))
    bits += random.randbytes((count * (LINE_WIDTH if width is None else width) + 7) // 8)
    bits += indexes.to_bytes((outliers * count.bit_length() + 7) // 8, "little")
    bits += random.randbytes((outliers * outer + 7) // 8)
    mode = random.randrange(4 if count == ROWS else 2)
    return [mode, *(_integer(random) for _ in range(3)), width, outliers, _integer(random), outer]


def _blocks(random: Random) -> Tree:
    """A stencil and a frame, each as its number, outline and bits."""

    def pieces() -> Tree:
        codes = [random.choice([0, 1, 2, random.randint(3, 22)]) for _ in range(2)]
        return [random.randbytes(random.randint(16, 70)) + bytes([code]) for code in codes]

    slots, bits = range(random.randint(1, 4)), bytearray()
    stencil: Tree = [_bit(random, bits, LINES), []]
    for _ in slots:
        picks = _bit(random, bits, LINES)
        stencil[1].append([pieces(), picks, _numbers(random, bits, LINES), LINE_WIDTH])
    more = bytearray()
    frame: Tree = [bytes(12), 2, 5, ROWS // 2, 3, _bit(random, more, ROWS), []]
    for _ in slots:
        own = _bit(random, more, ROWS) if random.random() < 0.5 else None
        frame[6].append([random.choice([[], pieces()]), own, _numbers(random, more, ROWS)])
    return [[LINES, stencil, bytes(bits)], [0, frame, bytes(more)]]


def _stored(blocks: Tree) -> tuple[Tree, bytes]:
    outlines = [(number, cbor.encode(outline), bits) for number, outline, bits in blocks]
    stencil, frame = [(number, len(outline), outline, bits) for number, outline, bits in outlines]
    return [stencil], cbor.encode(frame)


def _expand(blocks: Tree, size: int) -> bytes | str:
    in_head, frame = _stored(blocks)
    try:
        return stencils.expand(frame, size, stencils.parse(tuple(in_head), size))
    except Refusal as refusal:
        return str(refusal)


def _size(blocks: Tree) -> int:
    return int(str(_expand(blocks, 2**16)).removeprefix("it expands to another size, "))


def _export(blocks: Tree, size: int, item: cbor.Value) -> bytes:
    in_head, frame = _stored(blocks)
    head = [2, None, [[1, size, len(frame), hashes.leaf(item)]], in_head]
    draft = Draft((VECTORS / "valid/released.export").read_bytes())
    draft.packs.append(Pack(None, [], pack_bytes(head, frame)))
    return draft.to_bytes()


def _places(tree: Tree) -> list[tuple[Tree, int]]:
    inner = [place for value in tree if isinstance(value, list) for place in _places(value)]
    return [(tree, index) for index in range(len(tree))] + inner


def test_random_frames(twinlaw: Twinlaw, seed: int) -> None:
    random, path = Random(seed), twinlaw.folder / "changed.export"
    blocks = _blocks(random)
    size = _size(blocks)
    # The literal bytes start with the head of a photo.
    blocks[1][1][0] = b"\x82\x03\x59" + (size - 5).to_bytes(2, "big") + bytes(7)
    raw = _expand(blocks, size)
    assert isinstance(raw, bytes)
    assert twinlaw.agrees_on(_export(blocks, size, cbor.decode(raw)), f"stencilled-{seed}")

    for tree, index in random.sample(_places(blocks[0][1]) + _places(blocks[1][1]), 30):
        kept, tree[index] = tree[index], random.choice(ODD)
        # With a wrong hash, twinlaw's reason says whether the frame expanded.
        path.write_bytes(_export(blocks, size, None))
        is_refused = "cannot be decompressed" in str(twinlaw.verdict(path))
        assert is_refused == isinstance(_expand(blocks, size), str), (tree, index)
        tree[index] = kept
