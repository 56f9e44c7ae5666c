"""After the last fault: wait for rest, with no restart, and read everything back."""

import itertools
import json
import os
import random
import subprocess
import threading
import time
import zlib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import archives
import clients
import tables
from calls import order
from laws import WORST_FIRST
from nodes import Fleet, Node, cli, now, sha, within
from parts import BUILT, BUSY, FOLLOWED, PEOPLE, RECALLS, SHARED, SHOP
from record import Json
from watchers import listing

SETTLE_S, MENDING_S = 50, 25
VERIFIED_EXPORTS = 3
WITNESS_SPREADS_S = 5
T = TypeVar("T")
VERIFIER = os.environ.get("TWINLAW_VERIFIER")


def trusted(fleet: Fleet) -> list[Node]:
    return [tablet for tablet in fleet.tablets + fleet.crowd if tablet not in fleet.revoked]


def at_rest(fleet: Fleet) -> bool:
    """Offline tablets sync. Connected ones must manage by their own link."""
    offline = [it for it in fleet.nodes if it.role == "tablet" and not it.peers and it not in fleet.revoked]
    with ThreadPoolExecutor(32) as pool:
        syncs = list(pool.map(lambda tablet: tablet.sync(random.choice(fleet.plants), 5, "end"), offline))
    plants = [plant.status() for plant in fleet.plants]
    return (
        all(sync["code"] == 200 and not sync["answer"]["sent"] + sync["answer"]["received"] for sync in syncs)
        and all(status["ready"] and not status["deferred"] for status in plants)
        and len({status["history_hash"] for status in plants}) == 1
        and all(tablet.status().get("unsent") == 0 for tablet in trusted(fleet))
    )


def stays_at_rest(fleet: Fleet) -> bool:
    """Plants write voids and adopt in the background, and each may wait its turn for some seconds."""
    entries = fleet.plants[0].status().get("entries")
    if not at_rest(fleet):
        return False
    return not within(3, lambda: fleet.plants[0].status().get("entries") != entries, 0.3) and at_rest(fleet)


def adopt_stranded(fleet: Fleet) -> None:
    """The one thing that an operator does, and only where docs/troubleshooting.md asks for it."""
    plant = fleet.plants[0]
    for name in {suffix["writer"] for suffix in plant.status().get("stranded", [])}:
        status, began = plant.status(), now()
        done = cli("adopt", "--data", plant.data, "--name", name)
        told = {"writer": name, "exit": done.returncode, "stranded": status["stranded"], "deferred": status["deferred"]}
        fleet.events.append(told | {"is": "operator", "t0": began, "t": now()})


class Asker:
    """A read may be the first to find wide damage, and the plant then mends it or starts again by itself.

    So a plant that was dealt such damage is asked again after an error. No other node is. Each node has one asker, with
    `MENDING_S` for all of the ending. Each such error is recorded, and `check_service.asked_again` demands its cause.
    """

    def __init__(self, node: Node) -> None:
        is_damaged = any(it.get("fault") == "wide" and it["node"] == node.name for it in node.events)
        self.node, self.left = node, float(MENDING_S * is_damaged)
        self.counted_until, self.counting = 0.0, threading.Lock()

    def ask(self, call: Callable[[], tuple[Json, T]]) -> tuple[Json, T]:
        while True:
            stamp, answer = call()
            if self.left <= 0 or stamp["code"] not in (0, 503):
                return stamp, answer
            self.node.events.append(stamp | {"is": "asked-again", "linked": self.node.local.linked})
            time.sleep(0.1)
            with self.counting:  # Time in which two threads wait counts once.
                since, self.counted_until = max(stamp["t0"], self.counted_until), now()
                self.left -= self.counted_until - since

    def get(self, path: str, **query: str) -> tuple[Json, bytes]:
        return self.ask(lambda: self.node.get(path, **query))

    def rows(self, **query: str) -> list[Json] | None:
        stamp, pages = self.ask(lambda: listing(self.node, limit="10000", **query))
        return [row for page in pages for row in page["parts"]] if stamp["code"] == 200 else None


def searches(fleet: Fleet, asker: Asker, parts: list[str]) -> None:
    queries = [{"status": status} for status in WORST_FIRST] + [{"tag": "red"}, {"writer": fleet.tablets[1].writer}, {}]
    queries += [{"gauge": f"G-{n}"} for n in (0, 1, 2, 8, 14)] + [{"gauge": "G-1", "status": "escape"}]
    queries += [{"field": field} for field in ("lot=L-7", "heat=H-0-1", "heat=H-1-2")]
    plant = asker.node
    for query in queries:
        fleet.events.append({"is": "search", "node": plant.name, "query": query, "rows": asker.rows(**query)})
    for part in SHOP[-8:] + [part for part in parts if part.startswith(BUILT)][:12]:
        stamp, body = asker.get("uses", part=part)
        rows = json.loads(body)["parts"] if stamp["code"] == 200 else None
        fleet.events.append(stamp | {"is": "uses", "part": part, "rows": rows})


def read_back(fleet: Fleet, asker: Asker, parts: list[str], photos: list[str]) -> None:
    node = asker.node

    def digest(path: str, prefix: bytes = b"", **query: str) -> str | None:
        stamp, body = asker.get(path, **query)
        return sha(prefix + body) if stamp["code"] == 200 else None

    event: Json = {"is": "final", "node": node.name, "readings": {part: digest("reading", part=part) for part in parts}}
    event["trails"] = {
        part: digest("trail", part=part) for part in parts if zlib.crc32(part.encode()) % 4 == 0 or part[0].isupper()
    }
    event["photos"] = {photo: digest("photo", b"tl1b", id=photo) for photo in photos}
    if node.role == "tablet":
        trails = {part: node.get("trail", part=part) for part in parts}
        lines = {part: body.splitlines() if stamp["code"] == 200 else [] for part, (stamp, body) in trails.items()}
        event["ids"] = {part: [json.loads(line)["id"] for line in lines[part]] for part in parts}
        event["dropped"] = node.dropped
    stamp, body = asker.ask(lambda: node.call("POST", "verify", b"", 40))
    fleet.events.append(event | {"verify": json.loads(body) if stamp["code"] == 200 else stamp, "verify_call": stamp})


def costs(fleet: Fleet) -> None:
    tablet, plant = (
        [tablet for tablet in trusted(fleet) if not tablet.peers and tablet not in fleet.crowd][-1],
        fleet.plants[0],
    )
    tablet.follow(tuple(part for part in tablet.dropped or () if part != BUSY[0]))
    tablet.sync(plant, why="end")
    tablet.sync(plant, why="nothing-missing")
    order(plant, "last", [{"kind": "hold", "part": BUSY[0], "ref": "last", "text": "wait"}])
    tablet.sync(plant, why="one-missing")


def history_hashes(fleet: Fleet) -> set[object]:
    return {plant.status().get("history_hash") for plant in fleet.plants}


def sync_idly(fleet: Fleet) -> bool:
    """Each tablet syncs twice. False if a plant sealed a witness meanwhile, since something was missing then."""
    before, pairs = history_hashes(fleet), list(zip(trusted(fleet), itertools.cycle(fleet.plants)))
    for _ in range(2):
        with ThreadPoolExecutor(8) as pool:
            syncs = list(pool.map(lambda pair: pair[0].sync(pair[1], 20, "end"), pairs))
    if is_idle := len(before | history_hashes(fleet)) == 1:
        for sync in syncs:
            fleet.events.append(sync | {"is": "idle-sync"})
    return is_idle


def last_statuses(fleet: Fleet) -> list[Json]:
    """A plant seals a witness up to a minute after the last entry, and the hashes differ while that spreads."""
    plants: list[Json] = []

    def have_one_hash() -> bool:
        plants[:] = [plant.status() | {"node": plant.name} for plant in fleet.plants]
        return len({status.get("history_hash") for status in plants}) == 1

    within(WITNESS_SPREADS_S, have_one_hash, 0.2)
    return plants + [tablet.status() | {"node": tablet.name} for tablet in trusted(fleet)]


def replays(fleet: Fleet, askers: dict[Node, Asker], rng: random.Random) -> None:
    """The Python verifier takes minutes for a busy part, so its runs go side by side."""
    runs: list[tuple[Node, str, Future[subprocess.CompletedProcess[bytes]]]] = []
    with ThreadPoolExecutor(VERIFIED_EXPORTS + 1) as pool:
        for n, part in enumerate(rng.sample(SHOP, 8) + BUSY + rng.sample(SHARED, 7)):
            tablets = [tablet for tablet in trusted(fleet) if part not in (tablet.dropped or ())]
            node, file = rng.choice(fleet.plants + tablets), fleet.root / f"replayed-{n}"
            stamp, export = askers[node].get("export", part=part)
            if any(f'"{it}" is owed' in stamp.get("error", "") for it in node.dropped or ()):
                # A component that has left the tablet's list never gets its voids there.
                export = node.get("export", part=part, as_held="true")[1]
            file.write_bytes(export)
            runs.append((node, part, pool.submit(cli, "replay", file)))
            if VERIFIER and n < VERIFIED_EXPORTS:
                runs.append((node, part, pool.submit(verify, VERIFIER, file)))
    for node, part, run in runs:
        done = run.result()
        event = {"is": "replay", "node": node.name, "part": part, "exit": done.returncode, "sha": sha(done.stdout)}
        fleet.events.append(event | {"error": done.stderr[-300:].decode(errors="replace")})


def verify(verifier: str, file: Path) -> subprocess.CompletedProcess[bytes]:
    print(f"the Python verifier is judging {file.name}, which may take minutes", flush=True)
    return subprocess.run([verifier, file], capture_output=True, timeout=900, check=False)


def come_to_rest(fleet: Fleet, rng: random.Random) -> bool:
    began = now()
    for tablet in fleet.revoked:
        clients.carry_file(tablet, rng.choice(fleet.plants))
    for tablet in (tablet for tablet in fleet.tablets + fleet.crowd if tablet.dropped is None):
        tablet.follow()
    if not within(SETTLE_S / 2, lambda: stays_at_rest(fleet), 0.5):
        adopt_stranded(fleet)
    rested = within(began + SETTLE_S - now(), lambda: at_rest(fleet), 0.5)
    # A photo may be gone with its promised copies. `P1 photos` judges that, once plants have had time to ask for it.
    within(min(15, began + SETTLE_S - now()), lambda: not any(p.status().get("photos_missing") for p in fleet.plants))
    return rested


def finish(fleet: Fleet, rng: random.Random, ended: threading.Event) -> None:
    began, rested = now(), come_to_rest(fleet, rng)
    costs(fleet)
    rested = within(15, lambda: stays_at_rest(fleet), 0.3) and rested
    within(SETTLE_S, lambda: all(map(archives.has_settled, fleet.plants)), 0.5)
    rested = rested and within(SETTLE_S, lambda: sync_idly(fleet), 0.5)
    fleet.events.append({"is": "rest", "held": rested, "seconds": now() - began, "statuses": last_statuses(fleet)})
    ended.set()
    read_all_back(fleet, rng, fleet.root / "trails.jsonl")


def read_all_back(fleet: Fleet, rng: random.Random, trails: Path) -> None:
    first, photos = fleet.plants[0], []
    askers = {node: Asker(node) for node in fleet.plants + trusted(fleet)}
    asker = askers[first]
    listed = (
        asker.rows() or asker.rows()
    )  # Pages may be refused if the fleet is not at rest, which is judged by itself.
    assert listed, f"{first.name} gave no listing"
    parts = [row["part"] for row in listed]
    parts += [part for part in (RECALLS, PEOPLE) if part not in parts and first.read(part)["code"] == 200]
    with open(trails, "wb") as file:
        for part in parts:
            trail = asker.get("trail", part=part)[1]
            file.write(trail)
            attached = [json.loads(line) for line in trail.splitlines() if b'"attachment"' in line]
            photos += [line["attachment"]["photo"] for line in attached]
            first.read(part)
    with ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(read_back, fleet, askers[plant], parts, photos) for plant in fleet.plants]
        for tablet in trusted(fleet):
            followed = [part for part in FOLLOWED if part not in tablet.unlisted]
            jobs.append(pool.submit(read_back, fleet, askers[tablet], followed, []))
        jobs += [pool.submit(tables.whole, plant) for plant in fleet.plants if not askers[plant].left]
        jobs += [pool.submit(searches, fleet, askers[plant], parts) for plant in fleet.plants]
    for job in jobs:
        job.result()
    if fleet.archives:
        archives.mend(fleet)
        chosen = rng.sample([it for it in parts if it.startswith("OLD/")], 20) + rng.sample(SHOP, 6) + BUSY[:1]
        places = rng.choices(fleet.archives, k=len(chosen))
        signers = rng.choices(fleet.plants + trusted(fleet), k=len(chosen))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(partial(archives.export, fleet), places, signers, chosen))
    replays(fleet, askers, rng)
