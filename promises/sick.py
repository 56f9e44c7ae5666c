"""Rounds for plants that still send pings: a disk that hangs, a narrow line, and a plant that drains before it stops."""

import threading
import time

import aimed
import clients
import streams
from calls import order
from nemesis import RECOVERY_S, Nemesis
from nodes import Node, now, within
from parts import PATIENCE_S, SHARED, revise
from reach import RELINK_S
from record import Json

UNHEALTHY_S = 10


def health(plant: Node) -> str | None:
    """None if it gives no answer."""
    stamp = plant.call("GET", "/health", seconds=2)[0]
    return "good" if stamp["code"] == 200 else stamp.get("problem")


def hold(nemesis: Nemesis, name: str) -> tuple[str, list[Json]]:
    nemesis.count += 1
    key = f"{name}-{nemesis.count}"
    return key, [{"kind": "hold", "part": f"SICK/{key}", "ref": key, "text": "wait"}]


def goes_on_beside(nemesis: Nemesis, sick: Node) -> Json:
    """At a sound plant, a tablet syncs and a release rests on its shift. A tablet of the sick plant delivers with no sync."""
    fleet, rng = nemesis.fleet, nemesis.rng
    sound, tablet = rng.choice([it for it in fleet.plants if it is not sick]), rng.choice(fleet.tablets[7:])
    part = aimed.work(nemesis, tablet, 3_000)[0]
    told = {"synced": within(RECOVERY_S, lambda: tablet.sync(sound, RECOVERY_S, "aimed")["code"] == 200)}
    steps = [revise(part, "A"), {"kind": "release", "part": part}]
    told["judged"] = order(sound, f"beside-{nemesis.count}", steps, seconds=RECOVERY_S)["code"] == 200
    for linked in (it for it in fleet.tablets if it.peers == [sick]):
        count: Json = {"kind": "count", "part": rng.choice(SHARED), "counter": "cycles", "delta": 1}
        name = f"beside.{nemesis.count}.{linked.name}"
        ids = clients.record(fleet, linked, rng, name, 0, [count], is_plain=True, is_keyed=False)["ids"]
        shows = lambda: ids[0].encode() in sound.get("trail", part=count["part"])[1]  # noqa: B023
        told["delivered"] = bool(ids) and within(RECOVERY_S, shows, 0.2)
    return told | {"is": "beside", "node": sick.name}


def hung_disk(nemesis: Nemesis) -> None:
    """In the end the disk comes back, or the plant is killed or loses it with its syncs still hanging."""
    fleet, rng = nemesis.fleet, nemesis.rng
    plant = rng.choice(fleet.plants[:4])
    nemesis.copy(plant)
    nemesis.hang_disk(plant)
    order(plant, *hold(nemesis, "hung"), seconds=1)
    has_failed = within(UNHEALTHY_S, lambda: health(plant) == "storage", 0.2)
    fleet.holding_back.set()
    fleet.events.append(goes_on_beside(nemesis, plant))
    fleet.holding_back.clear()
    time.sleep(rng.choice([0, 6]))
    if (end := rng.choice([None, None, "down", "lost"])) == "lost":
        nemesis.lose_disk(plant, stays_down=True)
    elif end:
        nemesis.hit(plant, end)
    nemesis.heal()
    is_back = within(RECOVERY_S, lambda: health(plant) == "good", 0.2)
    fleet.events.append({"is": "hung", "node": plant.name, "has_failed": has_failed, "is_back": is_back})


def paused_keepers(nemesis: Nemesis) -> None:
    """Every other plant is paused for 4 s. Their kernels still acknowledge, so a hold must wait. Its plant then loses its disk."""
    rng = nemesis.rng
    plant, *others = rng.sample(nemesis.fleet.plants, len(nemesis.fleet.plants))
    nemesis.copy(plant)
    time.sleep(RELINK_S)
    for other in others:
        nemesis.pause(other)
    (waking := threading.Timer(4, nemesis.heal)).start()
    time.sleep(rng.choice([0, 1, 2]))
    answer = order(plant, *hold(nemesis, "paused"), seconds=RECOVERY_S)["answer"]
    waking.join()
    nemesis.fleet.events.append(
        {"is": "paused-keepers", "node": plant.name, "copies": answer["copies"] if answer else 0}
    )
    nemesis.lose_disk(plant)


def narrow_line(nemesis: Nemesis) -> None:
    """A plant's line carries less than the shifts that come. It is then harmed, or others are."""
    fleet, rng = nemesis.fleet, nemesis.rng
    nemesis.narrow(plant := rng.choice(fleet.plants), fleet.nodes)
    for tablet in rng.sample(fleet.tablets, 3):
        aimed.work(nemesis, tablet, 10_000)
        tablet.sync(rng.choice(fleet.plants), 3, "aimed")
    fleet.events.append(goes_on_beside(nemesis, plant))
    nemesis.storm()


def drain(nemesis: Nemesis, plant: Node) -> None:
    """A balancer sends holds until `/health` fails, and one more that was on its way. A stream stays open throughout."""
    fleet, rng = nemesis.fleet, nemesis.rng
    told: Json = {"is": "drain", "node": plant.name, "codes": []}
    lines = streams.make_lines(rng, hold(nemesis, "drained")[0])

    def stream() -> None:
        told["stream"] = streams.send(plant, lines, False, "open", seconds=PATIENCE_S)["said"][-1:]

    streaming = threading.Thread(target=stream)
    stopping = threading.Thread(target=plant.kill, args=(True, PATIENCE_S))
    streaming.start()
    time.sleep(0.5)
    nemesis.note("stop", node=plant.name)
    stopping.start()
    deadline, told["health"] = now() + UNHEALTHY_S, "good"
    while told["health"] == "good" and now() < deadline:
        told["health"] = health(plant)
        told["codes"].append(order(plant, *hold(nemesis, "draining"), seconds=RECOVERY_S)["code"])
    stopping.join()
    streaming.join()
    fleet.events.append(told)


def rolling_restart(nemesis: Nemesis) -> None:
    """Plants drain and start in turn. The last comes back with an old or empty disk."""
    *plants, last = nemesis.rng.sample(nemesis.fleet.plants, 3)
    nemesis.copy(last)
    for plant in plants:
        drain(nemesis, plant)
        plant.start()
        nemesis.barrier()
    drain(nemesis, last)
    nemesis.lose_disk(last)
