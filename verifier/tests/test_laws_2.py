"""Corners of laws 2 that few random histories reach, each with the answer that laws.md gives."""

import json
from typing import Any

import pytest

from twinlaw_verifier.format import cbor, hashes, plans
from twinlaw_verifier.format.fields import Id
from twinlaw_verifier.format.runs import Run
from twinlaw_verifier.laws.readings import reading
from twinlaw_verifier.replay import replay

from .drafts import Tree
from .plant import record
from .product import Twinlaw
from .sketches import MOVED, NOTE, ORDER, Sketch, effect

VOIDED: Tree = [4]
PASS, FAIL = 0, 1


def _read(twinlaw: Twinlaw, sketch: Sketch, laws: int = 2) -> dict[str, Any]:
    data = sketch.to_bytes()
    assert twinlaw.agrees_on(data, "corner")
    found: dict[str, Any] = json.loads(reading(replay(data, laws=laws).state))
    return found


def _revise(sketch: Sketch, lines: Tree, replaces: list[Id], ends: list[Id]) -> list[Id]:
    plan = cbor.encode(lines)
    sketch.items.append([2, plan])
    return [effect(sketch.order("A", [[0, "", plans.parse(plan).id]], [[0, replaces, ends]]))]


def _measure(
    value: int | None,
    verdict: int | None = None,
    *,
    unit: str | None = None,
    sample: str | None = None,
) -> Tree:
    return record(0, 0, None, "C1", value and [0, value], "G", unit, verdict, sample)


@pytest.mark.parametrize(
    ("value", "unit", "saw_it_end", "status"),
    [
        (2, "mm", False, "in-work"),
        (3, "mm", False, "escape"),
        (2, "in", False, "escape"),
        (3, "mm", True, "in-work"),
    ],
)
def test_the_released_plan_must_accept_a_value_that_nothing_judges_now(
    twinlaw: Twinlaw, value: int, unit: str, saw_it_end: bool, status: str
) -> None:
    sketch = Sketch(laws=2)
    first = _revise(sketch, [["C1", False, None, [0, 2], "mm"]], [], [])
    release = [effect(sketch.order("A", [[5]], [[5, [], first, first, 1]]))]
    _revise(sketch, [], first, release)
    sketch.write(sketch.tablet, "A", [_measure(value, unit=unit)], seen=release * saw_it_end)
    assert _read(twinlaw, sketch)["status"] == status


@pytest.mark.parametrize(
    ("planned", "unit", "is_one"),
    [
        ("deg", "°", True),
        ("mm", "MM", True),
        ('"', "Inch", True),
        ("\u00b5m", "\u03bcm", True),
        ("mil", "thou", True),
        ("HRC", "hrc", True),
        ("mm", "um", False),
        ("HRC", "HRB", False),
        ("g", "G", False),
        ("kg", "\u212ag", False),
    ],
)
def test_only_laws_3_know_a_unit_in_another_spelling(
    twinlaw: Twinlaw, planned: str, unit: str, is_one: bool
) -> None:
    sketch = Sketch(laws=3)
    _revise(sketch, [["C1", False, None, [0, 2], planned]], [], [])
    sketch.write(sketch.tablet, "A", [_measure(2, unit=unit)])
    findings = [len(_read(twinlaw, sketch, n)["open_findings"]) for n in (1, 2, 3)]
    assert findings == [1, 1, int(not is_one)]


def test_a_bare_value_answers_no_rework(twinlaw: Twinlaw) -> None:
    sketch = Sketch(laws=2)
    failed = sketch.write(sketch.tablet, "A", [_measure(1, FAIL)]).last.id
    rework = effect(sketch.order("A", [[3, failed.hex(), 1]], [[3, failed, [], []]]))
    sketch.write(sketch.tablet, "A", [_measure(2)], seen=[rework])
    assert [_read(twinlaw, sketch, n)["status"] for n in (1, 2)] == ["in-work", "nonconforming"]


@pytest.mark.parametrize(
    ("voided", "by_id", "again", "status"),
    [
        (None, False, "2", "released"),
        ("1", False, "1", "released"),
        ("1", False, "2", "escape"),
        ("1", False, None, "escape"),
        ("1", True, "2", "released"),
    ],
)
def test_a_voided_value_outside_the_plan_must_be_replaced(
    twinlaw: Twinlaw, voided: str | None, by_id: bool, again: str | None, status: str
) -> None:
    sketch = Sketch(laws=2)
    first = _revise(sketch, [], [], [])
    id = sketch.write(sketch.tablet, "A", [_measure(1, PASS, sample=voided)]).last.id
    sketch.order("A", [[5]], [[5, [], first, first, 1]])
    mark = effect(sketch.order("A", [[4, "", None, "G"]], [VOIDED]))
    if by_id:
        sketch.order("A", [[4, "", [id]]], [VOIDED])
    sketch.write(sketch.tablet, "A", [_measure(1, PASS, sample=again)], seen=[mark])
    assert _read(twinlaw, sketch)["status"] == status


def test_a_withdrawn_measurement_is_not_voided(twinlaw: Twinlaw) -> None:
    sketch = Sketch(laws=2)
    id = sketch.write(sketch.tablet, "A", [_measure(1, sample="1")]).last.id
    sketch.order("A", [[4, "", [id]]], [VOIDED])
    assert _read(twinlaw, sketch)["voided"] == {"C1": {"count": 1, "samples": ["1"]}}
    sketch.write(sketch.tablet, "A", [[6, 0, None, id, "there was no such sample"]])
    assert _read(twinlaw, sketch)["voided"] == {}


def _save_again(sketch: Sketch, height: int, patches: Tree) -> Run:
    """Patches of the first life from `height` on, after damage took all that was below them."""
    mark = bytes([254]) * 19 + bytes(8) + height.to_bytes(5, "big")
    return sketch.write(sketch.tablet, "A", patches, (), seen=[mark], nonce=bytes([2]) * 8)


def test_a_moved_fix_goes_by_the_height_that_it_had(twinlaw: Twinlaw) -> None:
    sketch = Sketch(laws=3)
    value = sketch.write(sketch.tablet, "A", [_measure(1, PASS)]).last

    def fix(to: int) -> Tree:
        return record(6, 0, None, value.id, "misread", [0, to], None)

    lost = sketch.write(sketch.tablet, "A", [NOTE] * 4 + [fix(2)]).last
    moved = _save_again(sketch, lost.height + 1, [fix(3)])
    assert _read(twinlaw, sketch, 3)["measurements"]["C1"]["value"] == "3"
    after = (moved.last.position,)
    sketch.write(sketch.tablet, "A", [fix(4)], after, seen=[moved.last.id], nonce=bytes([3]) * 8)
    assert _read(twinlaw, sketch, 3)["measurements"]["C1"]["value"] == "4"


@pytest.mark.parametrize(("laws", "shown"), [(2, "2"), (3, "3")])
def test_a_fix_comes_after_a_higher_one_that_it_lists(
    twinlaw: Twinlaw, laws: int, shown: str
) -> None:
    sketch = Sketch(laws=3)
    value = sketch.write(sketch.tablet, "A", [_measure(1, PASS)]).last
    first, second = (record(6, 0, None, value.id, "misread", [0, to], None) for to in (2, 3))
    lost = sketch.write(sketch.tablet, "A", [NOTE] * 4 + [first]).last
    sketch.write(sketch.tablet, "A", [second], (), seen=[lost.id], nonce=bytes([3]) * 8)
    assert _read(twinlaw, sketch, laws)["measurements"]["C1"]["value"] == shown


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_moved_add_speaks_for_those_that_were_below_it(twinlaw: Twinlaw, is_lost: bool) -> None:
    sketch, add = Sketch(laws=3), [3, 0, None, "checked"]
    old = sketch.write(sketch.tablet, "A", [NOTE, add]).last
    moved = _save_again(sketch, old.height + is_lost, [add] * (2 - is_lost)).last
    sketch.write(sketch.tablet, "A", [[4, 0, None, "checked", [moved.id]]], nonce=bytes([3]) * 8)
    assert _read(twinlaw, sketch, 3)["tags"] == []


@pytest.mark.parametrize("moved", [0, 1, 2])
@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_value_stays_tied_to_its_companion_and_extreme_whichever_damage_has_moved(
    twinlaw: Twinlaw, moved: int, is_withdrawn: bool
) -> None:
    sketch = Sketch(laws=3)
    sketch.write(sketch.tablet, "A", [NOTE] * 4, nonce=bytes([1]) * 8)
    companion = record(0, 0, None, "C1", [0, 1], "H", None, PASS, "gauge 2")
    patches = [companion, _measure(1, PASS), _measure(2, PASS, sample="max")]
    value = [sketch.write(sketch.tablet, "A", [patch]).last for patch in patches][1]
    mark = bytes([254]) * 19 + bytes(8) + (value.height - 1 + moved).to_bytes(5, "big")
    sketch.write(sketch.tablet, "A", [patches[moved]], (), seen=[mark], nonce=bytes([2]) * 8)
    assert _read(twinlaw, sketch, 3)["measurements"]["C1"]["count"] == 3
    if is_withdrawn:
        sketch.write(sketch.tablet, "A", [[6, 0, None, value.id, "another piece"]])
        assert _read(twinlaw, sketch, 3)["measurements"] == {}
    else:
        sketch.order("A", [[4, "", None, "H"]], [VOIDED])
        found = _read(twinlaw, sketch, 3)
        assert found["voided"] == {"C1": {"count": 1, "no_sample": True, "samples": []}}
        assert found["measurements"]["C1"]["count"] == 1


@pytest.mark.parametrize(("at", "gauge", "left"), [(0, "G", 0), (1, "G", 1), (0, "H", 1)])
@pytest.mark.parametrize("name", ["C1", "C1 deviation", "C2 deviation"])
def test_an_extreme_is_withdrawn_only_with_a_value_of_its_gauge_and_time(
    twinlaw: Twinlaw, name: str, at: int, gauge: str, left: int
) -> None:
    sketch = Sketch(laws=3)
    value = sketch.write(sketch.tablet, "A", [_measure(1, PASS)]).last
    extreme = record(0, at, None, name, [0, 2], gauge, None, PASS, "max")
    sketch.write(sketch.tablet, "A", [extreme])
    sketch.write(sketch.tablet, "A", [[6, 0, None, value.id, "another piece"]])
    assert len(_read(twinlaw, sketch, 3)["measurements"]) == (left or name == "C2 deviation")


def test_a_recall_has_its_least_words_and_its_latest_end(twinlaw: Twinlaw) -> None:
    sketch = Sketch(laws=2)
    for text in "yx":
        recall = effect(sketch.order("A", [[10, "G", text]], [[7]], shared=[ORDER, [0]]))
    split = sketch.heads("A")
    for at in (2000, 1000):
        sketch.order("A", [[11, "G", ""]], [[8, [recall]]], parents=split, at=at)
    shown = {"id": recall.hex(), "gauge": "G", "text": "x", "ended": "1970-01-01T00:00:02Z"}
    assert _read(twinlaw, sketch)["recalls"] == [shown]


@pytest.mark.parametrize(
    ("higher", "nonce", "tags"), [(True, 0, []), (True, 1, ["hot"]), (False, 0, ["hot"])]
)
def test_an_untag_removes_the_lower_adds_of_one_life(
    twinlaw: Twinlaw, higher: bool, nonce: int, tags: list[str]
) -> None:
    sketch = Sketch(laws=2)
    sketch.write(sketch.tablet, "A", [[3, 0, None, "hot"]])
    patches = [*[NOTE] * higher, [3, 1, None, "hot"]]
    listed = sketch.write(sketch.tablet, "A", patches, (), nonce=bytes([nonce]) * 8).last.id
    sketch.write(sketch.tablet, "A", [[4, 0, None, "hot", [listed]]])
    assert [_read(twinlaw, sketch, laws)["tags"] for laws in (1, 2)] == [["hot"], tags]


def test_the_search_for_a_cycle_never_takes_its_own_start(twinlaw: Twinlaw) -> None:
    """B and C are in each other, so the upper queue runs out before the lower has to read E."""
    sketch = Sketch(laws=2)
    for assembly, part in map(tuple, ["AD", "DE", "BC", "CB"]):
        shared, named = [hashes.of_value("o", [assembly, part]), [0]], [[1, ORDER]]
        for lane, other in [(assembly, part), (part, assembly)]:
            step = [6, assembly, part]
            sketch.order(lane, [step], [MOVED], shared=shared, named=[[other, named, True]])
    before = {part: sketch.heads(part) for part in "ABCD"}
    for lane in "AB":
        others: Tree = [[part, before[part], part in "AB"] for part in before if part != lane]
        sketch.order(lane, [[6, "B", "A"]], [MOVED], shared=[ORDER, [0]], named=others)
    assert _read(twinlaw, sketch)["installed_in"] == ["B"]
    assert replay(sketch.to_bytes()).true_receipts == 2


@pytest.mark.parametrize(
    ("voided", "again", "status"),
    [
        ("2", _measure(1, sample="2"), "released"),
        ("2", _measure(None, PASS, sample="2"), "escape"),
        ("2", _measure(1, sample="3"), "escape"),
        (None, _measure(1, sample="3"), "released"),
    ],
)
def test_a_voided_sample_needs_a_value_again(
    twinlaw: Twinlaw, voided: str | None, again: Tree, status: str
) -> None:
    sketch = Sketch(laws=2)
    first = _revise(sketch, [["C1", True, None, [0, 2]]], [], [])
    samples = [_measure(1, sample="1"), _measure(1, sample=voided)]
    last = sketch.write(sketch.tablet, "A", samples).last.id
    sketch.order("A", [[5]], [[5, [], first, first, 1]])
    sketch.order("A", [[4, "", [last]]], [VOIDED])
    sketch.write(sketch.tablet, "A", [again])
    assert [_read(twinlaw, sketch, laws)["status"] for laws in (1, 2)] == ["released", status]


def test_seeing_a_release_that_has_not_ended_excuses_no_bare_value(twinlaw: Twinlaw) -> None:
    sketch = Sketch(laws=2)
    first = _revise(sketch, [], [], [])
    release = effect(sketch.order("A", [[5]], [[5, [], first, first, 1]]))
    sketch.write(sketch.tablet, "A", [_measure(1)], seen=[release])
    assert [_read(twinlaw, sketch, laws)["status"] for laws in (1, 2)] == ["released", "escape"]


@pytest.mark.parametrize("texts", ["abc", "bca", "cab", "cba", "bba"])
def test_an_end_whose_copies_differ_recalls_anew_with_their_least_text(
    twinlaw: Twinlaw, texts: str
) -> None:
    sketch = Sketch(laws=3)
    for number, text in enumerate(texts):
        recall = sketch.order("A", [[10, "G", f"recall {number}"]], [[7]], parents=())
        outcome, parents = [8, [effect(recall)]], (recall.last.position,)
        sketch.order("A", [[11, "G", text]], [outcome], shared=[ORDER, [0]], parents=parents)
    recalls = _read(twinlaw, sketch, 3)["recalls"]
    assert [recall["text"] for recall in recalls if not recall["ended"]] == ["a"] * 3
