"""A disk that stops reading for a while, and loses no byte, costs no acknowledged patch.

An offline tablet records 200 flags, each in a call of its own. During one start its disk stops reading, after it has given the journal's first page.
Pages that were read before still answer, as they do from the system's cache, unless the read passes by it.
Reads that pass by it fail with ETIMEDOUT, as Linux reports a device's timeout. No sector is bad, and no write fails. The next start finds a sound disk.

Right: the plant gets all 200 flags. The first start may fail. Wrong: a cached page shows that the file "answers", so all other pages count as lost.
A second tablet meets the same on a file system that has no reads which pass by the cache.
With CONTROL=1 nothing is cached.
"""

import os

from _disk import CONTROL

import twin
from nodes import preload, serve
from outcome import finish, reply

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static char cached[1 << 22], is_out;
ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    struct stat file;
    fstat(fd, &file);
    if (fcntl(fd, F_GETFL) & O_DIRECT && !atoi(getenv("DIRECT"))) return errno = EINVAL, -1;
    for (long page = at / 4096; page * 4096 < at + size && page * 4096 < file.st_size; page++) {
        char *is_cached = &cached[(file.st_ino * 1009 + page) % sizeof cached];
        is_out |= file.st_ino == atol(getenv("JOURNAL")) && page == 1;
        if (is_out && fcntl(fd, F_GETFL) & O_DIRECT) return errno = ETIMEDOUT, -1;
        if (is_out && !(*is_cached && atoi(getenv("CACHES")))) return errno = EIO, -1;
        *is_cached = 1;
    }
    return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, bytes, size, at);
}
"""


def faults(fleet: twin.Fleet, plant: twin.Node, part: str, has_direct_reads: bool) -> list[str]:
    tablet = fleet.tablet()
    for n in range(200):
        tablet.record([{"kind": "flag", "part": part, "code": f"crack-{n}", "text": os.urandom(100).hex()}])
    tablet.kill()
    (journal,) = tablet.data.glob("store/journal.v1.*")
    settings = {"JOURNAL": journal.stat().st_ino, "CACHES": not CONTROL, "DIRECT": has_direct_reads}
    outage = preload(fleet.root / f"outage-{part}.so", SOURCE) | {name: str(int(it)) for name, it in settings.items()}
    print(serve(tablet, env=outage) or "it starts")
    tablet.kill()
    tablet.start()
    synced, flags = reply(lambda: tablet.sync(plant)), twin.kinds(plant, part, "flag")
    kept = sum(file.read_bytes().count(b"crack-") for file in tablet.data.glob("store/damaged-*"))
    return [] if flags == 200 else [f"{part} has {flags} of 200 flags, and {kept} are set aside. The sync: {synced}"]


with twin.fleet() as made:
    (lone,) = made.plants(1)
    finish(faults(made, lone, "A", True) + faults(made, lone, "B", False), "the plant has all flags")
