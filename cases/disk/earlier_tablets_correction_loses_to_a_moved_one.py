"""No tablet of an earlier release can correct a value whose correction damage has moved, and a later correction wins.

A tablet saves 20 notes in one batch, and corrects a value to 10.00. The notes lose a sector, with its parity, so the correction is moved, and keeps its
first height. All that goes by file to a plant that still runs 0.2.0-dev. Then the plant is upgraded, and another tablet corrects the value to 11.

Right: the earlier release refuses the file, as it has schema 5. After the upgrade the value is 11. With CONTROL=1 no sector is lost.
"""

# needs: earlier releases

from _disk import CONTROL, lose_sector, records, stop

import twin
from outcome import given, verdict
from releases import earlier_release

with twin.fleet() as fleet:
    tablet, suffix = fleet.tablet(), fleet.root / "suffix"
    (target,) = tablet.record([twin.measure("P", "C1", "10.01")])
    fix = {"kind": "correct", "part": "P", "target": target, "text": "misread"}
    tablet.record([{"kind": "note", "part": "P", "text": f"{number:100}"} for number in range(20)])
    tablet.record([fix | {"value": "10.00"}])
    stop(tablet)
    if not CONTROL:
        file, at, size, _ = max(records(tablet, "journal"), key=lambda record: record[2])
        lose_sector(file, at + size // 2)
    twin.cli("send", "--data", tablet.start().data, "--output", suffix)
    # An earlier release stops at the clocks in the first line, so it also gets the file without those.
    (line, packs), bare = suffix.read_bytes().split(b"\n", 1), fleet.root / "bare"
    bare.write_bytes(line.rsplit(b" ", 1)[0] + b"\n" + packs)
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, other = fleet.plants(1)[0], fleet.tablet()
        as_written, old = (twin.cli("receive", "--data", plant.data, it, check=False) for it in (suffix, bare))
    stop(plant)
    stop(other)
    twin.cli("receive", "--data", plant.start().data, suffix)
    other.start().follow("P")
    other.sync(plant)
    given(other.reading("P")["measurements"]["C1"]["value"] == "10.00", "the other tablet does not show the correction")
    other.record([fix | {"value": "11"}])
    other.sync(plant)
    value = plant.reading("P")["measurements"]["C1"]["value"]
    is_refused = as_written.returncode != 0 and old.returncode != 0 and b"unknown schema 5" in old.stderr
    verdict(
        is_refused and value == "11", f"the earlier release refuses the file: {is_refused}; the value reads {value}"
    )
