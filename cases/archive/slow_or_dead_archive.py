# run: by hand
"""Times the work on old and on recent parts, with archives that are 30 ms away, that fail, and that hang."""

import json
import os
import time
import urllib.parse
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import twin
from nodes import preload
from outcome import attempt, finish, given
from twin import Json, Node

SHIFTS = int(os.environ.get("SHIFTS", "160"))
BUDGET = os.environ.get("BUDGET", "32MiB")
# Each opening of a file in an archive is slow, fails or hangs, as the file $MODE says.
SHARE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int rights) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    for (char mode = 'h'; strstr(path, "/archive-") && mode == 'h';) {
        int file = real(getenv("MODE"), 0, 0);
        read(file, &mode, 1);
        close(file);
        if (mode != 'n') usleep(30000);
        if (mode == 'f') return errno = EIO, -1;
    }
    return real(path, flags, rights);
}
"""
misses: list[str] = []


def lot(number: int) -> list[str]:
    return [f"L{number}/SN-{serial:07}" for serial in range(400)]


def hold(part: str) -> Json:
    return {"kind": "hold", "part": part, "ref": "H", "text": "wait"}


def timed(what: str, limit_ms: int, work: Callable[[Any], object], inputs: Iterable[Any]) -> None:
    times = []
    for each in inputs:
        began = time.monotonic()
        answer = attempt(lambda each=each: {"value": work(each)})  # type: ignore[misc]
        times.append(1000 * (time.monotonic() - began))
        if "value" not in answer:
            misses.append(f"{what}: {answer}")
            print(misses[-1])
            return
    times.sort()
    print(f"{what}: median {times[len(times) // 2]:.0f} ms, worst of {len(times)} {times[-1]:.0f} ms", flush=True)
    if times[-1] > limit_ms:
        misses.append(f"{what} took {times[-1]:.0f} ms")


def get(node: Node, path: str, **query: str) -> bytes:
    return node.call("GET", f"{path}?{urllib.parse.urlencode(query)}")


def listed(node: Node, **query: str) -> list[str]:
    page = json.loads(get(node, "parts", **query))
    rest = listed(node, **query | {"after": page["next"]}) if page["next"] else []
    return [row["part"] for row in page["parts"]] + rest


with twin.fleet() as fleet, ThreadPoolExecutor(16) as pool:
    mode = fleet.root / "mode"
    mode.write_text("near")
    env = preload(fleet.root / "share.so", SHARE) | {"MODE": str(mode)}
    options = ["--disk-budget", BUDGET]
    for name in ("archive-a", "archive-b"):
        (fleet.root / name).mkdir()
        options += ["--archive", str(fleet.root / name)]
    plants = [fleet.enrol("plant") for _ in range(3)]
    a, b, c = plants

    def start(plant: Node) -> None:
        plant.start(*(other for other in plants if other is not plant), options=options, env=env)

    def work(tablet: Node, number: int, patches: int) -> None:
        tablet.follow(*lot(number))
        tablet.sync(a)
        tablet.record(twin.shift(f"L{number}", patches=patches))
        tablet.sync(a)

    def hold_everywhere(part: str) -> None:
        a.order(hold(part))
        twin.converge(plants, 5)

    list(pool.map(start, plants))
    tablet, readings = fleet.tablet(), {}
    for number in range(SHIFTS):
        list(pool.map(lambda part: plants[int(part[-1]) % 3].order(twin.plan(part)), lot(number)))
        work(tablet, number, 50_000)
        # Each lot comes back twice, so the recent ones began below the floor.
        for earlier in (number - 10, number - 45):
            if earlier >= 0:
                work(tablet, earlier, 400)
        if number == 50:
            readings = {part: a.reading_bytes(part) for part in lot(0) + lot(1)}
    twin.converge(plants)
    given(all(plant.status()["archive"]["floor_era"] > 8 for plant in plants), "too little was dropped")
    print(a.status()["archive"])

    def old(first: int, count: int = 10) -> list[str]:
        return [part for number in range(first, first + count) for part in lot(number)[::100]]

    def forget(plant: Node) -> None:
        plant.kill()
        for file in (plant.data / "store").glob("cache.*"):
            file.unlink()
        start(plant)

    forget(b)
    forget(c)
    mode.write_text("slow")
    timed("an old part is read", 500, b.reading, old(2))
    timed("ordered on", 500, lambda part: b.order(twin.plan(part) | {"revision": "B"}), old(12))
    timed("exported", 500, lambda part: get(b, "export", part=part), old(22, 6))
    reader = fleet.tablet()
    scattered = [part for number in range(33, 53) for part in lot(number)[::20]]
    for name, parts in (("one lot", lot(0)), ("20 lots", scattered)):
        reader.follow(*parts)
        timed(f"a list of 400 from {name}", 3000, reader.sync, [c])
    reader.record(twin.measure(part, "C1", "10") for part in scattered)
    timed("a shift on those", 3000, reader.sync, [b])
    twin.need(all(c.reading_bytes(part) == was for part, was in readings.items()), "an old part reads differently")
    timed("the writers", 3000, lambda plant: get(plant, "writers"), [c])
    timed("a frontier", 3000, lambda plant: get(plant, "frontier"), [c])
    timed("verify", 300_000, lambda plant: print(plant.call("POST", "verify")), [c])
    everything = sorted(part for number in range(SHIFTS) for part in lot(number))
    timed("all parts are listed", 300_000, lambda it: twin.need(listed(it) == everything, "a listing differs"), [c])
    # Otherwise it would give the other plants every block that they cannot fetch.
    forget(c)

    for index, trouble in enumerate(("failing", "hanging")):
        mode.write_text("near")
        for number in range(5):
            work(tablet, SHIFTS + 5 * index + number, 50_000)
        time.sleep(3)
        mode.write_text(trouble)
        a.kill()
        start(a)
        recent = lot(SHIFTS - 46 - index)
        timed(f"{trouble}: a recent part is read", 50, a.reading, recent[::20])
        timed("ordered on", 100, lambda part: a.order({"kind": "release", "part": part}), recent[1::20])
        timed("a new part is ordered on", 100, lambda part: a.order(twin.plan(part)), lot(1000 + index)[:20])
        timed("a shift on recent parts", 3000, lambda number: work(reader, number, 400), [SHIFTS - 46 - index])
        held = old(30 + index, 1)
        timed("an old part's hold is at every plant", 1000, hold_everywhere, held)
        refusal = attempt(lambda part=held[0]: a.reading(part))  # type: ignore[misc]
        twin.need(refusal.get("code") == "archive-stalled", "a part that cannot be fetched is not refused")
        print(a.status()["archive"]["stalled"])
        mode.write_text("near")
        twin.until(lambda: not a.status()["archive"]["stalled"], "the stall ends", 90)
        twin.need({plant.reading(part)["status"] for part in held for plant in plants} == {"held"}, "a hold is lost")
finish(misses, "old parts are within their limits, and recent ones need no archive")
