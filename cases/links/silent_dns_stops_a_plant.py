"""A cut-off plant still takes every order but releases, and its status says what is wrong.

Forty plants know each other by host name, as in the manual. One is cut off, and its name servers are beyond the cut, so each lookup
fails only after 20 s. That is the C library's default with two servers: 5 s, two attempts, for each. The plant is then asked for
a reading, for its status and to take a plan of 400 characteristics, again and again for 45 s.

Right: each is answered within 5 s. With CONTROL=1 the cut is the same, but lookups fail at once.
"""

# run: by hand

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import twin
from network import port
from nodes import preload, tell
from outcome import finish, given, reply, within

RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **out) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!access(getenv("CUT"), F_OK)) {
        sleep(atoi(getenv("LOOKUP_S")));
        return EAI_AGAIN;
    }
    struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
    return real("127.0.0.1", service, &numeric, out);
}
"""
PLANTS, PATIENCE_S = 40, 5


def name(plant: twin.Node) -> str:
    return f"{plant.data.name}.test:{port(plant.address)}"


with twin.fleet() as fleet:
    cut = fleet.root / "cut"
    lookup_s = "0" if os.environ.get("CONTROL") == "1" else os.environ.get("LOOKUP_S", "20")
    env = preload(fleet.root / "dns.so", RESOLVER) | {"CUT": str(cut), "LOOKUP_S": lookup_s}
    plants = [fleet.enrol("plant") for _ in range(PLANTS)]
    for plant in plants:
        peers = [name(other) for other in plants[:3] if other is not plant]
        plant.start(*peers, ready=False, options=["--advertise", name(plant)], env=env)
    lyon, others = plants[-1], plants[:-1]
    linked = lambda: sum(peer["connected"] for peer in lyon.status()["peers"])
    given(within(60, lambda: lyon.status()["ready"] and linked() >= PLANTS - 1), "the plants did not link")
    given(lyon.order(twin.plan("SN-1"))["verdict"] == "accepted", "no first order")

    lines = [{"characteristic": f"C{n}", "lower": "9.95", "upper": "10.05"} for n in range(400)]
    calls = {
        "a reading": lambda: lyon.reading("SN-1"),
        "the status": lyon.status,
        "a plan": lambda: lyon.order(
            {"kind": "revise", "part": f"SN-{time.time_ns()}", "revision": "A", "characteristics": lines}
        ),
    }
    tell(others, signal.SIGSTOP)
    cut.touch()
    time.sleep(10)  # The links have ended, and the keepers are given up.
    end = time.monotonic() + 45

    def waits(call) -> list[float]:
        took = []
        while (began := time.monotonic()) < end:
            answer = reply(call)
            took.append(time.monotonic() - began if answer == "200" else float("inf"))
            time.sleep(0.5)
        return took

    with ThreadPoolExecutor() as pool:
        took = dict(zip(calls, pool.map(waits, calls.values()), strict=False))
    faults = [
        f"{what} took up to {max(times):.1f} s, with {len(times)} answers in 45 s"
        for what, times in took.items()
        if max(times) > PATIENCE_S
    ]
    finish(faults, f"the slowest of {sum(map(len, took.values()))} answers took {max(map(max, took.values())):.2f} s")
