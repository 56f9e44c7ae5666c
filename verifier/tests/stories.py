"""Seeded histories whose orders this verifier judges, for twinlaw to judge again.

They reach what honest twinlaw nodes never write: patches that claim to have seen anything,
corrections of any entry, parents that are not heads, and different orders under one order id.
Each order is judged by one number of the laws, and most stories have several.
"""

from random import Random
from typing import NamedTuple

from twinlaw_verifier.format import cbor, hashes, lanes, plans, runs
from twinlaw_verifier.format.enrolments import Role
from twinlaw_verifier.format.fields import Basis, Id, Position
from twinlaw_verifier.format.patches import Correct, Tag
from twinlaw_verifier.format.runs import Run
from twinlaw_verifier.format.submissions import Submission
from twinlaw_verifier.laws.cursors import Cursor
from twinlaw_verifier.laws.evidence import patches_of
from twinlaw_verifier.laws.gauges import RECALLS
from twinlaw_verifier.laws.states import State

from .drafts import Draft, Pack, Tree
from .plant import record, shares

PARTS = ["A", "B", "C", "D", "E", "F", RECALLS]
GAUGES = ["G", "G", " g", "H"]
# Few, so that the times of values, voids and the ends of recalls often tie.
TIMES = [0, 1, 1000, 1001]
CHARACTERISTICS = ["\uff23", "\U0001d402"]  # UTF-8 and UTF-16 put these in opposite orders.
_PLAN_LINES: list[Tree] = [
    [],
    [[CHARACTERISTICS[0], True, [0, 1], [1, 20], "mm"]],
    [[CHARACTERISTICS[0], False, None, [0, 3]], [CHARACTERISTICS[1], True]],
    [[name, False] for name in CHARACTERISTICS],
    [[CHARACTERISTICS[0], False, [0, 0], [0, 5]], [CHARACTERISTICS[1], True, None, [0, 5]]],
    [[CHARACTERISTICS[0], True, None, None, "mm"], [CHARACTERISTICS[1], False, None, None, "in"]],
    [4, [[CHARACTERISTICS[0], True, [0, 1]]], ["op", "10"]],
    [[CHARACTERISTICS[0], True, [0, 1], *[None] * 4, ["zone", "B"], ["op", "20", "revision", "2"]]],
]
FIELDS: list[Tree] = [["op", "10"], ["op", "\t20 "], ["lot", "é", "revision", "1"]]
PLANS = list(map(cbor.encode, _PLAN_LINES))
VALUES = [[0, 1], [1, 15], [2, 150], [3, 2000], [1, 25], [2, -5], [0, 4]]


class Theme(NamedTuple):
    """The weight of each kind of step and patch, and how often a writer patches or syncs."""

    lanes: int
    steps: list[int]
    patches: list[int] | None = None
    patch_chance: float | None = None
    sync_chance: float | None = None


# Most rules are rarely reached unless a story dwells on a few kinds.
THEMES = [
    Theme(1, [1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 1]),
    Theme(1, [0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0], patch_chance=0.6),
    Theme(1, [1, 0, 0, 1, 0, 4, 0, 0, 0, 0, 0, 0, 0]),
    Theme(1, [2, 2, 1, 0, 0, 4, 0, 0, 0, 0, 0, 0, 0]),
    Theme(1, [1, 0, 0, 1, 4, 2, 0, 0, 0, 0, 0, 0, 4], [3, 0, 0, 0, 0, 0, 1], 0.4),
    Theme(1, [1, 0, 0, 1, 4, 2, 0, 0, 0, 0, 0, 0, 1], [1, 0, 0, 0, 0, 0, 0], 0.15, 0.8),
    Theme(1, [0, 0, 0, 0, 1, 0, 0, 0, 1, 1, 3, 3, 3], sync_chance=0.3),
    Theme(1, [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0], [0, 0, 0, 2, 1, 0, 0], 0.9),
    Theme(1, [2, 0, 0, 2, 1, 3, 0, 0, 0, 0, 0, 0, 0], [4, 0, 0, 0, 0, 0, 2], 0.5, 0.8),
    Theme(3, [0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 0, 0, 0]),
    Theme(3, [0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0], patch_chance=0, sync_chance=0.05),
    Theme(6, [0, 0, 0, 0, 0, 0, 6, 1, 0, 0, 0, 0, 0], patch_chance=0, sync_chance=0.15),
    Theme(3, [1, 0, 0, 1, 0, 2, 2, 1, 0, 0, 0, 0, 0]),
    Theme(3, [1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]),
]
KINDS_IN_SCHEMA = {1: 8, 2: 13, 3: 13, 4: 13, 5: 13, 6: 13}


def _promise(state: State, parts: list[str]) -> list[float]:
    """Favours the kinds of step that are likely to pass, and those that lead to a release."""
    effects, evidence = state.effects, state.evidence
    revised = bool(effects.revisions.standing)
    return [
        1 if revised else 30,
        0.5,
        10 if effects.open_holds(state.laws) else 0.1,
        15 if evidence.open_findings else 1 if evidence.findings else 0.1,
        0.5,
        5 if revised else 0.2,
        2 if len(parts) > 1 and not effects.installed_in() else 0.2,
        2 if effects.installed_in() else 0.1,
        *[0.5] * 5,
    ]


class Story:
    """Takes only the writers of `draft`. Each writer knows some of each lane."""

    def __init__(self, random: Random, draft: Draft) -> None:
        self.random = random
        self.draft = draft
        self.plans = {plan.id: plan for plan in map(plans.parse, PLANS)}
        self.lanes = {part: lanes.Lane() for part in PARTS}
        self.known: dict[Id, set[Position]] = {id: set() for id in draft.export.writers}
        self.runs: list[Run] = []
        self.items: list[Tree] = []
        self.lives = [random.randbytes(8) for _ in range(random.choice([1, 2, 2, 8]))]
        self.laws = random.choice(
            [[1], [2], [3], [3], [1, 2], [2, 3], [1, 2, 3], *[[4], [3, 4], [5], [3, 4, 5]] * 2]
        )
        self.values = random.choice([[*VALUES[:4], *VALUES], VALUES[:4]])
        self.verdicts = random.choice([[None] * 5 + [0, 0, 1], [None, 0], [None, 0, 0, 0]])
        self.keyed_chance = random.choice([0, 0.3, 0.9])
        self.has_ties = random.random() < 0.6
        self.shared_id_chance = random.choice([0, 0, 0.2, 0.6])
        self.orders: list[tuple[Id | None, str, list[tuple[str, Tree, Basis | None]]]] = []

    def tell(self) -> bytes:
        random = self.random
        theme = random.choice(THEMES)
        parts = PARTS[: theme.lanes]
        if theme.lanes == 1 and random.random() < 0.3:
            parts = [RECALLS]
        patch_weights = theme.patches or [6, *(random.choice([0, 0, 1]) for _ in range(6))]
        sync_chance = theme.sync_chance or random.choice([0.15, 0.4, 0.8])
        patch_chance = theme.patch_chance
        if patch_chance is None:
            patch_chance = random.choice([0.05, 0.2, 0.4])
        for _ in range(random.randint(10, 60)):
            role = Role.TABLET if random.random() < patch_chance else Role.PLANT
            writer = random.choice(self.draft.writers(role)).id
            if random.random() < sync_chance:
                self.known[writer] = set().union(*self.known.values())
            if role is Role.TABLET:
                self._patches(writer, random.choice(parts), patch_weights)
            else:
                self._order(writer, parts, theme.steps)
        self.draft.version = random.choice([1, 2, 3, 4, 5])
        self.draft.sightings = []
        self.draft.set_runs(self.items)
        self.draft.packs.append(Pack(None, [[2, plan] for plan in PLANS], None))
        self.draft.state_heads(self.runs, random.choice(self.runs).part)
        return self.draft.to_bytes()

    def _state(self, writer: Id, part: str, laws: int) -> State:
        lane = self.lanes[part]
        cursor = Cursor(part, lane, self.plans)
        cursor.move(tuple(self.known[writer] & lane.entries.keys()))
        known = cursor.entries()
        basis = set(lanes.heads(known))
        others = [entry.position for entry in known if not isinstance(entry.body, Submission)]
        if others and self.random.random() < 0.05:
            basis.add(self.random.choice(others))
        cursor.move(tuple(sorted(basis)))
        return State(cursor, laws)

    def _write(self, writer: Id, state: State, nonce: bytes, seen: list[Id], entries: Tree) -> None:
        header: Tree = [state.laws, state.part, nonce, state.cursor.basis, seen]
        data = b"".join(map(cbor.encode, [header, *entries]))
        run = runs.parse(writer, data)
        self.lanes[state.part].add(run)
        self.known[writer].add(run.last.position)
        self.runs.append(run)
        self.items.append(self.draft.proven(writer, data))

    def _some(self, ids: list[Id]) -> list[Id]:
        return sorted({id for id in ids if self.random.random() < 0.8})

    def _any_entry(self, state: State) -> Id:
        return self.random.choice([entry.id for entry in state.entries] or [bytes(32)])

    def _any_measurement(self, state: State) -> Id:
        """Or now and then another entry."""
        ids = [measurement.entry.id for measurement in state.evidence.measurements]
        return self.random.choice([self._any_entry(state), *ids])

    def _patches(self, writer: Id, part: str, weights: list[int]) -> None:
        laws = self.random.choice(self.laws)
        state = self._state(writer, part, laws=laws if laws >= 4 else 1)
        effects = state.effects
        seen = [
            *effects.revisions.standing,
            *effects.ended_releases(),
            *self._some([*effects.changes]),
        ]
        for gauge in effects.gauges.voids:
            for voiding in (effects.gauges.voiding(gauge, laws) for laws in (2, 3)):
                seen += filter(None, [voiding.mark, *sorted(voiding.ends_to_see)])
        pick = self.random.choice
        nonce = pick(self.lives)
        if self.random.random() < self.keyed_chance:
            digest, load, place = pick([0, 0, 0, 1]), pick([0, 0, 0, 1, 1, 2]), pick([0, 0, 1])
            seen.append(nonce + bytes([digest]) + bytes(18) + bytes([load, 0, 0, 0, place]))
        fixes = [entry.id for entry, _ in patches_of(state.entries, Correct)]
        seen += fixes[-2:] if self.random.random() < 0.3 else []
        kinds = self.random.choices(range(7), weights, k=self.random.randint(1, 3))
        patches = []
        for kind in kinds:
            fields = self._patch(kind, state)
            while kind == 0 and self.random.random() < 0.15:
                name, value, _, unit, verdict, sample, *rest = fields
                further = "gauge 2" if sample is None else f"{sample!s}/gauge 2"
                companion = [name, value, pick(GAUGES), unit, verdict, further, *rest]
                patches.append(record(kind, pick(TIMES), None, *companion))
            patches.append(
                record(kind, pick(TIMES), None, *fields, *self._tail(kind, fields, state.laws))
            )
        self._write(writer, state, nonce, self._some(seen), patches)

    def _tail(self, kind: int, own: Tree, schema: int) -> Tree:
        """A source, and any fields, tie, number and row mark, whether or not they fit."""
        pick = self.random.choice
        source = pick([None, "a:1", "a:1", "a:2"])
        if schema < 4:
            return [source]
        tie = pick([None, None, None, 1, -1, -1, -2]) if kind == 0 else None
        is_fix = kind == 6 and own[2:] != [None, None]
        number = pick([None, None, 1, 1, 2]) if kind == 0 or is_fix else None
        row_mark = pick([None, 1, 2, 3]) if self.random.random() < self.keyed_chance / 2 else None
        source = f"{source} (08:00)" if source and row_mark else source
        ties = [tie, number] if self.has_ties else [None, None]
        return [source, pick([None, None, *FIELDS]), *ties, row_mark]

    def _patch(self, kind: int, state: State) -> Tree:
        pick = self.random.choice
        value, verdict = pick([*self.values, None]), pick(self.verdicts)
        characteristic, tag = pick(CHARACTERISTICS), f"tag-{self.random.randrange(12)}"
        unit, limit = pick([None, "mm"] * 4 + ["in"]), pick([None] * 6 + VALUES[:2])
        limits = pick([[limit, None], [None, limit]])
        judged = 0 if value is None and verdict is None else verdict
        tags = list(patches_of(state.entries, Tag))
        latest = [entry.id for entry, patch in tags if patch.tag == tag][-1:]
        adds = pick([latest, latest, self._some([entry.id for entry, _ in tags])])
        target = self._any_measurement(state)
        gauge, sample = pick([None, *GAUGES]), pick([None, None, None, "1", "2", "max"])
        own_fields: list[Tree] = [
            [characteristic, value, gauge, unit, judged, sample, *limits],
            ["dent", "", pick([None, "R1", "R2"]), None, pick([None, characteristic]), None],
            ["a note", None],
            [tag],
            [tag, adds],
            [tag, pick([1, -1, 2**53 - 1])],
            [target, "misread", pick([value, None]), verdict],
        ]
        return own_fields[kind]

    def _step(self, kind: int, state: State, parts: list[str]) -> Tree:
        pick = self.random.choice
        evidence = state.evidence
        findings = [self._any_entry(state), *evidence.findings, *list(evidence.open_findings) * 3]
        finding = pick([*(id.hex() for id in findings), pick(findings).hex().upper(), "R1"])
        measurement, gauge, text = self._any_measurement(state), pick(GAUGES), pick("xy")
        some_id = pick([bytes(32), bytes([1]) * 32])
        own_fields: list[Tree] = [
            [pick("12"), pick(list(self.plans))],
            [pick(["H1", "H2"]), pick("xy")],
            [pick(["H1", *(id.hex() for id in state.effects.open_holds(state.laws))])],
            [finding, pick([0, 0, 1, 1, 2, 4, 4, 3]), None],
            pick([["", [measurement], None], [text, None, gauge]]),
            [pick([None, "CoC-1", "CoC-2"])],
            [pick([*parts, *sorted({*parts} - {state.part}) * 3])],
            [pick([pick(parts), *sorted(state.effects.installed_in()) * 3])],
            [some_id, sorted({self._any_entry(state), self._any_entry(state)}), text],
            [some_id, text],
            [gauge, text],
            [gauge, text],
            [text, gauge, some_id, pick([None, None, *TIMES])],
        ]
        if kind == 12 and state.laws >= 3 and self.random.random() < 0.4:
            return [13, text, gauge, some_id, pick(TIMES)]
        return [kind, *own_fields[kind]]

    def _order(self, writer: Id, parts: list[str], weights: list[int]) -> None:
        random = self.random
        laws = random.choice(self.laws)
        kinds = range(KINDS_IN_SCHEMA[laws])
        states = {part: self._state(writer, part, laws) for part in parts}
        retries = [
            each
            for each in self.orders[-3:]
            if laws >= 3 or all(own[0] in kinds for _, own, _ in each[2])
        ]
        if retries and random.random() < 0.25:
            order = random.choice(retries)
        else:
            steps = []
            for _ in range(random.choice([1, 1, 1, 2, 3])):
                state = states[random.choice(parts)]
                odds = [a * b for a, b in zip(weights, _promise(state, parts), strict=True)]
                (kind,) = random.choices(kinds, odds[: len(kinds)])
                earlier = [run.last.position for run in self.runs if run.part == state.part]
                expect = tuple(earlier[-random.randint(1, 3) :][:1])
                wanted = expect if random.random() < 0.1 else None
                steps.append((state.part, self._step(kind, state, parts), wanted))
            claimed = hashes.sha256(b"one id") if random.random() < self.shared_id_chance else None
            order = (claimed, f"key-{len(self.orders)}", steps)
            self.orders.append(order)
        nonce = random.randbytes(8)
        allow_stale = laws >= 2 and random.random() < 0.1
        for part, entries in shares(states, random.choice(TIMES), allow_stale, *order).items():
            self._write(writer, states[part], nonce, [], entries)
