"""Four times the history takes about four times the work, counted in calls."""

import cProfile
from collections.abc import Callable

import pytest

from twinlaw_verifier.caveats import caveats
from twinlaw_verifier.format import cbor, plans
from twinlaw_verifier.format.fields import Id
from twinlaw_verifier.laws.readings import reading
from twinlaw_verifier.replay import replay

from .drafts import Tree
from .sketches import EMPTY_PLAN_ID, HELD, Sketch, effect

SIZE = 50


def _revise(
    sketch: Sketch, part: str, name: str, replaces: list[Id], plan: Id = EMPTY_PLAN_ID
) -> Id:
    return effect(sketch.order(part, [[0, name, plan]], [[0, replaces, []]]))


def _plan(sketch: Sketch, upper: int) -> Id:
    plan = cbor.encode([("C1", True, None, (0, upper))])
    sketch.items.append([2, plan])
    return plans.parse(plan).id


def _measure(value: int, sample: str | None = None) -> Tree:
    return (
        [0, 0, None, "C1", [0, value], None, None, None, sample]
        if sample
        else [0, 0, None, "C1", [0, value]]
    )


def revisions(sketch: Sketch, size: int) -> None:
    """Each has its own plan, is measured, and expects the lane to be as it is."""
    standing: list[Id] = []
    for number in range(size):
        step = [0, str(number), _plan(sketch, number + 1), None, sketch.heads("A")]
        standing = [effect(sketch.order("A", [step], [[0, standing, []]]))]
        sketch.write(sketch.tablet, "A", [_measure(1)], seen=standing)


def revisions_and_releases(sketch: Sketch, size: int) -> None:
    """The part is measured and released again under each."""
    standing: list[Id] = []
    released: list[Id] = []
    for number in range(size):
        step = [0, str(number), _plan(sketch, number + 1)]
        standing = [effect(sketch.order("A", [step], [[0, standing, released]]))]
        sketch.write(sketch.tablet, "A", [_measure(1)], seen=standing + released)
        outcome = [5, released, standing, standing, number + 1]
        released = [effect(sketch.order("A", [[5, str(number)]], [outcome]))]


def revisions_in_a_split(sketch: Sketch, size: int) -> None:
    """The file has the two sides' runs in turn."""
    last = {
        side: sketch.order("A", [[0, side, EMPTY_PLAN_ID]], [[0, [], []]], parents=())
        for side in "xy"
    }
    for number in range(size):
        for side, run in last.items():
            step, outcome = [0, f"{side}{number}", EMPTY_PLAN_ID], [0, [effect(run)], []]
            last[side] = sketch.order("A", [step], [outcome], parents=(run.last.position,))


def holds(sketch: Sketch, size: int) -> None:
    """All are open at once, and each is lifted by its ref."""
    ids = [effect(sketch.order("A", [[1, f"H-{n}", ""]], [HELD])) for n in range(size)]
    for number, id in enumerate(ids):
        sketch.order("A", [[2, f"H-{number}"]], [[2, id]])


def reworks(sketch: Sketch, size: int) -> None:
    _revise(sketch, "A", "1", [], _plan(sketch, 1))
    for sample in map(str, range(size)):
        finding = sketch.write(sketch.tablet, "A", [_measure(2, sample)]).last.id
        rework = effect(sketch.order("A", [[3, finding.hex(), 1]], [[3, finding, [], []]]))
        sketch.write(sketch.tablet, "A", [_measure(1, sample)], seen=[rework])


def _assembly(sketch: Sketch, groups: list[list[str]]) -> None:
    parts = sorted(part for group in groups for part in group)
    for part in parts:
        first = [_revise(sketch, part, "1", [])]
        sketch.order(part, [[5]], [[5, [], first, first, 1]])
    first = [_revise(sketch, "A", "1", [])]
    changes = sorted(first + [id for group in groups for id in sketch.install(group, "A")])
    named = [[part, sketch.heads(part), False] for part in parts]
    sketch.order("A", [[5]], [[5, [], first, changes, len(changes)]], named=named)


def assembly_in_one_order(sketch: Sketch, size: int) -> None:
    _assembly(sketch, [[f"P{number}" for number in range(size)]])


def assembly_part_by_part(sketch: Sketch, size: int) -> None:
    _assembly(sketch, [[f"P{number}"] for number in range(size)])


Shape = Callable[[Sketch, int], None]
SHAPES = [
    revisions,
    revisions_and_releases,
    revisions_in_a_split,
    holds,
    reworks,
    assembly_in_one_order,
    assembly_part_by_part,
]


def export_of(shape: Shape, size: int) -> bytes:
    sketch = Sketch(laws=2)
    shape(sketch, size)
    return sketch.to_bytes()


def _calls(data: bytes) -> int:
    with cProfile.Profile() as profile:
        result = replay(data)
        reading(result.state)
        list(caveats(result.export, result.state))
    assert result.unchecked == []
    return sum(function.callcount for function in profile.getstats())


@pytest.mark.parametrize("shape", SHAPES)
def test_work_grows_with_the_history(shape: Shape) -> None:
    assert _calls(export_of(shape, 4 * SIZE)) < 4.2 * _calls(export_of(shape, SIZE))
