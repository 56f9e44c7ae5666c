"""A sector that the disk reports as unreadable (EIO) is damage like any other. It needs `cc`.

Three rounds, each with one such sector, which stays unreadable until it is written to or its file is replaced:
1. In the middle of a tablet's journal of 50 calls. Right: within three starts it serves, and delivers the calls that are elsewhere.
2. In a plant's `index.checkpoint`. Right: within three starts it serves, with its index made again.
3. In a pack of a plant's log, before its checkpoint, with three sound plants in reach. Right: within 30 s, and at the latest after two
   more starts, every part reads as at the others.
Wrong: the node exits at every start, or the pack's parts answer 503 for good.

CONTROL=1 leaves every sector readable.
"""

from _badsector import BadSector
from _disk import log_files, records, stop

import twin
from entries import photo
from nodes import mesh, serve
from outcome import attempt, finish, given, reply, within


def last_words(node: twin.Node, *peers: twin.Node) -> str | None:
    for _ in range(3):
        if not (words := serve(node, *peers, env=bad.env)):
            return None
    return words


faults = []
with twin.fleet() as fleet:
    bad = BadSector(fleet.root)
    plants = first, second, sound, _ = mesh(fleet, 4)
    tablet = fleet.tablet()
    tablet.record([*twin.shift("A", 40, 20_000), photo("P", 9_000_000)[0]])
    tablet.sync(sound)
    twin.converge(plants)
    given(
        within(30, lambda: all((it.data / "store/index.checkpoint").exists() for it in plants)),
        "there is no checkpoint",
    )

    for number in range(50):
        tablet.record([twin.measure(f"J{number}", "C1", "11.00")])
    stop(tablet)
    bad.make(log_files(tablet, "journal")[-1], 1500)
    if words := last_words(tablet):
        faults.append(f"journal: the tablet exits at every start, with all 50 calls unsent: {words!r}")
    else:
        reply(lambda: tablet.sync(sound))
        if (arrived := sum(bool(sound.trail(f"J{number}")) for number in range(50))) < 35:
            faults.append(f"journal: only {arrived} of 50 calls reached the plant")

    stop(first)
    bad.make(first.data / "store/index.checkpoint", 0)
    if words := last_words(first, sound):
        faults.append(f"index.checkpoint: the plant exits at every start: {words!r}")
        bad.note.unlink()
        serve(first, sound)

    stop(second)
    file, at, size, _ = next(record for record in records(second) if 30_000 < record[2] < 1_000_000)
    bad.make(file, at + size // 2)
    if words := last_words(second, sound):
        finish([*faults, f"log: the plant exits at every start: {words!r}"], "")
    parts = [f"A/SN-{number:07}" for number in range(40)]
    failing = lambda: [it for it in parts if attempt(lambda: second.reading_bytes(it)) != sound.reading_bytes(it)]
    for seconds in (30, 10, 10):
        if within(seconds, lambda: not failing(), every=1):
            break
        seen = (
            f"{reply(lambda: second.reading(failing()[0]))!r}, and the status lists damage {second.status()['damage']}"
        )
        second.kill()
        if words := last_words(second, sound):
            faults.append(f"log: the plant exits at every start: {words!r}")
            break
    else:
        faults.append(f"log: never mended; a read gets {seen}")
finish(faults, "each sector was dealt with")
