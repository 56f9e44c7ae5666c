"""Draws a seed's faults, and does them."""

import random
import shutil
import signal
import threading
import time
from dataclasses import asdict, dataclass

from .host import Host
from .node import Node
from .proxies import Cut

BACKUP_TRIES = 20
CUTS = ("reset", "silent", "one-way", "slow")
KINDS = ("kill", "pause", "wipe", "restore", "unindex", "flip", "blackout", "neighbour", *CUTS)
DELETED = {"unindex": "store/index.*", "unfloor": "store/floor.*"}
STOP_SHARE = 0.2
"""Of the kills, those that are a SIGTERM."""
LENGTHS_S = (0.05, 0.3, 1.0, 2.0, 4.0, 8.0)
DEAD_NEIGHBOUR_S = 14.0


@dataclass(frozen=True)
class Fault:
    due_s: float
    kind: str
    nodes: tuple[str, ...]
    seconds: float
    others: tuple[str, ...] = ()
    """The far side of a cut."""


def draw_faults(host: Host, kinds: list[str], gap_s: float) -> list[Fault]:
    """One fault every `gap_s` or so, and one at each end of about half the big shifts' syncs. They overlap."""
    if not kinds:
        return []
    draw = host.shape.random(f"faults/{host.index}")
    plants, tablets = [node.name for node in host.plants], [node.name for node in host.tablets]
    moments = [
        (shift.due_s + draw.uniform(0, 0.25), draw.choice([shift.tablet, shift.peer, shift.peer]))
        for shift in host.shifts
        if shift.patches == host.shape.big_shift and draw.random() < 0.6 and host.shape.storm_s is None
    ]
    due_s = 1.0
    while (due_s := due_s + draw.expovariate(1 / gap_s)) < host.shape.seconds:
        moments.append((due_s, draw.choice(plants if draw.random() < 0.6 else tablets)))
    faults = []
    for due_s, name in sorted(moments):
        kind, seconds = draw.choice(kinds), draw.choice(LENGTHS_S)
        if name not in host.nodes:
            continue
        if kind in CUTS:
            side = {name} | (set(draw.sample(plants, len(plants) // 2)) if draw.random() < 0.3 else set())
            others = set(plants + tablets if draw.random() < 0.6 else plants) - side
            if draw.random() < 0.5:
                side, others = others, side
            faults.append(Fault(due_s, kind, tuple(sorted(side)), seconds, tuple(sorted(others))))
        elif kind == "blackout":
            faults.append(Fault(due_s, kind, tuple(plants), min(seconds, 2.0)))
        elif kind == "neighbour":
            dead, restarted = draw.choice(plants), draw.choice(plants)
            faults += [Fault(due_s, "kill", (dead,), DEAD_NEIGHBOUR_S), Fault(due_s + 1, "kill", (restarted,), 0.05)]
        else:
            faults.append(Fault(due_s, kind, (name,), seconds))
    return faults


class Injector:
    def __init__(self, host: Host, faults: list[Fault]) -> None:
        self._host = host
        self._busy = {name: threading.Lock() for name in host.nodes}
        for number, fault in enumerate(faults):
            if not host.is_past(fault.due_s):
                host.spawn(self._do, f"{host.index}-{number}", fault)

    def _do(self, number: str, fault: Fault) -> None:
        host = self._host
        host.wait_until(fault.due_s)
        if fault.kind in CUTS:
            assert host.network, "cuts need proxies"
            cut = Cut(number, fault.kind, list(fault.nodes), list(fault.others))
            began = time.time()
            host.network.cut(cut)
            host.record.write("fault", id=number, began=began, **asdict(fault))
            time.sleep(fault.seconds)
            host.record.write("healed", id=number)
            host.network.heal(cut)
            return
        if fault.kind == "unmount":
            self._unmount(number, fault)
            return
        # A node suffers one of these at a time. A fault that finds it taken passes it by.
        nodes = [host.nodes[name] for name in fault.nodes if self._busy[name].acquire(blocking=False)]
        if nodes:
            host.record.write("fault", id=number, **asdict(fault) | {"nodes": [node.name for node in nodes]})
            self._harm(nodes, fault, host.shape.random(f"fault/{number}"))
            host.record.write("healed", id=number)
        for node in nodes:
            self._busy[node.name].release()

    def _unmount(self, number: str, fault: Fault) -> None:
        archive = self._host.shape.random(f"fault/{number}").choice(self._host.archives)
        self._host.record.write("fault", id=number, **asdict(fault))
        away = archive.rename(archive.with_suffix(".away"))
        time.sleep(fault.seconds)
        away.rename(archive)
        self._host.record.write("healed", id=number)

    def _harm(self, nodes: list[Node], fault: Fault, draw: random.Random) -> None:
        first = nodes[0]
        if fault.kind == "pause":
            first.signal(signal.SIGSTOP)
            time.sleep(fault.seconds)
            first.signal(signal.SIGCONT)
            return
        if fault.kind == "restore":
            self._restore(first, fault.seconds)
            return
        for node in nodes:
            if fault.kind == "kill" and draw.random() < STOP_SHARE:
                node.stop()
            node.kill()
        if fault.kind == "wipe":
            first.next_life()
            first.make_empty_folder()
        elif fault.kind in DELETED:
            for file in first.folder.glob(DELETED[fault.kind]):
                file.unlink()
        elif fault.kind == "flip":
            flip_a_bit(first, draw)
        time.sleep(fault.seconds)
        for node in draw.sample(nodes, len(nodes)):
            node.start()

    def _restore(self, node: Node, age_s: float) -> None:
        backup = self._host.places.data / f"{node.name}.backup"
        shutil.rmtree(backup, ignore_errors=True)
        # A plant that has just lost its disk makes no backup until it has caught up.
        for _ in range(BACKUP_TRIES):
            began = time.time()
            if is_made := node.command("backup", "--output", str(backup)):
                break
            time.sleep(0.5)
        time.sleep(age_s)
        node.kill()
        # The disk is lost all the same. The record has each refusal, and a life with no backup.
        node.next_life(began if is_made else None)
        if is_made:
            node.command("restore", str(backup))
        else:
            node.make_empty_folder()
        node.start()


def flip_a_bit(node: Node, draw: random.Random) -> None:
    files = [file for file in sorted(node.folder.glob("store/*")) if file.stat().st_size]
    if files:
        path = draw.choice(files)
        content = bytearray(path.read_bytes())
        content[draw.randrange(len(content))] ^= 1 << draw.randrange(8)
        path.write_bytes(content)
