"""Stories in which a part is released that should not be, or a release is held up without cause."""

from checker.record import Record
from checker.releasing import RECALLS

from .story import PLANTS, Story, breaks

RELEASE = {"key": "r", "by": "me", "steps": [{"kind": "release", "part": "A"}]}


def cut_off(story: Story, plant: str) -> None:
    story.event("fault", id="cut", kind="silent", nodes=[plant], others=[it for it in PLANTS if it != plant])


def refuse_a_release(story: Story, after_s: float = 30, allow_stale: bool = False) -> None:
    story.call_takes_s = after_s
    story.call("p0", "orders", {"code": "out-of-touch"}, 503, body=RELEASE | {"allow_stale": allow_stale})
    story.call_takes_s = 0


@breaks("release")
def a_plant_releases_past_a_flag_that_it_has_saved(story: Story, wrong: bool) -> None:
    story.record("t0", "s", kind="flag")
    story.sync("t0", "p0" if wrong else "p1")
    story.held["p0"].clear()
    story.order("p0", "o", "release")


@breaks("release")
def a_release_builds_on_an_open_flag(story: Story, wrong: bool) -> None:
    story.record("t0", "s", kind="flag" if wrong else "count")
    story.give("t0", "p0")
    story.order("p0", "o", "release")


@breaks("release")
def a_plant_releases_past_a_flag_that_another_has_deferred(story: Story, wrong: bool) -> None:
    story.settle()
    story.record("t0", "s", kind="flag")
    story.call("t0", "sync", {"code": "deferred"}, 503, peer="p1")
    story.status("p1", deferred=[{"writer": "t0"}])
    story.now += 6 if wrong else 1
    story.order("p0", "o", "release", copies=2)


@breaks("blind")
def a_release_misses_an_order_that_most_plants_had(story: Story, wrong: bool) -> None:
    story.order("p1", "o")
    story.give("p1", "p2")
    story.read("p2")
    story.now += 5.5 if wrong else 4.5
    story.order("p0", "r", "release")


@breaks("blind")
def a_release_may_miss_only_what_a_minority_had(story: Story, wrong: bool) -> None:
    story.order("p1", "o")
    story.give("p1", "p2")
    story.read("p2" if wrong else "p1")
    story.now += 10
    story.order("p0", "r", "release")


@breaks("blind")
def a_plant_that_is_cut_off_releases_unless_it_is_allowed(story: Story, wrong: bool) -> None:
    cut_off(story, "p0")
    story.now += 6
    story.order("p0", "r", "release", allow_stale=not wrong)


@breaks("stale")
def a_receipt_hides_that_the_order_allowed_it(story: Story, wrong: bool) -> None:
    story.entries[story.order("p0", "r", "release", allow_stale=True)["tick"]]["allow_stale"] = not wrong


@breaks("stale")
def a_release_is_refused_though_it_allows_a_stale_plant(story: Story, wrong: bool) -> None:
    cut_off(story, "p0")
    refuse_a_release(story, allow_stale=wrong)


@breaks("stale")
def a_release_is_refused_without_its_wait(story: Story, wrong: bool) -> None:
    cut_off(story, "p0")
    refuse_a_release(story, after_s=1 if wrong else 30)


def refuse_beside_a_hold(story: Story, after_s: float, sent_s: float, answered_s: float) -> None:
    """The hold's times count from the sending of the release."""
    cut_off(story, "p0")
    began = story.now + 10
    story.now, story.call_takes_s = began + sent_s, answered_s - sent_s
    hold = {"key": "h", "by": "me", "steps": [{"kind": "hold", "part": "A"}]}
    story.call("p0", "orders", {"code": "busy"}, 503, body=hold)
    story.now = began
    refuse_a_release(story, after_s)
    story.now = began + 30


@breaks("stale")
def a_release_is_refused_at_once_beside_a_slow_hold(story: Story, wrong: bool) -> None:
    refuse_beside_a_hold(story, after_s=0 if wrong else 1, sent_s=-1.5, answered_s=1)


@breaks("stale")
def a_release_is_refused_for_a_hold_that_is_ahead_of_it(story: Story, wrong: bool) -> None:
    refuse_beside_a_hold(story, after_s=2, sent_s=-5 if wrong else 0.5, answered_s=2)


@breaks("stale")
def a_release_is_refused_for_a_hold_that_no_longer_waits(story: Story, wrong: bool) -> None:
    refuse_beside_a_hold(story, after_s=9, sent_s=0.5, answered_s=2 if wrong else 9)


@breaks("stale")
def a_plant_that_can_hear_over_half_refuses_a_release(story: Story, wrong: bool) -> None:
    story.add_plant("p3")
    story.settle()
    for plant in ["p1"] if wrong else ["p1", "p2"]:
        cut_off(story, plant)
    refuse_a_release(story)


@breaks("stale")
def a_plant_stays_out_of_touch(story: Story, wrong: bool) -> Record:
    story.finish()
    story.status("p0", final=True, out_of_touch_with=["p1", "p2"] if wrong else [])
    return Record(story.events)


@breaks("stale")
def a_refused_release_is_written(story: Story, wrong: bool) -> None:
    cut_off(story, "p0")
    refuse_a_release(story)
    if wrong:
        story.judge("p0", "r", {"kind": "release", "part": "A"})


def with_a_recall(story: Story) -> None:
    """The first plant has recalled the gauge of a patch in A, and every plant has the patch."""
    patch = {"kind": "note", "part": "A", "gauge": "G", "source": "s#0"}
    story.call("t0", "patches", {"ids": [story.append("t0", patch)], "repeated": False}, body=[patch], key="s")
    story.give("t0", *PLANTS)
    step = {"kind": "recall", "part": RECALLS, "gauge": "G"}
    story.call("p0", "orders", {"code": "busy"}, 503, body={"key": "r", "by": "me", "steps": [step]})
    story.judge("p0", "r", step)
    story.read("p0", RECALLS)
    story.parts.append(RECALLS)


@breaks("recalls")
def a_part_is_released_by_a_plant_that_has_shown_the_recall(story: Story, wrong: bool) -> None:
    with_a_recall(story)
    story.order("p0" if wrong else "p1", "o", kind="release")


@breaks("recalls")
def a_part_ends_released_on_a_recalled_gauge(story: Story, wrong: bool) -> None:
    with_a_recall(story)
    story.read("p0", final=True, status="released" if wrong else "in-work")
