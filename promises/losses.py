"""The only excuse for a loss: each copy that was promised was destroyed before history had provably spread."""

import math

from record import Json, Record

STAMP_S = 1  # How far a call's stamps may be from its coming and its answer.


class Losses:
    def __init__(self, record: Record) -> None:
        self.faults = record.of("fault")
        self.lost = [fault for fault in self.faults if "lost_life" in fault]
        self.barriers = [barrier for barrier in record.of("barrier") if barrier["held"] and barrier["whole"]]
        self.syncs = record.answered("sync") + [file | {"t0": file["sent"]} for file in record.answered("carried")]
        self.delivered = [status for status in record.of("unsent") if not status["unsent"]]
        self.revoked = {fault["node"] for fault in self.of("revoke") if fault["node"].startswith("tablet")}
        self.sites = {member["node"]: member["site"] for member in record.of("member")}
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

    def archives_failed(self, call: Json) -> bool:
        """An archive was gone, slow or lied during the call, or just before. The other may have rotted."""
        faults = self.of("archive-gone") + self.of("archive-lies") + self.of("archive-slow")
        return any(fault["t"] < call["t1"] and call["t0"] < fault["until"] + 3 for fault in faults)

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

    def is_not_awaited(self, order: Json) -> bool:
        """docs/guarantees.md: a start may miss an order beside a clone of a plant, or if a holder was retired."""
        end = self.spread_by(order["t1"])
        retired = [fault for fault in self.of("retire") if order["t0"] < fault["t"] < end]
        cloned = any(fault["node"].startswith("plant") and fault["t"] < end for fault in self.of("clone"))
        return cloned or bool(retired) and len(self.plants_lost(order)) + 1 >= order["answer"]["copies"]

    def after(self, shift: Json, calls: list[Json]) -> list[Json]:
        return [c for c in calls if (c["node"], c["life"]) == (shift["node"], shift["life"]) and c["t0"] > shift["t1"]]

    def handed_on(self, call: Json, syncs: list[Json]) -> bool:
        """The node lost what it showed, and so did each plant that one of these syncs gave it to."""

        def is_lost(sync: Json) -> bool:
            return bool({sync["peer"], f"{sync['peer']}-clone"} & self.plants_lost(sync))

        handed = (sync for sync in self.after(call, syncs) if sync["peer"].startswith("plant"))
        return self.shown(call) and all(map(is_lost, handed))

    def shift(self, shift: Json) -> bool:
        said_so = [status | {"t0": shift["t0"]} for status in self.after(shift, self.delivered)[:1]]
        return self.handed_on(shift, self.syncs) and all(map(self.plants_lost, said_so))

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
