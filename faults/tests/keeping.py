"""Stories in which something is lost."""

from checker.record import Record

from .story import Story, breaks


@breaks("saved")
def a_patch_may_vanish_only_with_its_tablets_disk(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    story.held["t0"].clear()
    story.destroy("t1" if wrong else "t0")


@breaks("saved")
def a_synced_patch_needs_both_disks_destroyed(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    story.sync("t0", "p0")
    story.held["p0"].clear()
    story.destroy("t0")
    story.destroy("p1" if wrong else "p0")


@breaks("saved")
def a_restore_excuses_only_what_came_after_the_backup(story: Story, wrong: bool) -> None:
    before = story.now
    story.record("t0", "s")
    story.destroy("t0", backup_began=story.now + 0.001 if wrong else before)


@breaks("saved")
def three_copies_outlive_two_disks(story: Story, wrong: bool) -> None:
    story.order("p0", "o", copies=3 if wrong else 2)
    story.destroy("p0")
    story.destroy("p1")


@breaks("saved")
def two_sites_outlive_every_disk_of_one(story: Story, wrong: bool) -> None:
    for member in story.events[0]["members"]:
        member["site"] = int(member["name"] not in ("p0", "p1"))
    story.order("p0", "o", copies=2, sites=2 if wrong else 1)
    story.destroy("p0")
    story.destroy("p1")


@breaks("saved")
def a_disk_destroyed_before_the_order_is_no_excuse(story: Story, wrong: bool) -> None:
    story.destroy("p1" if wrong else "t1")
    story.order("p0", "o", copies=2)
    story.destroy("t1" if wrong else "p1")
    story.destroy("p0")


@breaks("saved")
def a_copy_that_only_a_reader_saw_counts(story: Story, wrong: bool) -> None:
    story.order("p0", "o")
    story.give("p0", "p1")
    story.read("p1" if wrong else "p0")
    story.held["p1"].clear()
    story.destroy("p0")


@breaks("durable")
def a_plant_forgets_an_order_for_a_while(story: Story, wrong: bool) -> None:
    story.order("p0", "o")
    story.give("p0", "p1")
    story.held["p0"] = set() if wrong else story.held["p0"]
    story.read("p0")


@breaks("durable")
def a_lost_head_hides_no_shrinking(story: Story, wrong: bool) -> None:
    first, _ = story.record("t0", "s", "AA")
    story.held["t0"] = {first} if wrong else story.held["t0"]
    story.read("t0")
    story.destroy("t0")


@breaks("catch-up")
def a_wiped_plant_answers_without_its_kept_order(story: Story, wrong: bool) -> None:
    story.order("p0", "o", copies=2 if wrong else 1)
    story.give("p0", "p1")
    story.destroy("p0")
    story.read("p0")


@breaks("catch-up")
def a_wiped_plant_answers_without_what_all_others_have(story: Story, wrong: bool) -> None:
    story.order("p1", "o")
    story.give("p1", "p2")
    story.read("p2" if wrong else "p1")
    story.destroy("p0")
    story.read("p0")


@breaks("stranded")
def a_suffix_is_given_up_though_a_tablet_has_its_cause(story: Story, wrong: bool) -> None:
    (cause,) = story.record("t0", "s")
    story.give("t0", "t1")
    story.read("t1" if wrong else "t0")
    story.destroy("t0")
    story.held["t1"] = story.held["t1"] if wrong else set()
    story.stranded = [{"writer": "t0", "missing": f'entry {cause[:12]} at height 1 of part "A"'}]


@breaks("stranded")
def a_suffix_is_given_up_though_its_writer_has_its_disk(story: Story, wrong: bool) -> None:
    story.destroy("t1" if wrong else "t0")
    story.stranded = [{"writer": "t0", "missing": "plan 0123456789ab"}]


@breaks("synced")
def a_sync_returns_before_the_work_list_is_there(story: Story, wrong: bool) -> None:
    story.call("t0", "worklist", {})
    story.order("p0", "o")
    story.sync("t0", "p0")
    story.held["t0"] = set() if wrong else story.held["t0"]
    story.read("t0")


@breaks("changes")
def the_feed_skips_a_part(story: Story, wrong: bool) -> Record:
    story.record("t0", "s")
    return story.finish(feed=not wrong)


@breaks("unsent")
def a_tablet_says_that_a_plant_has_what_none_has(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    story.status("t0", unsent=0 if wrong else 1)
    story.destroy("t0")


@breaks("unsent")
def a_tablet_says_that_a_plant_has_a_photo_that_none_has(story: Story, wrong: bool) -> None:
    story.photograph("t0")
    story.give("t0", "p0")
    story.call("t0", "sync", {"code": "unreachable"}, 502, peer="p0")
    story.status("t0", unsent=0 if wrong else 1)
    story.destroy("t0")
    story.call("p0", "photo", {"code": "no-such-photo"}, 404, query={"id": "f"})


@breaks("offline")
def a_tablet_does_not_count_its_photo(story: Story, wrong: bool) -> None:
    story.photograph("t0")
    story.status("t0", unsent=1 if wrong else 2)


@breaks("stranded")
def a_suffix_is_given_up_for_a_while_before_any_loss(story: Story, wrong: bool) -> None:
    story.status("p0", stranded=[{"writer": "t0", "missing": "plan 0123456789ab"}] if wrong else [])
    story.destroy("t0")
