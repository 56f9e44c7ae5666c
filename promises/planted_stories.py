"""Short stories that happen long after a run. Each is told twice: the wrong telling must break its check, and the right one must not."""

import base64
import hashlib
from collections.abc import Callable
from datetime import UTC, datetime

from checking import Judge
from parts import BUILT, CHANGING_LISTS, FOLLOWS_ALL, RECALLS, SHARED, SHOP, STRUCK, STRUCK_HOLD
from planted_rules import LATE, first
from record import Json, Record

Plot = Callable[["Story", bool], object]
STORIES: dict[str, Callable[[Record, bool], object]] = {}
OFFLINE = "tablet-8"
STAMP = {"is", "node", "life", "t0", "t1"}
HOLD, RELEASE = ({"kind": kind, "part": SHARED[0]} for kind in ("hold", "release"))


class Story:
    """Times are in seconds from the story's start. Only a fleet of four plants or more, in which any may be a keeper, has one."""

    def __init__(self, record: Record) -> None:
        starts = {it["node"]: it["t"] for it in record.of("start")}
        record.events["end"] = [it for it in record.of("end") if it["t1"] < starts[it["node"]]]  # All nodes run on.
        self.record, self.judge = record, Judge(record)
        self.plants = [final["node"] for final in self.judge.finals("plant")]
        if len(self.plants) < 4 or not self.judge.reach.is_plain(LATE, LATE):
            raise StopIteration

    def add(self, kind: str, **fields: object) -> Json:
        self.record.events.setdefault(kind, []).append(event := {"is": kind} | fields)
        return event

    def life(self, node: str, time: float) -> int:
        return sum(it["node"] == node and it["t"] < LATE + time for it in self.record.of("fault") if "lost_life" in it)

    def call(self, kind: str, node: str, time: float, seconds: float = 0.1, /, **fields: object) -> Json:
        stamp = {"node": node, "life": self.life(node, time), "t0": LATE + time, "t1": LATE + time + seconds}
        return self.add(kind, **(stamp | {"code": 200} | fields))

    def fault(self, kind: str, time: float, until: float = 0, **fields: object) -> None:
        self.add("fault", fault=kind, t=LATE + time, **({"until": LATE + until} if until else {}), **fields)

    def split(self, side: list[str], time: float, until: float) -> None:
        self.fault("split-reset", time, until, side=side, rest=[name for name in self.plants if name not in side])

    def kill(self, node: str, time: float, **fields: object) -> None:
        self.call("end", node, time, 0.01, **({"gently": False, "patience_s": 2} | fields))

    def start(self, node: str, time: float, is_alone: bool = False) -> None:
        self.add(
            "start", node=node, life=self.life(node, time), t=LATE + time, is_alone=is_alone, is_old=False, peers=[]
        )
        self.add("serving", node=node, t=LATE + time)

    def restart(self, node: str, time: float) -> None:
        self.kill(node, time)
        self.start(node, time + 0.1)

    def wipe(self, node: str, time: float, kept_s: float | None = None) -> None:
        self.kill(node, time)
        life = self.life(node, time)
        kept = {} if kept_s is None else {"kept_life": life, "kept_before": LATE + kept_s, "kept_until": LATE + kept_s}
        self.fault("restore-backup" if kept else "wipe", time + 0.05, node=node, lost_life=life, **kept)
        self.start(node, time + 0.1)

    def status(self, node: str, time: float, **fields: object) -> None:
        model = first(self.record, "status", lambda it: it["ready"]) | {"level": [], "counts": False}
        self.call("status", node, time, **({it: model[it] for it in model.keys() - STAMP} | fields))

    def order(self, node: str, time: float, step: Json = HOLD, seconds: float = 0.1, /, **answer: object) -> Json:
        told = {"key": f"story-{time}", "steps": [step], "retry": False}
        answer = {"copies": 2, "sites": 1, "bases": {}, "waited_for_touch": False, "verdict": "rejected"} | answer
        return self.call("order", node, time, seconds, answer=answer, **told)

    def refusal(self, time: float, seconds: float, **fields: object) -> None:
        refused = {"answer": None, "code": 503, "problem": "out-of-touch"}
        self.order("plant-0", time, RELEASE, seconds).update(refused | fields)

    def error(self, node: str, time: float, problem: str, path: str = "/v1/reading", **fields: object) -> None:
        told = {"status": 503, "retry_after": "1", "part": SHOP[0], "error": "its work list has changed"}
        self.call("error", node, time, problem=problem, path=path, **(told | fields))

    def sync(self, tablet: str, time: float, dropped: tuple[str, ...] = ()) -> None:
        told = {
            "peer": "plant-0",
            "peer_life": self.life("plant-0", time),
            "why": "load",
            "answer": {"peer": "plant-0"},
        }
        self.call("sync", tablet, time, dropped=dropped, **told)

    def follow(self, tablet: str, time: float, dropped: tuple[str, ...] = ()) -> None:
        self.call("follow", tablet, time, dropped=dropped)

    def shift(self, tablet: str, time: float, part: str, **patch: object) -> str:
        """One note in a new part, which is in the final history. Gives its basis."""
        name, id_ = f"story.{time}", f"{int(time * 1000) + 0x77 * 256**31:064x}"
        writer = first(self.record, "member", lambda it: it["node"] == tablet)["writer"]
        patch |= {"kind": "note", "part": part, "source": f"{name}#0"}
        self.call("record", tablet, time, name=name, patches=[patch], ids=[id_])
        self.record.trails[part] = [patch | {"id": id_, "height": 1, "parents": [], "writer": writer, "seen": []}]
        return basis_of(id_)

    def read(self, node: str, time: float, part: str, basis: str | None, **fields: object) -> None:
        """With no basis, the part is denied."""
        told = {"part": part, "asked": None, "wait_ms": 0, "latest": "frontier" not in fields, "shows": None}
        self.call("read", node, time, code=200 if basis else 404, basis=basis, **(told | fields))

    def deep(self, node: str, time: float, component: Json | None) -> None:
        self.call("deep", node, time, part=SHOP[0], answer={"parts": {SHOP[1]: component}})


def basis_of(id_: str) -> str:
    return base64.urlsafe_b64encode(bytes.fromhex(f"8182015820{id_}")).decode().rstrip("=")


def breaks(check: str) -> Callable[[Plot], None]:
    def keep(plot: Plot) -> None:
        STORIES[f"{check}: {plot.__name__.replace('_', ' ')}"] = lambda record, wrong: plot(Story(record), wrong)

    return keep


@breaks("keepers")
def slow_keepers_cost_a_copy(story: Story, wrong: bool) -> None:
    story.fault("narrow", 0, 9, node="plant-0") if wrong else story.split(["plant-0"], 0, 9)
    story.order("plant-0", 1, copies=1)


@breaks("keepers")
def one_copy_long_after_a_fault(story: Story, wrong: bool) -> None:
    story.split(["plant-0"], 0, 1)
    story.order("plant-0", 7 if wrong else 5, copies=1)


@breaks("keepers")
def one_dead_keeper_costs_a_copy(story: Story, wrong: bool) -> None:
    for plant in story.plants[1 : 2 if wrong else 3]:
        story.kill(plant, 0)
    story.order("plant-0", 1, copies=1)


@breaks("copies")
def a_dead_keeper_is_counted(story: Story, wrong: bool) -> None:
    for plant in story.plants[1 if wrong else 2 :]:
        story.kill(plant, 0)
    story.order("plant-0", 1)


@breaks("copies")
def a_keeper_across_a_split_is_counted(story: Story, wrong: bool) -> None:
    story.split(story.plants[: 1 if wrong else 2], 0, 9)
    story.order("plant-0", 1)


@breaks("copies")
def a_hung_disk_is_counted(story: Story, wrong: bool) -> None:
    story.fault("hung-disk", 0, 9, node="plant-1")
    story.order("plant-0", 1, copies=len(story.plants) - (not wrong))


@breaks("a hung disk answers nothing")
def a_receipt_comes_before_the_disk_is_back(story: Story, wrong: bool) -> None:
    story.fault("hung-disk", 0, 9, node="plant-0")
    story.order("plant-0", 1, HOLD, 7 if wrong else 9)


@breaks("P9 out-of-touch")
def a_release_is_refused_though_it_allows_a_stale_plant(story: Story, wrong: bool) -> None:
    story.split(["plant-0"], 0, 99)
    story.refusal(1, 30, allow_stale=wrong)


@breaks("P9 out-of-touch")
def a_release_is_refused_before_a_hold_has_waited(story: Story, wrong: bool) -> None:
    story.split(["plant-0"], 0, 99)
    story.order("plant-0", 10.1, HOLD, 9)
    story.refusal(10, 0.5 if wrong else 1.2)


@breaks("P9 out-of-touch")
def a_release_is_refused_for_a_hold_that_is_ahead_of_it(story: Story, wrong: bool) -> None:
    story.split(["plant-0"], 0, 99)
    story.order("plant-0", 5 if wrong else 10.1, HOLD, 20)
    story.refusal(10, 2)


@breaks("P9 out-of-touch")
def a_release_is_refused_for_a_hold_that_no_longer_waits(story: Story, wrong: bool) -> None:
    story.split(["plant-0"], 0, 99)
    story.order("plant-0", 10.1, HOLD, 0.5 if wrong else 9)
    story.refusal(10, 5)


@breaks("P9 out-of-touch")
def a_release_is_refused_before_a_reused_key_has_waited(story: Story, wrong: bool) -> None:
    story.split(["plant-0"], 0, 99)
    story.call("reuse", "plant-0", 10.1, 9, key=story.order("plant-0", 5)["key"], code=409)
    story.refusal(10, 0.5 if wrong else 1.2)


@breaks("P9 out-of-touch")
def a_plant_that_can_hear_over_half_refuses(story: Story, wrong: bool) -> None:
    story.split(story.plants[: len(story.plants) // 2 + wrong], 0, 99)
    story.refusal(1, 30)


@breaks("P9 out-of-touch")
def a_plant_refuses_for_doubts_that_have_ended(story: Story, wrong: bool) -> None:
    for plant in story.plants[1:]:
        story.wipe(plant, 0)
        story.status(plant, 1)
    story.call("barrier", "", 2 if wrong else 50, held=True, whole=True, healed=LATE + 1)
    story.refusal(10, 30)


@breaks("P9 out-of-touch")
def a_hold_waits_for_touch(story: Story, wrong: bool) -> None:
    story.order("plant-0", 1, HOLD if wrong else RELEASE, waited_for_touch=True)


@breaks("behind")
def a_frozen_plant_is_called_level(story: Story, wrong: bool) -> None:
    story.fault("pause", 0, 30, node="plant-1")
    story.status("plant-0", 7 if wrong else 6, level=["plant-1"])


@breaks("behind")
def a_frozen_tablet_is_called_level(story: Story, wrong: bool) -> None:
    story.fault("pause", 0, 30, node="tablet-0")
    story.status("plant-0", 21 if wrong else 20, level=["tablet-0"])


@breaks("P8 empty")
def an_empty_plant_answers_while_the_others_are_down(story: Story, wrong: bool) -> None:
    for plant in story.plants[1 if wrong else 2 :]:
        story.kill(plant, 0)
    story.wipe("plant-0", 1)
    story.status("plant-0", 2)


@breaks("P8 empty")
def empty_plants_satisfy_each_other(story: Story, wrong: bool) -> None:
    for plant in story.plants:
        story.wipe(plant, 0)
    story.start("plant-1", 1, is_alone=not wrong)
    story.status("plant-0", 2)


@breaks("P8 empty")
def a_backup_of_an_empty_plant_answers(story: Story, wrong: bool) -> None:
    for plant in story.plants:
        story.wipe(plant, 0, kept_s=None if wrong else -1)
    story.wipe("plant-0", 2, kept_s=1)
    story.status("plant-0", 3)


def waits_beside_a_dead_plant(story: Story, waiting_for: str, time: float = 32) -> None:
    story.status("plant-0", 19)
    story.kill("plant-1", 20)
    story.restart("plant-0", 21)
    story.status("plant-0", time, ready=False, waiting_for=waiting_for, was_healthy=False)


@breaks("dead neighbour")
def one_dead_plant_keeps_another_waiting(story: Story, wrong: bool) -> None:
    waits_beside_a_dead_plant(story, "keeper plant-1", 32 if wrong else 30)


@breaks("dead neighbour")
def a_plant_waits_long_after_another_lost_its_disk(story: Story, wrong: bool) -> None:
    story.wipe("plant-2", 0 if wrong else 18)
    waits_beside_a_dead_plant(story, "keeper plant-1")


@breaks("dead neighbour")
def a_plant_blames_a_keeper_that_it_has_met_since(story: Story, wrong: bool) -> None:
    story.restart("plant-2", 10 if wrong else 18)
    waits_beside_a_dead_plant(story, "keeper plant-1, since plant-2 restarted too")


@breaks("dead neighbour")
def a_plant_blames_a_keeper_that_did_not_restart(story: Story, wrong: bool) -> None:
    story.restart("plant-3" if wrong else "plant-2", 18)
    waits_beside_a_dead_plant(story, "keeper plant-1, since plant-2 restarted too")


@breaks("dead neighbour")
def a_plant_waits_for_a_keeper_that_is_not_dead(story: Story, wrong: bool) -> None:
    story.restart("plant-2", 18)
    waits_beside_a_dead_plant(story, f"keeper plant-{3 if wrong else 1}, since plant-2 restarted too")


@breaks("dead neighbour")
def a_plant_blames_a_tablet(story: Story, wrong: bool) -> None:
    story.restart(blamed := "tablet-0" if wrong else "plant-2", 18)
    waits_beside_a_dead_plant(story, f"keeper plant-1, since {blamed} restarted too")


@breaks("dead neighbour")
def of_three_a_plant_waits_for_one_that_it_outlived(story: Story, wrong: bool) -> None:
    story.record.events["member"] = [it for it in story.record.of("member") if it["node"] not in story.plants[3:]]
    story.status("plant-0", 20.9 if wrong else 19)
    waits_beside_a_dead_plant(story, "keeper plant-1")


@breaks("P8 caught up")
def a_wiped_plant_lacks_what_every_other_had_shown(story: Story, wrong: bool) -> None:
    basis = story.shift(OFFLINE, 0, "STORY/1")
    for plant in story.plants[1 if wrong else 2 :]:
        story.read(plant, 1, "STORY/1", basis)
    story.wipe("plant-0", 2)
    story.read("plant-0", 3, "STORY/1", None)


@breaks("P1 archived")
def a_plant_answers_before_its_search(story: Story, wrong: bool) -> None:
    basis = story.shift(OFFLINE, 0, "STORY/1")
    story.add("in-archive", part="STORY/1", basis=basis, is_owed_at_once=wrong, t=LATE + 1)
    story.read("plant-0", 3, "STORY/1", None)


@breaks("P1 archived")
def an_era_of_lost_plants_is_never_found(story: Story, wrong: bool) -> None:
    basis = story.shift(OFFLINE, 0, "STORY/1")
    story.add("in-archive", part="STORY/2" if wrong else "STORY/1", basis=basis, is_owed_at_once=False, t=LATE + 1)


@breaks("P5 gaps")
def a_plant_admits_a_shift_after_a_gap(story: Story, wrong: bool) -> None:
    blame_marks_on_another(story.record)
    story.shift(OFFLINE if wrong else "tablet-9", 0, "STORY/1")
    story.read("plant-0", 2, "STORY/2", story.shift(OFFLINE, 1, "STORY/2"))
    story.read("plant-0", 3, "STORY/1", None)


def blame_marks_on_another(record: Record) -> None:
    for line in (line for trail in record.trails.values() for line in trail):
        for step in (it for it in line.get("steps", []) if it["kind"] == "piece"):
            step["writer"] = first(record, "member", lambda it: it["node"] == "tablet-bulk")["writer"]


def shift_in_two_parts(story: Story, time: float) -> str:
    """Gives the basis of STORY/1."""
    basis, _ = story.shift(OFFLINE, time, "STORY/1"), story.shift(OFFLINE, time + 0.5, "STORY/2")
    second, whole = story.record.events["record"].pop(), story.record.of("record")[-1]
    whole |= {"patches": whole["patches"] + second["patches"], "ids": whole["ids"] + second["ids"]}
    return basis


@breaks("P3 whole shifts")
def a_piece_shows_before_its_mark(story: Story, wrong: bool) -> None:
    basis = shift_in_two_parts(story, 0)
    adopt(story, 1)
    story.read("plant-0", 2, "STORY/1", basis if wrong else basis_of("7a" * 32))
    story.read("plant-0", 3, "STORY/2", None)


@breaks("P3 whole shifts")
def a_mark_excuses_no_later_shift(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 0, "STORY/1")
    adopt(story, 1)
    marked, basis = story.record.trails["STORY/1"], shift_in_two_parts(story, 2)
    story.record.trails["STORY/1"] = [*marked, story.record.trails["STORY/1"][0] | {"parents": ["7a" * 32]}]
    story.read("plant-0", 4, "STORY/1", basis if wrong else basis_of("7a" * 32))
    story.read("plant-0", 5, "STORY/2", None)


@breaks("P1 durable")
def a_lost_head_hides_no_shrinking(story: Story, wrong: bool) -> None:
    story.read("plant-0", 1, "STORY/1", story.shift(OFFLINE, 0, "STORY/1"))
    story.read("plant-0", 2, "STORY/1", basis_of("76" * 32), shows={"entries": 2 - wrong})


def hold_half_a_move(story: Story, holds: int, verdict: str) -> None:
    """Only its component's lane has an install, as a piece. The plants hold the assembly for that."""
    writer, at = first(story.record, "member")["writer"], datetime.fromtimestamp(LATE, UTC).isoformat()

    def decided(key: str, step: Json, verdict: str = "accepted") -> list[Json]:
        both = {"part": step["part"], "writer": writer, "key": key, "order": key, "at": at}
        receipt = {
            "kind": "receipt",
            "id": key,
            "parents": [f"{key}?"],
            "verdict": verdict,
            "outcomes": [{"replaces": []}],
        }
        return [
            both | {"kind": "submission", "id": f"{key}?", "parents": [], "steps": [step | {"id": key}]},
            both | receipt,
        ]

    install = {"kind": "install", "part": "STORY/1", "assembly": "STORY/2"}
    mark = {"kind": "piece", "part": "STORY/1", "writer": writer, "runs": ["story-0"]}
    hold = {"kind": "hold", "part": "STORY/2", "text": "an order installed or removed STORY/1 here"}
    story.order("plant-0", 0, install).update(answer=None, code=0)
    story.record.trails["STORY/1"] = decided("story-0", install, verdict) + decided("mark", mark)
    story.record.trails["STORY/2"] = [line for n in range(holds) for line in decided(f"adoption/move/{n}", hold)]
    story.judge.rest["statuses"].clear()  # Their counts of entries would be wrong.


@breaks("P8 once")
def an_assembly_is_held_twice_for_one_move(story: Story, wrong: bool) -> None:
    hold_half_a_move(story, 1 + wrong, "accepted")


@breaks("P8 once")
def an_assembly_is_held_for_a_move_that_was_rejected(story: Story, wrong: bool) -> None:
    hold_half_a_move(story, 1, "rejected" if wrong else "accepted")


@breaks("P4 frontier")
def a_read_at_a_frontier_shows_a_later_patch(story: Story, wrong: bool) -> None:
    story.call("hash", "plant-0", 1, hash="story", named="story")
    story.read("plant-1", 3, "STORY/1", story.shift(OFFLINE, 2 if wrong else 0, "STORY/1"), frontier="story")


@breaks("P4 frontier")
def a_frontier_leaves_out_what_was_shown(story: Story, wrong: bool) -> None:
    story.read("plant-0", 1 if wrong else 2.5, "STORY/1", story.shift(OFFLINE, 0, "STORY/1"))
    story.call("hash", "plant-0", 2, hash="story", named="story")
    story.read("plant-1", 3, "STORY/1", None, frontier="story")


@breaks("P4 frontier")
def a_plant_lacks_a_frontier_that_it_gave(story: Story, wrong: bool) -> None:
    story.call("hash", "plant-0" if wrong else "plant-1", 2, hash="story", named="story")
    story.read("plant-0", 3, "STORY/1", None, frontier="story", problem="basis-not-held")


@breaks("P2 one hash")
def one_hash_has_two_counts(story: Story, wrong: bool) -> None:
    story.status("plant-0", 0, history_hash="story", entries=1)
    story.status("plant-1", 0, history_hash="story", entries=1 + wrong)


@breaks("P1 unsent")
def a_tablet_does_not_count_its_photo(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 0, "STORY/1", photo="77")
    story.call("unsent", OFFLINE, 1, unsent=2 - wrong)


@breaks("P1 patches")
def a_tablet_says_that_a_plant_has_what_none_has(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 0, "STORY/1")
    story.call("unsent", OFFLINE, 1, unsent=int(not wrong))
    story.wipe(OFFLINE, 2)
    del story.record.trails["STORY/1"]


@breaks("P1 patches")
def a_synced_patch_needs_both_disks_destroyed(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 0, "STORY/1")
    story.sync(OFFLINE, 1)
    story.wipe(OFFLINE, 2)
    story.wipe("plant-1" if wrong else "plant-0", 2)
    del story.record.trails["STORY/1"]


@breaks("P1 patches")
def a_restore_excuses_only_what_came_after_the_backup(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 1, "STORY/1")
    story.wipe(OFFLINE, 3, kept_s=2 if wrong else 0)
    del story.record.trails["STORY/1"]


@breaks("P1 photos")
def a_tablet_says_that_a_plant_has_a_photo_that_none_has(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 0, "STORY/1", photo="77")
    story.call("unsent", OFFLINE, 1, unsent=int(not wrong))
    story.wipe(OFFLINE, 2)


def lose_an_order(story: Story, **answer: object) -> None:
    story.order("plant-0", 1, order="story", bases={SHARED[0]: basis_of("77" * 32)}, **answer)
    story.wipe("plant-0", 2)


@breaks("P1 orders")
def three_copies_outlive_two_disks(story: Story, wrong: bool) -> None:
    lose_an_order(story, copies=2 + wrong)
    story.wipe("plant-1", 2)


@breaks("P1 orders")
def a_disk_destroyed_before_the_order_is_no_excuse(story: Story, wrong: bool) -> None:
    story.wipe("plant-1", 0 if wrong else 2)
    lose_an_order(story)


@breaks("P1 orders")
def two_sites_outlive_every_disk_of_one(story: Story, wrong: bool) -> None:
    for member in story.record.of("member"):
        member["site"] = int(member["node"] not in ("plant-0", "plant-1"))
    lose_an_order(story, sites=2)
    story.wipe("plant-1" if wrong else "plant-2", 2)


@breaks("stranded")
def a_suffix_is_given_up_before_any_loss(story: Story, wrong: bool) -> None:
    story.wipe("tablet-bulk", 2 if wrong else 0)
    story.status("plant-0", 1, stranded=[{"writer": "tablet-bulk", "missing": ""}])


@breaks("stranded")
def a_suffix_is_given_up_though_a_tablet_has_its_cause(story: Story, wrong: bool) -> None:
    story.wipe(OFFLINE, 0)
    story.judge.finals("tablet")[0]["ids"]["STORY/1"] = ["77" * 32] * wrong
    missing = 'entry 7777 at height 1 of part "STORY/1"'
    story.judge.rest["statuses"][0]["stranded"] = [{"writer": OFFLINE, "missing": missing}]


def adopt(story: Story, time: float, run: str | None = None) -> None:
    """A plant marks the shift in STORY/1 as a piece."""
    [line], plant = story.record.trails["STORY/1"], first(story.record, "member")["writer"]
    step = {"kind": "piece", "part": "STORY/1", "writer": line["writer"], "runs": [run or line["id"]], "id": "78" * 32}
    both = {"part": "STORY/1", "writer": plant, "key": "adoption/story"}
    submission = both | {"kind": "submission", "id": "79" * 32, "parents": [line["id"]], "steps": [step]}
    receipt = both | {
        "kind": "receipt",
        "id": "7a" * 32,
        "parents": ["79" * 32],
        "verdict": "accepted",
        "outcomes": [{}],
    }
    story.record.trails["STORY/1"] += [
        submission,
        receipt | {"at": datetime.fromtimestamp(LATE + time, UTC).isoformat()},
    ]
    story.record.events["operator"] = []


@breaks("pieces")
def a_plant_adopts_what_the_writers_backup_has(story: Story, wrong: bool) -> None:
    story.record.theme["budgets"] = False
    story.shift(OFFLINE, 1, "STORY/1")
    story.wipe(OFFLINE, 3, kept_s=2 if wrong else 0)
    adopt(story, 4)


@breaks("pieces")
def a_plant_adopts_while_the_one_with_the_pack_is_merely_down(story: Story, wrong: bool) -> None:
    story.read("plant-1", 2, "STORY/1", story.shift(OFFLINE, 1, "STORY/1"), shows={"pieces": []})
    story.wipe(OFFLINE, 3)
    story.kill("plant-1", 3) if wrong else story.wipe("plant-1", 3)
    adopt(story, 4)


@breaks("pieces")
def a_mark_names_a_run_of_another_lane(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 1, "STORY/1")
    story.wipe(OFFLINE, 3)
    adopt(story, 4, story.record.trails[SHARED[0]][0]["id"] if wrong else None)


@breaks("pieces")
def a_plant_says_that_it_adopted_and_leaves_no_mark(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 1, "STORY/1")
    story.wipe(OFFLINE, 3)
    story.status("plant-0", 5, adopted_parts=["STORY/1"])
    if not wrong:
        adopt(story, 4)


@breaks("forks")
def a_restored_tablets_fork_goes_unreported(story: Story, wrong: bool) -> None:
    story.shift("tablet-bulk", 1, "STORY/1")
    story.wipe("tablet-bulk", 2, kept_s=0)
    story.shift("tablet-bulk", 3, "STORY/2")
    for status in story.judge.rest["statuses"] if not wrong else []:
        status["forks"].append({"name": "tablet-bulk"})


@breaks("failures stop releases")
def a_plant_releases_past_a_flag_that_another_has_deferred(story: Story, wrong: bool) -> None:
    story.shift(OFFLINE, 0, "STORY/1")
    [flag] = story.record.trails["STORY/1"]
    story.record.trails["STORY/1"] = [flag | {"kind": "flag"}, flag | {"kind": "join", "id": "78" * 32, "source": ""}]
    story.sync(OFFLINE, 1)
    story.record.of("sync")[-1].update(code=503, error="deferred: by plant-0: a cause is missing: entry 77")
    bases = {"STORY/1": basis_of("78" * 32)}
    story.order("plant-1", 7 if wrong else 5, RELEASE, bases=bases, verdict="accepted")


def decide(story: Story, key: str, step: Json, outcome: Json, time: float) -> str:
    """The first plant accepts an order, on top of the lane's last line. The client gets no answer. Gives the receipt's basis."""
    trail, writer = story.record.trails.setdefault(step["part"], []), first(story.record, "member")["writer"]
    submitted, decided = (hashlib.sha256(f"{key}{n}".encode()).hexdigest() for n in range(2))
    both = {"part": step["part"], "writer": writer, "key": key, "order": key, "height": 10**6}
    parents, at = [line["id"] for line in trail[-1:]], datetime.fromtimestamp(LATE + time, UTC).isoformat()
    trail.append(both | {"kind": "submission", "id": submitted, "parents": parents, "steps": [step | {"id": key}]})
    receipt = {"kind": "receipt", "id": decided, "parents": [submitted], "verdict": "accepted", "named": []}
    trail.append(both | receipt | {"at": at, "outcomes": [outcome]})
    story.order("plant-0", time - 0.1, step, 2).update(key=key, code=0, answer=None)
    return basis_of(decided)


def release_unanswered(story: Story, part: str, time: float) -> None:
    outcome = {"replaces": [], "revisions": ["plan"], "covers": ["plan"], "changes": 1}
    decide(story, "release", {"kind": "release", "part": part}, outcome, time)


def measured_part(story: Story, part: str) -> None:
    decide(
        story, "plan", {"kind": "revise", "part": part, "revision": "B", "plan": "B"}, {"replaces": [], "ends": []}, 0
    )
    value = {"kind": "measure", "part": part, "characteristic": "C1", "value": "10", "gauge": "G-story", "seen": []}
    trail, at = story.record.trails[part], datetime.fromtimestamp(LATE, UTC).isoformat()
    trail.append(
        value | {"id": "76" * 32, "height": 3, "parents": [trail[-1]["id"]], "writer": "", "source": "v", "at": at}
    )


@breaks("recall stops releases")
def an_unanswered_release_rests_on_a_recalled_gauge(story: Story, wrong: bool) -> None:
    measured_part(story, part := f"{BUILT}story")
    basis = decide(story, "recall", {"kind": "recall", "part": RECALLS, "gauge": "G-story"}, {}, 1)
    story.read("plant-0", 2 if wrong else 4, RECALLS, basis)
    release_unanswered(story, part, 3)


@breaks("P9 over half")
def an_unanswered_release_is_judged_behind_single_cuts(story: Story, wrong: bool) -> None:
    measured_part(story, "STORY/1")
    story.fault("fray", 1, 9, cut=[["plant-0", it] for it in story.plants[1 if wrong else 2 :]], delays=[])
    release_unanswered(story, "STORY/1", 3)


@breaks("P1 durable")
def an_unanswered_release_passes_a_flag_that_was_shown(story: Story, wrong: bool) -> None:
    measured_part(story, "STORY/1")
    release_unanswered(story, "STORY/1", 3)
    trail = story.record.trails["STORY/1"]
    trail.append(trail[2] | {"kind": "flag", "id": "75" * 32, "source": "f", "code": "DENT"})
    story.read("plant-0", 2 if wrong else 4, "STORY/1", basis_of("75" * 32), shows={"entries": 3})


@breaks("backups")
def a_backup_lacks_what_its_plant_had_shown(story: Story, wrong: bool) -> None:
    story.read("plant-0", 1, "STORY/1", story.shift(OFFLINE, 0, "STORY/1"))
    story.wipe("plant-0", 3, kept_s=2 if wrong else 0)
    story.read("plant-0", 4, "STORY/1", None)


@breaks("P5 gaps")
def a_tablet_that_follows_everything_shows_a_gap(story: Story, wrong: bool) -> None:
    blame_marks_on_another(story.record)
    story.shift(OFFLINE, 0, "STORY/1")
    story.read(node := FOLLOWS_ALL if wrong else "tablet-7", 2, "STORY/2", story.shift(OFFLINE, 1, "STORY/2"))
    story.read(node, 3, "STORY/1", None)


@breaks("P1 durable")
def a_trail_lacks_what_the_feed_has_shown(story: Story, wrong: bool) -> None:
    change = {"part": "STORY/1", "basis": story.shift(OFFLINE, 0, "STORY/1")}
    story.call("changes", "plant-0", 1 if wrong else 3, changes=[change])
    story.call("trail", "plant-0", 2, part="STORY/1", heads=[], lines=0)


@breaks("listings")
def a_listing_leaves_out_a_new_part(story: Story, wrong: bool) -> None:
    story.record.events["search"] = []  # The run's own listings lack that part too.
    story.read("plant-0", 1, "STORY/1", story.shift(OFFLINE, 0, "STORY/1"))
    story.call("growing-listing", "plant-0", 2 if wrong else 0, prefix="STORY/", parts=[])


@breaks("errors have a cause")
def a_plant_defers_a_reading(story: Story, wrong: bool) -> None:
    story.error("plant-0", 0, "deferred", "/v1/reading" if wrong else "/v1/orders")


@breaks("errors have a cause")
def an_order_that_demands_copies_is_called_bad(story: Story, wrong: bool) -> None:
    story.order("plant-0", 0).update(min_copies=3)
    story.error("plant-0", 0, "bad-input" if wrong else "too-few-copies", "/v1/orders")


@breaks("stale components")
def a_component_is_not_held_after_a_sync(story: Story, wrong: bool) -> None:
    story.wipe(OFFLINE, 0)
    story.sync(OFFLINE, 1 if wrong else 3)
    story.deep(OFFLINE, 2, None)


@breaks("stale components")
def a_component_that_has_stayed_on_the_list_is_not_held(story: Story, wrong: bool) -> None:
    story.follow(CHANGING_LISTS[0], 0)
    story.sync(CHANGING_LISTS[0], 1)
    story.follow(CHANGING_LISTS[0], 2, dropped=(SHOP[2 if wrong else 1],))
    story.deep(CHANGING_LISTS[0], 3, None)


@breaks("stale components")
def a_component_off_the_list_counts_as_released(story: Story, wrong: bool) -> None:
    story.record.theme["webbed"] = False
    story.follow(CHANGING_LISTS[0], 0, dropped=(SHOP[1],))
    story.deep(CHANGING_LISTS[0], 3, {"status": "released" if wrong else "held"})


@breaks("errors have a cause")
def a_tablet_withholds_a_part_that_a_plant_has_served(story: Story, wrong: bool) -> None:
    story.follow(CHANGING_LISTS[0], -1, dropped=(SHOP[0],))
    story.follow(CHANGING_LISTS[0], 0)
    story.sync(CHANGING_LISTS[0], 1 if wrong else 3)
    story.error(CHANGING_LISTS[0], 2, "deferred")


@breaks("errors have a cause")
def a_tablet_withholds_a_part_that_has_stayed_on_its_list(story: Story, wrong: bool) -> None:
    story.follow(CHANGING_LISTS[0], 0, dropped=(SHOP[1 if wrong else 0],))
    story.sync(CHANGING_LISTS[0], 1, dropped=(SHOP[1 if wrong else 0],))
    story.follow(CHANGING_LISTS[0], 2)
    story.error(CHANGING_LISTS[0], 3, "deferred")


@breaks("errors have a cause")
def a_tablet_withholds_a_part_that_it_does_not_follow(story: Story, wrong: bool) -> None:
    story.record.theme.update(budgets=False, webbed=False)
    story.record.events["error"] = []
    story.follow(CHANGING_LISTS[0], -1, dropped=(SHOP[0],))
    story.follow(CHANGING_LISTS[0], 0, dropped=(SHOP[0],) * wrong)
    story.error(CHANGING_LISTS[0], 3, "deferred")


@breaks("errors have a cause")
def a_tablet_refuses_work(story: Story, wrong: bool) -> None:
    story.error(OFFLINE, 0, "busy", "/v1/patches" if wrong else "/v1/sync")


@breaks("errors have a cause")
def a_tablet_says_that_it_is_catching_up_on_a_photo(story: Story, wrong: bool) -> None:
    story.error(OFFLINE if wrong else "plant-0", 0, "catching-up", "/v1/photo")


@breaks("errors have a cause")
def a_plant_is_stopping_unasked(story: Story, wrong: bool) -> None:
    story.kill("plant-1" if wrong else "plant-0", 0, gently=True)
    story.error("plant-0", 1, "stopping")


@breaks("errors have a cause")
def a_key_is_called_withdrawn_too_early(story: Story, wrong: bool) -> None:
    story.record.events["error"] = []
    story.record.events["order"] = [it for it in story.record.of("order") if "stamp" not in it["steps"][0]]
    story.order("plant-0", 2 if wrong else 0, HOLD | {"kind": "recall", "stamp": "77", "text": "lost"})
    story.error("plant-0", 1, "bad-input", "/v1/orders", status=400, error="the key is withdrawn")


@breaks("feed")
def a_cursor_from_before_a_wipe_is_taken(story: Story, wrong: bool) -> None:
    story.add("leapt", node="plant-0", t=LATE)
    story.wipe("plant-0", 1, kept_s=None if wrong else 0)
    story.call("old-cursor", "plant-0", 2)


@breaks("feed")
def a_cursor_is_taken_after_a_leap_without_what_it_showed(story: Story, wrong: bool) -> None:
    story.add("feed-begun", node="plant-0", t1=LATE)
    story.call("changes", "plant-0", 1, changes=[{"part": "STORY/1", "basis": story.shift(OFFLINE, 0, "STORY/1")}])
    story.wipe("plant-0", 2)
    story.add("leapt", node="plant-0", t=LATE + 3)
    story.call("old-cursor", "plant-0", 4 if wrong else 6)
    story.read("plant-0", 5, "STORY/1", None)


def give_archives(story: Story) -> None:
    status = story.judge.rest["statuses"][0]
    status["archive"] = status.get("archive") or {"floor_era": 1, "store_bytes": 0, "budget_bytes": 1, "stalled": None}
    status.setdefault("photos_unarchived", 0)


def finalise(story: Story, time: float) -> None:
    story.record.events["finalising"] = []
    story.call("finalising", "", time - 1, exit=0, old=[])
    story.call("barrier", "", time - 0.1, held=True, whole=True, healed=LATE + time - 0.5)


@breaks("feed")
def a_crash_in_a_finalised_fleet_costs_a_cursor(story: Story, wrong: bool) -> None:
    give_archives(story)
    finalise(story, 1 if wrong else 9)
    story.call("changes", "plant-0", 2, changes=[])
    story.restart("plant-0", 3)
    story.call("stale", "plant-0", 4, cursor_life=story.life("plant-0", 4))
    story.call("changes", "plant-0", 5, changes=[])


@breaks("an archived photo is not denied")
def a_plant_with_the_decree_denies_a_photo(story: Story, wrong: bool) -> None:
    finalise(story, 1 if wrong else 9)
    story.call("photos-archived", "plant-1", 2, photos=["77"])
    story.call("photo", "plant-0", 3, photo="77", code=404)


@breaks("each archive has each photo")
def a_photo_from_after_the_decree_has_no_file(story: Story, wrong: bool) -> None:
    finalise(story, 1 if wrong else 9)
    story.shift(OFFLINE, 2, "STORY/1", photo="77")
    photos = story.judge.finals("plant")[0]["photos"]
    story.add("photo-folder", place="archive-0", sound=list(photos))
    photos["77"] = "77"


@breaks("errors have a cause")
def one_archive_stalls_a_photo_that_was_delivered(story: Story, wrong: bool) -> None:
    story.record.events["archive-command"] = [{"verb": "mend", "t": LATE}]  # Nothing has rotted since.
    story.record.events["error"] = []
    story.call("barrier", "", -9, held=True, whole=True, healed=LATE - 9)  # No plant is new.
    story.fault("archive-gone", 0, 9, places=["archive-0"])
    story.shift(OFFLINE, 1, "STORY/1", photo="77")
    story.sync(OFFLINE, 2 if wrong else 4)
    story.call("photo", "plant-0", 3, photo="77", code=503)
    story.error("plant-0", 3, "archive-stalled", "/v1/photo")


@breaks("needs no archive")
def a_streamed_hold_stalls_behind_a_line_that_did_not(story: Story, wrong: bool) -> None:
    give_archives(story)
    refused = {"answer": None, "code": 503, "problem": "archive-stalled"}
    story.order("plant-0", 0, RELEASE).update(refused | ({"problem": "busy"} if wrong else {}))
    story.order("plant-0", 0).update(refused, is_behind_a_refusal=True)


@breaks("turns")
def a_later_order_goes_first(story: Story, wrong: bool) -> None:
    for n, sent in enumerate([2, 0] if wrong else [0, 2]):
        basis = decide(story, f"turn-{n}", HOLD | {"part": "STORY/1"}, {"ended": []}, 4)
        story.record.of("order")[-1].update(t0=LATE + sent, code=200, answer={"bases": {"STORY/1": basis}})


def strike_and_measure_again(story: Story, is_a_retest: bool) -> str:
    """The first value is voided, and a file gives a second, with a later time of its own or with none."""
    measured_part(story, part := f"{STRUCK}story")
    trail = story.record.trails[part]
    decide(story, "75" * 32, {"kind": "void", "part": part, "measurements": [trail[2]["id"]]}, {}, 1)
    second = {"id": "74" * 32, "parents": [trail[-1]["id"]], "seen": [f"{'f6' * 25}{4 if is_a_retest else 1:014x}"]}
    trail.append(trail[2] | second | {"source": "w", "at": datetime.fromtimestamp(LATE + 2, UTC).isoformat()})
    return part


def hold_as_a_plant(story: Story, part: str, time: float) -> None:
    hold = {"kind": "hold", "part": part, "ref": STRUCK_HOLD, "text": f"{'74' * 32} {'75' * 32}"}
    decide(story, "twinlaw/recall/struck", hold, {"ended": []}, time)


@breaks("struck stops releases")
def a_release_rests_on_a_value_in_question(story: Story, wrong: bool) -> None:
    release_unanswered(story, strike_and_measure_again(story, is_a_retest=not wrong), 3)


@breaks("struck held")
def a_part_ends_released_on_a_value_in_question(story: Story, wrong: bool) -> None:
    release_unanswered(story, part := strike_and_measure_again(story, is_a_retest=False), 3)
    if not wrong:
        hold_as_a_plant(story, part, 4)


@breaks("struck spares the rest")
def a_retest_is_held(story: Story, wrong: bool) -> None:
    hold_as_a_plant(story, strike_and_measure_again(story, is_a_retest=wrong), 3)


def dated_export(story: Story, time: float, basis: str | None) -> None:
    story.call("dated", "plant-0", 9, part="STORY/1", at=LATE + time, basis=basis, is_replayed=True, said="")


@breaks("dated exports")
def an_order_is_known_before_it_was_given(story: Story, wrong: bool) -> None:
    dated_export(story, 1 if wrong else 3, decide(story, "hold", HOLD | {"part": "STORY/1"}, {"ended": []}, 2))


@breaks("dated exports")
def a_patch_is_known_before_it_was_recorded(story: Story, wrong: bool) -> None:
    dated_export(story, 1 if wrong else 3, story.shift(OFFLINE, 2, "STORY/1"))


@breaks("dated exports")
def an_earlier_order_is_not_known(story: Story, wrong: bool) -> None:
    story.read("plant-0", 4, "STORY/1", decide(story, "hold", HOLD | {"part": "STORY/1"}, {"ended": []}, 2))
    dated_export(story, 3 if wrong else 1, None)


@breaks("dated exports")
def its_replay_goes_by_another_basis(story: Story, wrong: bool) -> None:
    dated_export(story, 3, story.shift(OFFLINE, 2, "STORY/1"))
    story.record.of("dated")[-1]["is_replayed"] = not wrong


@breaks("commands")
def a_restored_plant_makes_a_backup_before_it_has_caught_up(story: Story, wrong: bool) -> None:
    story.wipe("plant-0", 1, kept_s=0)
    story.add("command", verb="backup", node="plant-0", began=LATE + 2, t=LATE + 3, exit=0, said="", is_bare=wrong)


@breaks("a node stops")
def a_stop_takes_a_minute(story: Story, wrong: bool) -> None:
    story.kill("plant-0", 0, gently=True, was_serving=True, patience_s=60 if wrong else 2)


@breaks("a node stops")
def a_stop_ends_in_a_failure(story: Story, wrong: bool) -> None:
    story.kill("plant-0", 0, gently=True, was_serving=True, exit=int(wrong))


@breaks("answered")
def a_call_hangs(story: Story, wrong: bool) -> None:
    story.call("patient", "plant-0", 0, 60 if wrong else 5, code=0)


@breaks("P8 recovers")
def a_node_dies_unasked(story: Story, wrong: bool) -> None:
    if wrong:
        story.add("crash", node="plant-0", t=LATE + 1, started=LATE, exit=101, said="panicked")


def outcome(kind: str, check: str, right: Json, **wrongs: object) -> None:
    """An aimed round sums up what it saw in one event. Each of these fields of it can be wrong."""
    for field, value in wrongs.items():

        def tell(record: Record, wrong: bool, wrongly: Json = {field: value}) -> None:  # noqa: B006
            record.events.setdefault(kind, []).append({"is": kind} | right | (wrongly if wrong else {}))

        STORIES[f"{check}: {field}"] = tell


BESIDE = {"synced": True, "judged": True, "delivered": True}
DRAIN = {"health": "stopping", "codes": [200], "stream": [{"stopped": True, "problem": "stopping"}]}
READ_BACK = {"garbled": 9, "has_dropped": True, "exit": 0}
outcome("hung", "a hung disk fails its health", {"has_failed": True, "is_back": True}, has_failed=False, is_back=False)
outcome("beside", "work goes on beside a sick plant", BESIDE, synced=False, judged=False, delivered=False)
outcome("drain", "a stop fails no order", DRAIN, health="good", codes=[200, 0], stream=[])
outcome("calm-eras", "one plant writes eras", {"has_grown": True, "rivals": []}, has_grown=False, rivals=["1"])
outcome("eras-without", "eras go on", {"has_grown": True}, has_grown=False)
outcome("read-back", "a drop rests on sound copies", READ_BACK, garbled=0, has_dropped=False, exit=3)
outcome("backlog", "the backlog is long", {"ticks": 4_001}, ticks=4_000)
outcome("split-eras", "eras go on", {"has_rival": True}, has_rival=False)
outcome("paused-keepers", "keepers", {"copies": 2}, copies=1)
