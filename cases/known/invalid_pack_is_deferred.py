"""S1. A pack that can never be admitted is refused with 422, and is not kept to wait for a cause. It needs `openssl`.

A plant holds a tablet's first shift, and is given two files. In one, a bit of the second shift's writer is flipped. In the other,
a run names a held entry as its parent, at a height that is a million too great.

Right: both get 422. With CONTROL=1 the flipped bit is in the run, and the height is 5 too great.
"""

# expect: fail

import _faults
from _faults import CONTROL
from _packs import Writer, receive

from outcome import finish, given

with _faults.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    parent = bytes.fromhex(tablet.record([{"kind": "count", "part": "P", "counter": "n", "delta": 1}])[0])
    tablet.sync(plant)
    writer = Writer(tablet)
    sound = writer.pack([writer.run("P", 1, [[1, parent]], 1)])
    flipped = bytearray(sound)
    flipped[-1 if CONTROL else sound.index(writer.id)] ^= 2
    too_high = writer.pack([writer.run("P", 2, [[6 if CONTROL else 1_000_001, parent]], 1)])
    answers = {"a flipped bit": receive(plant, bytes(flipped)), "a false height": receive(plant, too_high)}
    given("http" not in receive(plant, sound), "the sound pack is not admitted")
    faults = [f"{what} gets {it.get('http')} {it.get('code')}" for what, it in answers.items() if it.get("http") != 422]
    finish(faults, "both are refused")
