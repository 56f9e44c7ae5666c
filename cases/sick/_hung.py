"""A fleet of four plants in which any plant's fsync can be made to hang, while its process runs on."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import twin
from nodes import preload
from outcome import attempt, given, within
from twin import Fleet, Node

CONTROL = bool(os.environ.get("CONTROL"))
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int later(const char *name, int fd) {
    while (!access(getenv("HANG"), F_OK)) usleep(20000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}
int fsync(int fd) { return later("fsync", fd); }
int fdatasync(int fd) { return later("fdatasync", fd); }
"""


def plants(fleet: Fleet, count: int = 4) -> list[Node]:
    env = preload(fleet.root / "hang.so", SHIM)
    made = [fleet.enrol("plant") for _ in range(count)]
    for plant in made:
        plant.start(*(it for it in made if it is not plant), ready=False, env=env | {"HANG": f"{plant.data}.hang"})
    given(
        within(40, lambda: all(len(it.status()["counted_plants"]) == count for it in made)), "the plants do not count"
    )
    for plant in made:
        given(within(20, lambda: plant.order(twin.plan("WARM"))["copies"] > 1), "an order has no second copy")
    time.sleep(2)
    return made


def hang(plant: Node) -> None:
    if not CONTROL:
        Path(f"{plant.data}.hang").touch()


def mend(plant: Node) -> None:
    Path(f"{plant.data}.hang").unlink(missing_ok=True)


def keep_busy(plants: list[Node], seconds: float) -> None:
    """Gives the fleet time and traffic in which to notice the fault."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for plant in plants:
            plant.order(twin.plan("WARM"))
        time.sleep(0.2)


def timed(call: Callable[[], Any]) -> tuple[float, Any]:
    began = time.monotonic()
    answer = attempt(call)
    return round(time.monotonic() - began, 2), answer
