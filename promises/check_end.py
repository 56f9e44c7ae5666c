"""P2, P3, P5 and P7: probes, bad files and costs. And once all is at rest: agreement, searches, the feed and forks."""

from collections.abc import Callable

from check_service import has_damage
from check_tablets import certain_forks
from checking import Judge
from lane import heads
from laws import reach
from parts import PEOPLE, RECALLS, WATCHED_TABLETS
from record import Json

IDLE_BYTES, IDLE_ROUND_TRIPS = 4096, 6
NO_PARTS = (RECALLS, PEOPLE)  # These are listed only if something is amiss there.


def agreement(judge: Judge) -> None:
    first, *others = judge.finals("plant")
    whole = {it["node"]: it["history_hash"] for it in judge.rest["statuses"] if it.get("role") == "plant"}
    judge.demand(
        "P2 identical", len(set(whole.values())) == 1 and len(whole) == 1 + len(others), f"history hashes: {whole}"
    )
    for node in others + judge.finals("tablet"):
        for kind in ("readings", "trails"):
            for part, digest in node[kind].items():
                if node in others or node["ids"][part] == list(judge.lanes[part].index):  # Otherwise `tablets` fails.
                    told = f"{kind} of {part}: {node['node']} and {first['node']} differ"
                    judge.demand("P2 identical", digest and digest == first[kind][part], told)
    for node in others:
        differing = [photo for photo, digest in first["photos"].items() if node["photos"].get(photo) != digest]
        judge.demand("P1 photos", not differing, f"{node['node']} and {first['node']} differ on photos {differing[:2]}")
    readings = {node["node"]: node["readings"] for node in judge.record.of("final")}
    for node in judge.record.of("final") + judge.record.of("verified"):
        verify = node["verify"]
        call = node.get("verify_call", node)
        faults = verify.get("faults", [])
        only_damage = faults and all("the log is damaged" in it for it in faults) and not verify["false_receipt_count"]
        if only_damage and has_damage(judge, {"node": node["node"], "began": call["t0"], "t": call["t1"]}):
            judge.notes["verifications that reported wide damage"] += 1
            continue
        judge.demand(
            "P2 verify",
            verify.get("fault_count") == verify.get("false_receipt_count") == 0,
            f"{node['node']}: {verify}",
        )
    for replay in judge.record.of("replay"):
        judge.demand("P2 replay", replay["sha"] == readings[replay["node"]][replay["part"]], str(replay))


def tablets(judge: Judge) -> None:
    """At rest, after a sync that succeeded, a tablet and the plants have the same entries of each part on its list."""
    for tablet in judge.finals("tablet"):
        for part, ids in tablet["ids"].items():
            plants, where = judge.lanes[part].index.keys(), f"{part} at {tablet['node']}"
            lacking, extra = plants - ids, set(ids) - plants
            saved = extra & judge.acknowledged
            if part not in tablet["dropped"]:
                judge.demand("P8 tablets caught up", not lacking, f"{where} lacks {len(lacking)} entries")
            judge.demand(
                "P1 only on a tablet",
                not saved,
                f"{where} has acknowledged entries that no plant has: {sorted(saved)[:2]}",
            )
            judge.demand(
                "P2 only on a tablet",
                saved or not extra,
                f"{where} shows {len(extra)} unacknowledged entries that no plant has",
            )


def probes(judge: Judge) -> None:
    for probe in judge.record.of("probe"):
        whole = probe["marked"] or not {200, 404} <= set(probe["codes"])
        judge.demand("P3 probes", whole, f"{probe['node']} shows only some of {probe['parts']}")


def files(judge: Judge) -> None:
    for file in judge.record.of("file"):
        right = file["code"] == 200 if file["sound"] else file["code"] in (400, 422) and file["error"]
        judge.demand("P5 refused", right, f"{file['case']}: {file['code']} {file.get('error')}")
    due = set() if judge.record.theme["hosts"] else {"FORGED/first", "FORGED/sound"}
    admitted = {part for part in judge.record.trails if part.startswith("FORGED/")}
    is_right = admitted <= due if judge.losses.of("disaster") else admitted == due
    judge.demand("P5 refused", is_right, f"admitted: {admitted}")
    for status in judge.rest["statuses"] + judge.record.of("status"):
        unfair = [it for it in status.get("refusals", []) if it["peer"]]
        unfair = [it for it in unfair if not (judge.losses.of("revoke") and "revoked" in it["reason"])]
        judge.demand("P5 sound history is taken", not unfair, f"{status['node']}: {unfair}")


def costs(judge: Judge) -> None:
    """A photo that was destroyed stays missing, and a plant may name it at each sync."""
    for sync in judge.record.of("sync"):
        if limit := {"nothing-missing": 1_000, "one-missing": 8_000}.get(sync["why"]):
            answer, asked_for = sync["answer"], 34 * judge.rest["statuses"][0].get("photos_missing", 0)
            cost = answer and answer["bytes_sent"] + answer["bytes_received"]
            judge.demand("P7 cost", answer and cost <= limit + asked_for, str(sync))
    for sync in judge.record.of("idle-sync"):
        answer, asked_for = sync["answer"], 34 * judge.rest["statuses"][0].get("photos_missing", 0)
        is_cheap = answer and answer["bytes_sent"] + answer["bytes_received"] <= IDLE_BYTES + asked_for
        is_idle = is_cheap and answer["sent"] == answer["received"] == 0 and answer["round_trips"] <= IDLE_ROUND_TRIPS
        judge.demand("P7 cost", is_idle, str(sync))


def is_spoiled(judge: Judge, part: str) -> bool:
    """One of its components is bad. In a released assembly, so is one that is in work."""
    below = {name: set(state.components) for name, state in judge.last.items() if state.components}
    good = ["released"] if judge.last[part].status == "released" else ["released", "in-work"]
    return any(name == part or judge.last[name].status not in good for name in reach(below, below.get(part, [])))


def matches(judge: Judge, part: str, query: Json) -> bool:
    state = judge.last[part]
    if part in NO_PARTS and state.status == "in-work":
        return False
    tests: dict[str, Callable[[str], bool]] = {
        "status": lambda status: state.status == status,
        "tag": lambda tag: tag in state.tags(),
        "gauge": lambda gauge: any(m.get("gauge") == gauge for m in state.own.values()),
        "field": lambda field: state.has_field(*field.split("=")),
        "writer": lambda writer: any(line["writer"] == writer for line in state.lane.lines),
    }
    return all(tests[name](value) for name, value in query.items())


def searches(judge: Judge) -> None:
    spoiled = {part for part, state in judge.last.items() if state.components and is_spoiled(judge, part)}
    found: dict[str, list[tuple[str, str, bool]]] = {}
    for search in judge.record.of("search"):
        if (query := str(search["query"])) not in found:
            parts = [part for part in sorted(judge.last) if matches(judge, part, search["query"])]
            found[query] = [(part, judge.last[part].status, part in spoiled) for part in parts]
        if search["rows"] is None:
            judge.demand("listings", False, f"{query} at {search['node']}: no answer")
            continue
        rows = [(row["part"], row["status"], "unreleased_component" in row) for row in search["rows"]]
        judge.demand("listings", rows == found[query], f"{query} at {search['node']}: {set(rows) ^ set(found[query])}")
    above = {part: set(state.installed_in) for part, state in judge.last.items()}
    for uses in judge.record.of("uses"):
        states = {part: judge.last.get(part) for part in reach(above, [uses["part"]])}
        due: Json = {part: [it.status, it.shown_in] if it else [None, []] for part, it in states.items()}
        is_right = due == {row["part"]: [row["status"], row["installed_in"]] for row in uses["rows"] or []}
        kinds = judge.lanes[uses["part"]].kinds  # A name with only rejected orders is taken for a typo.
        judge.demand("uses", is_right if kinds["patch"] | kinds["accepted"] else uses["code"] == 404, str(uses))


def changed_since_listing(judge: Judge, node: str) -> set[str]:
    """The parts that surely changed at the node after its feed's last listing, so that the feed must give them."""
    record = judge.record
    refused = max((it["t1"] for it in record.of("stale") + record.of("feed-begun") if it["node"] == node), default=0)
    pages = (it["t0"] for it in record.of("changes") if it["node"] == node and it["t0"] > refused)
    listed, calls = min(pages, default=0), record.of("order") + record.of("record")
    names = [(call.get("key") or call["name"], call["t0"] > listed) for call in calls]
    later = {name for name, is_later in names if is_later} - {name for name, is_later in names if not is_later}
    lines = (line for trail in record.trails.values() for line in trail)
    changed = {it["part"] for it in lines if (it.get("key") or it.get("source", "").split("#")[0]) in later}
    for read in record.answered("read"):
        if read["node"] == node and read["latest"] and read["t0"] > listed and read["part"] not in changed:
            lane = judge.lanes[read["part"]]
            changed |= {lane.part} if lane.under(heads(read["basis"])) != lane.all else set()
    return changed


def feeds(judge: Judge) -> None:
    lasts = {feed["node"]: feed["last"] for feed in judge.record.of("feed")}
    for feed in judge.record.of("feed-failed"):
        is_gone = all(final["node"] != feed["node"] for final in judge.finals("plant") + judge.finals("tablet"))
        judge.demand("feed", is_gone, f"the last call of a feed failed: {feed}")
    watched = [tablet for tablet in judge.finals("tablet") if tablet["node"] in WATCHED_TABLETS]
    for final in judge.finals("plant") + watched:
        changed = changed_since_listing(judge, final["node"])
        for part in final["readings"]:
            node, state = final["node"], judge.last[part]
            row = lasts.get(node, {}).get(part, {})
            if part in NO_PARTS and state.status == "in-work" and not row:  # The first listing leaves it out.
                continue
            # The feed names a component only for a released assembly.
            is_named = state.status == "released" and state.components and is_spoiled(judge, part)
            is_last = state.lane.under(heads(row["basis"])) == state.entries if "basis" in row else part not in changed
            right = is_last and row.get("status") == state.status and (not is_named or "unreleased_component" in row)
            right = right and not row.get("stale")  # At rest it is followed, and awaits no recall.
            judge.demand("feed", right, f"{part} ends {state.status}, and the feed of {node} last gave {row}")


def forks(judge: Judge) -> None:
    forkable = {fault["node"] for fault in judge.losses.lost + judge.losses.of("clone")}
    for status in judge.record.of("status"):
        forked = {fork["name"] for fork in status["forks"]}
        judge.demand("forks", forked <= forkable, f"{status['node']} reports forks of {forked}")
    due = certain_forks(judge)
    for clone in judge.losses.of("clone"):
        later = [shift for shift in judge.record.answered("record") if shift["t0"] > clone["t"] + 1]
        lines = [(shift["node"], judge.patches.get(shift["patches"][0]["source"])) for shift in later]
        wrote = {node for node, line in lines if line and not judge.lanes[line["part"]].is_piece(line["id"])}
        due |= {clone["node"]} if {clone["node"], f"{clone['node']}-clone"} <= wrote else set()
    for status in (status for status in judge.rest["statuses"] if status.get("role") == "plant"):
        forked = {fork["name"] for fork in status["forks"]}
        judge.demand("forks", due <= forked <= forkable, f"{status['node']} reports forks of {forked}")
