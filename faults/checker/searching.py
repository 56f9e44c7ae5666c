"""The promises about other ways to ask: at a frontier, by pages, by filters, and for where a part is used."""

from collections import defaultdict

from .auditing import is_listed
from .evidence import Evidence, Verdict
from .record import Call


def framed(evidence: Evidence, verdict: Verdict) -> None:
    """P4: a read at a frontier has all that its plant had shown by then, and nothing sent later, at any node and time."""
    record = evidence.record
    taken: dict[str, list[Call]] = defaultdict(list)
    for call in record.answered("frontier"):
        taken[call.json["history_hash"]].append(call)
    sent = {call.event["key"]: call.sent for call in reversed(list(record.calls("patches")))} | evidence.first_sent
    first: dict[tuple[str, str], Call] = {}
    for call in record.calls("framed"):
        name, part = call.body["frontier"]["history_hash"], call.body["part"]
        if call.code == "basis-not-held" and not verdict.holds(
            all(
                (source.node, source.life) != (call.node, call.life) or source.answered > call.sent
                for source in taken[name]
            )
        ):
            verdict.broken(f"{call} does not hold a frontier that it gave")
        if not call.ok and call.code != "no-such-part":
            continue
        lane, other = evidence.lanes[part], first.setdefault((name, part), call)
        if not verdict.holds(call.status == other.status and (call.lines == other.lines or not call.ok)):
            verdict.broken(f"{call} and {other} differ at one frontier")
        shown = lane.at(call.json["basis"]) if call.ok else 0
        entries = (lane.entries.get(id, {}) for id in lane.ids(shown))
        newest = max(
            (sent.get((it.get("source") or it.get("key") or "").split("#")[0], 0) for it in entries), default=0
        )
        for source in taken[name]:
            owed = evidence.shown.before(source.node, source.life, part, source.sent) if lane.describes(shown) else 0
            if not verdict.holds(not owed & ~shown and newest < source.answered + record.skew_s):
                verdict.broken(f"{call} shows less or more of {part} than there was at {source}")


def searched(evidence: Evidence, verdict: Verdict) -> None:
    """At the end, a trail's pages add up to it, and filtered listings and `uses` agree with the readings and trails."""
    record = evidence.record
    last = {(call.verb, call.node, call.part): call for call in record.answered("reading", "trail") if call.final}
    pages: dict[tuple[str, str], list[str]] = defaultdict(list)
    for call in record.answered("page"):
        pages[call.node, call.part] += call.lines
    for (plant, part), lines in pages.items():
        if not verdict.holds(tuple(lines) == last["trail", plant, part].lines):
            verdict.broken(f"the pages of {part} at {plant} do not add up to its trail")

    def has(plant: str, part: str, name: str, value: str) -> bool:
        reading = last["reading", plant, part].json
        if name in ("status", "tag"):
            return value in (reading["tags"] if name == "tag" else [reading["status"]])
        value = record.members[value]["writer"] if name == "writer" else value
        return any(evidence.parsed[line].get(name) == value for line in last["trail", plant, part].lines)

    found: dict[tuple[str, str, str], set[str]] = defaultdict(set)
    for call in record.answered("search"):
        ((name, value),) = (item for item in call.query.items() if item[0] != "after")
        found[call.node, name, value].update(row["part"] for row in call.json["parts"])
    for (plant, name, value), parts in found.items():
        owed = {part for verb, node, part in last if (verb, node) == ("trail", plant) and has(plant, part, name, value)}
        owed = {part for part in owed if is_listed(part, last["reading", plant, part].json["status"])}
        if not verdict.holds(parts == owed):
            verdict.broken(f"the listing by {name} {value} at {plant} is wrong about {min(parts ^ owed)}")
    for call in record.answered("uses"):
        above, stack = {}, [call.part]
        while stack:
            if (part := stack.pop()) not in above:
                # An adoption may have only the component's side of an installation.
                read = last.get(("reading", call.node, part))
                reading = read.json if read else {"status": None, "installed_in": []}
                above[part] = reading["status"], reading["installed_in"]
                stack += reading["installed_in"]
        if not verdict.holds(
            above == {row["part"]: (row["status"], row["installed_in"]) for row in call.json["parts"]}
        ):
            verdict.broken(f"{call} differs from the readings, which give {above}")
