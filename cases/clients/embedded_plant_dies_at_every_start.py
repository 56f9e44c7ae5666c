"""A plant that `twinlaw serve` does not run gets over an unreadable sector of its index. It needs `cc`.

Only `serve` catches the SIGBUS that such a sector raises. A library keeps it from doing so, which stands in for a program that
embeds a plant. It also makes one index segment unreadable, by `pread` and by `mmap`, for as long as that file is there.

Right: within three starts the plant reads its part. With CONTROL=1 the signal is caught.
"""

import os

import _faults
import twin
from _faults import CONTROL
from entries import hold, photo
from nodes import preload, serve, status_of
from outcome import given, verdict, within

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int fd) {
    struct stat file;
    return !fstat(fd, &file) && S_ISREG(file.st_mode) && file.st_ino == atol(getenv("BAD_INODE"));
}

ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    if (is_bad(fd) && at < 512) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, bytes, size, at);
}

/* A page past the end of a file raises SIGBUS, as one that the disk cannot read does. */
void *mmap64(void *at, size_t size, int access, int flags, int fd, off64_t from) {
    return (void *)syscall(SYS_mmap, at, size, access, flags, fd, is_bad(fd) ? 1L << 40 : from);
}
void *mmap(void *at, size_t size, int access, int flags, int fd, off_t from) __attribute__((alias("mmap64")));

int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    __typeof__(sigaction) *real = dlsym(RTLD_NEXT, "sigaction");
    return real(number, number == SIGBUS && *getenv("UNCAUGHT") ? NULL : action, old);
}
"""

with _faults.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(hold("P"))
    tablet.record([*twin.shift("A", 400, 4_000), photo("Q", 9_000_000)[0]])
    tablet.sync(plant)
    given(within(30, (plant.data / "store/index.checkpoint").exists), "there is no checkpoint")
    plant.process.terminate()
    plant.process.wait()
    segment = min(plant.data.glob("store/index.segment.*"))
    (fleet.root / "inode").hardlink_to(segment)  # So that no new file gets its number.
    library = preload(fleet.root / "bad.so", SOURCE)
    os.environ |= library | {"BAD_INODE": str(segment.stat().st_ino), "UNCAUGHT": "" if CONTROL else "1"}
    ends = []
    for _ in range(3):
        serve(plant)
        within(20, lambda: plant.process.poll() is not None or status_of(plant, "P") == "held")
        if plant.process.poll() is None:
            verdict(status_of(plant, "P") == "held", f"start {len(ends) + 1} reads {status_of(plant, 'P')}")
        ends.append(plant.process.returncode)
    verdict(False, f"three starts end with {ends}")
