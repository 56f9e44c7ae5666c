"""An acknowledged patch must survive, or its loss be reported. It must not be passed off as never acknowledged.

A tablet acknowledges a flag, and then loses power: each file of its store goes back to what it held at its last fsync, as noted by a
preloaded library. One sector in the middle of that flag is lost too. The tablet starts again.

Right: it shows the flag, or does not start, or its status reports the loss under `recovery.journal`, `recovery.cut_at` or `damage`.
`torn_bytes` is no such report: the manual says that those were never acknowledged, and that there is nothing to do.
With CONTROL=1 the process is killed, and the power stays on.
"""

# expect: fail

import base64
import os
import shutil

import _faults
from _faults import CONTROL

import twin
from nodes import preload
from outcome import given, verdict

DURABLE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int keep(int fd, long call) {
    struct stat about;
    char path[4096], bytes[65536];
    if (!fstat(fd, &about) && S_ISREG(about.st_mode)) {
        snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
        int from = open(path, O_RDONLY);
        snprintf(path, sizeof path, "%s/%lu", getenv("DURABLE"), (unsigned long)about.st_ino);
        int to = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
        for (ssize_t size; (size = read(from, bytes, sizeof bytes)) > 0 && write(to, bytes, size) == size;) {}
        close(from);
        close(to);
    }
    return syscall(call, fd);
}
int fsync(int fd) { return keep(fd, SYS_fsync); }
int fdatasync(int fd) { return keep(fd, SYS_fdatasync); }
"""
TEXT = base64.b64encode(os.urandom(1500))

with _faults.fleet() as fleet:
    durable = fleet.root / "durable"
    durable.mkdir()
    tablet = fleet.enrol("tablet").start(env=preload(fleet.root / "durable.so", DURABLE) | {"DURABLE": str(durable)})
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": TEXT.decode()}])
    tablet.kill()

    files = [file for file in (tablet.data / "store").iterdir() if file.is_file()]
    for file in [] if CONTROL else files:
        synced = durable / str(file.stat().st_ino)
        shutil.copyfile(synced, file) if synced.exists() else file.write_bytes(b"")
    file = next((file for file in files if TEXT in file.read_bytes()), None)
    given(file, "the acknowledged flag is in no file")
    with open(file, "r+b") as disk:
        disk.seek((file.read_bytes().index(TEXT) + len(TEXT) // 2) // 512 * 512)
        disk.write(bytes(512))

    if last_words := _faults.serve(tablet):
        verdict(True, f"the tablet does not start: {last_words}")
    status, shown = tablet.status(), twin.kinds(tablet, "P", "flag")
    reported = status["recovery"]["journal"] or status["recovery"]["cut_at"] or status["damage"]
    verdict(
        shown or reported, f"the acknowledged flag is shown: {bool(shown)}. The status says {status['recovery']}"[:300]
    )
