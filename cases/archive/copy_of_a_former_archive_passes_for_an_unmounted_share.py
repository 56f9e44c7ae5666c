"""An archive was moved to a new share with `mend`. Later that share alone has a hold, and is not mounted.

An operator fills its mount point with `cp -a` from the former disk. The other archive lists another id at that path, so a
rebuilt plant must not release the part. With CONTROL=1 the copy is of the other archive, which 9b1ef381 fixed.
"""

import shutil
import time

from _rot import archive, folders, make_an_era
from _shares import CONTROL, archiving, leave_unmounted

import splits
import twin
from entries import hold, release, revise
from nodes import status_of, wipe
from outcome import said, verdict, withheld

with twin.fleet() as fleet:
    former, whole, behind = folders(fleet, "former", "whole", "behind")
    plant, tablet = fleet.enrol("plant").start(options=archiving(former, behind)), fleet.tablet()
    plant.order(revise("P"))
    make_an_era(plant, tablet, [former, behind], "F-0")
    time.sleep(6)
    fleet_id = plant.status()["fleet"]
    plant.kill()
    archive("mend", fleet_id, [former, whole])
    plant.start(options=archiving(whole, behind))
    make_an_era(plant, tablet, [whole, behind], "F-1")
    time.sleep(6)
    away = behind.rename(fleet.root / "away")
    plant.order(hold("P"))
    make_an_era(plant, tablet, [whole], "F-2")
    wipe(plant)
    shutil.rmtree(behind, ignore_errors=True)
    away.rename(behind)
    leave_unmounted(whole)
    shutil.copytree(behind if CONTROL else former, whole, dirs_exist_ok=True)
    plant.start(options=archiving(whole, behind))
    status, answer = status_of(plant, "P"), splits.send(plant, release("P"))
    verdict(withheld(answer), f"P reads {status}, and its release is {said(answer)}")
