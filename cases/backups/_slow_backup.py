"""A backup to a slow disk, during which the node goes on working."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import twin
from nodes import preload

# While the file STALL exists, a sync of a file in the backup waits, and makes the file WAITS.
SLOW_TARGET = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int slowly(const char *call, int fd) {
    char link[40], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/backup/data/store/log.v"))
        while (!access(getenv("STALL"), F_OK)) close(creat(getenv("WAITS"), 0600)), usleep(10000);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(fd);
}
int fsync(int fd) { return slowly("fsync", fd); }
int fdatasync(int fd) { return slowly("fdatasync", fd); }
"""


def slow_target(root: Path) -> dict[str, str]:
    """The environment for a node that is to be backed up so."""
    return preload(root / "slow.so", SLOW_TARGET) | {"STALL": str(root / "stall"), "WAITS": str(root / "waits")}


@contextlib.contextmanager
def during_a_backup(root: Path, node: twin.Node) -> Iterator[None]:
    """The backup is `backup` in that folder, and must succeed."""
    (root / "stall").touch()
    with ThreadPoolExecutor() as pool:
        command = pool.submit(twin.cli, "backup", "--data", node.data, "--output", root / "backup")
        try:
            twin.until((root / "waits").exists, "the backup copies the log")
            yield
        finally:
            (root / "stall").unlink()
        command.result()
