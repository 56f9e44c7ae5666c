"""spec/membership.md and spec/sites.md: who counts, what `sites` says, and what a site's loss may cost."""

from check_fresh import CHANGES, counted, settled
from checking import Judge, place

SITE_START_S = 15


def counting(judge: Judge) -> None:
    for joiner in judge.record.of("joiner"):
        waits = not joiner["ready"] and not joiner["counts"] and joiner["node"] not in joiner["counted"]
        judge.demand("joins wait", waits and joiner["dead"] in (joiner["waiting_for"] or ""), str(joiner))
    plants = [status for status in judge.rest["statuses"] if status.get("role") == "plant"]
    names = {status["node"].removesuffix("-clone") for status in plants}
    for status in plants:
        told = f"{status['node']} ends counting {status['counted_plants']}"
        judge.demand("all count", status["counts"] and set(status["counted_plants"]) == names, told)
    for order in judge.record.of("order"):
        if order["key"].startswith("majority-"):
            told = f"{place(order)}: {order['code']} {order.get('error')}"
            judge.demand("a majority releases", order["code"] == 200, told)


def founding(judge: Judge) -> None:
    for event in judge.record.of("unfounded"):
        is_right = event["hold"] == 200 and event["release"] != 200 and not event["counting"]
        judge.demand("only found founds", is_right, f"before `found`: {event}")
    for call in judge.record.of("found"):
        due = {"founded": True, "plants": sorted(counted(judge, call["t0"]))}
        is_right = call["answer"] == due if call["is_first"] else not (call["answer"] or {}).get("founded")
        judge.demand("founds once", is_right, f"{place(call)}: {call['answer'] or call.get('error')}")


def forces(judge: Judge) -> None:
    """The runner goes by the plants' statuses. Here its own faults must show that half of the plants had lost their seats."""
    for force in (it for it in judge.record.of("command") if it["verb"] == "found --force"):
        barriers = (it for it in judge.record.of("barrier") if it["held"] and it["whole"] and it["t1"] < force["t"])
        start = max(it["t"] for it in judge.record.of("member"))
        *_, last = {"healed": start + 1e-3, "t0": start}, *barriers
        harms = [it for it in judge.losses.lost + judge.losses.of("revoke") if last["healed"] < it["t"] < force["t"]]
        harms += [it for it in judge.losses.of("clone") if it["t"] < force["t"]]
        lost = {it["node"].removesuffix("-clone") for it in harms} | set(last.get("in_doubt", []))
        retired = {it["node"] for it in judge.losses.of("retire") if it["t"] < force["t"] and last["t0"] < it["until"]}
        # A plant that was joining or leaving meanwhile may count, and may have no seat.
        left, plants = counted(judge, last["healed"]) - lost - retired, counted(judge, force["t"])
        told = f"releases waited for force at t={force['t']:.2f}, though {left} of {plants} had their seats"
        judge.demand("force is for a disaster", 2 * len(left) <= len(plants), told)


def majorities(judge: Judge) -> None:
    """No plant leaves a list unless it was retired or revoked, and no plant in doubt helps with that."""
    forced = [it["t"] for it in judge.record.of("command") if it["verb"] == "found --force"]
    for status in (it for it in judge.record.of("status") if it.get("counts") and not it["counting_problem"]):
        since = max((it["t1"] for it in judge.losses.barriers if it["t1"] < status["t0"]), default=0)
        if not any(since < time < judge.losses.spread_by(status["t1"]) and time < status["t1"] + 5 for time in forced):
            lacking = settled(judge, status, since, *CHANGES) - set(status["counted_plants"])
            judge.demand("a majority changes", not lacking, f"{place(status)} does not count {lacking}")
    for event in judge.record.of("retire-in-doubt"):
        judge.demand("a majority changes", event["exit"] and set(event["named"]) <= set(event["counted"]), str(event))


def sites(judge: Judge) -> None:
    count = judge.losses.site_count
    calms = judge.record.of("calm")
    for order in judge.record.answered("order"):
        said, told = order["answer"]["sites"], f"{place(order)} says sites: {order['answer']['sites']}"
        implied = 2 if order.get("min_copies", 1) > 1 and count > 1 else 1
        judge.demand("min_sites", said >= order.get("min_sites", implied), told)
        judge.demand("sites", said <= count, f"{told}, in a fleet of {count}")
        if not order["retry"] and any(calm["t0"] < order["t0"] and order["t1"] < calm["t1"] for calm in calms):
            judge.demand("a second site", said > 1, f"{told}, with every site in reach")
    for order in judge.record.of("survivor"):
        judge.demand("P1 sites", order["shown"], f"no other site shows {order['key']} of {order['node']}")
    for start in judge.record.of("site-start"):
        judge.demand("a site starts", start["took"] and start["seconds"] < SITE_START_S, str(start))


def finalising(judge: Judge) -> None:
    """A fleet is finalised exactly if no plant runs the last release."""
    tries = judge.record.of("finalising")
    for event in (it for it in tries if it["old"]):
        is_named = all(name in event["said"] for name in event["old"])
        judge.demand("finalising waits for old plants", event["exit"] == 1 and is_named, str(event))
    for status in (it for it in judge.rest["statuses"] if tries):
        judge.demand("finalising waits for old plants", status["finalised"], f"{status['node']} ends not finalised")
