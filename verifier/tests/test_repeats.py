"""Rounds, births and the tags of a call, on which both readers must agree."""

import pytest

from .product import Twinlaw
from .sketches import NOTE, Sketch
from .test_laws_2 import PASS, _measure, _read

NONCE = bytes([7] * 8)


def _stated(byte: int, number: int) -> list[bytes]:
    return [bytes([byte] * 25) + number.to_bytes(7, "big")] if number else []


def _call(generation: int = 0, place: int = 0, birth: int = 0, kind: int = 0) -> list[bytes]:
    """A load that any tablet may make has generation 0."""
    generation = 0 if kind == 1 else generation
    mark = NONCE + bytes(8) + generation.to_bytes(2, "big") + bytes(9) + bytes([kind])
    return [mark + place.to_bytes(4, "big"), *_stated(248, birth)]


@pytest.mark.parametrize(("laws", "shown"), [(4, "1"), (5, "3")])
def test_a_value_of_a_higher_round_is_later(twinlaw: Twinlaw, laws: int, shown: str) -> None:
    sketch = Sketch(laws=5)
    for round in range(3):
        patches = [NOTE] * (3 - round) + [_measure(round + 1, PASS)]
        sketch.write(sketch.tablet, "A", patches, (), schema=5, seen=_stated(249, round))
    assert _read(twinlaw, sketch, laws)["measurements"]["C1"]["value"] == shown


@pytest.mark.parametrize(("laws", "shown"), [(4, "1"), (5, "2")])
@pytest.mark.parametrize("kind", [0, 1, 2])
def test_the_copy_with_the_earlier_birth_stands(
    twinlaw: Twinlaw, kind: int, laws: int, shown: str
) -> None:
    sketch, value = Sketch(laws=5), [_measure(2, PASS)]
    sketch.write(sketch.tablet, "A", [NOTE, _measure(1, PASS)])
    sketch.write(
        sketch.tablet, "A", value, schema=5, seen=_call(64, birth=8, kind=kind), nonce=NONCE
    )
    sketch.write(
        sketch.tablet, "A", value, (), schema=5, seen=_call(1, birth=9, kind=kind), nonce=NONCE
    )
    assert _read(twinlaw, sketch, laws)["measurements"]["C1"]["value"] == shown


@pytest.mark.parametrize(("schema", "tags"), [(4, []), (5, ["x"])])
def test_the_tags_of_a_call_go_by_their_places(
    twinlaw: Twinlaw, schema: int, tags: list[str]
) -> None:
    sketch, add = Sketch(laws=5), [3, 0, None, "x"]
    base = sketch.write(sketch.tablet, "A", [NOTE] * 5).last.position
    for parents in ((base,), ()):
        first = sketch.write(
            sketch.tablet, "A", [add], parents, schema=schema, seen=_call(), nonce=NONCE
        ).last
        rest, seen = [[4, 0, None, "x", [first.id]], add], _call(place=1)
        sketch.write(
            sketch.tablet, "A", rest, (first.position,), schema=schema, seen=seen, nonce=NONCE
        )
    assert _read(twinlaw, sketch, 5)["tags"] == tags
