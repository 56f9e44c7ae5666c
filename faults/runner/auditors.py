"""Auditors and those who run recalls: exports, deep reads and listings, while the fleet is under load."""

import json
import time

from .host import Host
from .node import Node
from .plan import ASSEMBLIES, Json, busy_part

PAGE_LINES = 97


def list_parts(plant: Node, filters: Json, final: bool = False, verb: str = "parts") -> None:
    query = filters
    while (page := plant.call(verb, query, final=final)).ok and page.json["next"]:
        query = filters | {"after": page.json["next"]}


def search(plant: Node, parts: list[str], writer: str) -> None:
    """Asks in other ways for what has been read back."""
    for name, value in (("status", "held"), ("status", "escape"), ("tag", "T0"), ("gauge", "G0"), ("writer", writer)):
        list_parts(plant, {name: value}, verb="search")
    for part in parts:
        plant.call("uses", {"part": part})
        query = {"part": part, "limit": PAGE_LINES}
        while (page := plant.call("page", query)).ok and page.text:
            last = json.loads(page.text.splitlines()[-1])
            query = query | {"after": f"{last['height']}:{last['id']}"}


def read_at_frontiers(host: Host, plant: Node) -> None:
    """Takes frontiers, and reads a part at the newest and at an old one, here and at another plant."""
    draw = host.shape.random(f"frontiers/{plant.name}/{host.record.session}")
    bodies: list[Json] = []
    while host.loaded:
        if (frontier := plant.call("frontier")).ok:
            bodies.append({"part": busy_part(host.shape, draw), "frontier": frontier.json})
            for asked, body in ((plant, bodies[-1]), (draw.choice(host.plants), draw.choice(bodies))):
                asked.call("framed", body=body)
        time.sleep(draw.uniform(0.3, 1))


def read_deep(node: Node, assembly: str) -> None:
    if (reply := node.call("deep", {"part": assembly, "deep": "true"})).ok:
        for part, each in reply.json["parts"].items():
            if each and each["basis"]:
                node.call("reading", {"part": part, "basis": each["basis"]})


def audit(host: Host, node: Node) -> None:
    draw = host.shape.random(f"auditor/{node.name}/{host.record.session}")
    while host.loaded:
        choice = draw.random()
        if choice < 0.25:
            node.replay(draw.choice(node.member.follows) if node.member.follows else busy_part(host.shape, draw))
        elif choice < 0.6 and node.member.follows is None:
            read_deep(node, draw.choice(ASSEMBLIES))
        elif node in host.plants:
            list_parts(node, {"prefix": "S", "limit": draw.choice([2, 1000])})
        time.sleep(draw.uniform(0.3, 1.5))
