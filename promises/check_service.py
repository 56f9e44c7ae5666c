"""Errors have a listed code and a cause, and nodes go on serving where the manual says that they do."""

from check_tablets import may_be_withheld
from checking import Judge, place
from parts import BACKLOG_TICKS, PATIENCE_S
from record import Json

READY_LAG_S = 0.1
STOPPING_S = 10  # The load drains a node for no longer.
PART_READS = ("/v1/reading", "/v1/trail", "/v1/export")
OF_A_PART = "reading trail export graph uses known work table to-sign dry-run"
ORDERS = "orders order-stream"
ONLY_AT = {  # These need no fault, but only these calls may get them.
    "no-such-part": OF_A_PART,
    "no-such-photo": "photo",
    "basis-not-held": f"reading trail table {ORDERS}",
    "may-be-recorded": "files",
    "unreachable": "sync",
    "stale-cursor": "changes parts",
    "out-of-touch": f"{ORDERS} found",
    "busy": f"{OF_A_PART} {ORDERS} frontier recalls parts changes sync receive send verify found",
}
DEFERRED_AT = {"plant": f"{ORDERS} dry-run export photo receive", "tablet": "sync known work to-sign"}
CODES = {
    400: "bad-input wrong-role",
    401: "unauthorized",
    403: "forbidden",
    404: "no-such-part no-such-photo",
    409: "basis-not-held key-reused may-be-recorded stale-cursor needs-force",
    422: "refused",
    502: "unreachable",
    503: "catching-up busy deferred out-of-touch too-few-copies releases-stopped archive-stalled "
    "stopping storage damaged",
    507: "disk-full",
}


def is_on_its_way(judge: Judge, error: Json) -> bool:
    """spec/photos.md: a plant that finds no copy of a photo answers 503 if any archive fails. No plant need have had this one."""
    record, time = judge.record, error["t0"]
    photo = next((it["photo"] for it in record.of("photo") if (it["node"], it["t0"]) == (error["node"], time)), "")
    takings = [it for it in record.of("record") if any(patch.get("photo") == photo for patch in it["patches"])]
    proofs = [it for it in record.answered("photo") if it["photo"] == photo]
    proofs += [it for it in record.of("photos-archived") if photo in it["photos"]]
    syncs = (sync for taking in takings for sync in judge.losses.after(taking, judge.losses.syncs))
    proofs += [sync for sync in syncs if sync["peer"].startswith("plant")]
    return bool(takings) and all(time < it["t1"] for it in proofs)


def has_cause(judge: Judge, error: Json, provoked: set[tuple[str, float]], demanding: set[tuple[str, float]]) -> bool:
    def befell(kind: str) -> bool:
        faults = (fault for fault in judge.losses.of(kind) if fault["node"] == error["node"])
        return any(
            fault["t"] < error["t1"] and error["t0"] < float(fault.get("until") or error["t0"]) + 3 for fault in faults
        )

    call = error["path"].removeprefix("/v1/")
    match error["problem"]:
        case code if code in ONLY_AT:
            return call in ONLY_AT[code].split()
        case "storage" | "disk-full":
            return befell("full-disk") or error["problem"] == "storage" and befell("hung-disk")
        case "stopping":
            asked = (it["t0"] for it in judge.record.of("end") if it["node"] == error["node"] and it["gently"])
            own = (it["t"] for it in judge.record.of("reopened") if it["node"] == error["node"])
            stops = (time for time in (*asked, *own) if time < error["t1"] + READY_LAG_S)
            return any(error["t0"] < judge.reach.back(error["node"], time + STOPPING_S) for time in stops)
        case "deferred" if error["node"].startswith("tablet") and error["path"] in PART_READS:
            return call == "export" and "is owed a void" in error["error"] or may_be_withheld(judge, error)
        case "deferred" if call in (
            "patches",
            "files",
        ):  # spec/disks.md: as for a correction of a part that was let go.
            return bool(judge.record.theme["budgets"])
        case "deferred":
            return call in DEFERRED_AT[error["node"].split("-")[0]].split()
        case "too-few-copies" if (error["node"], error["t0"]) in demanding:
            return True
        case "bad-input" if "withdrawn" in error["error"]:
            recalls = (it for it in judge.record.of("order") if it["steps"][0].keys() >= {"stamp", "text"})
            return any(it["t0"] < error["t1"] for it in recalls)
        case "damaged":
            return befell("flip") or any(f["node"] == error["node"] for f in judge.losses.of("wide"))
        case "archive-stalled" if (
            call == "photo" and judge.losses.archive_faults(error) and is_on_its_way(judge, error)
        ):
            return True
        case "archive-stalled":
            return judge.losses.archives_failed(error) or judge.losses.doubts_an_archive(error)
        case "forbidden":
            revokes = (it for it in judge.losses.of("revoke") if it["began"] < error["t1"])
            return error["path"] == "/v1/found" and any(it["node"] == error["node"] for it in revokes)
        case "needs-force":
            harms = judge.losses.lost + judge.losses.of("clone")
            return any(it["node"].startswith("plant") and it["t"] < error["t1"] for it in harms)
        case "releases-stopped":
            return False
        case "catching-up":
            return bool(error["node"].startswith("plant") and call != "status" or error["path"] == "/v1/sync")
        case "refused" if error["path"] == "/v1/sync":
            return "revoked" in error["error"] and bool(judge.losses.of("revoke"))
        case "bad-input" if "has not come by this plant's clock" in error["error"]:
            settings = [it for it in judge.losses.of("clock") if it["node"] == error["node"] and it["t"] < error["t1"]]
            return any(it["hours"] < 0 for it in settings[max(0, sum(it["t"] < error["t0"] for it in settings) - 1) :])
        case "bad-input" | "wrong-role" | "unauthorized" | "key-reused" | "refused" | "too-few-copies":
            return (error["node"], error["t0"]) in provoked or error["problem"] == "unauthorized" and befell("replace")
    return False


def has_damage(judge: Judge, event: Json) -> bool:
    """The plant's log was dealt more wide damage than it has cut out by itself. docs/operating.md: `backup` then fails."""
    wide = [it for it in judge.losses.of("wide") if it["node"] == event["node"] and it["file"].startswith("log.")]
    wipes = [it["t"] for it in judge.losses.of("wipe") if it["node"] == event["node"]]
    since = max((time for time in wipes if time < event["began"]), default=0)
    cuts = [it for it in judge.record.of("cut") if it["node"] == event["node"] and since < it["t"] < event["began"]]
    return sum(since < fault["t"] < event["t"] for fault in wide) > len(cuts)


def is_wiped(judge: Judge, backup: Json) -> bool:
    loss = judge.losses.began_with(backup["node"], judge.losses.life_at(backup["node"], backup["began"]))
    return bool(loss and loss["fault"] == "wipe")


def is_unready_after_a_restore(judge: Judge, backup: Json) -> bool:
    """The plant has run only once on the restored disk, so it cannot have been ready earlier."""
    node, life = backup["node"], judge.losses.life_at(backup["node"], backup["began"])
    loss, starts = judge.losses.began_with(node, life), judge.record.of("serving")
    is_restored = node.startswith("plant") and loss and "kept_life" in loss
    return bool(
        loss and is_restored and sum(it["node"] == node and loss["t"] < it["t"] < backup["t"] for it in starts) == 1
    )


def is_catching_up(judge: Judge, backup: Json) -> bool:
    """docs/operating.md: `backup` fails while a node is catching up with a new disk.

    A plant has caught up once it has given a reading, and a tablet once it has synced with a plant.
    """
    node, began = backup["node"], backup["began"]
    syncs = [sync for sync in judge.record.answered("sync") if sync["peer"].startswith("plant")]
    proofs = [it for it in judge.record.answered("read") if it["latest"]] if node.startswith("plant") else syncs
    life = node, judge.losses.life_at(node, began)
    has_caught_up = any((it["node"], it["life"]) == life and it["t1"] < began for it in proofs)
    is_restored = node.startswith("plant") and judge.losses.began_with(*life)
    says_so = "in place of a lost one" in backup["said"] or "this plant is catching up" in backup["said"]
    return bool(is_wiped(judge, backup) or is_restored) and says_so and not has_caught_up


def errors(judge: Judge) -> None:
    provoked = {(call["node"], call["t0"]) for kind in ("misuse", "reuse", "file") for call in judge.record.of(kind)}
    demanding = {(it["node"], it["t0"]) for it in judge.record.of("order") if it.keys() & {"min_copies", "min_sites"}}
    for error in judge.record.of("error"):
        listed = error["problem"] in CODES.get(error["status"], "").split() and error["error"]
        judge.demand("error codes", listed and (error["status"] != 503 or error["retry_after"]), error.__str__)
        judge.demand("errors have a cause", has_cause(judge, error, provoked, demanding), error.__str__)
    for answer in judge.record.of("schema"):
        judge.demand("answers as described", not answer["fault"], str(answer["fault"]))
    for call in judge.record.of("misuse"):
        judge.demand("misuse", call["code"] in (0, 503) or call.get("problem") == call["due"], str(call))
    left = [part for part in judge.record.trails if part.startswith("REFUSED/")]
    judge.demand("misuse", not left, f"refused calls wrote to {left}")
    for command in judge.record.of("command"):
        if command["verb"] == "backup" and "the log is damaged at" in command["said"] and has_damage(judge, command):
            judge.notes["backups that wide damage in the log stopped"] += 1
        elif command["verb"] == "backup" and command["exit"] and is_catching_up(judge, command):
            judge.notes["backups that a node refused until it had caught up with a new disk"] += 1
        else:
            # Such a backup would replace a good one.
            is_empty = command.get("is_bare") and (
                is_wiped(judge, command) or is_unready_after_a_restore(judge, command)
            )
            judge.demand("commands", command["exit"] == 0 and not is_empty, str(command))


def asked_again(judge: Judge) -> None:
    """spec/storage.md: a read of a damaged pack fails until that is mended. Any other error needs the plant's own start."""
    judge.cases["asked again"] += 1
    for call in judge.record.of("asked-again"):
        starts = judge.losses.restarts(call["node"])
        # A start ends the connections from before it. The log says `ready` just before it is so.
        since = call["t0"] if call["code"] else call["linked"]
        is_starting = any(start["t"] < call["t1"] and since < start["ready"] + READY_LAG_S for start in starts)
        is_due = is_starting and call.get("problem") in (None, "stopping", "catching-up")
        told = f"{place(call)}: {call['code']} {call.get('problem')}, and no start of its own explains that"
        judge.demand("asked again", is_due or call.get("problem") == "damaged", told)


def service(judge: Judge) -> None:
    for status in judge.record.of("status"):
        says_so = status["waiting_for"] and not status.get("was_healthy")
        judge.demand("says what it awaits", status["ready"] or says_so, place(status))
    for event in judge.record.of("neighbour"):
        judge.demand("dead neighbour", event["ready"], f"{event['node']} did not start beside one dead plant: {event}")
        for order in judge.record.answered("order"):
            if event["t0"] < order["t0"] and order["t1"] < event["t1"]:
                told = f"{place(order)} has one copy, and only {event['dead']} is dead"
                judge.demand("dead neighbour", order["answer"]["copies"] > 1, told)
    for call in judge.record.of("patient"):
        judge.demand("answered", call["code"] or call["t1"] - call["t0"] < PATIENCE_S - 1, f"{call} hung")
    for order in judge.record.of("order"):
        if order["key"].startswith("cut-off-"):
            judge.demand("cut off", order["code"] == 200, f"{place(order)}: {order['code']} {order.get('error')}")
        if order["key"].startswith("patient-"):
            judge.demand("answered", order["code"] or order["t1"] - order["t0"] < 44, f"{place(order)} hung")


def is_failed_start(judge: Judge, crash: Json) -> bool:
    """spec/storage.md: a start fails if its disk does, or has no room for a new store. A serving node must stay up."""
    node, started = crash["node"], crash["started"]
    servings = [it["t"] for it in judge.record.of("serving") if it["node"] == node and it["t"] < crash["t"]]
    served = max(servings, default=0)
    is_new = any(wipe["node"] == node and served < wipe["t"] < started for wipe in judge.losses.of("wipe"))
    failing = (fault for fault in judge.losses.of("full-disk") if fault["node"] == node)
    is_failing = any(fault["t"] < crash["t"] and started < fault["until"] for fault in failing)
    says_why = "the disk failed" in crash["said"] or is_new and "the disk is full" in crash["said"]
    return crash["exit"] == 1 and says_why and is_failing and served < started


def recovery(judge: Judge) -> None:
    for backlog in judge.record.of("backlog"):
        judge.demand(
            "the backlog is long", backlog["ticks"] > BACKLOG_TICKS, f"it is too short to be streamed: {backlog}"
        )
    for barrier in judge.record.of("barrier"):
        waits = [
            (s.get("name"), s.get("waiting_for") or s.get("joining_awaits"), len(s.get("deferred", [])))
            for s in barrier["statuses"] or []
        ]
        told = f"25 s after the heal at t={barrier['healed']:.1f}, {barrier['behind']} had not caught up: {waits}"
        judge.demand("P8 recovers", barrier["held"], told)
    stuck = {s["node"]: s.get("deferred") or s.get("waiting_for") or s.get("unsent") for s in judge.rest["statuses"]}
    judge.demand("P8 comes to rest", judge.rest["held"], str({name: why for name, why in stuck.items() if why}))
    for event in judge.record.of("operator"):
        is_due = event["writer"].startswith("tablet") and any(f["node"] == event["writer"] for f in judge.losses.lost)
        judge.demand("P8 comes to rest", is_due and not event["exit"], f"it took an operator: {event}")
        judge.notes["stranded shifts that an operator adopted"] += 1
    for cut in (start for start in judge.losses.reopened if start["cut"]):
        judge.demand("no false damage", cut in judge.losses.cuts(cut["node"]), f"a log was cut with no damage: {cut}")
    harmed = {fault["node"] for kind in ("flip", "wide", "full-disk") for fault in judge.losses.of(kind)}
    for status in (status for status in judge.rest["statuses"] if status["node"] not in harmed):
        reports = status.get("damage") or any(status.get("recovery", {}).get(it) for it in ("losses", "journal"))
        judge.demand(
            "no false damage", not reports, f"{status['node']}: {status.get('damage')} {status.get('recovery')}"
        )
    for status in (status for status in judge.rest["statuses"] if status.get("role") == "plant"):
        judge.demand("P8 comes to rest", not status["out_of_touch_with"], f"{status['node']} ends out of touch")
    crashes = [crash for crash in judge.record.of("crash") if not is_failed_start(judge, crash)]
    judge.notes["starts that a failing disk stopped"] += len(judge.record.of("crash")) - len(crashes)
    judge.demand("P8 recovers", not crashes, f"ended by itself: {crashes}")
