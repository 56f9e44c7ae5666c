"""Under laws 5, a hold whose plant read nothing of the lane goes by its time and chain marks."""

import pytest

from twinlaw_verifier.laws.effects import BLIND, CHAIN_START

from .drafts import Tree
from .plant import record
from .product import Twinlaw
from .sketches import EMPTY_PLAN_ID, HELD, HOLD, Sketch, effect
from .test_laws_2 import _read, _revise


@pytest.mark.parametrize("is_blind", [True, False])
@pytest.mark.parametrize(
    ("released_at", "ended_at", "status"),
    [(1, 4, "held"), (1, 5, "escape"), (5, 1, "escape"), (1, None, "escape")],
)
def test_a_blind_hold_saw_the_releases_that_ended_before_it(
    twinlaw: Twinlaw, released_at: int, ended_at: int | None, status: str, is_blind: bool
) -> None:
    sketch = Sketch(laws=4)
    first = _revise(sketch, [], [], [])
    release = effect(sketch.order("A", [[5]], [[5, [], first, first, 1]], at=released_at))
    if ended_at is not None:
        sketch.order("A", [[0, "B", EMPTY_PLAN_ID]], [[0, first, [release]]], at=ended_at)
    order: Tree = [[7, "key", "quality", [HOLD]], record(8, 5, "test", [HELD])]
    sketch.write(sketch.plant, "A", order, (), schema=4, seen=[BLIND] * is_blind)
    statuses = [_read(twinlaw, sketch, laws)["status"] for laws in (4, 5)]
    assert statuses == ["escape", status if is_blind else "escape"]


def _mark(plant: int, length: int) -> bytes:
    return CHAIN_START + bytes([plant]) * 16 + length.to_bytes(8)


@pytest.mark.parametrize(
    ("held", "status"),
    [([(1, 8), (2, 1)], "held"), ([(1, 7), (2, 9)], "escape"), ([], "escape")],
)
def test_a_blind_hold_saw_no_end_whose_tick_its_plant_lacked(
    twinlaw: Twinlaw, held: list[tuple[int, int]], status: str
) -> None:
    sketch = Sketch(laws=4)
    first = _revise(sketch, [], [], [])
    release = effect(sketch.order("A", [[5]], [[5, [], first, first, 1]]))
    revise: Tree = [7, "key", "quality", [[0, "B", EMPTY_PLAN_ID]]]
    end: Tree = [revise, record(8, 1, "test", [[0, first, [release]]])]
    sketch.write(sketch.plant, "A", end, None, schema=4, seen=[_mark(1, 7)])
    order: Tree = [[7, "key", "quality", [HOLD]], record(8, 5, "test", [HELD])]
    seen = [*(_mark(*it) for it in held), BLIND]
    sketch.write(sketch.plant, "A", order, (), schema=4, seen=seen)
    assert _read(twinlaw, sketch, 5)["status"] == status
