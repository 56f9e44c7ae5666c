"""A share is lost for good, and the operator replaces it with `cp -a` of the other. The only plant is rebuilt.

spec/archive.md ends its wait with `archive accept`. That must end the wait, or fail. With CONTROL=1 `mend` fills the folder.
"""

import shutil

from _rot import archive, folders, four_eras
from _shares import CONTROL, archiving

import twin
from nodes import status_of, wipe
from outcome import verdict, within

with twin.fleet() as fleet:
    west, east = folders(fleet, "west", "east")
    plant, _, fleet_id = four_eras(fleet, [west, east])
    wipe(plant)
    shutil.rmtree(east)
    if CONTROL:
        east.mkdir()
        archive("mend", fleet_id, [west, east])
    else:
        shutil.copytree(west, east)
    accepted = archive("accept", fleet_id, [east])
    plant.start(options=archiving(west, east))
    is_read = within(20, lambda: status_of(plant, "P") == "escape")
    verdict(accepted or is_read, f"accept exits with {accepted}, and P reads {status_of(plant, 'P')}")
