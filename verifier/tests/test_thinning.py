"""A cursor that has moved and thinned its patches must judge a release as a fresh one does."""

from random import Random

from twinlaw_verifier.format import cbor, plans
from twinlaw_verifier.format.fields import Id
from twinlaw_verifier.format.lanes import Lane
from twinlaw_verifier.laws.cursors import Cursor
from twinlaw_verifier.laws.evidence import Evidence
from twinlaw_verifier.laws.states import State

from .drafts import Tree
from .plant import record
from .sketches import ORDER, Sketch, effect

_LINES: list[Tree] = [
    [],
    [["C1", True]],
    [["C1", False]],
    [["C1", False, None, None, "mm"]],
    *([["C1", True, [0, lower], [0, upper]]] for lower in (0, 2) for upper in (4, 9)),
]
PLANS = {plan.id: plan for plan in (plans.parse(cbor.encode(lines)) for lines in _LINES)}


def _history(random: Random) -> Sketch:
    """Mostly measurements that are alike. No receipt is judged here, so none has to be true."""
    sketch, pick = Sketch(laws=2), random.choice
    standing: list[Id] = []
    seen: list[Id] = []
    measured = [ORDER]
    odd = [pick([0, 0, 0.3]) for _ in range(4)]
    weights = [20, 6, *(pick([0, 1, 2]) for _ in range(5))]
    for number, kind in enumerate(random.choices(range(7), weights, k=40)):
        gauge, unit, verdict, sample = (
            each if random.random() < chance else None
            for each, chance in zip(["G", "in", 0, "1"], odd, strict=True)
        )
        value = None if verdict == 0 and pick([True, False]) else [0, random.randint(1, 5)]
        target, text = pick(measured), str(number)
        if kind == 0:
            patch = record(0, 0, None, "C1", value, gauge, unit, verdict, sample)
            saw = {*standing, *seen[-1:]} if random.random() < 0.7 else set()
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


def _answers(evidence: Evidence) -> object:
    unmeasured = [evidence.unmeasured([id]) for id in PLANS]
    return bool(evidence.open_findings), set(evidence.unjudged), unmeasured


def test_thin_evidence_gives_the_same_answers() -> None:
    spared = 0
    for random in map(Random, range(100)):
        lane = Lane()
        for run in _history(random).runs:
            lane.add(run)
        cursor, laws, ends = Cursor("A", lane, PLANS), 2, []
        for run in lane.runs.values():
            ends.append(run.last.position)
            cursor.move((random.choice(ends) if random.random() < 0.05 else ends[-1],))
            laws = 3 - laws if random.random() < 0.05 else laws
            state = State(cursor, laws)
            assert _answers(state.thin_evidence) == _answers(state.evidence)
            spared += len(state.evidence.measurements) - len(state.thin_evidence.measurements)
    assert spared > 1000
