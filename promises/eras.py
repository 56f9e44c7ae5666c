"""Rounds about who writes eras, what a drop rests on, and history that is only in the archives when its plants are lost."""

import json
import re
import time

from calls import order
from nemesis import RECOVERY_S, Nemesis
from nodes import Fleet, Node, cli, now, within
from parts import BUSY, FOLLOWED, SHARED, SHOP, revise

EMPTY_S = 8


def latest(plants: list[Node], field: str = "era") -> int:
    return max(int((plant.status().get("archive") or {}).get(field, 0)) for plant in plants)


def rival_lines(fleet: Fleet) -> set[str]:
    return {file.name for place in fleet.archives for file in place.glob("lines/0*")}


def one_writer(nemesis: Nemesis) -> None:
    """With no fault, no era has a rival. Then each plant in turn, and so the writer, is away while eras must go on."""
    fleet, rng = nemesis.fleet, nemesis.rng
    time.sleep(3)
    era, lines = latest(fleet.plants), rival_lines(fleet)
    has_grown = within(RECOVERY_S, lambda: latest(fleet.plants) >= era + 4, 0.3)
    fleet.events.append({"is": "calm-eras", "has_grown": has_grown, "rivals": sorted(rival_lines(fleet) - lines)})
    for plant in rng.sample(fleet.plants, len(fleet.plants)):
        others, kind = [it for it in fleet.plants if it is not plant], rng.choice(["down", "pause", "hang", "silent"])
        nemesis.hit(plant, kind)
        era, began = latest(others), now()
        has_grown = within(RECOVERY_S, lambda: latest(others) >= era + 2, 0.3)  # noqa: B023
        told = {"node": plant.name, "kind": kind, "has_grown": has_grown, "seconds": now() - began}
        fleet.events.append(told | {"is": "eras-without"})
        nemesis.heal()
        nemesis.barrier()


def garbled_writes(nemesis: Nemesis) -> None:
    """One archive spoils each new object at its full size. What any plant then drops must be sound there, with no `mend`."""
    fleet, rng = nemesis.fleet, nemesis.rng
    nemesis.archives.spoil_writes(place := rng.choice(fleet.archives), "garbled")
    for _ in range(4):
        time.sleep(3)
        nemesis.hit(rng.choice(fleet.plants), rng.choice(["kill", "kill", "reset"]))
    last = latest(fleet.plants) + 1
    nemesis.heal()
    has_dropped = within(3 * RECOVERY_S, lambda: latest(fleet.plants, "floor_era") >= last, 0.3)
    floor = max(1, latest(fleet.plants, "floor_era"))
    done = cli("archive", "verify", *fleet.archive_options(place), "--fleet", fleet.id, "--from", 1, "--to", floor)
    told = {
        "garbled": len(list(nemesis.archives.garbled.iterdir())),
        "has_dropped": has_dropped,
        "exit": done.returncode,
    }
    fleet.events.append(told | {"is": "read-back", "said": (done.stdout + done.stderr).decode()})


def note_archived(fleet: Fleet, signer: Node, parts: list[str], is_owed_at_once: bool) -> None:
    """Records what the archives have of these parts, in all lines of eras."""
    file, lines = fleet.root / "archived", list[str]()
    for part in parts:
        for _ in range(4):
            file.unlink(missing_ok=True)
            made = cli(
                "archive", "export", *fleet.archive_options(), *lines, "--data", signer.data, "--output", file, part
            )
            if not made.returncode or not (named := re.findall(r"[0-9a-f]{64}", made.stderr.decode())):
                break
            lines += [f"--line={manifest}" for manifest in named]
        basis = None if made.returncode else json.loads(cli("replay", file).stdout)["basis"]
        told = {"part": part, "basis": basis, "is_owed_at_once": is_owed_at_once, "said": made.stderr.decode()}
        fleet.events.append(told | {"is": "in-archive", "t": now()})


def lose_a_side(nemesis: Nemesis) -> None:
    """Three plants write eras behind a split, and lose their disks. The archives lose the files that lead to rival lines."""
    fleet, rng = nemesis.fleet, nemesis.rng
    side = rng.sample(fleet.plants, 3)
    nemesis.split([*side, *rng.sample(fleet.tablets, 3), *[fleet.bulk] * rng.randrange(2)], "reset")
    has_rival = within(3 * RECOVERY_S, lambda: rival_lines(fleet), 0.5)
    fleet.events.append({"is": "split-eras", "has_rival": has_rival})
    time.sleep(5)
    nemesis.blackout(side)
    note_archived(fleet, side[0], [BUSY[0], *rng.sample(SHARED, 2)], is_owed_at_once=False)
    for file in [file for place in fleet.archives for file in place.glob("lines/0*")]:
        file.unlink()
    for plant in side:
        nemesis.lose_disk(plant, 0, stays_down=True)


def lose_every_plant(nemesis: Nemesis) -> None:
    """The empty plants must wait for an operator. With archives, the last two eras have lost their certificates."""
    fleet, rng, first = nemesis.fleet, nemesis.rng, nemesis.fleet.plants[0]
    within(2 * RECOVERY_S, lambda: not fleet.archives or latest(fleet.plants) > 8, 0.3)
    time.sleep(3)
    nemesis.blackout(fleet.plants)
    disaster = nemesis.note("disaster")
    if fleet.archives:
        note_archived(fleet, first, [BUSY[0], *rng.sample(SHARED, 2)], is_owed_at_once=True)
        for place in fleet.archives:
            for file in [*sorted(place.glob("eras/0*"))[-2:], place / "eras" / "latest"]:
                file.unlink(missing_ok=True)
    nemesis.copies.clear()
    for plant in fleet.plants:
        nemesis.lose_disk(plant, 0, stays_down=True)
    for plant in fleet.plants:
        plant.start()
    time.sleep(EMPTY_S)
    nemesis.count += 1
    nemesis.back_up(first, fleet.root / f"copy-{nemesis.count}")
    first.kill()
    first.start("--start-alone")
    within(RECOVERY_S, lambda: all(plant.status()["ready"] for plant in fleet.plants))
    done = cli("found", "--data", first.data, "--force")
    nemesis.command("found --force", first, done.returncode, done.stderr)
    disaster["until"] = now()
    for part in FOLLOWED:
        order(first, f"{part} anew", [revise(part, "B" if part in SHOP else "A")], seconds=RECOVERY_S)
    first.kill()  # With the option, it would not wait at a later start of its own.
    first.start()
