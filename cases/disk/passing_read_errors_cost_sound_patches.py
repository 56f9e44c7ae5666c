"""A disk that fails for a while, and loses no byte, costs no acknowledged patch.

An offline tablet records 200 flags, each in a call of its own. While it starts, some of its reads fail with EIO at random, as with a loose
contact. No sector is bad, and no write fails. It is started 60 times in that state, and then once on the sound disk, and syncs.

Right: the plant has all 200 flags. A start may fail meanwhile.
With CONTROL=1 all reads fail, and not only some.
"""

import os

import twin
from nodes import preload
from outcome import reply, verdict

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
__attribute__((constructor)) static void seed(void) { srandom(getpid()); }
ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    if (random() % 100 < atoi(getenv("PERCENT"))) return errno = EIO, -1;
    return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, bytes, size, at);
}
"""
PERCENT = "100" if os.environ.get("CONTROL") == "1" else "30"

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    for n in range(200):
        tablet.record([{"kind": "flag", "part": "A", "code": f"crack-{n}", "text": os.urandom(100).hex()}])
    env = preload(fleet.root / "flaky.so", SOURCE) | {"PERCENT": PERCENT}
    for _ in range(60):
        tablet.kill()
        tablet.launch(env=env).lives_until(tablet.status, 5)
    tablet.kill()
    tablet.start()
    synced, flags = reply(lambda: tablet.sync(plant)), twin.kinds(plant, "A", "flag")
    reports = tablet.status()["recovery"]["journal"]
    verdict(flags == 200, f"the plant has {flags} of 200 flags. The sync: {synced}. {len(reports)} losses are reported")
