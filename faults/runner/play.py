"""Plays one host's share of a run, from its start or from wherever a power loss left it."""

import math
import time

from .auditors import audit, read_at_frontiers
from .courier import deliver
from .ending import Ending
from .faults import Fault, Injector
from .host import BUDGET_MIB, WATCHED_TABLETS_MAX, Host
from .node import Node
from .plan import Json
from .plants import Clerks, Feed, watch_shift
from .readers import read
from .recalls import recall_gauges
from .tablets import follow, record, trickle, work_shifts

REPEATED_CALLS = 40
WATCHED_SHIFTS_MAX = 30


def find_folders(host: Host, earlier: list[Json]) -> None:
    """A folder that was there before and is gone now has been wiped from outside."""
    lives = {event["node"]: event["life"] for event in earlier if event["event"] in ("start", "life")}
    for node in host.nodes.values():
        node.life = lives.get(node.name, 0)
        if not node.folder.exists():
            if node.name in lives:
                node.next_life()
            node.make_empty_folder()


def repeat_last_calls(host: Host, clerks: Clerks, earlier: list[Json]) -> None:
    """Sends again what was written just before the power went, answered or not."""
    calls = [event for event in earlier if event["event"] == "call" and event["verb"] in ("orders", "patches")]
    for call in calls[-REPEATED_CALLS:]:
        node = host.nodes[call["node"]]
        if call["verb"] == "orders":
            clerks.submit(node, call["body"])
        elif call["life"] == node.life and call["sends_key"]:
            host.spawn(record, node, call["key"], call["body"], False)


def crowd_out_the_log(plant: Node) -> None:
    """A file of zeros takes the log's half of the budget, so a short run drops all that it can."""
    with (plant.folder / "store" / "ballast").open("wb") as ballast:
        ballast.truncate(BUDGET_MIB << 19)


def found_fleet(plant: Node, patience_s: float) -> None:
    """Takes force, since each node's folder is a copy of the one that was enrolled."""
    if plant.command("status", "--wait", str(math.ceil(patience_s))):
        plant.command("found", "--force")


def play(host: Host, start: float | None, faults: list[Fault], patience_s: float) -> None:
    earlier = host.record.earlier_events()
    clerks = Clerks(host)
    host.start = start or math.inf

    def on_start(node: Node) -> None:
        if node in host.plants:
            if host.archives:
                crowd_out_the_log(node)
            host.spawn(clerks.greet, node)
        else:
            follow(node, [])

    try:
        find_folders(host, earlier)
        for node in host.nodes.values():
            node.on_start = on_start
            node.start()
        if host.index == 0 and not any(event.get("verb") == "found" for event in earlier):
            found_fleet(host.plants[0], patience_s)
        # However long the starts took, no fault or shift is missed.
        host.start = start or time.time() + 1
        host.wait_until(0)
        repeat_last_calls(host, clerks, earlier)
        Injector(host, faults)
        host.spawn(clerks.on_schedule)
        host.spawn(recall_gauges, host, clerks)
        feeds = [Feed(plant) for plant in host.plants]
        big = [shift for shift in host.shifts if shift.patches == host.shape.big_shift]
        for plant, feed in zip(host.plants, feeds, strict=True):
            host.spawn(feed.follow, host)
            host.spawn(clerks.review, plant)
            host.spawn(clerks.contend, plant)
            host.spawn(read_at_frontiers, host, plant)
            for shift in host.shape.random(f"watched/{plant.name}").sample(big, min(len(big), WATCHED_SHIFTS_MAX)):
                if not host.is_past(shift.due_s):
                    host.spawn(watch_shift, host, clerks, plant, shift)
        for tablet in host.tablets:
            host.spawn(work_shifts, host, clerks, tablet)
            host.spawn(trickle, host, tablet)
        bases: list[tuple[str, str]] = []
        for node in host.plants + host.tablets[:WATCHED_TABLETS_MAX]:
            host.spawn(read, host, node, bases)
            host.spawn(audit, host, node)
        host.spawn(deliver, host, host.nodes[f"c{host.index}"])
        host.join()
        clerks.finish()
        Ending(host, feeds, patience_s).run()
    finally:
        for node in host.nodes.values():
            node.on_start, node.on_process = lambda node: None, lambda name, pid, listen: None
            node.kill()
