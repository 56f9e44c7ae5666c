"""docs/membership.md and docs/sites.md: who counts, what `sites` says, and what a site's loss may cost."""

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
