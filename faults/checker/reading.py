"""The promises about what a reader sees: P2, P3, P4 and P6."""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache

from .evidence import Evidence, Verdict
from .keeping import packless
from .lanes import Lane, basis_bytes, basis_ids, is_failure
from .record import Call, Json


def identical(evidence: Evidence, verdict: Verdict) -> None:
    """P2: equal bases give equal bytes, equal history hashes mean equal histories, and all nodes end up alike."""
    record = evidence.record
    first: dict[object, tuple[object, Call]] = {}

    def agree(about: tuple[str, ...], value: object, call: Call) -> None:
        known, source = first.setdefault(about, (value, call))
        if source is not call and not verdict.holds(known == value):
            verdict.broken(f"{call} and {source} differ in {' '.join(about)[:80]}")

    for call in record.answered("reading"):
        agree(("the reading of", call.part, "at", call.json["basis"]), call.lines, call)
    for call in record.answered("reading", "trail"):
        follows = record.members[call.node]["follows"]
        if call.final and (follows is None or call.part in follows):
            agree(("the last", call.verb, "of", call.part), call.lines, call)
    for call in record.answered("status"):
        if record.holds_everything(call.node):
            agree(("the entries under the history hash", call.json["history_hash"]), call.json["entries"], call)
            if call.final and call.node in record.plants:
                agree(("the last count of entries",), call.json["entries"], call)
    for plant, call in record.last("status").items():
        if plant in record.plants:
            agree(("the last history hash",), call.json["history_hash"], call)


def whole(evidence: Evidence, verdict: Verdict) -> None:
    """P3: a plant that has shown any of a shift or of an order shows all of it. A trail has each entry's parents."""
    record = evidence.record
    units: dict[str, dict[str, int]] = defaultdict(lambda: defaultdict(int))
    for part, lane in evidence.lanes.items():
        for id, entry in lane.entries.items():
            if "source" in entry:
                units[entry["source"].split("#")[0]][part] |= lane.bit(id)
    for call in record.answered("patches"):
        for part, mask in evidence.shows(call).items():
            units[call.event["key"]][part] |= mask
    for call in record.answered("orders"):
        for part, basis in call.json["bases"].items():
            units[f"{call.body['key']} in {call.json['tick']}"][part] |= evidence.lanes[part].exactly(basis_ids(basis))
    # An adoption may have a piece of a shift or an order, but only of one that has lost its every pack.
    adopted_at = cache(evidence.adoptions.at)
    touched = {name for name, masks in units.items() if min(map(adopted_at, masks), default=math.inf) < math.inf}
    lost = packless(evidence, adopted_at) if touched else {}
    orphans = {name for name in touched if any(mask & lost.get(part, 0) for part, mask in units[name].items())}

    def proves_pack(call: Call, name: str, part: str) -> bool:
        return name not in orphans or call.answered <= adopted_at(part)

    by_part: dict[str, list[tuple[str, int]]] = defaultdict(list)
    for name, masks in units.items():
        for part, mask in masks.items() if len(masks) > 1 or sum(masks.values()).bit_count() > 1 else ():
            by_part[part].append((name, mask))
    begun: dict[tuple[str, int, str], Call] = {}
    for call in sorted(record.answered("reading", "trail", "changes"), key=lambda call: call.answered):
        if record.holds_everything(call.node) and "basis" not in call.query:
            for part, shown in evidence.shows(call).items():
                for name, mask in by_part[part]:
                    if mask & shown and proves_pack(call, name, part):
                        begun.setdefault((call.node, call.life, name), call)
    for call, shown in evidence.reads:
        for name, mask in by_part[call.part]:
            first, shows_pack = (
                begun.get((call.node, call.life, name)),
                mask & shown and proves_pack(call, name, call.part),
            )
            gone = evidence.lacks(call, shown, mask) if first else 0
            if first and (first.answered < call.sent or shows_pack) and not verdict.holds(not gone):
                lacks = evidence.lanes[call.part].name(gone)
                verdict.broken(f"{first} shows some of {name}, but {call} lacks {lacks}")
    for call in {call.lines: call for call in record.answered("trail")}.values():
        seen: set[str] = set()
        for entry in map(evidence.parsed.__getitem__, call.lines):
            if not verdict.holds(seen.issuperset(entry["parents"])):
                verdict.broken(f"{call} has {entry['id'][:12]} before, or without, one of its parents")
            seen.add(entry["id"])
    sizes = {call.event["key"]: len(call.body) for call in record.calls("patches")}
    for name, masks in units.items():
        found = sum(mask.bit_count() for mask in masks.values())
        if name in sizes and name not in orphans and not verdict.holds(found >= sizes[name]):
            verdict.broken(f"only {found} of the {sizes[name]} patches of {name} were saved")


def misreadings(lane: Lane, reading: Json) -> Iterator[str]:
    """Works out again, from the entries under the basis alone, the fields that need no plan."""
    mask = lane.at(reading["basis"])
    entries = [lane.entries[id] for id in lane.ids(mask)]
    kinds: dict[str, list[Json]] = defaultdict(list)
    for entry in entries:
        kinds[entry["kind"]].append(entry)
    steps = [(step, outcome) for _, step, outcome in lane.effects(kinds["receipt"])]
    counters: Counter[str] = Counter()
    for entry in kinds["count"]:
        counters[entry["counter"]] += entry["delta"]
    removed = {(entry["tag"], id) for entry in kinds["untag"] for id in entry["adds"]}
    holds = {step["id"] for step, _ in steps if step["kind"] == "hold"}
    holds -= {outcome["hold"] for step, outcome in steps if step["kind"] == "lift"}
    expected = {
        "history_hash": hashlib.sha256(b"tl1h" + basis_bytes(reading["basis"])).hexdigest(),
        "entries": len(entries),
        "counters": {name: str(total) for name, total in counters.items()},
        "tags": sorted({entry["tag"] for entry in kinds["tag"] if (entry["tag"], entry["id"]) not in removed}),
        "holds": sorted(holds),
    }
    given = reading | {"holds": [hold["id"] for hold in reading["holds"]]}
    yield from (f"{name} is {given[name]}, not {value}" for name, value in expected.items() if given[name] != value)
    measured = Counter(entry["characteristic"] for entry in kinds["measure"])
    counts = Counter({name: each["count"] for name, each in reading["measurements"].items()})
    if counts - measured or (measured - counts and not any(step["kind"] == "void" for step, _ in steps)):
        yield f"it counts {dict(counts)} of {dict(measured)} measurements"
    findings = {finding["id"] for finding in reading["open_findings"]}
    if beyond := lane.exactly(findings | {each["id"] for each in reading["measurements"].values()}) & ~mask:
        yield f"it shows {lane.name(beyond)}, from beyond its basis"
    failures = {entry["id"] for entry in entries if is_failure(entry)}
    failures -= {outcome["finding"] for step, outcome in steps if step["kind"] == "dispose"}
    if failures - findings:
        yield f"it hides the finding {lane.name(lane.exactly(failures - findings))}"
    if (failures or holds) and reading["status"] in ("released", "in-work"):
        yield f"it is {reading['status']} with an open finding or hold"


def basis(evidence: Evidence, verdict: Verdict) -> None:
    """P4: a read gives the basis that was asked for, and shows just what lies under the basis that it names."""
    for call in evidence.record.answered("reading", "trail"):
        lane = evidence.lanes[call.part]
        if "basis" in call.query and not verdict.holds(evidence.shows(call)[call.part] == lane.at(call.query["basis"])):
            verdict.broken(f"{call} shows other entries than those under the basis that it was asked for")
    for call in {call.lines: call for call in evidence.record.answered("reading")}.values():
        lane = evidence.lanes[call.part]
        if lane.describes(lane.at(call.json["basis"])):
            wrong = list(misreadings(lane, call.json))
            if not verdict.holds(not wrong):
                verdict.broken(f"{call}: {'; '.join(wrong)[:400]}")


def position(evidence: Evidence, verdict: Verdict) -> None:
    """P6: a height follows from the parents, trails go by position, and a patch comes after all its tablet showed."""
    for entry in evidence.parsed.values():
        entries = evidence.lanes[entry["part"]].entries
        heights = [entries[id]["height"] for id in entry["parents"] if id in entries]
        if not verdict.holds(entries.get(entry["id"]) == entry):
            verdict.broken(f"{entry['id'][:12]} of {entry['part']} has two different lines in trails")
        elif len(heights) == len(entry["parents"]) and entry["height"] != 1 + max(heights, default=0):
            verdict.broken(
                f"{entry['id'][:12]} of {entry['part']} has height {entry['height']} on parents at {heights}"
            )
    for call in {call.lines: call for call in evidence.record.answered("trail")}.values():
        positions = [(evidence.parsed[line]["height"], evidence.parsed[line]["id"]) for line in call.lines]
        if not verdict.holds(positions == sorted(set(positions))):
            verdict.broken(f"{call} is not in the order of positions")
    first_sent: dict[str, float] = {}
    for call in evidence.record.calls("patches"):
        sent = first_sent.setdefault(call.event["key"], call.sent)
        firsts = (
            {patch["part"]: id for patch, id in reversed(list(zip(call.body, call.json["ids"], strict=False)))}
            if call.ok
            else {}
        )
        for part, id in firsts.items():
            lane = evidence.lanes[part]
            skipped = evidence.shown.before(call.node, call.life, part, sent) & ~lane.under([id])
            if id in lane.entries and not verdict.holds(not skipped):
                verdict.broken(f"{call} did not build on {lane.name(skipped)} of {part}, which its tablet had shown")
