"""The only excuse for a loss: each copy that was promised was destroyed before history had provably spread."""

import math
from collections import defaultdict

from parts import LINKED_TABLETS
from record import Json, Record

STAMP_S = 1  # How far a call's stamps may be from its coming and its answer.


class Losses:
    def __init__(self, record: Record) -> None:
        self.faults = record.of("fault")
        self.lost = [fault for fault in self.faults if "lost_life" in fault]
        # Nothing has spread far enough to outlast the loss of every plant's disk.
        disaster = max((fault["t"] for fault in self.of("disaster")), default=0)
        self.barriers = [it for it in record.of("barrier") if it["held"] and it["whole"] and it["t0"] > disaster]
        self.syncs = record.answered("sync") + [file | {"t0": file["sent"]} for file in record.answered("carried")]
        self.tries = record.of("sync") + record.of("carried")
        self.delivered = [status for status in record.of("unsent") if not status["unsent"]]
        self.revoked = {fault["node"] for fault in self.of("revoke") if fault["node"].startswith("tablet")}
        self.members = record.of("member")
        self.sites = {member["node"]: member["site"] for member in self.members}
        self.site_count = len(set(self.sites.values()))
        self.mends = [it["t"] for it in record.of("archive-command") if it["verb"] == "mend"]
        self.keepers = defaultdict[str, list[Json]](list)
        for status in (status for status in record.of("status") if status.get("keepers")):
            self.keepers[status["node"]].append(status)
        self.reopened = record.of("reopened")
        heals = [barrier["healed"] for barrier in record.of("barrier")]
        self.pauses = [it | {"until": next((t for t in heals if t > it["t"]), math.inf)} for it in self.of("pause")]

    def restarts(self, node: str) -> list[Json]:
        """The plant's own starts. Each needs an earlier wide damage of its own."""
        damage, starts = [fault["t"] for fault in self.of("wide") if fault["node"] == node], list[Json]()
        for start in (start for start in self.reopened if start["node"] == node):
            starts += [start] * (sum(time < start["t"] for time in damage) > len(starts))
        return starts

    def cuts(self, node: str) -> list[Json]:
        return [start for start in self.restarts(node) if start["cut"]]

    def of(self, kind: str) -> list[Json]:
        return [fault for fault in self.faults if fault["fault"] == kind]

    def began_with(self, node: str, life: int) -> Json | None:
        """The loss that ended the node's life before this one."""
        return next((loss for loss in self.lost if (loss["node"], loss["lost_life"]) == (node, life - 1)), None)

    def life_at(self, node: str, time: float) -> int:
        return sum(loss["node"] == node and loss["t"] < time for loss in self.lost)

    def archives_failed(self, call: Json) -> bool:
        """Both archives were gone, slow or lied during the call, or just before. Or one was, and the other had rotted."""
        failed = {place for fault in self.archive_faults(call) for place in fault["places"]}
        mended = max((time for time in self.mends if time < call["t0"]), default=0)
        has_rotted = any(mended < rot["t"] < call["t1"] and rot["files"] for rot in self.of("archive-rot"))
        return len(failed) + has_rotted > 1

    def archive_faults(self, call: Json) -> list[Json]:
        faults = self.of("archive-gone") + self.of("archive-lies") + self.of("archive-slow")
        return [fault for fault in faults if fault["t"] < call["t1"] and call["t0"] < fault["until"] + 3]

    def doubts_an_archive(self, call: Json) -> bool:
        """spec/archive.md: the plant is new, wiped or restored, and an archive was gone before the plant had caught up."""
        disks = [it["t"] for it in self.lost + self.members if it["node"] == call["node"] and it["t"] < call["t1"]]
        gone = (fault for fault in self.archive_faults(call) if fault["fault"] == "archive-gone")
        return any(fault["t"] < self.spread_by(time) for fault in gone for time in disks)

    def arrived_by(self, call: Json) -> float:
        """A paused node takes its calls in any order once it is woken."""
        pauses = (it for it in self.pauses if it["node"] == call["node"] and it["t"] < call["t0"] + STAMP_S)
        return float(max([call["t0"], *(pause["until"] for pause in pauses)]) + STAMP_S)

    def left_by(self, call: Json) -> float:
        """A paused node learns that a client has hung up only once it is woken."""
        pauses = (it for it in self.pauses if it["node"] == call["node"] and it["t"] < call["t1"] + STAMP_S)
        return float(max([call["t1"], *(pause["until"] for pause in pauses if not call["code"])]) + STAMP_S)

    def spread_by(self, time: float) -> float:
        return float(next((barrier["t1"] for barrier in self.barriers if barrier["t0"] > time), math.inf))

    def plants_lost(self, call: Json) -> set[str]:
        """Those that lost what they held at the call's end, before that had spread."""
        end = self.spread_by(call["t1"])
        lost = (it for it in self.lost if call["t0"] < it["t"] < end and it.get("kept_before", 0) <= call["t1"])
        return {loss["node"] for loss in lost if loss["node"].startswith("plant")}

    def own_copy_lost(self, call: Json, before: float = math.inf) -> bool:
        return any(
            loss["node"] == call["node"]
            and loss["lost_life"] >= call["life"]
            and loss["t"] < before
            and not (loss.get("kept_life") == call["life"] and loss["kept_before"] > call["t1"])
            for loss in self.lost
        )

    def shown(self, call: Json) -> bool:
        """A node showed some entries. A plant answers for them until they have spread, and a tablet for good."""
        if call["node"].startswith("plant"):
            return self.own_copy_lost(call, self.spread_by(call["t1"]))
        return call["node"] in self.revoked or self.own_copy_lost(call)

    def order(self, order: Json) -> bool:
        lost, answer = self.plants_lost(order), order["answer"]
        return self.shown(order) and len(lost) >= answer["copies"] and len(self.sites_of(lost)) >= answer["sites"]

    def sites_of(self, plants: set[str]) -> set[int]:
        return {self.sites[plant.removesuffix("-clone")] for plant in plants}

    def may_keep(self, plant: str, order: Json, until: float) -> bool:
        """The plant wrote the order, or the writer's statuses from before the order to after `until` name it as a keeper."""
        lists = self.keepers[order["node"]]
        since = max((it["t0"] for it in lists if it["t1"] < order["t0"]), default=0)
        until = min((it["t0"] for it in lists if it["t0"] > until), default=until)
        is_named = any(plant in it["keepers"] for it in lists if since <= it["t0"] <= until)
        return plant == order["node"].removesuffix("-clone") or is_named or not since

    def is_not_awaited(self, order: Json) -> bool:
        """spec/assumptions.md: a start may miss an order if its plant or a keeper runs twice, or if a holder was retired."""
        end = self.spread_by(order["t1"])
        retired = [fault for fault in self.of("retire") if order["t0"] < fault["t"] < end]
        clones = (fault["node"] for fault in self.of("clone") if fault["node"].startswith("plant") and fault["t"] < end)
        cloned = any(self.may_keep(plant, order, end) for plant in clones)
        return cloned or bool(retired) and len(self.plants_lost(order)) + 1 >= order["answer"]["copies"]

    def after(self, shift: Json, calls: list[Json]) -> list[Json]:
        return [c for c in calls if (c["node"], c["life"]) == (shift["node"], shift["life"]) and c["t0"] > shift["t1"]]

    def takers_lost(self, call: Json, syncs: list[Json]) -> bool:
        """Each plant that one of these syncs gave the call's entries to has lost them."""

        def is_lost(sync: Json) -> bool:
            return bool({sync["peer"], f"{sync['peer']}-clone"} & self.plants_lost(sync))

        handed = (sync for sync in self.after(call, syncs) if sync["peer"].startswith("plant"))
        return all(map(is_lost, handed))

    def handed_on(self, call: Json, syncs: list[Json]) -> bool:
        """The node lost what it showed, and so did each plant that one of these syncs gave it to."""
        return self.shown(call) and self.takers_lost(call, syncs)

    def deliveries_lost(self, shift: Json, before: float = math.inf) -> bool:
        said_so = [it | {"t0": shift["t0"]} for it in self.after(shift, self.delivered)[:1] if it["t1"] < before]
        syncs = [sync for sync in self.syncs if sync["t1"] < before]
        return self.takers_lost(shift, syncs) and all(map(self.plants_lost, said_so))

    def shift(self, shift: Json) -> bool:
        return self.shown(shift) and self.deliveries_lost(shift)

    def first_handed(self, shift: Json) -> float:
        """The earliest that the shift can have left its tablet."""
        if shift["node"].removesuffix("-clone") in LINKED_TABLETS:
            return float(shift["t0"])
        tries = (it for it in self.tries if shift["node"] in (it["node"], it["peer"]) and it["t1"] > shift["t0"])
        return float(max(shift["t0"], min((it["t0"] for it in tries), default=math.inf)))

    def after_letting_go(self, shift: Json, time: float) -> bool:
        """spec/disks.md: a tablet lets go only of what two plants have, at two sites if there are two. Such plants lost it."""
        if (left := self.first_handed(shift)) > time:
            return False
        lost = self.plants_lost({"t0": left, "t1": time})
        has_sites = len(self.sites_of(lost)) >= min(2, self.site_count)
        return len(lost) > 1 and has_sites and self.deliveries_lost(shift, time)

    def carriers(self, shift: Json) -> list[str]:
        """The tablets that took a shift and kept their disks, unless two plants, which end their duty, lost theirs."""
        handed = [sync for sync in self.after(shift, self.syncs) if sync["peer"].startswith("tablet")]
        return [
            sync["peer"]
            for sync in handed
            if sync["peer"] not in self.revoked
            and shift["node"] not in self.revoked
            and not any(loss["node"] == sync["peer"] and loss["t"] > sync["t0"] for loss in self.lost)
            and sum(loss["node"].startswith("plant") and loss["t"] > sync["t0"] for loss in self.lost) < 2
        ]
