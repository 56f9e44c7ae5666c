"""Tablets that a lost sector has left stuck under e3b2326 deliver once they are upgraded.

One can no longer seal, after a sector of a sealed photo. One has its own sound shift on its shelf, after a sector of the lanes that it
fetched. One does not start, after a sector of its work list. Each has a crack that no other node has, and must report its loss.
"""

# needs: earlier releases

from collections.abc import Iterator

import _upgrade
from _upgrade import PREVIOUS, Release, crack, lose_sector, stop, succeeds

import twin
from entries import photo
from nodes import serve
from outcome import given, reply, within


def seal_in_a_pause(tablet: twin.Node, *patches: twin.Json) -> None:
    tablet.record([*patches, photo("PHOTO", 400_000)[0]])
    given(within(15, lambda: tablet.status()["log_bytes"] > 400_000), "the tablet sealed nothing in its pause")


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, other = fleet.plants(1)[0], fleet.tablet()
        tablets = unsealing, shelving, listless = [fleet.tablet() for _ in range(3)]
        other.record(twin.shift("OTHER", 20, 4000))
        other.sync(plant)

        unsealing.record([twin.measure("EARLIER", "C1", "10.00")])
        unsealing.sync(plant)
        seal_in_a_pause(unsealing)
        stop(unsealing)
        lose_sector(min(unsealing.data.glob("store/log.v1.*")), 200_000)
        unsealing.start().record([crack(unsealing.data.name)])

        shelving.follow(*(f"OTHER/SN-{n:07}" for n in range(20)))
        shelving.sync(plant)
        fetched = shelving.status()["log_bytes"]
        seal_in_a_pause(shelving, crack(shelving.data.name), twin.measure("OTHER/SN-0000001", "C1", "10.00"))
        shelving.call("POST", "send", b"{}")
        stop(shelving)
        lose_sector(min(shelving.data.glob("store/log.v1.*")), fetched // 2)
        shelving.start()

        listless.follow("A", "B")
        listless.record([crack(listless.data.name)])
        stop(listless)
        lose_sector(listless.data / "store/work-list", 0)
        given(serve(listless), "the earlier release starts without its work list")
        for tablet in unsealing, shelving:
            reply(lambda: tablet.sync(plant))
        given(not any(plant.trail(tablet.data.name) for tablet in tablets), "the earlier release delivered a crack")
    stop(plant, *tablets)
    plant.start()
    for tablet in tablets:
        name = tablet.data.name
        if not tablet.start().status()["recovery"]["losses"]:
            yield f"{name} reports no loss"
        if not within(20, lambda: reply(lambda: tablet.sync(plant)) and twin.kinds(plant, name, "flag") == 1, 1):
            yield f"the crack of {name} is not at the plant once"
        for file in tablet.data.glob("store/damaged-*"):
            file.unlink()
        yield from succeeds("backup", "--data", tablet.data, "--output", f"{tablet.data}.backup")


_upgrade.check(scenario, "each stuck tablet delivers its crack", PREVIOUS)
