"""A cursor that has moved and thinned its patches must judge a release as a fresh one does."""

from fractions import Fraction
from random import Random

import pytest

from twinlaw_verifier.format import cbor, hashes, plans
from twinlaw_verifier.format.fields import Id
from twinlaw_verifier.format.lanes import Lane
from twinlaw_verifier.laws.cursors import Cursor
from twinlaw_verifier.laws.evidence import Evidence
from twinlaw_verifier.laws.states import State

from .drafts import Tree
from .plant import record
from .sketches import EMPTY_PLAN_ID, ORDER, Sketch, effect

_LINES: list[Tree] = [
    [],
    [["C1", True]],
    [["C1", False]],
    [["C1", False, None, None, "mm"]],
    *([["C1", True, [0, lower], [0, upper]]] for lower in (0, 2) for upper in (7, 9)),
]
PLANS = {plan.id: plan for plan in (plans.parse(cbor.encode(lines)) for lines in _LINES)}


def _history(random: Random) -> Sketch:
    """Mostly measurements that are alike. No receipt is judged here, so none has to be true."""
    sketch, pick = Sketch(laws=2), random.choice
    standing: list[Id] = []
    seen: list[Id] = []
    measured = [ORDER]
    retried = hashes.of_bytes("x", ORDER + bytes(4))
    odd = [pick([0, 0, 0.5, 1]) for _ in range(4)]
    weights = [20, 4, *(pick([0, 0, 3]) for _ in range(5))]
    for number, kind in enumerate(random.choices(range(7), weights, k=30)):
        gauge, unit, verdict, sample = (
            each if random.random() < chance else None
            for each, chance in zip(["G", "in", 0, "1"], odd, strict=True)
        )
        value = None if verdict == 0 and pick([True, False]) else [0, random.randint(1, 9)]
        target, text = pick(measured), str(number)
        if kind == 0:
            patch = record(0, 0, None, "C1", value, gauge, unit, verdict, sample)
            saw = [id for id in sorted({*standing, *seen[-1:], retried}) if pick([True, False])]
            measured.append(sketch.write(sketch.tablet, "A", [patch], seen=saw).last.id)
        elif kind == 1:
            step = [0, text, pick(list(PLANS))]
            standing = [effect(sketch.order("A", [step], [[0, standing, []]]))]
        elif kind == 2:
            sketch.write(sketch.tablet, "A", [record(6, 0, None, target, "", pick([value, None]))])
        elif kind == 3:
            step = [3, text, pick([0, 1])]
            seen.append(effect(sketch.order("A", [step], [[3, target, [], []]])))
        elif kind == 4:
            void = pick([[4, text, [target]], [4, text, None, "G"]])
            seen.append(effect(sketch.order("A", [void], [[4]], at=1)))
        elif kind == 5:
            step, shared = [0, "", pick(list(PLANS))], [ORDER, [0]]
            standing = [effect(sketch.order("A", [step], [[0, standing, []]], shared=shared))]
        else:
            sketch.write(sketch.tablet, "A", [[1, 0, None, "dent", "", None, None, "C1"]])
    return sketch


def _lane(sketch: Sketch) -> Lane:
    lane = Lane()
    for run in sketch.runs:
        lane.add(run)
    return lane


def _answers(state: State, evidence: Evidence) -> object:
    """What a release asks, and what could answer it otherwise under a later plan."""
    values: dict[object, list[Fraction]] = {}
    for each in evidence.counting.get("C1", []):
        sort = (each.own.sample, each.own.unit, each.value is None, evidence.is_judged(each))
        numbers = [value.number for value in (each.value, each.own.value) if value is not None]
        values.setdefault(sort, []).extend(numbers or [Fraction(0)])
    disposed = state.effects.standing_dispositions
    return (
        bool(evidence.open_findings),
        {id: id in evidence.open_findings for id in evidence.findings if disposed(id)},
        set(evidence.unjudged),
        [evidence.unmeasured([id]) for id in PLANS],
        {sort: (min(found), max(found)) for sort, found in values.items()},
        [each.entry.id for each in evidence.voided.get("C1", [])],
    )


def test_thin_evidence_gives_the_same_answers() -> None:
    spared = 0
    for random in map(Random, range(150)):
        lane = _lane(_history(random))
        cursor, laws, ends = Cursor("A", lane, PLANS), 2, []
        for run in lane.runs.values():
            ends.append(run.last.position)
            cursor.move((random.choice(ends) if random.random() < 0.05 else ends[-1],))
            laws = 3 - laws if random.random() < 0.1 else laws
            state = State(cursor, laws)
            assert _answers(state, state.thin_evidence) == _answers(state, state.evidence)
            spared += len(state.evidence.measurements) - len(state.thin_evidence.measurements)
    assert spared > 500


@pytest.mark.parametrize("reason", ["fixed", "names a late revision", "voided by laws 2"])
def test_a_value_in_the_middle_can_come_to_matter(reason: str) -> None:
    sketch = Sketch(laws=2)
    mark = effect(sketch.order("A", [[4, "", None, "G"]], [[4]], at=1))
    late = hashes.of_bytes("x", ORDER + bytes(4))
    at, own = (0, 2) if reason == "voided by laws 2" else (1, 8)
    for value in (1, 7 if reason == "fixed" else 9):
        sketch.write(sketch.tablet, "A", [[0, 1, None, "C1", [0, value], "G"]], seen=[mark])
    seen = [mark, late] if reason == "names a late revision" else [mark]
    middle = sketch.write(sketch.tablet, "A", [[0, at, None, "C1", [0, own], "G"]], seen=seen)
    if reason == "fixed":
        sketch.write(sketch.tablet, "A", [[6, 0, None, middle.last.id, "", [0, 2]]])
    before = sketch.heads("A")
    up_to_7 = plans.parse(cbor.encode([["C1", True, [0, 0], [0, 7]]])).id
    sketch.order("A", [[0, "", up_to_7]], [[0, [], []]], shared=[ORDER, [0]])
    if reason != "fixed":
        sketch.order("A", [[0, "", EMPTY_PLAN_ID]], [[0, [late], []]])

    cursor = Cursor("A", _lane(sketch), PLANS)
    cursor.move(before)
    assert not State(cursor, 1).thin_evidence.open_findings
    cursor.move(sketch.heads("A"))
    thin = State(cursor, 2 if reason == "voided by laws 2" else 1).thin_evidence
    voided = [each.entry.id for each in thin.voided.get("C1", [])]
    assert [*thin.open_findings, *voided] == [middle.last.id]
