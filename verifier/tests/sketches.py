"""Small exports, written entry by entry."""

from collections import defaultdict
from collections.abc import Iterable

from twinlaw_verifier.format import cbor, hashes, plans
from twinlaw_verifier.format.enrolments import Role
from twinlaw_verifier.format.fields import Basis, Id, Position
from twinlaw_verifier.format.receipts import Receipt
from twinlaw_verifier.format.runs import Run

from .drafts import Draft, Pack, Tree, claimed_run
from .plant import record
from .test_vectors import VECTORS

EMPTY_PLAN = cbor.encode([])
EMPTY_PLAN_ID = plans.parse(EMPTY_PLAN).id
ORDER = bytes([7]) * 32
NOTE: Tree = [2, 0, None, "a note"]
HOLD: Tree = [1, "H-1", "why"]
HELD: Tree = [1, []]
MOVED: Tree = [6, [], []]


def effect(run: Run) -> Id:
    """Of its first step."""
    assert isinstance(run.last.body, Receipt)
    return run.last.body.submission.steps[0].id


class Sketch:
    """Starts with the writers of the test fleet, and no lanes. Its orders and file have `laws`."""

    def __init__(self, laws: int = 1) -> None:
        self.draft = Draft((VECTORS / "valid/contested.export").read_bytes())
        self.draft.version = self.laws = laws
        self.draft.sightings = []
        self.draft.set_runs([[2, EMPTY_PLAN]])
        self.items = self.draft.packs[-1].items
        self.runs: list[Run] = []
        self._heads = defaultdict[str, set[Position]](set)
        self.plant = self.draft.writers(Role.PLANT)[0].id
        self.tablet = self.draft.writers(Role.TABLET)[0].id

    def heads(self, part: str) -> Basis:
        return tuple(sorted(self._heads[part]))

    def write(
        self,
        writer: Id,
        part: str,
        entries: Tree,
        parents: Basis | None = None,
        *,
        schema: int = 1,
        seen: Iterable[Id] = (),
        nonce: bytes = bytes(8),
    ) -> Run:
        parents = self.heads(part) if parents is None else parents
        header: Tree = [schema, part, nonce, parents, sorted(seen)]
        data = b"".join(map(cbor.encode, [header, *entries]))
        self.runs.append(claimed_run(writer, [header, *entries]))
        self._heads[part] = (self._heads[part] - {*parents}) | {self.runs[-1].last.position}
        self.items.append(self.draft.proven(writer, data))
        return self.runs[-1]

    def order(
        self,
        part: str,
        steps: Tree,
        outcomes: Tree,
        *,
        shared: Tree | None = None,
        named: Tree | None = None,
        rejection: Tree | None = None,
        parents: Basis | None = None,
        at: int = 0,
        key: str = "key",
    ) -> Run:
        """`shared` is the order id and indexes of an order that touches several lanes."""
        submission = [7, key, "quality", steps, *(shared or [])]
        receipt = record(8, at, "test", outcomes, None, named, rejection)
        return self.write(self.plant, part, [submission, receipt], parents, schema=self.laws)

    def install(self, parts: list[str], assembly: str) -> list[Id]:
        """One order, for parts that were never installed. Gives its effect ids."""
        order = hashes.of_value("o", parts)
        before = {part: self.heads(part) for part in [assembly, *parts]}
        for index, part in enumerate(parts):
            named: Tree = [[assembly, before[assembly], True]]
            self.order(part, [[6, assembly]], [MOVED], shared=[order, [index]], named=named)
        run = self.order(
            assembly,
            [[6, assembly, part] for part in parts],
            [MOVED] * len(parts),
            shared=[order, list(range(len(parts)))],
            named=[[part, before[part], True] for part in sorted(parts)],
        )
        assert isinstance(run.last.body, Receipt)
        return [step.id for step in run.last.body.submission.steps]

    def add_pack(self, stored: bytes) -> None:
        self.draft.packs.append(Pack(None, [], stored))

    def to_bytes(self, part: str = "A", basis: Basis | None = None) -> bytes:
        self.draft.state_heads(self.runs, part)
        self.draft.body[3] = basis or self.heads(part)
        return self.draft.to_bytes()
