"""Random loads under several births, on which both readers must agree."""

from random import Random

import pytest

from twinlaw_verifier.format.fields import Id
from twinlaw_verifier.format.patches import Measure
from twinlaw_verifier.laws.evidence import patches_of
from twinlaw_verifier.laws.reloads import KEY, REPLACED, TEXT

from .drafts import Tree
from .plant import record
from .product import Twinlaw
from .sketches import NOTE, Sketch
from .test_laws_2 import VOIDED, _read
from .test_repeats import _stated


def _mark(rng: Random, byte: int) -> list[Id]:
    first, second = (bytes([rng.choice([1, 1, 2])] * 8) for _ in range(2))
    return [bytes([byte] * 15) + first + second + bytes([rng.randrange(16)])]


def _row(rng: Random, at: int) -> list[Tree]:
    mark, value = rng.choice([None, None, 10]), [0, rng.choice([1, 1, 2])]

    def measure(tie: int | None, count: int | None, row_mark: int | None) -> Tree:
        own = ["C1", value, "G", None, value[1] - 1, None, None, None]
        return record(0, 0 if mark else at, None, *own, None, None, tie, count, row_mark)

    others: list[list[Tree]] = [
        [measure(1, None, mark and 20), measure(None, 1, mark and 21)],
        [[1, at, None, "crack", ""]],
        [[5, at, None, "cycles", 1]],
        [NOTE],
    ]
    return rng.choice(others) if rng.random() < 0.4 else [measure(None, None, mark)]


def _add_load(rng: Random, sketch: Sketch, ids: list[Id]) -> None:
    birth, nonce = rng.randrange(3), bytes([rng.randrange(1, 5)] * 8)
    seen = _stated(248, birth) + _mark(rng, KEY) * rng.randrange(2)
    if ids and rng.random() < 0.4:
        withdrawal: Tree = [6, 0, None, rng.choice(ids), rng.choice([REPLACED, "wrong"])]
        sketch.write(sketch.tablet, "A", [withdrawal], schema=5, seen=seen)
    call = nonce + bytes(19) + bytes([rng.choice([1, 2, 2]), 0, 0, 0, rng.choice([0, 0, 1])])
    seen += [call, *_mark(rng, TEXT) * rng.choice([0, 1, 1, 1])]
    at = rng.choice([0, birth, 2])
    patches = [patch for _ in range(rng.randint(1, 3)) for patch in _row(rng, at)]
    run = sketch.write(sketch.tablet, "A", patches, schema=5, seen=seen, nonce=nonce)
    ids += [entry.id for entry, _ in patches_of(run.entries, Measure)]


@pytest.mark.parametrize("draw", range(60))
def test_both_readers_find_the_same_copies(twinlaw: Twinlaw, draw: int) -> None:
    rng, sketch, ids = Random(draw), Sketch(laws=5), list[Id]()
    for number in range(rng.randint(2, 7)):
        _add_load(rng, sketch, ids)
        if ids and rng.random() < 0.3:
            key = f"{rng.choice(['revocation', 'revocation', 'other'])}/{number}"
            void: Tree = [4, "", sorted({*rng.choices(ids, k=2)})]
            order: Tree = [[7, key, "quality", [void]], record(8, 0, "test", [VOIDED])]
            sketch.write(sketch.plant, "A", order, schema=5)
    _read(twinlaw, sketch, 5)
