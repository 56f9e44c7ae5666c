"""The promises about what a reader sees: P2, P3, P4 and P6."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterator

from .evidence import Evidence, Verdict
from .lanes import Lane, basis_bytes, is_failure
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
