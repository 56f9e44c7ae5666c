"""A tablet goes on recording whatever is out of reach, and it can be backed up while it runs.

A running tablet is backed up to another disk, such as a share. That disk stalls once the copy has begun: no sync of a file in the
copy's store returns. The tablet's own disk is sound. An inspector records a value.

Right: the value is saved within 30 s. The backup may wait or fail. With CONTROL=1 the other disk does not stall.
"""

import contextlib
import http.client
import json
import os
import subprocess
import time

import nodes
import outcome
import twin

STALL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int stalled(const char *call, int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/share/") && strstr(path, "/store/"))
        while (!access(getenv("STALL_WHILE"), F_OK)) usleep(20000);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(file);
}
int fsync(int file) { return stalled("fsync", file); }
int fdatasync(int file) { return stalled("fdatasync", file); }
"""

with twin.fleet() as fleet:
    mark = fleet.root / "stalled"
    tablet = fleet.enrol("tablet").start(env=nodes.preload(fleet.root / "stall.so", STALL) | {"STALL_WHILE": str(mark)})
    tablet.record([twin.measure("A", "C1", "10.00")])
    if os.environ.get("CONTROL") != "1":
        mark.touch()
    command = [twin.binary(), "backup", "--data", tablet.data, "--output", fleet.root / "share" / "monday"]
    backup, status = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), None
    try:
        time.sleep(2)
        connection = http.client.HTTPConnection(tablet.api, timeout=30)
        headers = {"Authorization": f"Bearer {tablet.token()}", "Content-Type": "application/x-ndjson"}
        with contextlib.suppress(TimeoutError):
            connection.request("POST", "/v1/patches", json.dumps(twin.measure("A", "C2", "10.00")), headers)
            status = connection.getresponse().status
    finally:
        backup.kill()
        backup.wait()
    outcome.verdict(status == 200, f"a value that is recorded during the backup gets {status or 'no answer in 30 s'}")
