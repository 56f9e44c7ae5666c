"""An operator who follows the changelog's steps upgrades a fleet of 7f7db13, and each step does what the changelog says.

The fleet has five plants, of which one is dead. It began under e3b2326, which ended a gauge's recall. Its tablet has loaded
a log that has no dates, and has yet to deliver a crack. Each numbered step of the changelog needs a function here.
"""

# needs: earlier releases

import json
import re
import subprocess
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path

from _upgrade import LAST, PREVIOUS, Release, check, crack, differences, gauged, readings, stop, succeeds, told

import twin
from entries import hold, release, require
from nodes import mesh, start_all, status_of
from outcome import attempt, given, reply, said, within
from twin import Node

PARTS = ["shipped", "logged", "recalled"]


class Shop:
    """The fleet as it runs under 7f7db13."""

    def __init__(self, fleet: twin.Fleet) -> None:
        self.folder, self.log = fleet.root, fleet.root / "log.csv"
        with PREVIOUS.running():
            self.plants, self.tablet = mesh(fleet, 5), fleet.tablet()
            self.plant = self.plants[0]
            self.plant.order(*(require(part, ["C1"]) for part in PARTS))
            self.tablet.follow(*PARTS)
            for key, *end in ["R-1"], ["R-1-end", "--end"]:
                done = self.at_plant("recall", "--gauge", "G-1", "--key", key, "--by", "ana", "--text", "drift", *end)
                given(done.returncode == 0, told(done))
            self.tablet.sync(self.plant)
            dated = gauged("recalled", "G-1") | {"at": datetime.now(UTC).isoformat()}
            self.tablet.record([gauged("shipped", "G-0"), dated])
            self.tablet.sync(self.plant)
            twin.converge(self.plants)
        with LAST.running():
            stop(*self.plants, self.tablet)
            start_all(self.plants, self.plants)
            given(said(self.plant.order(release("shipped"))) == "accepted", "a good part is not released")
            self.log.write_text("Serial,Characteristic,Value\nlogged,C1,10.01\n")
            twin.cli("record", "--data", self.tablet.start().data, self.log)
            self.tablet.sync(self.plant)
            twin.converge(self.plants)
            self.before = readings(self.plant, PARTS)
            self.tablet.record([crack("shipped")])
        self.dead = self.plants.pop()
        self.dead.kill()

    def at_plant(self, *words: object) -> subprocess.CompletedProcess[bytes]:
        return twin.cli(*words, "--data", self.plant.data, check=False)

    def backup_of(self, plant: Node) -> Path:
        return self.folder / f"backup-of-{plant.data.name}"

    def release(self, part: str) -> str:
        answer = attempt(lambda: self.plant.order(release(part)))
        return answer.get("reason") or said(answer)


def back_up(shop: Shop) -> Iterator[str]:
    with LAST.running():
        for plant in shop.plants:
            yield from succeeds("backup", "--data", plant.data, "--output", shop.backup_of(plant))
    yield from succeeds("restore", shop.backup_of(shop.plant), "--data", shop.folder / "restored")


def restart_plants(shop: Shop) -> Iterator[str]:
    stop(*shop.plants)
    for plant, site in zip(shop.plants, ["west", "west", "east", "east"], strict=True):
        peers = [other for other in [*shop.plants, shop.dead] if other is not plant]
        plant.start(*peers, ready=False, options=["--site", site])
    yield from succeeds("status", "--data", shop.plant.data)


def retire_dead(shop: Shop) -> Iterator[str]:
    def retire() -> subprocess.CompletedProcess[bytes]:
        return shop.at_plant("retire", shop.dead.data.name)

    if not within(120, lambda: retire().returncode == 0):
        yield f"retire gives {told(retire())}"
    twin.until(lambda: all(plant.status()["ready"] for plant in shop.plants), "the plants are ready", 120)
    yield from differences("a plant", shop.before, readings(shop.plants[-1], PARTS, laws="3"))
    if not within(120, lambda: shop.plant.order(hold("another"))["sites"] == 2):
        yield "no receipt says that two sites have its order"


def upgrade_tablet(shop: Shop) -> Iterator[str]:
    if reply(lambda: shop.tablet.sync(shop.plant)) == "200":
        yield "the old tablet syncs"
    stop(shop.tablet)
    yield from succeeds("sync", "--data", shop.tablet.start().data, shop.plant.address)
    if (cracks := twin.kinds(shop.plant, "shipped", "flag")) != 1:
        yield f"the plant has the tablet's crack {cracks} times"


def resolve_recalls(shop: Shop) -> Iterator[str]:
    if (outcome := shop.release("recalled")) != "recall-in-doubt":
        yield f"before the step, the release is {outcome}"
    for recall in json.loads(shop.at_plant("recalls", "--json").stdout)["recalls"]:
        if recall["in_doubt"]:
            order = ["--key", recall["id"], "--by", "ana", "--text", "as in the log"]
            yield from succeeds("resolve", "--data", shop.plant.data, "--recall", recall["id"], *order)
    if (outcome := shop.release("recalled")) != "accepted":
        yield f"after the step, the release is {outcome}"


def list_worse(shop: Shop) -> Iterator[str]:
    listed = json.loads(shop.at_plant("parts", "--status", "escape,contested", "--json").stdout)["parts"]
    if [it["part"] for it in listed] != ["shipped"]:
        yield f"the list is {listed}"
    if b"crack" not in (why := shop.at_plant("why", "shipped")).stdout:
        yield f"why gives {told(why)}"


def try_files(shop: Shop) -> Iterator[str]:
    def record(*options: str) -> subprocess.CompletedProcess[bytes]:
        return twin.cli("record", "--data", shop.tablet.data, shop.log, *options, check=False)

    shop.log.write_text(shop.log.read_text() + "logged,C1,10.02\n")
    if (tried := record("--dry-run")).returncode:
        yield f"a dry run gives {told(tried)}"
    if not (refused := record()).returncode or b"--only-new" not in refused.stderr:
        yield f"the grown log gives {told(refused)}"
    record("--only-new")
    shop.log.write_text(shop.log.read_text() + "logged,C1,10.03\n")
    record()
    shop.tablet.sync(shop.plant)
    if (values := twin.kinds(shop.plant, "logged", "measure")) != 3:
        yield f"the log's three rows make {values} values"


def give_auditors(shop: Shop) -> Iterator[str]:
    export = shop.folder / "part.export"
    yield from succeeds("export", "--data", shop.plant.data, "shipped", "--output", export)
    with LAST.running():
        if twin.cli("replay", export, check=False).returncode != 1:
            yield "the old program does not refuse a new export"
    if (status := json.loads(twin.cli("replay", export).stdout)["status"]) != status_of(shop.plant, "shipped"):
        yield f"the export reads {status}"


STEPS: dict[str, Callable[[Shop], Iterator[str]]] = {
    "Back up each plant": back_up,
    "Stop all plants, and start them with the new program": restart_plants,
    "Retire each dead plant": retire_dead,
    "Upgrade each tablet, and sync it": upgrade_tablet,
    "Resolve each recall whose end is in doubt": resolve_recalls,
    "List the parts that now read worse": list_worse,
    "Try your inspection files": try_files,
    "Give auditors the new program": give_auditors,
}


def scenario(fleet: twin.Fleet, _: Release) -> Iterator[str]:
    section = (Path(__file__).parents[2] / "CHANGELOG.md").read_text().split("### Upgrading")[1].split("\n#")[0]
    titles = re.findall(r"^\d+\. \*\*(.+?)[.,]\*\*", section, re.MULTILINE)
    given(set(titles) == set(STEPS), f"the changelog's steps are now {titles}")
    shop = Shop(fleet)
    for title in titles:
        yield from (f"{title}: {fault}" for fault in STEPS[title](shop))
    for node in [*shop.plants, shop.tablet]:
        yield from succeeds("verify", "--data", node.data)


check(scenario, "the changelog's steps upgrade a fleet", PREVIOUS)
