"""Laws 5 and 6, written from spec/laws.md alone: what a set of one lane's entries must read as.

Every receipt here is made under laws 5. Copies of a repeated call are known by their `source`, and call marks give only
generations. No dated value of the load follows a rework, a gauge's void or the end of a release, and none is a further
value, so nothing here is about ages or results.
"""

import hashlib
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from decimal import Decimal
from functools import cache, cached_property, reduce
from typing import NamedTuple

from lane import Lane, is_stand_in
from parts import DEMANDS, PLANS, RECALLS, STAMP_FIELD
from record import Json

WORST_FIRST = ["escape", "scrapped", "contested", "held", "nonconforming", "in-work", "released"]
UNDATED, STAMPED, BEHIND = "ff" * 32, "fc" * 32, "fb" * 32
Fault = tuple[str | None, str, str]  # The release that it makes an escape, if any; its kind; and what it is about.
Place = tuple[str, str | None]  # A characteristic and a sample.


class Plan(dict[str, Json]):
    """A revision's lines by characteristic, and the fields that it demands."""

    def __init__(self, name: str) -> None:
        super().__init__({line["characteristic"]: line for line in PLANS[name]})
        self.demands = {"revision": name} | DEMANDS.get(name, {})

    def mismatches(self, m: Json) -> list[tuple[str, str, str, str]]:
        stated = m.get("fields", {})
        wrong = (field for field, text in self.demands.items() if stated.get(field, text) != text)
        return [(m["characteristic"], field, stated[field], self.demands[field]) for field in wrong]


class Sight(NamedTuple):
    """What a patch and its copies count as having seen, and the ids that they differ on."""

    seen: frozenset[str]
    doubted: frozenset[str] = frozenset()
    unresolved: frozenset[str] = frozenset()


LINES = {name: Plan(name) for name in PLANS}


@cache
def instant(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def position(line: Json) -> tuple[int, str]:
    return line["height"], line["id"]


def short(ids: Iterable[str]) -> list[str]:
    return [id_[:12] for id_ in ids]


def summary(reading: Json) -> Json:
    """The fields of a node's reading that `State.summary` works out."""
    return {key: reading[key] for key in ("entries", "status", "counters", "tags", "installed_in", "components")} | {
        "measured": {
            c: [m["count"], m["id"][:12], m["value"], m["failing"]] for c, m in reading["measurements"].items()
        },
        "voided": {c: voided["count"] for c, voided in reading["voided"].items()},
        "unjudged": reading["unjudged"],
        "mismatched": [
            [it[key] for key in ("characteristic", "field", "stated", "demanded")]
            for it in reading.get("mismatched", [])
        ],
        "fields": reading.get("fields", {}),
        "contests": [contest["kind"] for contest in reading["contests"]],
        "scrapped": short(reading["scrapped"]),
        "pieces": short(piece["run"] for piece in reading["pieces"]),
        **{key: short(it["id"] for it in reading[key]) for key in ("holds", "open_findings", "revisions", "releases")},
    }


def reach(edges: dict[str, set[str]], starts: Iterable[str]) -> set[str]:
    found = set(stack := list(starts))
    while stack:
        stack += (new := edges.get(stack.pop(), set()) - found)
        found |= new
    return found


def standing(copies: list[Json]) -> list[list[Json]]:
    """The standing groups of a register, each with one copy of each effect."""
    nodes, edges = {copy["id"]: copy for copy in copies}, defaultdict[str, set[str]](set)
    for copy in copies:
        edges[copy["id"]] |= {id_ for id_ in copy["out"]["replaces"] if id_ in nodes and id_ != copy["id"]}
    roots = nodes.keys() - set().union(*edges.values())
    rest = {id_: reach(edges, [id_]) for id_ in nodes.keys() - reach(edges, roots)}
    above = {id_: frozenset(other for other in rest if id_ in rest[other]) for id_ in rest}
    groups = {group for id_, group in above.items() if group <= rest[id_]} | {frozenset([id_]) for id_ in roots}
    return [[nodes[id_] for id_ in group] for group in groups]


def stands(copies: list[Json]) -> list[Json]:
    return sorted((copy for group in standing(copies) for copy in group), key=lambda copy: copy["id"])


def undone(copies: list[Json]) -> set[str]:
    return {id_ for copy in copies for id_ in copy["out"]["replaces"]}


def split(copies: list[Json], field: str) -> set[str]:
    """The effects whose copies resolved to different things."""
    meant = defaultdict(set)
    for copy in copies:
        meant[copy["id"]].add(copy["out"][field])
    return {id_ for id_, things in meant.items() if len(things) > 1}


def mark(ids: list[str]) -> str:
    xor = reduce(int.__xor__, (int(id_, 16) for id_ in ids)).to_bytes(32, "big")
    return xor.hex() if len(ids) == 1 else hashlib.sha256(b"tl1x" + xor + len(ids).to_bytes(8, "big")).hexdigest()


def renewals(effects: list[Json]) -> list[Json]:
    """The recalls that ends begin: one for each recall that only some copies of an end list."""
    copies, begun = defaultdict(list), []
    for step in (step for step in effects if step["kind"] == "end-recall"):
        copies[step["id"]].append(step)
    for id_, ends in copies.items():
        lists = [set(end["out"]["recalls"]) for end in ends]
        for recall in set.union(*lists) - set.intersection(*lists):
            renewal = hashlib.sha256(b"tl1x" + bytes.fromhex(id_ + recall)).hexdigest()
            begun.append({key: ends[0][key] for key in ("gauge", "having") if key in ends[0]} | {"id": renewal})
    return begun


def label(having: Json) -> str:
    return ", ".join(f"{name}={text}" for name, text in sorted(having.items()))


def holding(ends: list[tuple[float, bool]]) -> float:
    """Of a recall's ends, each with whether it must be seen, the time of the one that holds."""
    return min((time for time, must in ends if must), default=max(time for time, _ in ends))


@cache
def stated_in(seen: frozenset[str], byte: str) -> int:
    return max((int(id_[50:], 16) for id_ in seen if id_.startswith(byte * 25)), default=0)


def place_of(m: Json) -> Place:
    return m["characteristic"], m.get("sample")


def has_limits(line: Json) -> bool:
    return "lower" in line or "upper" in line


def breaks(line: Json, value: str | None, unit: str | None) -> bool:
    if unit and line.get("unit", unit) != unit:
        return True
    return value is not None and not is_within(line.get("lower", value), value, line.get("upper", value))


@cache
def is_within(lower: str, value: str, upper: str) -> bool:
    return Decimal(lower) <= Decimal(value) <= Decimal(upper)


class State:
    def __init__(self, lane: Lane, entries: int, more: Iterable[Json] = (), is_hopeful: bool = False) -> None:
        """`more` are the earlier steps of an order that is being judged. A hopeful reading takes each doubt for `after`."""
        self.more, self.is_hopeful, self.sights = list(more), is_hopeful, dict[str, Sight]()
        self.lane, self.entries, self.of, self.patches = lane, entries, defaultdict(list), defaultdict(list)
        for copy in [*lane.effects(entries), *self.more]:
            self.of["move" if copy["kind"] in ("install", "remove") else copy["kind"]].append(copy)
        for line in lane.among(entries & lane.kinds["patch"]):
            self.patches[line["kind"]].append(line)
        self.revisions = stands(self.of["revise"])
        self.plan_of = {copy["id"]: LINES[copy["revision"]] for copy in self.of["revise"]}
        self.in_force = [LINES[name] for name in {copy["revision"] for copy in self.revisions}]
        self.read_moves()
        self.read_shipped()
        self.read_measurements()
        self.read_findings()
        self.read_holds()
        self.read_releases()
        self.read_doubts()
        self.read_status()

    def named(self, ids: Iterable[str]) -> list[Plan]:
        return [self.plan_of[id_] for id_ in ids if id_ in self.plan_of]

    def supersedes(self, one: str, other: str) -> bool:
        edges = defaultdict(set)
        for copy in self.of["revise"]:
            edges[copy["id"]].update(copy["out"]["replaces"])
        return other in reach(edges, [one]) and one not in reach(edges, [other])

    def names(self, m: Json, by: Json) -> list[Plan]:
        """The plans that a measurement, or its fix `by`, names. It may gain some from what its copies saw."""
        own, sight = self.lane.seen[by["id"]], self.sight(m)
        if len(self.copies[m["source"]]) == 1:
            return self.named(own)
        second = int(min(instant(copy["at"]) for copy in self.timely(m)))
        early = {copy["id"] for copy in self.of["revise"] if int(instant(copy["at"])) <= second}
        gained = (sight.seen & (early | sight.doubted) & self.plan_of.keys()) - own
        ids = gained | own & self.plan_of.keys()
        return self.named(id_ for id_ in ids if not (gained and any(self.supersedes(other, id_) for other in ids)))

    def lines(self, m: Json, by: Json) -> list[Json]:
        plans = self.names(m, by) + self.in_force
        return [plan[m["characteristic"]] for plan in plans if m["characteristic"] in plan]

    def fails(self, m: Json, by: Json) -> bool:
        """Whether the value and verdict of `by` fail for measurement `m`."""
        name = m["characteristic"]
        lines = [m, *self.lines(m, by), *(plan[name] for plan in self.binding(by) if name in plan)]
        return by.get("verdict") == "fail" or any(breaks(line, by.get("value"), m.get("unit")) for line in lines)

    def binding(self, patch: Json) -> Iterable[Plan]:
        """The plans of each standing release that the patch did not see end."""
        seen = self.saw_ends(patch)
        return (
            plan for id_, plans in self.shipped.items() if id_ not in self.ended or id_ not in seen for plan in plans
        )

    def saw_ends(self, line: Json) -> frozenset[str]:
        """A fix saw a release exactly if its target did, or the copy that stands for that."""
        return self.sight(self.own.get(line.get("target", ""), line)).seen

    def sight(self, line: Json) -> Sight:
        copies = self.copies[line["source"]]
        if len(copies) == 1 or line["kind"] == "correct":
            return Sight(self.lane.seen[line["id"]])
        if line["source"] not in self.sights:
            self.sights[line["source"]] = self.shared_sight(copies)
        return self.sights[line["source"]]

    def shared_sight(self, copies: list[Json]) -> Sight:
        seen, ids = self.lane.seen, {copy["id"] for copy in copies}
        dated = [copy for copy in copies if STAMPED not in seen[copy["id"]]]
        parties = [
            seen[copy["id"]].union(*(seen[it["id"]] for it in dated if copy in dated and it["at"] == copy["at"]))
            for copy in self.timely(copies[0])
        ]
        some = frozenset.union(*parties)
        sure = frozenset.intersection(*parties) | some & {UNDATED, BEHIND}
        before, listings = set(), defaultdict(list)
        for copy in self.of["resolve"]:
            pairs = {(doubt["entry"], doubt["side"]) for doubt in copy["out"]["doubts"] if doubt["entry"] in ids}
            if copy["taken"] == "before":
                before |= {side for _, side in pairs}
            else:
                listings[copy["id"]].append(pairs)
        after = {side for pairs in listings.values() for _, side in set.intersection(*pairs)} - before
        doubted = some - sure
        unresolved = doubted - before - after
        return Sight(sure | doubted & after | (unresolved if self.is_hopeful else frozenset()), doubted, unresolved)

    def taken(self, m: Json) -> float:
        """Its time against its gauge's cut-off."""
        sight, times = self.sight(m), [instant(copy["at"]) for copy in self.timely(m)]
        return max(times) if sight.seen & sight.doubted & self.demanded[m.get("gauge", "")] else min(times)

    def is_older(self, m: Json, since: float) -> bool:
        """A recall with this `since` spares it."""
        return self.taken(m) < since and BEHIND not in self.sight(m).seen

    def read_shipped(self) -> None:
        """The standing releases, the plans that each names, and the releases that have ended."""
        self.releases = stands(self.of["release"])
        self.ended = {id_ for copy in self.changes for id_ in copy["out"]["ends"]}
        revisions = defaultdict(set)
        for copy in self.of["release"]:
            revisions[copy["id"]].update(copy["out"]["revisions"])
        self.shipped = {release["id"]: self.named(revisions[release["id"]]) for release in self.releases}

    def stated(self, line: Json, byte: str) -> int:
        return stated_in(self.lane.seen[line["id"]], byte)

    def round(self, line: Json) -> int:
        return self.stated(line, "f9")

    def generation(self, line: Json) -> tuple[int, int]:
        """With its birth first."""
        marks = [id_ for id_ in self.lane.seen[line["id"]] if id_[48:56] == "0" * 8]
        return self.stated(line, "f8") if marks else 0, min((int(id_[32:36], 16) for id_ in marks), default=0)

    def timely(self, line: Json) -> list[Json]:
        """Those of its copies that are not late."""
        copies = self.copies[line["source"]]
        if len(copies) == 1:
            return copies
        ages = [(self.generation(copy), instant(copy["at"])) for copy in copies]
        pairs = zip(copies, ages, strict=True)
        return [copy for copy, (own, at) in pairs if not any(other < own and time <= at for other, time in ages)]

    def standing_copy(self, m: Json) -> Json:
        """Copies here have one writer, so one with a later birth is passed over."""
        if len(timely := self.timely(m)) == 1:
            return timely[0]
        return min(timely, key=lambda copy: (self.generation(copy)[0], self.round(copy)))

    def in_turn(self, fixes: list[Json]) -> Iterable[Json]:
        """One copy of each of a measurement's fixes."""
        rest = [fix for fix in fixes if fix is self.timely(fix)[-1]]
        rest.sort(key=lambda fix: min(copy.get("number", 0) for copy in self.timely(fix)))
        has_copies = len(rest) < len(fixes)

        def is_due(fix: Json) -> bool:
            others = {copy["id"] for other in rest if other is not fix for copy in self.copies[other["source"]]}
            return not has_copies or not any(others & self.lane.seen[copy["id"]] for copy in self.timely(fix))

        while rest:
            rest.remove(fix := next(filter(is_due, rest), rest[0]))
            yield fix

    def read_measurements(self) -> None:
        self.own = {line["id"]: line for line in self.patches["measure"]}
        withdrawn, self.copies, fixes = set(), defaultdict(list), defaultdict(list)
        for line in self.patches["measure"] + self.patches["correct"] + self.patches["flag"]:
            self.copies[line["source"]].append(line)
        for fix in (fix for fix in self.patches["correct"] if fix["target"] in self.own):
            if "value" not in fix and "verdict" not in fix:
                withdrawn.add(fix["target"])
            else:
                fixes[self.own[fix["target"]]["source"]].append(fix)
        fixed = {id_: m for id_, m in self.own.items() if m is self.standing_copy(m)}
        for id_, m in fixed.items():
            for fix in self.in_turn(fixes[m["source"]]) if m["source"] in fixes else []:
                fixed[id_] = m = m | {"value": fix.get("value", m.get("value")), "verdict": fix.get("verdict")}
        by_id = {id_ for void in self.of["void"] for id_ in void.get("measurements", [])}
        plain: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        recalls: dict[str, dict[str, list[tuple[float, bool]]]] = defaultdict(lambda: defaultdict(list))
        sinces: dict[str, list[float]] = defaultdict(list)
        for void in (void for void in self.of["void"] if "gauge" in void):
            if "recall" in void:
                sinces[void["recall"]].append(instant(void["since"]) if "since" in void else 0)
                end = [(instant(void["before"]), bool(void.get("must_be_seen")))] if "before" in void else []
                recalls[void["gauge"]][void["recall"]] += end
            else:
                plain[void["gauge"]][void["id"]].append(instant(void["at"]))
        marks = {gauge: mark(list(voids)) for gauge, voids in plain.items()}
        self.demanded: dict[str, set[str]] = defaultdict(set)
        for gauge in plain.keys() | recalls.keys():
            self.demanded[gauge] = {id_ for id_, ends in recalls[gauge].items() if any(must for _, must in ends)}
            self.demanded[gauge] |= {marks[gauge]} if gauge in marks else set()

        def is_struck(m: Json) -> bool:
            gauge, seen = m.get("gauge", ""), self.sight(m).seen
            spared = {id_ for id_ in recalls[gauge] if self.is_older(m, min(sinces[id_]))}
            ends = [ends for id_, ends in recalls[gauge].items() if id_ not in spared]
            cut_off = max([*map(min, plain[gauge].values()), *map(holding, filter(None, ends))], default=0)
            unseen = not self.demanded[gauge] - spared <= seen or any(ends) and UNDATED in seen
            return unseen or not all(ends) or self.taken(m) < cut_off

        self.counting, self.voided, self.by_gauge = list[Json](), list[Json](), list[Json]()
        self.withdrawn = list[Json]()
        for m in fixed.values():
            ids = {copy["id"] for copy in self.copies[m["source"]]}
            if ids & withdrawn:
                self.withdrawn.append(m)
            else:
                struck = is_struck(m)
                (self.voided if struck or ids & by_id else self.counting).append(m)
                self.by_gauge += [m] if struck and not ids & by_id else []
        self.unjudged = [m for m in self.counting if not self.is_judged(m) and self.needs_judging(m)]

    def is_judged(self, m: Json) -> bool:
        return bool(m.get("verdict")) or any(map(has_limits, [m, *self.lines(m, m)]))

    def needs_judging(self, m: Json) -> bool:
        required = any(plan.get(m["characteristic"], {}).get("required") for plan in self.in_force)
        return required or not self.lines(m, m)

    def unmeasured(self, plans: list[Plan]) -> set[str]:
        lacking = set()
        for plan in plans:
            matching = [m for m in self.counting if not plan.mismatches(m)]
            for name, line in ((name, line) for name, line in plan.items() if line["required"]):
                meeting = [m for m in matching if m["characteristic"] == name]
                met = {m.get("sample") for m in meeting if m.get("value") or not has_limits(line)}
                owed = {m.get("sample") for m in self.voided if m["characteristic"] == name}
                lacking |= {name} if not met or owed - met else set()
            for m in self.by_gauge:
                if m["characteristic"] not in plan and (m.get("verdict") or has_limits(m)):
                    samples = {c.get("sample") for c in matching if c["characteristic"] == m["characteristic"]}
                    lacking |= set() if m.get("sample") in samples else {m["characteristic"]}
            for place in self.dismissed_places:
                if plan.get(place[0], {}).get("required", True) and self.has_lost_its_only_pass(place, plan):
                    lacking.add(place[0])
        return lacking

    @cached_property
    def dismissed(self) -> set[str]:
        """The counting measurements that have failed, and were said to be no defect."""
        disposed = defaultdict(list)
        for copy in self.of["dispose"]:
            disposed[copy["out"]["finding"]].append(copy)
        ids = {id_ for id_, copies in disposed.items() if any(it["verdict"] == "no-defect" for it in stands(copies))}
        ids |= {fix["target"] for fix in self.patches["correct"] if fix["id"] in ids}
        return {c["id"] for c in self.counting if c["id"] in ids and self.fails(c, c)}

    @cached_property
    def dismissed_places(self) -> set[Place]:
        return {place_of(c) for c in self.counting if c["id"] in self.dismissed}

    def has_lost_its_only_pass(self, place: Place, plan: Plan) -> bool:
        """Nothing but the dismissed counts there for this plan, and a passing value is voided or withdrawn."""
        others = (c for c in self.counting if place_of(c) == place and c["id"] not in self.dismissed)
        needs_value = has_limits(plan.get(place[0], {}))
        is_met = any((c.get("value") or not needs_value) and not plan.mismatches(c) for c in others)
        return not is_met and any(place_of(m) == place and not self.fails(m, m) for m in self.voided + self.withdrawn)

    def mismatched(self) -> list[list[str]]:
        found = set()
        for plan in self.in_force:
            names = self.unmeasured([plan])
            found |= {it for m in self.counting if m["characteristic"] in names for it in plan.mismatches(m)}
        return sorted(map(list, found))

    def is_for_its_plan(self, m: Json) -> bool:
        named = self.names(m, m)
        choices = [self.in_force, named] if named else [self.in_force]
        return any(not any(plan.mismatches(m) for plan in plans) for plans in choices)

    def is_answered(self, about: Json, rework: Json) -> bool:
        return any(
            rework["id"] in self.sight(m).seen
            and self.is_for_its_plan(m)
            and m["characteristic"] == about.get("characteristic")
            and (about["kind"] == "flag" or m.get("sample") == about.get("sample"))
            and (m.get("value") or not any(map(has_limits, self.lines(m, m))))
            and self.is_judged(m)
            and not self.fails(m, m)
            for m in self.counting
        )

    def is_a_finding(self, flag: Json) -> bool:
        """Every flag is, but for a stand-in that is withdrawn or that states a value which no plan fails."""
        if not is_stand_in(flag):
            return True
        copies = {copy["id"] for copy in self.copies[flag["source"]]}
        if any(fix["target"] in copies and not fix.keys() & {"value", "verdict"} for fix in self.patches["correct"]):
            return False
        name, value = flag.get("characteristic"), flag["text"].split(" ")[0]
        if flag["code"] != "refused-value" or not name or not re.fullmatch(r"-?(0|[1-9]\d*)(\.\d+)?", value):
            return True
        return any(breaks(plan[name], value, None) for plan in [*self.in_force, *self.binding(flag)] if name in plan)

    def read_findings(self) -> None:
        disposed, torn = defaultdict(list), split(self.of["dispose"], "finding")
        for copy in self.of["dispose"]:
            disposed[copy["out"]["finding"]].append(copy)
        self.scrapped = sorted({copy["out"]["finding"] for copy in self.of["dispose"] if copy["verdict"] == "scrap"})
        self.findings, self.open_findings, self.disputed = set[str](), list[str](), list[str]()
        self.repeated_findings = set[str]()  # Another copy stands for each.
        lines = self.patches["measure"] + self.patches["correct"] + self.patches["flag"]
        for line in sorted(lines, key=position):
            id_, about = line["id"], self.own.get(line.get("target"), line)
            judged = about["kind"] == "measure" and ("value" in line or "verdict" in line)
            fails = self.fails(about, line) if judged else line.get("verdict") == "fail"
            if not (fails or line["kind"] == "flag" and self.is_a_finding(line) or id_ in disposed):
                continue
            timely = [copy["id"] for copy in self.timely(line)]
            is_left = id_ not in timely or not self.findings.isdisjoint(timely)
            is_left |= any(copy["id"] in disposed for copy in self.copies[line["source"]])
            self.findings.add(id_)
            if is_left and id_ not in disposed:
                self.repeated_findings.add(id_)
                continue
            verdicts = stands(disposed.get(id_, []))
            disputed = len({copy["verdict"] for copy in verdicts}) > 1 or any(c["id"] in torn for c in verdicts)
            reworks = [copy for copy in verdicts if copy["verdict"] in ("rework", "repair")]
            waits = any(not self.is_answered(about, rework) for rework in reworks)
            if id_ not in self.scrapped and (not verdicts or disputed or waits):
                self.open_findings.append(id_)
                self.disputed += [id_] if disputed else []

    def read_holds(self) -> None:
        torn = split(self.of["lift"], "hold")
        lifted = {copy["out"]["hold"] for copy in self.of["lift"] if copy["id"] not in torn}
        self.holds: dict[str, Json] = {}
        copies = [copy for copy in self.of["hold"] if "recall" not in copy]
        for copy in (copy for copy in self.of["hold"] if "recall" in copy and self.lane.part != RECALLS):
            copies.append(copy | {"id": copy["recall"], "ref": label(copy["having"])})
            lifted |= {copy["recall"]} if "ended" in copy else set()
        for copy in (copy for copy in copies if copy["id"] not in lifted):
            saw = self.ended_before(copy) if copy.get("is_blind") else set(copy["out"]["ended"])
            self.holds[copy["id"]] = copy | {"saw": saw & self.holds.get(copy["id"], {"saw": saw})["saw"]}

    def ended_before(self, hold: Json) -> set[str]:
        time, held = instant(hold["at"]), hold["chains"]
        ends = [it for it in self.changes if all(held.get(plant, 0) > n for plant, n in it.get("chains", {}).items())]
        made = {copy["id"] for copy in self.of["release"] if instant(copy["at"]) < time}
        return made & {id_ for copy in ends if instant(copy["at"]) < time for id_ in copy["out"]["ends"]}

    def read_moves(self) -> None:
        part, moves = self.lane.part, defaultdict(list)
        for copy in self.of["move"]:
            moves[copy["part"]].append(copy | {"in": copy["assembly"] if copy["kind"] == "install" else None})
        groups = standing(placement := moves.pop(part, []))
        installs, replaced = [copy for group in groups for copy in group if copy["in"]], undone(placement)
        self.shown_in = sorted({copy["in"] for copy in installs if copy["id"] not in replaced})
        self.doubted = any(
            copy["in"] == part and copy["id"] in undone(copies) for copies in moves.values() for copy in stands(copies)
        )
        self.installed_in = sorted({copy["in"] for group in groups for copy in group} - {None})
        self.misplaced = len(self.installed_in) > 1 or any(len({c["in"] for c in group}) > 1 for group in groups)
        self.misplaced |= any(copy["id"] in replaced for copy in installs)
        self.components = sorted(p for p, copies in moves.items() if any(c["in"] == part for c in stands(copies)))
        reworks = [copy for copy in self.of["dispose"] if copy["verdict"] in ("rework", "repair")]
        self.changes = self.of["revise"] + reworks + [copy for copies in moves.values() for copy in copies]

    def against(self, id_: str, plans: list[Plan], ended: bool) -> set[Fault]:
        """What makes this release an escape."""

        def accepts(plan: Plan, m: Json) -> bool:
            line = plan.get(m["characteristic"])
            judges = line and (has_limits(line) or not line["required"])
            return bool(line and judges and not breaks(line, m.get("value"), m.get("unit")))

        def is_bound(seen: Iterable[str]) -> bool:
            return not ended or id_ not in seen

        unjudged = (m for m in self.unjudged if is_bound(self.sight(m).seen))
        names = self.unmeasured(plans) | {m["characteristic"] for m in unjudged for p in plans if not accepts(p, m)}
        findings = (f for f in self.open_findings if is_bound(self.saw_ends(self.lane.lines[self.lane.index[f]])))
        faults = [("characteristic", name) for name in names] + [("finding", finding) for finding in findings]
        is_held = any(is_bound(hold["saw"]) for hold in self.holds.values())
        return {(id_, kind, about) for kind, about in faults + [("other", "")] * bool(self.scrapped or is_held)}

    def read_releases(self) -> None:
        ended = self.ended
        count, self.escapes, clash = len({copy["id"] for copy in self.changes}), set[Fault](), False
        for id_ in (release["id"] for release in self.releases):
            outcomes = [copy["out"] for copy in self.of["release"] if copy["id"] == id_]
            self.escapes |= self.against(id_, self.shipped[id_], id_ in ended)
            clash |= (id_ in ended) == (max(out["changes"] for out in outcomes) == count)
        self.contests = (
            ["revision"] * (len({copy["plan"] for copy in self.revisions}) > 1)
            + ["installation"] * self.misplaced
            + ["component"] * self.doubted
            + ["cycle"] * bool(set(self.installed_in) & set(self.components))
            + ["release"] * clash
            + ["disposition"] * len(self.disputed)
        )

    def faults(self) -> set[Fault]:
        own = {(None, "finding", id_) for id_ in self.open_findings}
        lacking = {(None, "characteristic", name) for name in self.unmeasured(self.in_force)}
        return {fault for fault in self.escapes if fault[1] != "other"} | own | lacking

    def characteristic(self, finding: str) -> str | None:
        line = self.lane.lines[self.lane.index[finding]] if finding in self.lane.index else {}
        return self.own.get(line.get("target", ""), line).get("characteristic")

    def bearing(self, line: Json) -> set[str]:
        """The ids that a doubt about this patch bears on."""
        if line["kind"] == "flag":
            return self.ended
        reworks = (copy for copy in self.of["dispose"] if copy["verdict"] in ("rework", "repair"))
        own = {copy["id"] for copy in reworks if self.characteristic(copy["out"]["finding"]) == line["characteristic"]}
        revisions = self.sight(line).doubted & self.plan_of.keys()
        later = {id_ for id_ in revisions if any(self.supersedes(id_, other) for other in revisions)}
        return self.ended | self.demanded[line.get("gauge", "")] | own | later

    def read_doubts(self) -> None:
        self.is_escape = bool(self.escapes)
        twice = (copies[0] for copies in self.copies.values() if len(copies) > 1 and copies[0]["kind"] != "correct")
        doubtful = [line for line in twice if self.sight(line).unresolved & self.bearing(line)]
        if doubtful and not self.is_hopeful:
            hopeful = State(self.lane, self.entries, self.more, is_hopeful=True)
            faults = self.faults() - hopeful.faults()
            findings = {about for _, kind, about in faults if kind == "finding"}
            at_stake = {about if kind == "characteristic" else self.characteristic(about) for _, kind, about in faults}
            if any(
                line["characteristic"] in at_stake
                if line["kind"] == "measure"
                else any(copy["id"] in findings for copy in self.copies[line["source"]])
                for line in doubtful
            ):
                self.contests.append("copies")
                self.is_escape &= hopeful.is_escape

    def read_status(self) -> None:
        released = any(release["id"] not in self.ended for release in self.releases)
        reasons = [self.is_escape, self.scrapped, self.contests, self.holds, self.open_findings, not released, True]
        self.status = next(status for status, reason in zip(WORST_FIRST, reasons, strict=True) if reason)

    def tags(self) -> list[str]:
        """The load never adds a tag 32 times between two removals, so each `untag` lists all that it removes."""
        untags, listed = defaultdict(list), set()
        for untag in self.patches["untag"]:
            untags[untag.get("source", untag["id"])].append(untag)
        for copies in untags.values():
            first = min(instant(copy["at"]) for copy in copies)
            earliest = [copy for copy in copies if instant(copy["at"]) == first]
            listed |= set.intersection(*({(copy["tag"], id_) for id_ in copy["adds"]} for copy in earliest))
        removed = {tag.get("source") for tag in self.patches["tag"] if (tag["tag"], tag["id"]) in listed}
        return sorted({tag["tag"] for tag in self.patches["tag"] if tag.get("source") not in removed})

    def fields(self) -> dict[str, list[str]]:
        fields = defaultdict(set)
        for line in self.patches["measure"] + self.patches["note"] + self.of["revise"]:
            for name, text in line.get("fields", {}).items():
                fields[name].add(text)
        return {name: sorted(texts) for name, texts in fields.items()}

    def stamps(self) -> list[Json]:
        return [it["stamp"] for it in self.patches["stamp"] + self.of["stamp"]]

    def has_field(self, name: str, text: str) -> bool:
        """Lots and listings compare plain forms. The load's texts differ from those only in case."""
        if name == STAMP_FIELD:
            return any(warrant["key"] == text for stamp in self.stamps() for warrant in stamp["warrants"])
        return text.lower() in map(str.lower, self.fields().get(name, []))

    def summary(self) -> Json:
        counters, measured = Counter[str](), Json()
        for line in {line["source"]: line for line in self.patches["count"]}.values():
            counters[line["counter"]] += line["delta"]
        for m in sorted(self.counting, key=self.round):
            count, _, _, failing = measured.get(m["characteristic"], [0, 0, 0, 0])
            measured[m["characteristic"]] = [count + 1, m["id"][:12], m.get("value"), failing + self.fails(m, m)]
        return {
            "entries": self.entries.bit_count(),
            "status": self.status,
            "counters": {name: str(total) for name, total in counters.items()},
            "tags": self.tags(),
            "installed_in": self.shown_in,
            "components": self.components,
            "measured": measured,
            "voided": dict(Counter(m["characteristic"] for m in self.voided)),
            "unjudged": sorted({m["characteristic"] for m in self.unjudged}),
            "mismatched": self.mismatched(),
            "fields": self.fields(),
            "contests": self.contests,
            "scrapped": short(self.scrapped),
            "pieces": short(sorted({run for copy in self.of["piece"] for run in copy["runs"]})),
            "holds": short(sorted(self.holds)),
            "open_findings": short(self.open_findings),
            "revisions": short(copy["id"] for copy in self.revisions),
            "releases": short(copy["id"] for copy in self.releases),
        }
