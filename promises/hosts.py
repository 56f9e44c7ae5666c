#!/usr/bin/env python3
"""Runs one host's share of a fleet that spans several machines, where something outside cuts the power and the network.

The hosts share a folder of keys and a start time, and talk only through their nodes. README.md has the commands.
"""

import argparse
import dataclasses
import gc
import json
import os
import random
import shutil
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

import bad_files
import clients
import eager
import ending
import shop
import streams
import tables
import watchers
from calls import order
from nemesis import KEY_FILES, Nemesis
from nodes import Fleet, Node, cli, now, within
from parts import FOLLOWED, LINKED_TABLETS, SHOP, WATCHED_TABLETS, revise
from record import Events, Json, read_share
from themes import Theme

REPEATED_CALLS = 40
MEETING_S = 180
WITNESS_S = 65  # Each plant has sealed a witness by then, and that has spread.


class SavedEvents(Events):
    """Each goes to the file at once, so that a power loss takes none. A call that may write goes there before it is sent."""

    def __init__(self, file: Path) -> None:
        super().__init__()
        self.file = file.open("ab", buffering=0)

    def save(self, event: Json) -> None:
        self.file.write(json.dumps(event).encode() + b"\n")  # The kernel keeps one appending write whole.

    def append(self, event: Json) -> None:
        super().append(event)
        self.save(event)

    def intend(self, call: Json) -> None:
        self.save(call | {"is_intent": True})


def names(theme: Theme) -> list[str]:
    """The hosts take these in turn."""
    count = len(theme.hosts)
    plants, tablets = range(theme.plants[0] * count), range(theme.tablets * count)
    couriers = [f"tablet-courier-{n}" for n in range(count)]
    return [*(f"plant-{n}" for n in plants), *(f"tablet-{n}" for n in tablets), *couriers]


def make_keys(keys: Path, theme: Theme, seed: int) -> None:
    keys.mkdir(parents=True)
    cli("init", keys / "fleet").check_returncode()
    writers = {}
    for name in names(theme):
        done = cli(
            "enrol", keys / "fleet", "--role", name.split("-")[0], "--name", name, "--data", keys / name, "--json"
        )
        writers[name] = json.loads(done.stdout)["id"]
    (keys / "plan.json").write_text(json.dumps({"theme": dataclasses.asdict(theme), "seed": seed, "writers": writers}))


class Host(Fleet):
    def __init__(self, options: argparse.Namespace) -> None:
        plan = json.loads((options.keys / "plan.json").read_text())
        self.index, self.seed, self.first_port = options.index, plan["seed"], options.first_port
        for folder in (options.data, options.record):
            folder.mkdir(parents=True, exist_ok=True)
        self.earlier = read_share(sorted(options.record.glob(f"events-{self.index}-*.jsonl")))
        mark = f"{self.index}-{len(list(options.record.glob(f'events-{self.index}-*.jsonl'))):03}"
        super().__init__(options.data, Theme(**plan["theme"]), SavedEvents(options.record / f"events-{mark}.jsonl"))
        self.mark, self.logs = f"{mark}.", options.record
        self.gauge = len({it["key"] for it in self.earlier if it.get("key", "").startswith("recall-G-")})
        everyone = [Node(self, name, 0) for name in names(self.theme)]
        plants = [node for node in everyone if node.role == "plant"]
        for n, node in enumerate(everyone):
            node.writer = plan["writers"][node.name]
            if node.role == "plant":
                node.peers = (plants[n + 1 :] + plants[:n])[:3]
            elif node.name in LINKED_TABLETS:
                node.peers = [plants[(n + 1) % len(plants)]]
        self.nodes = everyone[self.index :: len(self.theme.hosts)]
        self.plants, self.afar = (
            [it for it in plants if it in self.nodes],
            [it for it in plants if it not in self.nodes],
        )
        *self.tablets, self.courier = (node for node in self.nodes if node.role == "tablet")
        for node in self.nodes:
            self.find_folder(node, options.keys / node.name)

    def addresses_for(self, node: Node) -> tuple[str, str]:
        n = names(self.theme).index(node.name)
        address = f"{socket.gethostbyname(self.theme.hosts[n % len(self.theme.hosts)])}:{self.first_port + n}"
        return address, address

    def find_folder(self, node: Node, keys: Path) -> None:
        """A folder that was there before and is gone now has been wiped from outside."""
        own = [it for it in self.earlier if it.get("node") == node.name]
        node.life = sum("lost_life" in it for it in own)
        if not own:
            self.events.append({"is": "member", "node": node.name, "writer": node.writer, "site": 0, "t": now()})
        elif not node.data.exists():
            self.events.append({"is": "fault", "fault": "wipe", "node": node.name, "lost_life": node.life, "t": now()})
            node.life += 1
        if not node.data.exists():
            draft = shutil.copytree(keys, node.data.with_suffix(".draft"), dirs_exist_ok=True)
            for file in (it for it in draft.iterdir() if node.life and it.name not in KEY_FILES):
                file.unlink()
            os.sync()
            draft.rename(node.data)
            os.sync()

    def meet(self, stage: str) -> bool:
        """Hosts have no channel but the history, so each holds a part of its own, and waits to read the others'."""
        plant, own = self.plants[0], f"MET/{stage}/{self.index}"
        hold = [{"kind": "hold", "part": own, "ref": "met", "text": "here"}]
        parts = [f"MET/{stage}/{n}" for n in range(len(self.theme.hosts))]
        has_come = within(MEETING_S, lambda: order(plant, own, hold, retry=True)["code"] == 200, 0.5)
        return has_come and within(MEETING_S, lambda: all(plant.read(it)["code"] == 200 for it in parts), 0.5)


def set_up(host: Host) -> None:
    """Founding takes force, since each node's folder is a copy of the one that was enrolled."""
    plant = host.plants[0]
    if host.index == 0 and not any(it["is"] == "order" for it in host.earlier):
        assert within(MEETING_S, lambda: plant.status()["ready"]), "the fleet did not start"
        assert within(MEETING_S, lambda: not cli("found", "--data", plant.data, "--force").returncode, 1)
        for part in FOLLOWED:
            order(plant, part, [revise(part, "B" if part in SHOP else "A")], seconds=MEETING_S)
    if not host.earlier:
        assert host.meet("start") and within(MEETING_S, lambda: plant.read(SHOP[-1])["code"] == 200), "a host is away"


def repeat_last_calls(host: Host) -> None:
    """Sends again what was written just before the power went, answered or not."""
    nodes = {node.name: node for node in host.nodes}
    for call in [it for it in host.earlier if it["is"] in ("order", "record")][-REPEATED_CALLS:]:
        node = nodes[call["node"]]
        if call["is"] == "order":
            options = {it: call[it] for it in ("allow_stale", "min_copies") if it in call}
            order(node, call["key"], call["steps"], retry=True, seconds=2, **options)
        elif call["life"] == node.life and call["is_keyed"] and not any("photo" in it for it in call["patches"]):
            body = "".join(json.dumps(patch) + "\n" for patch in call["patches"]).encode()
            stamp, answer = clients.send(node, call["name"], body)
            if answer:
                is_same = answer["repeated"] and answer["ids"] == call["ids"]
                told = {"name": call["name"], "first_life": call["life"], "shown": bool(call["ids"]), "same": is_same}
                host.events.append(stamp | told | {"is": "repeat"})


def harm(nemesis: Nemesis, kinds: list[str], end: float) -> None:
    """Local faults, on top of those from outside."""
    fleet, rng = nemesis.fleet, nemesis.rng
    while (pause := rng.uniform(3, 17)) < end - now() and kinds:
        node, kind = rng.choice(fleet.plants + fleet.tablets), rng.choice(kinds)
        if kind == "restore" and node.status()["ready"]:
            nemesis.copy(node)
        time.sleep(pause)
        nemesis.hit(node, kind)
        time.sleep(rng.choice([0.05, 1, 4]))
        nemesis.heal()
    time.sleep(max(0, end - now()))


def finish(host: Host, nemesis: Nemesis, rng: random.Random, ended: threading.Event) -> None:
    began = now()
    within(MEETING_S, lambda: all(plant.status()["ready"] for plant in host.plants))
    if host.index == 0:
        nemesis.found_again_if_half_is_lost(host.plants)
    rested = True
    for stage in ("loaded", "synced", "fetched"):
        rested = host.meet(stage) and ending.come_to_rest(host, rng) and rested
    # A host cannot ask the others' plants, so all wait until each has sealed its witness, and then ask only their own.
    time.sleep(WITNESS_S)
    rested = rested and ending.sync_idly(host)
    host.events.append({"is": "rest", "held": rested, "seconds": now() - began, "statuses": ending.last_statuses(host)})
    ended.set()
    ending.read_all_back(host, rng, host.logs / f"trails-{host.index}.jsonl")
    for node in host.plants + host.tablets:
        nemesis.rehearse_a_restore(node)
    time.sleep(15)  # Slower hosts may still need these plants.


def play(host: Host, start: float, kinds: list[str]) -> None:
    def rng(name: object) -> random.Random:
        return random.Random(f"{host.seed} {host.mark} {name}")

    time.sleep(max(0, start - now()))
    for node in host.nodes:
        node.start()
    for tablet in host.tablets:
        tablet.follow()
    set_up(host)
    nemesis, ended = Nemesis(host, rng("faults")), threading.Event()
    within(MEETING_S, lambda: host.courier.status()["ready"])
    spoiled = bad_files.spoil_own_files(host.courier, rng("courier"))
    rate = host.theme.order_rate / len(host.plants + host.afar)
    loops: list[Callable[[Fleet, random.Random], None]] = [
        clients.reads,
        clients.reads,
        clients.probes,
        watchers.rounds,
    ]
    loops += [watchers.auditor, watchers.deep_again, eager.patient_caller, tables.analyst]
    loops += [eager.contender, eager.shift_watcher, *[shop.recalls] * (host.index == 0)]
    with ThreadPoolExecutor(1_000) as pool:
        try:
            watched = host.plants + [it for it in host.tablets if it.name in WATCHED_TABLETS]
            feeds = [pool.submit(watchers.feed, host, node, ended) for node in watched]
            jobs = [pool.submit(loop, host, rng(n)) for n, loop in enumerate(loops)]
            jobs += [pool.submit(repeat_last_calls, host), pool.submit(bad_files.courier, host, rng("files"), spoiled)]
            jobs.append(pool.submit(streams.streams, host, rng("streams"), f"stream-{host.mark}"))
            jobs += [pool.submit(shop.engineer, host, rng(f"e{n}"), f"engineer-{host.mark}{n}") for n in range(2)]
            for node in host.plants:
                jobs.append(pool.submit(clients.orders, host, node, rng(node.name), f"{node.name}/{host.mark}", rate))
                jobs += [
                    pool.submit(it, host, node, rng((it.__name__, node.name)))
                    for it in (shop.patient_releases, eager.greeter)
                ]
            for node in host.tablets:
                jobs += [
                    pool.submit(it, host, node, rng((it.__name__, node.name)))
                    for it in (clients.shifts, clients.trickle)
                ]
            harm(nemesis, kinds, start + host.theme.seconds)
            host.stopping.set()
            for job in jobs:
                job.result()
            finish(host, nemesis, rng("end"), ended)
        finally:
            host.stopping.set()
            ended.set()
    for job in feeds:
        job.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    keys = commands.add_parser("keys", help="enrol a fleet for several hosts")
    keys.add_argument("--hosts", required=True, help="their names, with commas")
    keys.add_argument("--seed", type=int, required=True)
    keys.add_argument("--seconds", type=float, default=90, help="of load")
    keys.add_argument("--plants", type=int, default=1, help="on each host")
    keys.add_argument("--tablets", type=int, default=3, help="on each host; at least 2")
    keys.add_argument("--order-rate", type=float, default=60, help="plain orders a second, in all")
    keys.add_argument("--output", type=Path, required=True, help="a new folder, to be copied to every host")
    run = commands.add_parser("run", help="one host's share; give it again after a power loss")
    run.add_argument("--keys", type=Path, required=True)
    run.add_argument("--index", type=int, required=True, help="this host's place in the list, from 0")
    run.add_argument("--start", type=float, required=True, help="seconds since 1970; the same on every host")
    run.add_argument("--data", type=Path, required=True, help="for the nodes' folders")
    run.add_argument("--record", type=Path, required=True, help="for the record and logs; it must outlive faults")
    run.add_argument("--first-port", type=int, default=7500)
    kinds = ("kill", "pause", "wipe", "restore", "unindex", "flip")
    run.add_argument("--fault", action="append", default=[], choices=kinds, help="a kind of local fault to add")
    options = parser.parse_args()
    if options.command == "keys":
        given = {field: getattr(options, field) for field in ("tablets", "seconds", "order_rate")}
        theme = Theme(plants=(options.plants,), hosts=tuple(options.hosts.split(",")), **given)
        return make_keys(options.output, theme, options.seed)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    gc.disable()
    host = Host(options)
    try:
        play(host, options.start, options.fault)
    finally:
        host.close()


if __name__ == "__main__":
    main()
