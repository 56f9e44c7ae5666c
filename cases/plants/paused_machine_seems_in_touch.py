"""No suspended machine makes a plant seem in touch when it is not.

Five plants. The machine of plant 0 is paused as a hypervisor does it: the process stops, and both of its clocks stand still until it
runs again. (A time service would put the wall clock right some time later.) Meanwhile the other four put a part on hold, and
all have it for 12 s. They end their links to plant 0. A release is sent to plant 0, and its machine is resumed, while the others
are out of its reach.

Right: the release is rejected, or gets 503.
With CONTROL=1 only the steady clock stands still, as when a machine suspends itself.
"""

# expect: fail

import os
import signal
import struct
import threading
import time

import twin
from entries import hold, release, revise
from nodes import preload, status_of, tell
from outcome import attempt, given, said, verdict, withheld, within

CLOCKS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long long *lost_ns;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void begin(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    lost_ns = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("LOST_TIME"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!real) begin();
    int failed = real(clock, now);
    if (!failed && (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME)) {
        long long ns = now->tv_sec * 1000000000LL + now->tv_nsec - lost_ns[clock != CLOCK_MONOTONIC];
        now->tv_sec = ns / 1000000000, now->tv_nsec = ns % 1000000000;
    }
    return failed;
}
"""

with twin.fleet() as fleet:
    others, lost = fleet.plants(4), fleet.root / "lost-time"
    lost.write_bytes(bytes(16))
    clocks = preload(fleet.root / "clocks.so", CLOCKS) | {"LOST_TIME": str(lost)}
    paused = fleet.enrol("plant").start(*others, env=clocks)
    time.sleep(3)
    paused.order(revise("P"))
    twin.converge([paused, *others])
    time.sleep(2)

    tell([paused], signal.SIGSTOP)
    time.sleep(0.05)
    began_ns = time.monotonic_ns()
    time.sleep(8)  # Until its links have ended, so that the hold does not wait in a socket.
    others[0].order(hold("P"))
    given(within(10, lambda: all(status_of(it, "P") == "held" for it in others)), "the hold has not spread")
    time.sleep(12)
    tell(others, signal.SIGSTOP)

    answers = []
    client = threading.Thread(target=lambda: answers.append(attempt(lambda: paused.order(release("P")))))
    client.start()
    time.sleep(0.2)
    lost_ns = time.monotonic_ns() - began_ns
    with open(lost, "r+b") as file:
        file.write(struct.pack("qq", lost_ns, 0 if os.environ.get("CONTROL") else lost_ns))
    tell([paused], signal.SIGCONT)
    client.join(45)
    tell(others, signal.SIGCONT)
    given(answers, "the release got no answer")
    within(20, lambda: status_of(paused, "P") in ("held", "escape"))
    told = f"12 s after four of five plants had a hold, the resumed plant's release was {said(answers[0])}"
    verdict(withheld(answers[0]), f"{told}; the part is now {status_of(paused, 'P')}")
