"""Small exports, written entry by entry."""

from collections.abc import Iterable

from twinlaw_verifier.format import cbor, lanes, plans
from twinlaw_verifier.format.enrolments import Role
from twinlaw_verifier.format.fields import Basis, Id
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


class Sketch:
    """Starts with the writers of the test fleet, and no lanes. Its orders and file have `laws`."""

    def __init__(self, laws: int = 1) -> None:
        self.draft = Draft((VECTORS / "valid/contested.export").read_bytes())
        self.draft.version = self.laws = laws
        self.draft.sightings = []
        self.draft.set_runs([[2, EMPTY_PLAN]])
        self.items = self.draft.packs[-1].items
        self.runs: list[Run] = []
        self.plant = self.draft.writers(Role.PLANT)[0].id
        self.tablet = self.draft.writers(Role.TABLET)[0].id

    def heads(self, part: str) -> Basis:
        return lanes.heads([e for run in self.runs if run.part == part for e in run.entries])

    def write(
        self,
        writer: Id,
        part: str,
        entries: Tree,
        parents: Basis | None = None,
        *,
        schema: int = 1,
        seen: Iterable[Id] = (),
    ) -> Run:
        parents = self.heads(part) if parents is None else parents
        header: Tree = [schema, part, bytes(8), parents, sorted(seen)]
        data = b"".join(map(cbor.encode, [header, *entries]))
        self.runs.append(claimed_run(writer, [header, *entries]))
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
    ) -> Run:
        """`shared` is the order id and indexes of an order that touches several lanes."""
        submission = [7, "key", "quality", steps, *(shared or [])]
        receipt = record(8, at, "test", outcomes, None, named, rejection)
        return self.write(self.plant, part, [submission, receipt], parents, schema=self.laws)

    def add_pack(self, stored: bytes) -> None:
        self.draft.packs.append(Pack(None, [], stored))

    def to_bytes(self, part: str = "A", basis: Basis | None = None) -> bytes:
        self.draft.state_heads(self.runs, part)
        self.draft.body[3] = basis or self.heads(part)
        return self.draft.to_bytes()
