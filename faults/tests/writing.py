"""Stories in which a writer is told something wrong, or is not served."""

from checker.record import Record

from .story import PLANTS, Story, basis_text, breaks


@breaks("receipts")
def a_patch_is_stored_with_another_value(story: Story, wrong: bool) -> None:
    story.entries[story.record("t0", "s", kind="note")[0]]["delta"] = 2 if wrong else 1


@breaks("receipts")
def the_history_has_another_verdict(story: Story, wrong: bool) -> None:
    story.entries[story.order("p0", "o")["tick"]]["verdict"] = "rejected" if wrong else "accepted"


@breaks("expect")
def an_order_is_accepted_past_a_patch_that_it_did_not_expect(story: Story, wrong: bool) -> None:
    story.record("t0", "s", "AA")
    story.give("t0", "p0")
    story.order("p0", "o", expect=basis_text(story.lane("p0", "A")[: 1 if wrong else 2]))


@breaks("keys")
def a_plant_decides_a_key_that_it_holds_again(story: Story, wrong: bool) -> None:
    story.order("p0", "o")
    story.give("p0", "p1" if wrong else "p2")
    story.order("p1", "o")


@breaks("keys")
def a_repeated_shift_gets_new_ids(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    story.record("t0", "s" if wrong else "u")


@breaks("copies")
def fewer_copies_than_asked_for(story: Story, wrong: bool) -> None:
    story.order("p0", "o", copies=1 if wrong else 2, min_copies=2)


@breaks("copies")
def a_plant_that_is_cut_off_claims_a_keeper(story: Story, wrong: bool) -> None:
    story.event("fault", id="f", kind="one-way", nodes=["p0"], others=PLANTS[1:] if wrong else ["p1"])
    story.order("p0", "o", copies=2)


@breaks("once")
def a_resent_patch_is_there_twice(story: Story, wrong: bool) -> None:
    patch = story.entries[story.record("t0", "s")[0]]
    if wrong:
        story.append("t0", patch)


@breaks("once")
def a_mark_names_a_run_of_another_lane(story: Story, wrong: bool) -> None:
    here, elsewhere = story.record("t0", "s", "AB")
    story.give("t0", "p0")
    story.destroy("t0")
    step = {"kind": "piece", "part": "A", "writer": "t0", "runs": [elsewhere if wrong else here]}
    story.judge("p0", "adoption/1", step)


def halve_a_move(story: Story, marked: bool = True, holds: int = 1, **fields: object) -> None:
    """A plant holds B, and adopts the half in A's lane of an install in B."""
    step = {"kind": "install", "part": "A", "assembly": "B"}
    receipt = story.judge("p1", "move", step, **fields)
    body = {"key": "move", "by": "me", "steps": [step]}
    story.event("call", id="unanswered", node="p1", life=0, verb="orders", body=body)
    story.give("p1", "p0")
    story.destroy("p1")
    for n in range(holds):
        story.judge("p0", f"adoption/move/{n}", {"kind": "hold", "part": "B", "ref": "half", "text": "removed A here"})
    story.adopt("p0", receipt, marked)


@breaks("once")
def a_plant_holds_an_assembly_whose_move_is_no_piece(story: Story, wrong: bool) -> None:
    halve_a_move(story, marked=not wrong)


@breaks("once")
def a_plant_holds_an_assembly_twice_for_one_move(story: Story, wrong: bool) -> None:
    halve_a_move(story, holds=1 + wrong)


@breaks("once")
def a_plant_holds_an_assembly_for_a_move_that_was_rejected(story: Story, wrong: bool) -> None:
    halve_a_move(story, holds=wrong, verdict="rejected", reason="cycle")


@breaks("forks")
def a_fork_goes_unreported(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    story.sync("t0", "p0")
    story.destroy("t0")
    story.record("t0", "u")
    story.forks = [] if wrong else [{"writer": "t0", "name": "t0"}]


@breaks("forks")
def an_adoption_excuses_no_fork_whose_packs_survive(story: Story, wrong: bool) -> None:
    (lost,) = story.record("t1", "lost")
    story.destroy("t1")
    story.record("t0", "first")
    story.give("t0", "p0")
    story.read("p0")
    a_fork_goes_unreported(story, wrong)
    story.adopt("p0", lost)


@breaks("forks")
def a_fork_is_reported_without_a_second_life(story: Story, wrong: bool) -> None:
    story.destroy("t1" if wrong else "t0")
    story.forks = [{"writer": "t0", "name": "t0"}]


@breaks("refusal")
def a_broken_chain_is_admitted(story: Story, wrong: bool) -> None:
    story.call("p0", "receive", {"code": "refused", "detail": "why"}, 200 if wrong else 422, damage="broken chain")


@breaks("refusal")
def the_sound_half_of_a_damaged_suffix_is_kept(story: Story, wrong: bool) -> None:
    story.entries[story.record("t0", "s")[0]]["writer"] = "c0" if wrong else "t0"


@breaks("idle-sync")
def a_sync_fetches_what_it_has(story: Story, wrong: bool) -> None:
    story.sync("t0", "p0", received=wrong, final=True)


@breaks("verified")
def verify_finds_a_fault(story: Story, wrong: bool) -> Record:
    return story.finish(fault_count=wrong)


@breaks("progress")
def a_node_dies_unasked(story: Story, wrong: bool) -> None:
    story.event("exit" if wrong else "killed", node="p0", code=101)


@breaks("progress")
def an_offline_tablet_refuses_work(story: Story, wrong: bool) -> None:
    story.call("t0" if wrong else "p0", "reading", {"code": "catching-up"}, 503, query={"part": "A"})


@breaks("progress")
def a_tablet_says_that_it_is_catching_up_on_a_photo(story: Story, wrong: bool) -> None:
    story.call("t0" if wrong else "p0", "photo", {"code": "catching-up"}, 503, query={"id": "f"})


@breaks("progress")
def a_tablet_withholds_a_part_that_a_plant_has_served(story: Story, wrong: bool) -> None:
    story.call("t0", "worklist", {}, body={"parts": ["A"]})
    if wrong:
        story.sync("t0", "p0")
    story.call("t0", "reading", {"code": "deferred", "detail": "the work list has changed"}, 503, query={"part": "A"})


@breaks("progress")
def a_tablet_withholds_a_part_that_has_stayed_on_its_list(story: Story, wrong: bool) -> None:
    story.call("t0", "worklist", {}, body={"parts": ["A"]})
    story.sync("t0", "p0")
    story.call("t0", "worklist", {}, body={"parts": ["A", "B"]})
    refusal = {"code": "deferred", "detail": "the work list has changed"}
    story.call("t0", "reading", refusal, 503, query={"part": "A" if wrong else "B"})


@breaks("progress")
def a_tablet_withholds_a_part_that_it_does_not_follow(story: Story, wrong: bool) -> None:
    story.call("t0", "worklist", {}, body={"parts": ["A"]})
    refusal = {"code": "deferred", "detail": "the work list has changed"}
    story.call("t0", "reading", refusal, 503, query={"part": "B" if wrong else "A"})


def withhold_after_a_sync_during_which_the_list_is_set(story: Story, parts: list[str]) -> None:
    story.call("t0", "worklist", {}, body={"parts": ["A"]})
    story.now += 1
    story.call_takes_s, began = 0.1, story.now
    story.sync("t0", "p0")
    story.now = began + 0.05
    story.call("t0", "worklist", {}, body={"parts": parts})
    story.now += 1
    story.call("t0", "reading", {"code": "deferred", "detail": "the work list has changed"}, 503, query={"part": "A"})


@breaks("progress")
def a_tablet_withholds_a_part_though_its_list_was_set_to_the_same(story: Story, wrong: bool) -> None:
    withhold_after_a_sync_during_which_the_list_is_set(story, ["A"] if wrong else ["A", "B"])


@breaks("backups")
def a_backup_does_not_restore(story: Story, wrong: bool) -> None:
    story.event("command", node="t0", verb="restore", code=int(wrong), output="")


def refuse_backup(story: Story, cause: str) -> None:
    story.event("command", node="p1", verb="backup", began=story.now, code=1, output=f"error: ({cause})")


@breaks("backups")
def a_plant_that_has_kept_its_disk_refuses_a_backup(story: Story, wrong: bool) -> None:
    story.settle()
    story.read("p1")
    if not wrong:
        story.destroy("p1")
    refuse_backup(story, "catching-up")


@breaks("backups")
def a_wiped_plant_that_has_caught_up_refuses_a_backup(story: Story, wrong: bool) -> None:
    story.settle()
    story.destroy("p1")
    if wrong:
        story.settle()
        story.read("p1")
    refuse_backup(story, "catching-up")


@breaks("backups")
def a_wiped_plant_makes_a_backup_before_it_has_caught_up(story: Story, wrong: bool) -> None:
    story.settle()
    story.destroy("p1")
    if wrong:
        story.event("command", node="p1", verb="backup", began=story.now, code=0, output="")
    story.call("p1", "reading", {"code": "catching-up"}, 503, query={"part": "A"})
    story.event("command", node="p1", verb="backup", began=story.now, code=0, output="")


@breaks("backups")
def a_wiped_plant_fails_a_backup_for_another_cause(story: Story, wrong: bool) -> None:
    story.settle()
    story.destroy("p1")
    refuse_backup(story, "storage" if wrong else "catching-up")


@breaks("keepers")
def slow_keepers_cost_a_copy(story: Story, wrong: bool) -> None:
    story.settle()
    story.event("fault", id="f", kind="slow" if wrong else "silent", nodes=["p0"], others=PLANTS[1:])
    story.order("p0", "o", copies=1)


@breaks("keepers")
def a_plant_goes_on_with_one_copy_long_after_a_fault(story: Story, wrong: bool) -> None:
    story.settle()
    story.event("fault", id="f", kind="pause", nodes=["p1"], others=[])
    story.event("healed", id="f")
    story.status("p1")
    story.now += 20 if wrong else 1
    story.order("p0", "o", copies=1)


@breaks("copies")
def a_plant_counts_a_keeper_that_is_dead(story: Story, wrong: bool) -> None:
    story.event("killed", node="p2")
    story.order("p0", "o", copies=3 if wrong else 2)


@breaks("keys")
def a_call_is_saved_again_after_a_wipe_though_its_patch_is_back(story: Story, wrong: bool) -> None:
    ids = story.record("t0", "s")
    story.sync("t0", "p0")
    story.destroy("t0", keeping=frozenset(ids))
    story.call("t0", "repeat", {"ids": ["f" * 64] if wrong else ids, "repeated": not wrong}, key="s")


@breaks("behind")
def a_frozen_tablet_is_called_level_after_its_link_must_have_ended(story: Story, wrong: bool) -> None:
    story.event("fault", id="f", kind="pause", nodes=["t0"], others=[])
    story.now += 21 if wrong else 7
    story.status("p0", peers=[{"name": "t0", "level": True}])
    story.event("healed", id="f")


@breaks("behind")
def a_frozen_plant_is_called_level(story: Story, wrong: bool) -> None:
    story.event("fault", id="f", kind="pause", nodes=["p1"], others=[])
    story.now += 7
    story.status("p0", peers=[{"name": "p1", "level": wrong}, {"name": "p2", "level": True}])
    story.event("healed", id="f")
