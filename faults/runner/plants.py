"""The plants' clients: orders and their retries, watchers of shifts, and followers of the changes feed."""

import itertools
import time
from concurrent.futures import Future, ThreadPoolExecutor

from .host import Host
from .node import Node
from .plan import Json, Shift, busy_part, draw_orders, revise_step

CLERKS_A_PLANT = 48
ATTEMPTS = 4
WATCH_MS = 4000
ALLOW_STALE_SHARE = 0.15


class Clerks:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._pools = {plant.name: ThreadPoolExecutor(CLERKS_A_PLANT) for plant in host.plants}
        self._draw = host.shape.random(f"clerks/{host.record.session}")
        self._numbers = itertools.count()
        self._jobs: list[Future[None]] = []
        self.answered: dict[str, list[Json]] = {plant.name: [] for plant in host.plants}

    def submit(self, plant: Node, body: Json) -> None:
        self._jobs.append(self._pools[plant.name].submit(self._send, plant, body))

    def _send(self, plant: Node, body: Json) -> None:
        for _ in range(ATTEMPTS):
            reply = plant.call("orders", body=body)
            if reply.ok:
                self.answered[plant.name].append(body)
            elif reply.status and reply.json["code"] == "out-of-touch" and self._draw.random() < 0.5:
                body = body | {"allow_stale": True}
                continue
            if not reply.try_again or not self._host.loaded:
                return
            time.sleep(0.1)
            plant = self._draw.choice(self._host.plants)

    def new(self, plant: Node, *steps: Json, **options: bool) -> None:
        key = f"k{self._host.record.session}-{next(self._numbers)}"
        self.submit(plant, {"key": key, "by": "mrb", "steps": steps, **options})

    def release(self, plant: Node, part: str) -> None:
        """Nothing but a finding or a hold can stop this release."""
        options = {"allow_stale": True} if self._draw.random() < ALLOW_STALE_SHARE else {}
        self.new(plant, revise_step(part, 0), {"kind": "release", "part": part}, **options)

    def on_schedule(self) -> None:
        host = self._host
        for order in [order for order in draw_orders(host.shape, host.members) if not host.is_past(order.due_s + 1)]:
            if order.plant in host.nodes:
                host.wait_until(order.due_s)
                self.submit(host.nodes[order.plant], order.body)

    def review(self, plant: Node) -> None:
        """Clears what blocks a part and releases it, or tries to release it as it is. Sometimes reuses a key."""
        draw = self._draw
        while self._host.loaded:
            part = busy_part(self._host.shape, draw)
            if (reply := plant.call("reading", {"part": part})).ok:
                verdict = draw.choices(["use-as-is", "no-defect", "rework", "repair", "scrap"], [30, 10, 5, 5, 1])[0]
                steps = [
                    {"kind": "dispose", "part": part, "finding": finding["id"], "verdict": verdict}
                    for finding in reply.json["open_findings"]
                ]
                steps += [{"kind": "lift", "part": part, "hold": hold["id"]} for hold in reply.json["holds"]]
                if steps and draw.random() < 0.6:
                    steps[0] |= {"expect": reply.json["basis"]} if draw.random() < 0.3 else {}
                    self.new(plant, *steps)
                    time.sleep(0.02)
                self.release(plant, part)
            if self.answered[plant.name] and draw.random() < 0.2:
                plant.call("orders", body=draw.choice(self.answered[plant.name]) | {"by": "someone else"})
            time.sleep(draw.uniform(0.1, 0.5))

    def contend(self, plant: Node) -> None:
        """Reads a part at one plant, and asks this one and another to revise it only if it is still as it was read."""
        host = self._host
        draw = host.shape.random(f"contend/{plant.name}/{host.record.session}")
        while host.loaded:
            part = busy_part(host.shape, draw)
            if (reply := draw.choice([plant, *host.plants]).call("reading", {"part": part})).ok:
                for asked in (plant, draw.choice(host.plants)):
                    self.new(asked, revise_step(part, 0) | {"expect": reply.json["basis"]})
            time.sleep(draw.uniform(0.2, 1))

    def greet(self, plant: Node) -> None:
        """Asks a plant that has just started until it answers, so its very first answers are on record."""
        door, before = plant.door, self.answered[plant.name][-3:]
        pause_s, parts = 0.003, self._host.shape.shared_parts
        while self._host.loaded and plant.door is door:
            if not plant.call("reading", {"part": parts[0]}).try_again:
                for part in parts[1:]:
                    plant.call("reading", {"part": part})
                for body in before:
                    plant.call("orders", body=body)
                return
            time.sleep(pause_s := min(0.1, pause_s * 1.2))

    def finish(self) -> None:
        for job in self._jobs:
            job.result()


def watch_shift(host: Host, clerks: Clerks, plant: Node, shift: Shift) -> None:
    """Wakes when one end of a shift shows at a plant, and at once reads the other end and tries to release both."""
    host.wait_until(shift.due_s)
    ends = host.shape.random(f"watch/{plant.name}/{shift.name}").sample([shift.parts[0], shift.parts[-1]], 2)
    if plant.call("reading", {"part": ends[0], "wait_ms": WATCH_MS}).ok:
        plant.call("reading", {"part": ends[1]})
        for part in ends:
            clerks.release(plant, part)


class Feed:
    """Follows a plant's changes, and starts again when its cursor is refused."""

    def __init__(self, plant: Node) -> None:
        self._plant = plant
        self._query: Json = {}

    def drain(self, final: bool = False) -> None:
        while (reply := self._plant.call("changes", self._query, final=final)).status in (200, 409):
            self._query = {"after": reply.json["cursor"]} if reply.ok else {}
            if reply.ok and not reply.json["more"]:
                return

    def follow(self, host: Host) -> None:
        while host.loaded:
            self.drain()
            time.sleep(0.1)
