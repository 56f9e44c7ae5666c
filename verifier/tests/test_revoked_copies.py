"""Under laws 5, a revocation's void spares a value that another writer has stated too."""

from random import Random

import pytest

from twinlaw_verifier.format.enrolments import Role

from .drafts import Tree
from .plant import record
from .product import Twinlaw
from .sketches import Sketch, effect
from .test_laws_2 import VOIDED, _read

REVOCATION = "revocation/void/1"
UNKNOWN, KEY_MARK = b"\x09" * 32, b"\xfa" * 15 + bytes(17)


def _value(
    gauge: str = "G", fields: Tree | None = None, further: int | None = None, at: int = 0
) -> Tree:
    return record(0, at, None, "C1", [0, 1], gauge, *[None] * 6, fields, None, further, 7)


@pytest.mark.parametrize(
    ("gauge", "seen", "key", "counts"),
    [
        ("G", [], REVOCATION, True),
        ("G", [KEY_MARK], REVOCATION, True),
        ("G", [UNKNOWN], REVOCATION, True),
        ("H", [], REVOCATION, False),
        ("G", [], "revocations", False),
    ],
)
def test_only_a_revoked_copy_that_says_the_same_is_spared(
    twinlaw: Twinlaw, gauge: str, seen: list[bytes], key: str, counts: bool
) -> None:
    sketch = Sketch(laws=5)
    lost, trusted = (it.id for it in sketch.draft.writers(Role.TABLET)[:2])
    id = sketch.write(lost, "A", [_value(gauge)], schema=5, seen=seen).last.id
    sketch.order("A", [[4, "", [id]]], [VOIDED], key=key)
    sketch.write(trusted, "A", [_value()], (), schema=5)
    counting = ["C1" in _read(twinlaw, sketch, laws)["measurements"] for laws in (4, 5)]
    assert counting == [False, counts]


@pytest.mark.parametrize("lost_saw", [False, True])
@pytest.mark.parametrize("trusted_saw", [False, True])
def test_only_the_trusted_copy_says_whether_a_value_follows_a_gauges_void(
    twinlaw: Twinlaw, lost_saw: bool, trusted_saw: bool
) -> None:
    sketch = Sketch(laws=5)
    lost, trusted = (it.id for it in sketch.draft.writers(Role.TABLET)[:2])
    mark = effect(sketch.order("A", [[4, "", None, "G"]], [VOIDED]))
    value = _value(at=2**42)
    id = sketch.write(lost, "A", [value], schema=5, seen=[mark] * lost_saw).last.id
    sketch.order("A", [[4, "", [id]]], [VOIDED], key=REVOCATION)
    sketch.write(trusted, "A", [value], (), schema=5, seen=[mark] * trusted_saw)
    assert ("C1" in _read(twinlaw, sketch, 5)["measurements"]) == trusted_saw


def test_both_programs_agree_on_any_voids_of_any_copies(twinlaw: Twinlaw, seed: int) -> None:
    random, sketch, ids = Random(seed), Sketch(laws=5), []
    pick, tablets = random.choice, sketch.draft.writers(Role.TABLET)
    for _ in range(random.randint(2, 4)):
        value = pick([_value()] * 4 + [_value("H"), _value(fields=["lot", "7"]), _value(further=1)])
        seen, nonce = pick([[], [], [KEY_MARK], [UNKNOWN]]), random.randbytes(8)
        run = sketch.write(pick(tablets).id, "A", [value], (), schema=5, seen=seen, nonce=nonce)
        ids.append(run.last.id)
        if key := pick([None, REVOCATION, REVOCATION, "key"]):
            sketch.order("A", [[4, nonce.hex(), [pick(ids)]]], [VOIDED], key=key)
        assert twinlaw.agrees_on(sketch.to_bytes(), "copies")
