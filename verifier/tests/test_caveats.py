"""Both programs remark on the same things, where random histories seldom have them."""

import pytest

from twinlaw_verifier.caveats import caveats
from twinlaw_verifier.format import cbor, enrolments, hashes
from twinlaw_verifier.format.fields import Id
from twinlaw_verifier.replay import replay

from .drafts import Draft, Pack, Tree, sign
from .product import Twinlaw
from .sketches import EMPTY_PLAN_ID, HELD, HOLD, NOTE, Sketch, effect
from .test_vectors import VECTORS


def _remarks(twinlaw: Twinlaw, data: bytes) -> str:
    assert twinlaw.agrees_on(data, "remarks")
    result = replay(data)
    return "\n".join(caveats(result.export, result.state))


def _revoke(draft: Draft, revocations: list[tuple[Id, Tree | None]]) -> None:
    _decree(draft, [[0, writer, last] for writer, last in revocations])


def _decree(draft: Draft, decrees: list[Tree]) -> None:
    enrolment = draft.body[0][:1]
    root = enrolments.parse(cbor.decode(cbor.encode(enrolment)))
    items: Tree = [[4, enrolment], *([7, decree] for decree in decrees)]
    tree = hashes.tree([hashes.leaf(item) for item in items])
    body: Tree = [1, root.fleet, root.id, 1, None, False, len(items), tree]
    seal = [1, root.id, 1, None, False, sign(root, hashes.of_value("s", body))]
    draft.packs.append(Pack(seal, items, None))


@pytest.mark.parametrize(
    ("lasts", "trusted"),
    [
        (["its seal"], True),
        (["a later seal"], True),
        (["none"], False),
        (["its seal's twin"], False),
        (["none", "a later seal"], False),
        (["a later seal", "none"], False),
        (["its seal", "its seal's twin"], False),
        (["its seal's twin", "its seal"], False),
    ],
)
def test_every_revocation_must_trust_a_seal(
    twinlaw: Twinlaw, lasts: list[str], trusted: bool
) -> None:
    sketch = Sketch()
    sketch.write(sketch.tablet, "A", [NOTE, NOTE])
    seal_body = sketch.items[-1][3][0][0]
    tips: dict[str, Tree | None] = {
        "its seal": [1, hashes.of_value("s", seal_body)],
        "its seal's twin": [1, bytes(32)],
        "a later seal": [2, bytes(32)],
        "none": None,
    }
    _revoke(sketch.draft, [(sketch.tablet, tips[last]) for last in lasts])
    assert ("2 entries in part 'A'" not in _remarks(twinlaw, sketch.to_bytes())) == trusted


@pytest.mark.parametrize(
    ("named", "trusted"),
    [
        ((["twin", "seal"], [], []), True),
        ((["twin"], ["seal"], []), True),
        (([], ["later"], []), True),
        ((["twin"], [], ["run"]), True),
        ((["twin"], ["twin"], ["another run"]), False),
        (([], [], []), False),
    ],
)
def test_a_revocation_that_names_branches_and_runs(
    twinlaw: Twinlaw, named: tuple[list[str], ...], trusted: bool
) -> None:
    sketch = Sketch()
    sketch.write(sketch.tablet, "A", [NOTE, NOTE])
    things: dict[str, Tree | Id] = {
        "seal": [1, hashes.of_value("s", sketch.items[-1][3][0][0])],
        "twin": [1, bytes(32)],
        "later": [2, bytes(32)],
        "run": replay(sketch.to_bytes()).export.runs[0].run.last.id,
        "another run": bytes(32),
    }
    lists: Tree = [[things[name] for name in names] for names in named]
    _decree(sketch.draft, [[2, sketch.tablet, lists]])
    assert ("2 entries in part 'A'" not in _remarks(twinlaw, sketch.to_bytes())) == trusted


@pytest.mark.parametrize(("last", "says"), [([2, bytes(32)], "cannot show"), (None, "after")])
def test_a_run_with_no_proof_is_called_later_only_if_no_seal_is_trusted(
    twinlaw: Twinlaw, last: Tree | None, says: str
) -> None:
    sketch = Sketch()
    for _ in range(2):
        sketch.write(sketch.tablet, "A", [NOTE])
    sketch.items[-2][3] = None
    _revoke(sketch.draft, [(sketch.tablet, last)])
    (remark,) = _remarks(twinlaw, sketch.to_bytes()).splitlines()
    assert says in remark


def test_an_entry_in_two_runs_counts_once(twinlaw: Twinlaw) -> None:
    sketch = Sketch()
    for tag in ("before the restore", "after it"):
        sketch.write(sketch.tablet, "A", [NOTE, [3, 0, None, tag]], ())
    _revoke(sketch.draft, [(sketch.tablet, None)])
    assert "3 entries in part 'A'" in _remarks(twinlaw, sketch.to_bytes())


@pytest.mark.parametrize("trusted", [0, 1])
def test_an_entry_that_is_also_in_a_trusted_run(twinlaw: Twinlaw, trusted: int) -> None:
    sketch = Sketch()
    seals = []
    for tag in ("one life", "another"):
        sketch.write(sketch.tablet, "A", [NOTE, [3, 0, None, tag]], ())
        seals.append(hashes.of_value("s", sketch.items[-1][3][0][0]))
    _revoke(sketch.draft, [(sketch.tablet, [1, seals[trusted]])])
    assert "1 entry in part 'A'" in _remarks(twinlaw, sketch.to_bytes())


def test_a_revoked_exporter(twinlaw: Twinlaw) -> None:
    draft = Draft((VECTORS / "valid/one-patch.export").read_bytes())
    assert _remarks(twinlaw, draft.to_bytes()) == ""
    _revoke(draft, [(draft.export.statement.exporter.id, None)])
    assert "the exporter has been revoked" in _remarks(twinlaw, draft.to_bytes())


def test_a_component_reads_worse_beside_one_that_was_bad_already(twinlaw: Twinlaw) -> None:
    sketch = Sketch()
    late: dict[str, Tree] = {"B": [1, 0, None, "crack", ""], "C": [0, 0, None, "bore", [0, 1]]}
    for part, patch in late.items():
        first = [effect(sketch.order(part, [[0, "1", EMPTY_PLAN_ID]], [[0, [], []]]))]
        sketch.order(part, [[5]], [[5, [], first, first, 1]])
        sketch.install([part], "A")
        sketch.write(sketch.tablet, part, [patch])
    assert _remarks(twinlaw, sketch.to_bytes()).splitlines() == [
        "its worst component, 'B', reads escape",
        "its component 'B' has an open finding",
        "by laws 5, its component 'C' reads worse: escape",
    ]


def test_of_two_held_components_the_one_with_an_open_finding_is_named(twinlaw: Twinlaw) -> None:
    sketch = Sketch()
    for part in "BC":
        sketch.install([part], "A")
        sketch.order(part, [HOLD], [HELD])
    sketch.write(sketch.tablet, "C", [[1, 0, None, "crack", ""]])
    assert _remarks(twinlaw, sketch.to_bytes()).splitlines() == [
        "its worst component, 'C', reads held",
        "its component 'C' has an open finding",
    ]


def test_a_part_between_two_cycles_is_contested(twinlaw: Twinlaw) -> None:
    """No lane shows it. Of equally bad components, the first by name is the one remarked on."""
    sketch = Sketch(laws=2)
    for assembly, part in map(
        tuple, ["AB", "BP", "PQ", "QR", "RP", "RD", "DX", "XY", "YZ", "ZX", "ZC"]
    ):
        step, shared = [6, assembly, part], [hashes.sha256(f"{assembly}{part}".encode()), [0]]
        named: Tree = [[part, [[1, bytes(32)]], True]]
        sketch.order(assembly, [step], [[6, [], []]], shared=shared, named=named)
    assert _remarks(twinlaw, sketch.to_bytes()) == "its worst component, 'D', reads contested"
