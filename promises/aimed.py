"""Rounds that are aimed at one hard case. Each starts from a fleet that has caught up, and is followed by a heal."""

import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import clients
import photos
from calls import order
from nemesis import CUTS, Nemesis
from nodes import Node, cli, now, within
from parts import CHANGING_LISTS, FOLLOWED, SHARED, SHOP


def work(nemesis: Nemesis, tablet: Node, size: int = 10) -> list[str]:
    nemesis.count += 1
    rng = random.Random(nemesis.rng.random())
    return list(clients.record(nemesis.fleet, tablet, rng, f"aimed.{nemesis.count}", size)["marks"])


def kill_during_import(nemesis: Nemesis) -> None:
    fleet, plant = nemesis.fleet, nemesis.rng.choice(nemesis.fleet.plants)
    marks = work(nemesis, fleet.bulk, 50_000)
    fleet.bulk.call("POST", "send", {}, 20)  # Seals it, so that the sync is all transfer and import.
    syncing = threading.Thread(target=fleet.bulk.sync, args=(plant, 8, "aimed"))
    syncing.start()
    time.sleep(nemesis.rng.uniform(0.005, 0.06))
    plant.kill()
    nemesis.note("kill-importing", node=plant.name)
    plant.start()
    syncing.join()
    within(5, lambda: plant.status()["ready"])
    clients.probe(plant, marks)


def harm_during_a_sync(nemesis: Nemesis) -> None:
    """Either end meets any fault in the first 250 ms of a large shift's sync."""
    fleet, rng = nemesis.fleet, nemesis.rng
    tablet, plant = rng.choice(fleet.tablets), rng.choice(fleet.plants)
    node, other = rng.choice([(tablet, plant), (plant, tablet), (plant, tablet)])
    nemesis.copy(node)
    work(nemesis, tablet, rng.choice([3_000, 12_000]))
    syncing = threading.Thread(target=tablet.sync, args=(plant, 8, "aimed"))
    syncing.start()
    time.sleep(rng.uniform(0, 0.25))
    nemesis.hit(node, rng.choice(["kill", "pause", "wipe", "restore", "unindex", "narrow", *CUTS]), [other])
    time.sleep(rng.choice([0.05, 0.3, 1, 4]))
    nemesis.heal()
    syncing.join()


def long_pause(nemesis: Nemesis) -> None:
    """A plant and a connected tablet are frozen for longer than their links last."""
    for node in (nemesis.rng.choice(nemesis.fleet.plants), nemesis.rng.choice(nemesis.fleet.tablets[:4])):
        nemesis.pause(node)
    time.sleep(23)


def flip_bits(nemesis: Nemesis) -> None:
    """A bit flips at a plant and at a tablet, and another plant loses its index."""
    flipped, unindexed = nemesis.rng.sample(nemesis.fleet.plants, 2)
    for node, kind in ((flipped, "flip"), (nemesis.rng.choice(nemesis.fleet.tablets), "flip"), (unindexed, "unindex")):
        time.sleep(1)
        nemesis.hit(node, kind)


def lose_a_floor(nemesis: Nemesis) -> None:
    nemesis.hit(nemesis.rng.choice(nemesis.fleet.plants), "unfloor")


def flicker(nemesis: Nemesis) -> None:
    """Many nodes lose power together, again and again, some while they recover from the last time."""
    fleet, rng = nemesis.fleet, nemesis.rng
    for _ in range(5):
        nodes = rng.sample(fleet.plants, rng.randint(1, len(fleet.plants))) + rng.sample(fleet.tablets, 6)
        nemesis.blackout(nodes)
        for node in nodes:
            node.start()
        time.sleep(rng.choice([0.02, 0.1, 0.3, 1, 2.5, 2.5]))


def shift_change(nemesis: Nemesis) -> None:
    """All tablets come back to one plant at once, which refers some. Plants are harmed while the shifts spread."""
    fleet, rng = nemesis.fleet, nemesis.rng
    nemesis.split(list(fleet.tablets), "reset")
    for tablet in fleet.tablets:
        work(nemesis, tablet, 3_000)
    nemesis.heal()
    plant = rng.choice(fleet.plants)
    syncs = [threading.Thread(target=tablet.sync, args=(plant, 20, "aimed")) for tablet in fleet.tablets]
    for sync in syncs:
        sync.start()
    for _ in range(3):
        time.sleep(rng.uniform(0.05, 0.4))
        nemesis.strike({"plant": rng.random() < 0.3, "tablet": 1})
    time.sleep(2)
    nemesis.heal()
    for sync in syncs:
        sync.join()


def lost_cause(nemesis: Nemesis) -> None:
    """Tablets build on what only a cut-off plant or two have, and may drop those lanes. Then the disks are lost."""
    fleet, rng = nemesis.fleet, nemesis.rng
    plants, tablets = (
        rng.sample(fleet.plants, rng.choice([1, 1, min(2, len(fleet.plants) - 1)])),
        rng.sample(fleet.tablets, 4),
    )
    for node in plants + tablets[:1]:
        nemesis.copy(node)
    nemesis.split(plants + tablets, "reset")
    for tablet in tablets * 2:
        time.sleep(0.2)
        tablet.sync(rng.choice(plants), 3, "aimed")
        work(nemesis, tablet)
    for tablet in (tablet for tablet in tablets if tablet.name in CHANGING_LISTS):
        tablet.follow(tuple(rng.sample(FOLLOWED, len(FOLLOWED) - 5)))
    if rng.random() < 0.3:  # The other plants meanwhile get history whose causes are merely away.
        for plant in plants:
            nemesis.hit(plant, "down")
        nemesis.split(plants, "reset")
        for tablet in tablets:
            tablet.sync(rng.choice(fleet.plants), 2, "aimed")
        time.sleep(14)
        plants = plants[: rng.choice([0, 2, 2])]
    for node in plants + tablets[: rng.choice([0, 1, 1, 2])]:
        nemesis.lose_disk(node, 0.4)


def carried_away(nemesis: Nemesis) -> None:
    """A tablet hands its shift to another, and loses its disk before it meets a plant."""
    origin, carrier = nemesis.rng.sample(nemesis.fleet.tablets, 2)
    nemesis.split([origin, carrier], "reset")
    work(nemesis, origin, 100)
    origin.sync(carrier, 3, "aimed")
    nemesis.lose_disk(origin)
    if nemesis.rng.random() < 0.5:
        carrier.kill()


def restores_across_a_split(nemesis: Nemesis) -> None:
    fleet, rng = nemesis.fleet, nemesis.rng
    plants = rng.sample(fleet.plants, rng.randint(2, len(fleet.plants) - 1))
    for plant in plants:
        nemesis.copy(plant)
    time.sleep(rng.uniform(0.5, 2))
    nemesis.split()
    time.sleep(rng.uniform(0.5, 3))
    nemesis.split(plants[: rng.randint(1, len(plants))] + rng.sample(fleet.tablets, 3))
    for plant in plants:
        nemesis.lose_disk(plant, 0.9)
    time.sleep(rng.uniform(2, 8))


def restore_tablets(nemesis: Nemesis) -> None:
    """Tablets deliver some shifts, go back to a copy from before them, and stay offline for a while."""
    fleet, rng = nemesis.fleet, nemesis.rng
    tablets = rng.sample(fleet.tablets, 4)
    for tablet in tablets:
        nemesis.copy(tablet)
    time.sleep(3)
    for tablet in tablets:
        tablet.sync(rng.choice(fleet.plants), 3, "aimed")
    nemesis.split(tablets, "reset")
    for tablet in tablets:
        nemesis.lose_disk(tablet, 0.8)
    time.sleep(3)


def doubts(nemesis: Nemesis) -> None:
    """Two restores of one copy take the same call, and only one has heard that its gauge was voided."""
    fleet, rng = nemesis.fleet, nemesis.rng
    tablet, plant, parts = rng.choice(fleet.tablets[7:]), rng.choice(fleet.plants), rng.sample(SHOP, 8)
    nemesis.copy(tablet)
    name = f"doubt.{nemesis.count}"
    values = [{"kind": "measure", "part": it, "characteristic": "C1", "sample": name, "value": "10"} for it in parts]
    order(plant, name, [{"kind": "void", "part": part, "gauge": name, "text": "dropped"} for part in parts])
    nemesis.lose_disk(tablet, 1)
    within(10, lambda: tablet.sync(plant, 5, "aimed")["code"] == 200)
    shift = clients.record(fleet, tablet, rng, name, 0, (value | {"gauge": name} for value in values))
    tablet.sync(plant, 5, "aimed")
    nemesis.split([tablet], "reset")
    nemesis.lose_disk(tablet, 1)
    clients.repeat_blind(tablet, shift)
    nemesis.heal()
    within(10, lambda: tablet.sync(plant, 5, "aimed")["code"] == 200)
    time.sleep(6)  # Engineers resolve some. The rest are measured again.
    clients.record(fleet, tablet, rng, f"{name}.again", 0, values)


def age(nemesis: Nemesis) -> None:
    """Nodes get time to drop history, and some are killed meanwhile."""
    for _ in range(8):
        time.sleep(nemesis.rng.uniform(1, 4))
        for node in [nemesis.rng.choice(nemesis.fleet.plants), *nemesis.rng.sample(nemesis.fleet.tablets, 2)]:
            node.kill()
            nemesis.note("kill", node=node.name)
            node.start()


def dead_archives(nemesis: Nemesis) -> None:
    """Both archives are gone or lie for longer than any call waits, and a plant starts again with nothing in memory."""
    nemesis.archives.harm(both=True)
    time.sleep(4)
    plant = nemesis.rng.choice(nemesis.fleet.plants)
    plant.kill()
    nemesis.note("kill", node=plant.name)
    plant.start()
    time.sleep(10)


def lose_photo_holders(nemesis: Nemesis) -> None:
    """While no photo can be archived, a tablet delivers more than its budget, and so lets go. Its plant then loses its disk."""
    fleet, rng = nemesis.fleet, nemesis.rng
    tablet, plant = fleet.tablets[8], rng.choice(fleet.plants)
    nemesis.copy(plant)
    nemesis.archives.vanish(rng.sample(fleet.archives, rng.choice([1, 2])))
    for _ in range(10):
        nemesis.count += 1
        photos.take(fleet, tablet, random.Random(rng.random()), f"aimed.{nemesis.count}", 8)
        tablet.sync(plant, 3, "aimed")
        time.sleep(0.3)
    nemesis.lose_disk(plant, 0.3)
    time.sleep(4)


def rot_after_reading_back(nemesis: Nemesis) -> None:
    """Objects and photos rot while plants still count on having read them back, and one archive goes back to a backup."""
    nemesis.archives.put_back(nemesis.rng.choice(nemesis.fleet.archives))
    for _ in range(3):
        time.sleep(3)
        nemesis.archives.rot()


def slow_archive(nemesis: Nemesis) -> None:
    """One archive hangs, or nearly so, through a storm."""
    nemesis.archives.slow([nemesis.rng.choice(nemesis.fleet.archives)], nemesis.rng.choice([0.7, 60]))
    time.sleep(6)
    nemesis.storm()


def slow_archives(nemesis: Nemesis) -> None:
    """Both are slow, and a plant that has lost its disk and its cache must start from them."""
    nemesis.archives.slow(nemesis.fleet.archives, nemesis.rng.choice([0.1, 0.3, 1.2]))
    time.sleep(2)
    nemesis.lose_disk(nemesis.rng.choice(nemesis.fleet.plants))
    time.sleep(14)


def replace_archive(nemesis: Nemesis) -> None:
    nemesis.archives.replace()


def strike_at_a_start(nemesis: Nemesis) -> None:
    """A plant starts beside a faulty archive, perhaps with an old or empty disk. The archive is well again only later."""
    plant = nemesis.rng.choice(nemesis.fleet.plants)
    nemesis.archives.strike()
    if nemesis.rng.random() < 0.5:
        nemesis.lose_disk(plant)
    else:
        plant.kill()
        nemesis.note("kill", node=plant.name)
        plant.start()
    time.sleep(nemesis.rng.choice([3, 10]))


def strike_at_a_leap(nemesis: Nemesis) -> None:
    """An archive fails just as a plant comes back that has missed over half of its budget."""
    nemesis.split([nemesis.rng.choice(nemesis.fleet.plants)], "reset")
    time.sleep(28)
    nemesis.heal()
    time.sleep(nemesis.rng.uniform(0, 2))
    nemesis.archives.strike()
    time.sleep(8)


def strike_at_a_drop(nemesis: Nemesis) -> None:
    """Plants that are at their budget drop every few seconds."""
    nemesis.archives.strike()
    time.sleep(8)


def long_absence(nemesis: Nemesis) -> None:
    """A plant works on by itself while it misses over half of its budget. It may be killed as it leaps."""
    fleet, rng = nemesis.fleet, nemesis.rng
    plant = rng.choice(fleet.plants)
    nemesis.archives.rot()
    nemesis.split([plant, *rng.sample(fleet.tablets, 2)], "reset")
    time.sleep(28)
    nemesis.heal()
    for _ in range(rng.choice([0, 1, 3])):
        time.sleep(rng.uniform(0.3, 2))
        plant.kill()
        nemesis.note("kill", node=plant.name)
        plant.start()


def roll_back_all(nemesis: Nemesis) -> None:
    """Every plant goes back to a copy, after tablets have fetched what is lost."""
    for plant in nemesis.fleet.plants:
        nemesis.copy(plant)
    time.sleep(nemesis.rng.uniform(1, 4))
    for plant in nemesis.fleet.plants:
        plant.kill()
    for plant in nemesis.fleet.plants:
        nemesis.lose_disk(plant, 1)


def move(nemesis: Nemesis) -> None:
    """A plant comes back at a new address. Only its own tablets are told."""
    plant = nemesis.rng.choice(nemesis.fleet.plants)
    for node in [plant, *(tablet for tablet in nemesis.fleet.tablets if plant in tablet.peers)]:
        node.kill()
    plant.take_address()
    nemesis.note("move", node=plant.name)


def dead_neighbour(nemesis: Nemesis) -> None:
    dead, other = nemesis.rng.sample(nemesis.fleet.plants, 2)
    time.sleep(3)
    dead.kill()
    began = nemesis.note("kill", node=dead.name)["t"]
    time.sleep(3)
    event = {"is": "neighbour", "dead": dead.name, "node": other.name, "t0": began, "t1": now()}
    other.kill()
    nemesis.note("kill", node=other.name)
    other.start()
    ready = within(10, lambda: other.status()["ready"])
    nemesis.fleet.events.append(event | {"ready": ready, "waiting_for": other.status().get("waiting_for")})


def long_split(nemesis: Nemesis) -> None:
    """A minority is cut off for longer than a release waits, and must go on taking holds."""
    fleet, rng = nemesis.fleet, nemesis.rng
    plants = rng.sample(fleet.plants, rng.randint(1, (len(fleet.plants) - 1) // 2))
    nemesis.split(plants + rng.sample(fleet.tablets, 4))
    time.sleep(37)
    for plant in fleet.plants:
        nemesis.count += 1
        hold = {"kind": "hold", "part": rng.choice(SHARED), "ref": "cut-off", "text": "wait"}
        order(plant, f"cut-off-{nemesis.count}", [hold], seconds=10)
    release(nemesis, rng.choice([plant for plant in fleet.plants if plant not in plants]))


def join(nemesis: Nemesis) -> None:
    fleet, rng = nemesis.fleet, nemesis.rng
    plant = fleet.enrol(f"plant-{len(fleet.plants)}", len(fleet.plants))
    plant.peers = rng.sample(fleet.plants, rng.choice([1, min(3, len(fleet.plants))]))
    nemesis.note("join", node=plant.name)
    plant.start()
    fleet.plants.append(plant)
    fleet.hire(plant)
    time.sleep(rng.choice([0, 0.3, 2]))
    nemesis.storm()


def join_beside_a_dead_plant(nemesis: Nemesis) -> None:
    """A new plant must wait for every plant that counts."""
    fleet, (dead, other) = nemesis.fleet, nemesis.rng.sample(nemesis.fleet.plants, 2)
    dead.kill()
    nemesis.note("kill", node=dead.name)
    plant = fleet.enrol(f"plant-{len(fleet.plants)}", len(fleet.plants))
    plant.peers = [other]
    nemesis.note("join", node=plant.name)
    plant.start()
    fleet.plants.append(plant)
    fleet.hire(plant)
    time.sleep(8)
    status, counted = plant.status(), other.status().get("counted_plants", [])
    told = {key: status.get(key) for key in ("ready", "counts", "waiting_for")}
    fleet.events.append(told | {"is": "joiner", "node": plant.name, "dead": dead.name, "counted": counted})


def release(nemesis: Nemesis, plant: Node) -> None:
    """Its plant can hear over half of the plants that count, so it must be judged."""
    nemesis.count += 1
    order(plant, f"majority-{nemesis.count}", [{"kind": "release", "part": nemesis.rng.choice(SHARED)}], seconds=40)


def go_on_alone(nemesis: Nemesis) -> None:
    """Half of the plants or fewer are cut off. They may retire the rest only by force, which the heal undoes."""
    fleet, rng = nemesis.fleet, nemesis.rng
    plants = rng.sample(fleet.plants, rng.randint(1, len(fleet.plants) // 2))
    rest, at = [plant.name for plant in fleet.plants if plant not in plants], plants[0]
    nemesis.split(plants + rng.sample(fleet.tablets, 4), "reset")
    time.sleep(7)
    done = cli("retire", "--data", at.data, *rest)
    nemesis.command("retire with no majority", at, int(b"--force" not in done.stderr), done.stderr)
    events = [nemesis.note("retire", node=name, by=[plant.name for plant in plants]) for name in rest]
    done = cli("retire", "--data", at.data, "--force", *rest)
    nemesis.command("retire --force", at, done.returncode, done.stderr)
    release(nemesis, at)
    time.sleep(3)
    nemesis.heal()
    nemesis.barrier()
    for event in events:
        event["until"] = now()


def retire_in_doubt(nemesis: Nemesis) -> None:
    """A bare majority is cut off, and one of its plants loses its disk. That side may then neither release nor retire."""
    fleet, rng = nemesis.fleet, nemesis.rng
    at, lost, *_ = plants = rng.sample(fleet.plants, len(fleet.plants) // 2 + 1)
    rest = [plant.name for plant in fleet.plants if plant not in plants]
    nemesis.copy(lost)
    nemesis.split(plants + (tablets := rng.sample(fleet.tablets, 4)), "reset")
    for node, restore in ((lost, 0.5), (tablets[0], 0)):
        nemesis.lose_disk(node, restore)
        nemesis.count += 1
        nemesis.back_up(node, fleet.root / f"copy-{nemesis.count}")  # A nightly job, which may be refused now.
    time.sleep(7)
    done = cli("retire", "--data", at.data, *rest)
    time.sleep(2)
    told = {"named": rest, "exit": done.returncode, "counted": at.status().get("counted_plants", [])}
    fleet.events.append(told | {"is": "retire-in-doubt", "node": at.name, "said": done.stderr.decode()})


def at_site(nemesis: Nemesis) -> tuple[list[Node], list[Node]]:
    """The plants and the tablets of one site."""
    fleet, site = nemesis.fleet, nemesis.rng.randrange(nemesis.fleet.theme.sites)
    return [it for it in fleet.plants if it.site == site], [it for it in fleet.tablets if it.site == site]


def destroy_site(nemesis: Nemesis) -> None:
    """A site's link becomes slow and fails, and the site burns. The others must show its orders before it is rebuilt."""
    fleet, rng, (plants, tablets) = nemesis.fleet, nemesis.rng, at_site(nemesis)
    site, others = plants + tablets, [plant for plant in fleet.plants if plant not in plants]
    time.sleep(3)
    began = now()
    time.sleep(2)
    fleet.events.append({"is": "calm", "t0": began, "t1": now()})
    delay = rng.choice([0.025, 0.3, 0.6])
    nemesis.sever(set(), "silent", {(a.name, b.name): delay for a in site for b in fleet.nodes if b not in site})
    time.sleep(2)
    nemesis.split(site, rng.choice(["reset", "reset", "silent"]))
    time.sleep(rng.choice([0, 1, 6]))
    nemesis.blackout(site)
    nemesis.note("site", site=plants[0].site)
    names = {plant.name for plant in plants}
    calls = [it for it in list(fleet.events) if it["is"] == "order" and it["node"] in names and it["answer"]]
    spread = sorted((it for it in calls if it["answer"]["sites"] > 1 and it["t0"] > began), key=lambda it: it["t1"])
    deadline = now() + 10

    def is_shown(part: str, basis: str) -> bool:
        return any(plant.read(part, basis=basis)["code"] == 200 for plant in others)

    for call in spread[-60:]:
        shown = all(within(deadline - now(), partial(is_shown, *it), 0.3) for it in call["answer"]["bases"].items())
        fleet.events.append({"is": "survivor", "key": call["key"], "node": call["node"], "shown": shown})
    if 2 * len(others) > len(fleet.plants):
        release(nemesis, rng.choice(others))
    for node in site:
        nemesis.lose_disk(node, 0)


def power_cut(nemesis: Nemesis, has_link: bool) -> None:
    """The machines of a large site stop, at once or in turn. Each that starts again must take a hold."""
    fleet, rng, (plants, tablets) = nemesis.fleet, nemesis.rng, at_site(nemesis)
    is_in_turn = rng.random() < 0.5
    time.sleep(3)
    if is_in_turn:
        for plant in rng.sample(plants, len(plants)):
            plant.kill(gently := rng.random() < 0.5)
            nemesis.note("stop" if gently else "kill", node=plant.name)
            time.sleep(3)
    nemesis.blackout(plants + tablets)
    if not has_link:
        nemesis.split(plants + tablets)
    dead = rng.sample(plants, int(has_link))
    began, returning = now(), [plant for plant in plants if plant not in dead]
    for node in returning + tablets:
        node.start()

    def restart(plant: Node, key: str) -> None:
        hold = [{"kind": "hold", "part": rng.choice(SHARED), "ref": "power", "text": "wait"}]
        took = within(45, lambda: plant.status()["ready"]) and order(plant, key, hold, seconds=20)["code"] == 200
        told = {"has_link": has_link, "in_turn": is_in_turn, "dead": [it.name for it in dead], "of": len(plants)}
        told |= {"seconds": now() - began, "took": took, "waiting_for": plant.status().get("waiting_for")}
        fleet.events.append(told | {"is": "site-start", "node": plant.name})

    nemesis.count += 1
    with ThreadPoolExecutor(len(returning)) as pool:
        list(pool.map(restart, returning, (f"power-{nemesis.count}-{plant.name}" for plant in returning)))


def power_cut_with_no_link(nemesis: Nemesis) -> None:
    power_cut(nemesis, has_link=False)


def power_cut_with_a_dead_machine(nemesis: Nemesis) -> None:
    power_cut(nemesis, has_link=True)


def leave(nemesis: Nemesis) -> tuple[Node, Node]:
    """Stops a plant for longer than a round. Gives it, and one that stays."""
    plant, other = nemesis.rng.sample(nemesis.fleet.plants, 2)
    plant.kill()
    nemesis.away.append(plant)
    return plant, other


def retire(nemesis: Nemesis) -> None:
    """The rest must manage without it, through a storm. Then it comes back."""
    plant, other = leave(nemesis)
    time.sleep(0.2)  # The proxy takes a moment to close the dead plant's links.
    event = nemesis.note("retire", node=plant.name)
    done = cli("retire", "--data", other.data, plant.name)
    nemesis.command("retire", other, done.returncode, done.stderr)
    time.sleep(1)
    nemesis.storm()
    nemesis.heal()
    nemesis.barrier()
    nemesis.away.remove(plant)
    event["until"] = now()


def revoke(nemesis: Nemesis, node: Node, plant: Node) -> None:
    """Across a split it must be refused first, unless only the revoked plant is cut off. Then the operator insists."""
    writer, began = node.writer, now()
    words = ["revoke", nemesis.fleet.keys, "--name", node.name, "--id", writer, "--data", plant.data]
    done = cli(*words)
    if any(name.startswith("plant") and name != node.name for name in nemesis.cut.get("side", [])):
        nemesis.command("revoke across a split", plant, int(b"--allow-stale" not in done.stderr), done.stderr)
        done = cli(*words, "--allow-stale") if done.returncode else done
    nemesis.command("revoke", plant, done.returncode, done.stderr)
    nemesis.note("revoke", node=node.name, writer=writer, at=plant.name, at_life=plant.life, began=began)


def enrol_again(nemesis: Nemesis, plant: Node) -> None:
    shutil.rmtree(plant.data)
    nemesis.copies.pop(plant.name, None)
    plant.enrol()
    plant.life += 1


def replace(nemesis: Nemesis) -> None:
    """As docs/operating.md says to, for a plant with no backup."""
    plant, other = leave(nemesis)
    nemesis.note("replace", node=plant.name, lost_life=plant.life)
    nemesis.barrier()
    revoke(nemesis, plant, other)
    enrol_again(nemesis, plant)
    nemesis.away.remove(plant)


def steal_plant(nemesis: Nemesis) -> None:
    """A plant is revoked while it runs. It goes on with tablets, and perhaps a plant, that have not heard of that."""
    fleet, rng = nemesis.fleet, nemesis.rng
    (plant, other, *unaware), tablets = rng.sample(fleet.plants, rng.choice([2, 3])), rng.sample(fleet.tablets, 4)
    nemesis.split([plant, *unaware, *tablets], "reset")
    revoke(nemesis, plant, other)
    for tablet in tablets * 2:
        time.sleep(0.2)
        tablet.sync(plant, 3, "aimed")
        work(nemesis, tablet)
    nemesis.heal()
    time.sleep(rng.uniform(0, 3))
    plant.kill()
    nemesis.note("replace", node=plant.name, lost_life=plant.life)
    enrol_again(nemesis, plant)


def revoke_tablet(nemesis: Nemesis) -> None:
    """It goes on recording, and delivers to a cut-off plant that has not heard of it."""
    fleet, rng = nemesis.fleet, nemesis.rng
    tablet = rng.choice([tablet for tablet in fleet.tablets if tablet not in fleet.revoked])
    plant, unaware = rng.sample(fleet.plants, 2)
    tablet.sync(plant, 5, "aimed")
    nemesis.split([tablet, unaware], "reset")
    revoke(nemesis, tablet, plant)
    fleet.revoked.append(tablet)
    for _ in range(3):
        work(nemesis, tablet)
        tablet.sync(unaware, 3, "aimed")
    nemesis.heal()
    tablet.sync(plant, 3, "revoked")


def clone(nemesis: Nemesis, kin: list[Node]) -> None:
    fleet, origin = nemesis.fleet, nemesis.rng.choice([node for node in kin if node.name[-1].isdigit()])
    if any(node.name == f"{origin.name}-clone" for node in kin) or origin.name == "tablet-4":
        return
    twin = Node(fleet, f"{origin.name}-clone", origin.site)
    nemesis.note("clone", node=origin.name)
    nemesis.image(origin, twin.data)
    twin.peers = origin.peers
    twin.start()
    if twin.role == "tablet":
        twin.follow()
    fleet.nodes.append(twin)
    kin.append(twin)
    fleet.hire(twin)


def clone_tablet(nemesis: Nemesis) -> None:
    clone(nemesis, nemesis.fleet.tablets)


def clone_plant(nemesis: Nemesis) -> None:
    clone(nemesis, nemesis.fleet.plants)
