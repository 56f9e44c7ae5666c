"""Histories that random ones do not reach, most of which the documents were once silent about."""

from itertools import permutations

import pytest

from twinlaw_verifier.format import cbor, hashes, plans
from twinlaw_verifier.format.fields import Position
from twinlaw_verifier.replay import replay

from .drafts import Tree
from .product import Twinlaw
from .sketches import EMPTY_PLAN_ID, HELD, HOLD, MOVED, NOTE, ORDER, Sketch, effect

NOT_HELD = [Position(1, ORDER)]


def _twin_receipts(times: tuple[int, ...]) -> Sketch:
    """Clones of one plant answer one submission at different times."""
    sketch = Sketch()
    for at in times:
        sketch.order("A", [HOLD], [HELD], parents=(), at=at)
    return sketch


@pytest.mark.parametrize("times", [(1, 2), (2, 1)])
def test_a_receipt_does_not_bring_its_twin(twinlaw: Twinlaw, times: tuple[int, ...]) -> None:
    sketch = _twin_receipts(times)
    data = sketch.to_bytes("A", (sketch.runs[0].last.position,))
    assert len(replay(data).state.entries) == 2
    assert twinlaw.agrees_on(data, "twins")


@pytest.mark.parametrize("times", [(1, 2), (2, 1)])
def test_a_submission_brings_every_receipt(twinlaw: Twinlaw, times: tuple[int, ...]) -> None:
    sketch = _twin_receipts(times)
    submission = (sketch.runs[0].entries[0].position,)
    data = sketch.to_bytes("A", submission)
    assert len(replay(data).state.entries) == 3
    assert twinlaw.agrees_on(data, "twins")
    sketch.write(sketch.tablet, "A", [NOTE], submission)
    assert not twinlaw.agrees_on(sketch.to_bytes(), "submission-as-a-parent")


def test_changed_lists_the_parents_as_written(twinlaw: Twinlaw) -> None:
    for first, valid in [(0, True), (1, False)]:
        sketch = Sketch()
        notes = sketch.write(sketch.tablet, "A", [NOTE, NOTE]).entries
        blockers = sorted(entry.id for entry in notes[first:])
        rejection = [0, 0, len(blockers), blockers]
        parents = tuple(entry.position for entry in notes)
        sketch.order("A", [[*HOLD, None, []]], [], rejection=rejection, parents=parents)
        assert twinlaw.agrees_on(sketch.to_bytes(), "changed") == valid


@pytest.mark.parametrize("part", ["A", "B"])
@pytest.mark.parametrize("written", [False, True])
def test_naming_a_lane_needlessly_does_nothing(twinlaw: Twinlaw, part: str, written: bool) -> None:
    sketch = Sketch()
    sketch.order("A", [HOLD], [HELD], named=[[part, NOT_HELD, written]])
    assert replay(sketch.to_bytes()).true_receipts == 1
    assert twinlaw.agrees_on(sketch.to_bytes(), "named")


@pytest.mark.parametrize(("step", "valid"), [(HOLD, True), ([6, "B"], False)])
def test_a_sibling_is_compared_only_if_needed(twinlaw: Twinlaw, step: Tree, valid: bool) -> None:
    sketch = Sketch()
    outcome = HELD if step is HOLD else MOVED
    sketch.order("A", [step], [outcome], shared=[ORDER, [0]], named=[["B", [], True]])
    sketch.order("B", [[2, "H-9"]], [], shared=[ORDER, [1]], rejection=[1, 1, 1, ["H-9"]])
    assert twinlaw.agrees_on(sketch.to_bytes(), "siblings") == valid


def test_a_failing_step_must_be_somewhere(twinlaw: Twinlaw) -> None:
    sketch = Sketch()
    sketch.order("A", [HOLD], [HELD], rejection=[1, 0, 0, []])
    assert not twinlaw.agrees_on(sketch.to_bytes(), "nowhere")


def test_the_first_lane_that_a_walk_lacks_decides(twinlaw: Twinlaw) -> None:
    """One component is not named, which is false, and one is not held, which is unchecked."""
    installs, walk = ["AB", "AC", "BD", "CE"], "CEBD"
    for unnamed, absent in permutations(walk, 2):
        sketch = Sketch()
        sketch.order("A", [[0, "1", EMPTY_PLAN_ID]], [[0, [], []]])
        for assembly, part in map(tuple, installs):
            shared = [hashes.sha256(part.encode()), [0]]
            step = [6, assembly, part]
            sketch.order(assembly, [step], [MOVED], shared=shared, named=[[part, NOT_HELD, True]])
        named = [
            [part, NOT_HELD if part == absent else sketch.heads(part), False]
            for part in sorted({*walk} - {unnamed})
        ]
        sketch.order("A", [[5]], [[5, [], [], [], 0]], named=named)
        valid = walk.index(absent) < walk.index(unnamed)
        assert twinlaw.agrees_on(sketch.to_bytes(), "walk") == valid


def test_a_step_is_written_to_its_assembly(twinlaw: Twinlaw) -> None:
    for written in (True, False):
        sketch = Sketch()
        named: Tree = [["B", [], written]]
        sketch.order(
            "A", [[7, "B"]], [], shared=[ORDER, [0]], named=named, rejection=[0, 14, 0, []]
        )
        assert twinlaw.agrees_on(sketch.to_bytes(), "unwritten") == written


def test_a_hold_that_saw_the_release_end_is_no_escape(twinlaw: Twinlaw) -> None:
    for saw_it_end, status in [(True, "held"), (False, "escape")]:
        sketch = Sketch()
        first = [effect(sketch.order("A", [[0, "1", EMPTY_PLAN_ID]], [[0, [], []]]))]
        release = [effect(sketch.order("A", [[5]], [[5, [], first, first, 1]]))]
        before = sketch.heads("A")
        sketch.order("A", [[0, "2", EMPTY_PLAN_ID]], [[0, first, release]])
        if saw_it_end:
            sketch.order("A", [HOLD], [[1, release]])
        else:
            sketch.order("A", [HOLD], [HELD], parents=before)
        assert replay(sketch.to_bytes()).state.status == status
        assert twinlaw.agrees_on(sketch.to_bytes(), "ended")


def test_a_looser_revision_does_not_answer_a_rework(twinlaw: Twinlaw) -> None:
    sketch = Sketch()
    tight = cbor.encode([("C1", True, None, (0, 1))])
    sketch.items.append([2, tight])
    measured = sketch.write(sketch.tablet, "A", [[0, 0, None, "C1", [0, 2]]]).last.id
    first = effect(sketch.order("A", [[0, "1", plans.parse(tight).id]], [[0, [], []]]))
    sketch.order("A", [[3, measured.hex(), 1]], [[3, measured, [], []]])
    sketch.order("A", [[0, "2", EMPTY_PLAN_ID]], [[0, [first], []]])
    assert replay(sketch.to_bytes()).state.status == "nonconforming"
    assert twinlaw.agrees_on(sketch.to_bytes(), "looser")
