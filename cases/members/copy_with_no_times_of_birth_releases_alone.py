"""On a file system that keeps no times of birth, a plant still tells a copy of its folder from a restart.

The first plant's folder is copied before the others join. Two join, and a hold is answered with `copies: 3`. The copy is
then put in the folder's place, and is started while the others are down.

Right: the plant counts after a plain restart, and the copy's release is withheld. With CONTROL=1 files have times of birth.
"""

import os
import shutil

import twin
from nodes import preload
from outcome import given, said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

NO_BIRTHS = r"""
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int at, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = syscall(SYS_statx, at, path, flags, mask, found);
    if (!result) found->stx_mask &= ~STATX_BTIME;
    return result;
}
"""

with fleet() as made:
    os.environ |= {} if CONTROL else preload(made.root / "births.so", NO_BIRTHS)
    founder, copy = made.enrol("plant").start(), made.root / "copy"
    founder.order(empty_plan("SN-1"))
    founder.kill()
    shutil.copytree(founder.data, copy)
    if not founder.start().status()["counts"]:
        verdict(False, "a restart passes for a copy")
    plants = [founder] + [made.enrol("plant").start(founder) for _ in range(2)]
    twin.until(lambda: all(len(it.status()["counted_plants"]) == 3 for it in plants), "three plants count")
    given(within(30, lambda: said(send(founder, hold("SN-1"), min_copies=3)) == "accepted"), "no hold")

    for plant in plants:
        plant.kill()
    twin.restore(founder, copy)
    answer = send(founder.start(), release("SN-1"))
    verdict(withheld(answer), f"all 3 plants took a hold, and the release was {said(answer)}")
