"""`verify` on a stopped node must report damage to its log.

A plant acknowledges 200 holds, and is stopped. One sector in the middle of its log is lost. The operator runs `twinlaw verify`.

Right: it exits 3 or 1, whether or not it changes the folder. Wrong: it exits 0 and says "sound".

CONTROL=1 loses no sector, and then `verify` must exit 0.
"""

# expect: fail

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import hold
from outcome import verdict

with twin.fleet() as fleet:
    plant = fleet.plants(1)[0]
    for number in range(200):
        plant.order(hold(f"P{number}"))
    stop(plant)
    print("before:", twin.cli("verify", "--data", plant.data).stdout.decode().strip())
    packs = [record for record in records(plant) if record[3] in ("data", "abridged")]
    file, at, _, _ = packs[len(packs) // 2]
    if not CONTROL:
        lose_sector(file, at)
    size = file.stat().st_size
    done = twin.cli("verify", "--data", plant.data, check=False)
    said = f"verify exits {done.returncode}, prints {done.stdout.decode().strip()!r}, and warns {done.stderr.decode().strip()!r}"
    if CONTROL or done.returncode:
        verdict(CONTROL == (done.returncode == 0), said)
    cut = f"the log went from {size} to {file.stat().st_size} bytes"
    status = plant.start(ready=False).status()
    verdict(
        False,
        f"{said}; {cut}; the next start reports damage {status['damage']} and cut_at {status['recovery']['cut_at']}",
    )
