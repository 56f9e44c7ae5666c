"""A tablet with a full disk delivers what it can still read, also if it has little memory.

A tablet delivers 12 MB of shifts, and then records a crack. Its disk fills, and its first shift loses a sector, with its parity. The next start
must cut the log, and is told that the machine has 4 MB of memory. It needs `cc`, and the right to mount a small tmpfs.

Right: the crack reaches the plant. Wrong: the tablet does not start. With CONTROL=1 it is told of 4 GB.
"""

import os

from _disk import CONTROL, lose_sector, records, stop
from _small import fill, small_tablet

import twin
from nodes import preload, serve
from outcome import given, reply, verdict, within

SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    __builtin_va_list rest;
    __builtin_va_start(rest, flags);
    int mode = __builtin_va_arg(rest, int);
    __builtin_va_end(rest);
    return syscall(SYS_openat, AT_FDCWD, strcmp(path, "/proc/meminfo") ? path : getenv("MEMINFO"), flags, mode);
}
"""

with twin.fleet() as fleet, small_tablet(fleet, "64m") as tablet:
    plant, meminfo = fleet.plants(1)[0], fleet.root / "meminfo"
    meminfo.write_text(f"MemTotal: {4 << 20 if CONTROL else 4 << 10} kB\n")
    env = preload(fleet.root / "little.so", SOURCE) | {"MEMINFO": str(meminfo)}
    for shift in range(2):
        tablet.record({"kind": "note", "part": f"P{shift}", "text": os.urandom(2000).hex()} for _ in range(3000))
        tablet.sync(plant)
    tablet.record([twin.measure("Q", "C1", "11")])
    stop(tablet)
    log, at, size, _ = next(record for record in records(tablet) if record[2] > 100_000)
    lose_sector(log, at + size // 2)
    (tablet.data / "store/index.checkpoint").unlink(missing_ok=True)  # So that the start meets the damage.
    fill(tablet)
    words = serve(tablet, env=env)
    given(not words or "room" in words, f"the start fails for another reason: {words}")
    has_arrived = not words and within(
        10, lambda: reply(lambda: tablet.sync(plant)) and twin.kinds(plant, "Q", "measure"), every=1
    )
    verdict(bool(has_arrived), "the crack reached the plant" if has_arrived else f"the start says {words!r}")
