"""After the load and the faults: lets the fleet converge, and reads everything back."""

import json
import time
from collections.abc import Callable

from .auditors import list_parts, search
from .host import WATCHED_TABLETS_MAX, Host
from .node import Node
from .plants import Feed
from .tablets import follow, sync

PHOTOS_S = 35
STREAMED_PARTS = 4
WITNESS_S = 60
WITNESS_SPREADS_S = 5


class Ending:
    def __init__(self, host: Host, feeds: list[Feed], patience_s: float) -> None:
        self._host = host
        self._feeds = feeds
        self._patience_s = patience_s
        self._alone = len(host.shape.hosts) == 1
        self._help_after_s = 8 if self._alone else 30
        self._went_well = 0.0
        self._behind = [tablet for tablet in host.tablets if tablet.member.peers]
        self._photos_due = 0.0

    def _wait(self, what: str, done: Callable[[], bool]) -> bool:
        self._went_well = time.time()
        deadline = time.time() + self._patience_s
        while not done():
            if time.time() > deadline:
                self._host.record.write("hang", what=f"{self._patience_s} s were not enough for this: {what}")
                return False
            time.sleep(0.2)
        return True

    def _sync_all(self, final: bool = False) -> bool:
        plants = self._host.plants
        pairs = [(tablet, plants[number % len(plants)]) for number, tablet in enumerate(self._host.tablets)]
        replies = [sync(self._host, tablet, plant.name, final=final) for tablet, plant in pairs]
        return all(reply.ok for reply in replies)

    def _streams(self, tablet: Node) -> bool:
        """With no sync, a connected tablet hands over its patches or says why not, and reads what its plant has."""
        status, plant = tablet.call("status"), self._host.nodes.get(tablet.member.peers[0])
        if not status.ok or (status.json["unsent"] and not status.json["problem"]):
            return False
        for part in (tablet.member.follows or self._host.shape.shared_parts)[:STREAMED_PARTS]:
            if plant and (reading := plant.call("reading", {"part": part})).ok:
                query = {"part": part, "basis": reading.json["basis"]}
                if not tablet.call("reading", query).ok:
                    return False
        return True

    def _all_stream(self) -> bool:
        self._behind = [tablet for tablet in self._behind if not self._streams(tablet)]
        return not self._behind

    def _is_stuck(self, going_well: bool) -> bool:
        """True once for each long while in which things did not go well."""
        stuck = not going_well and time.time() > self._went_well + self._help_after_s
        if going_well or stuck:
            self._went_well = time.time()
        return stuck

    def _all_ready(self) -> bool:
        """If no plant gets ready, the operator starts one alone. The checker judges whether that should be needed."""
        hashes = self._hashes()
        if self._is_stuck(hashes != {None}) and self._host.index == 0:
            plant = self._host.plants[0]
            self._host.record.write("operator", action="start alone", node=plant.name)
            plant.kill()
            plant.start("--start-alone")
        return None not in hashes

    def _knows_its_fleet(self) -> bool:
        """Where a status goes on asking for it, the operator founds the fleet again. The checker judges that too."""
        statuses = [plant.call("status") for plant in self._host.plants]
        are_ready = all(status.ok and status.json["ready"] for status in statuses)
        waits = are_ready and any("found --force" in str(it.json.get("counting_problem")) for it in statuses)
        if self._is_stuck(not waits) and self._host.index == 0:
            self._host.record.write("operator", action="found the fleet again", node=self._host.plants[0].name)
            self._host.plants[0].command("found", "--force")
        return are_ready and not waits

    def _sync_with_nothing_deferred(self) -> bool:
        """No operator helps with this, even where a cause is gone for good."""
        synced = self._sync_all()
        statuses = {node: node.call("status") for node in self._host.plants + self._host.tablets}
        return synced and not any(
            statuses[plant].ok and statuses[plant].json["deferred"] for plant in self._host.plants
        )

    def _plants_have_all(self) -> bool:
        """Also in the lanes that the tablets no longer follow."""
        self._sync_all()
        readings = (
            tablet.call("reading", {"part": part}) for tablet in self._host.tablets for part in self._lanes(tablet)
        )
        queries = ({"part": reading.json["part"], "basis": reading.json["basis"]} for reading in readings if reading.ok)
        return all(self._host.plants[0].call("reading", query).ok for query in queries)

    def _recalls_are_applied(self) -> bool:
        replies = [plant.call("recalls") for plant in self._host.plants]
        return all(reply.ok and all(recall["applied"] for recall in reply.json["recalls"]) for reply in replies)

    def _all_have_dropped(self) -> bool:
        replies = [plant.call("status") for plant in self._host.plants]
        return all(it.ok and it.json["archive"]["floor_era"] and not it.json["archive"]["stalled"] for it in replies)

    def _lanes(self, tablet: Node) -> list[str]:
        return self._host.shape.shared_parts if tablet.member.follows is None else self._parts(tablet)

    def _meet(self, stage: str) -> bool:
        """Hosts have no channel but the history, so each holds a marker part and waits to read the others'."""
        if self._alone:
            return True
        plant, marker = self._host.plants[0], f"{stage}/{self._host.index}"
        order = {"key": marker, "by": "runner", "steps": [{"kind": "hold", "part": marker, "ref": "m", "text": "m"}]}
        markers = [f"{stage}/{index}" for index in range(len(self._host.shape.hosts))]
        return self._wait(
            f"every host reaches {stage}",
            lambda: plant.call("orders", body=order).ok and all(plant.call("reading", {"part": m}).ok for m in markers),
        )

    def _hashes(self, final: bool = False) -> set[str | None]:
        replies = [plant.call("status", final=final) for plant in self._host.plants]
        return {reply.json["history_hash"] if reply.ok and reply.json["ready"] else None for reply in replies}

    def _quiet(self) -> bool:
        hashes = self._hashes()
        if len(hashes) > 1 or None in hashes:
            return False
        time.sleep(1.5 if self._alone else 5)
        return self._hashes() == hashes

    def _sync_with_nothing_missing(self) -> bool:
        """A plant may seal a witness meanwhile. Then something was missing, and all sync again."""
        hashes = self._hashes()
        return self._sync_all() and self._sync_all(final=True) and len(hashes | self._hashes()) == 1

    def _fetch_photo(self, plant: Node, id: str) -> None:
        """Photos follow the history, and no hash tells when they are all there."""
        while not plant.call("photo", {"id": id}, final=True).ok and time.time() < self._photos_due:
            time.sleep(1)

    def _read_back(self, node: Node, parts: list[str]) -> None:
        shared = self._host.shape.shared_parts
        for part in parts:
            node.call("reading", {"part": part}, final=True)
            if node in self._host.plants or part in shared:
                trail = node.call("trail", {"part": part}, final=True)
                for line in trail.text.splitlines() if node in self._host.plants else ():
                    if '"attachment"' in line:
                        self._fetch_photo(node, json.loads(line)["attachment"]["photo"])
        for part in [part for part in parts if part in shared][:3]:
            node.replay(part)
        if node in self._host.plants:
            list_parts(node, {}, final=True)
            search(node, [part for part in parts if part in shared][:3], node.name)
        node.call("verify", final=True)
        if node not in self._host.tablets[WATCHED_TABLETS_MAX:]:
            node.rehearse_a_restore()

    def _read_tablets_back(self, tablets: list[Node]) -> None:
        for tablet in tablets:
            self._read_back(tablet, list(tablet.member.follows or self._host.shape.shared_parts))

    def _parts(self, plant: Node) -> list[str]:
        parts: set[str] = set()
        query: dict[str, str] = {}
        while (reply := plant.call("changes", query, listing=True)).ok:
            parts |= {change["part"] for change in reply.json["changes"]}
            query = {"after": reply.json["cursor"]}
            if not reply.json["more"]:
                break
        return sorted(parts)

    def run(self) -> None:
        host = self._host
        host.record.write("ending")
        for tablet in host.tablets:
            follow(tablet, [])
        # Each step is tried only if the one before it came about. What is there is read back in any case.
        _ = (
            self._wait("every plant is ready", self._all_ready)
            and self._wait("the connected tablets are level", self._all_stream)
            and self._wait("every tablet syncs, with nothing deferred", self._sync_with_nothing_deferred)
            and self._wait("the plants know their fleet", self._knows_its_fleet)
            and self._meet("SYNCED")
            and self._wait("the plants show one history hash", self._quiet)
            and self._wait("still nothing is deferred", self._sync_with_nothing_deferred)
            and self._wait("the plants have all that the tablets read", self._plants_have_all)
            and self._meet("FETCHED")
            and self._wait("every recall is applied", self._recalls_are_applied)
            and (not host.archives or self._wait("every plant has dropped history", self._all_have_dropped))
            and self._wait("the plants keep one history hash", self._quiet)
            and self._wait("every tablet syncs a last time", self._sync_with_nothing_missing)
        )
        host.record.write("reading back")
        quiet_at = time.time()
        self._photos_due = time.time() + PHOTOS_S
        for feed in self._feeds:
            feed.drain(final=True)
        for plant in host.plants:
            host.spawn(self._read_back, plant, self._parts(plant))
        for first in range(WATCHED_TABLETS_MAX):
            host.spawn(self._read_tablets_back, host.tablets[first::WATCHED_TABLETS_MAX])
        host.join()
        # Each plant seals a witness up to a minute after the last entry. Hashes differ while it spreads, but no count.
        # A host cannot ask the others' plants, so it waits until all have done so, and then asks its own only once.
        time.sleep(0 if self._alone else max(0.0, quiet_at + WITNESS_S + WITNESS_SPREADS_S - time.time()))
        deadline = time.time() + (WITNESS_SPREADS_S if self._alone else 0)
        while len(self._hashes(final=True)) > 1 and time.time() < deadline:
            time.sleep(0.2)
        for node in host.tablets:
            node.call("status", final=True)
        host.record.write("end", host=host.index)
        if not self._alone:
            time.sleep(15)  # Slower hosts may still need these plants.
