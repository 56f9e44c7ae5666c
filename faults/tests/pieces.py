"""Stories in which a plant shows a piece of a shift, or steps over a gap."""

from .story import Story, breaks


@breaks("whole")
def a_plant_shows_half_a_shift(story: Story, wrong: bool) -> None:
    ids = story.record("t0", "s", "AB")
    story.held["p0"] |= set(ids[:1] if wrong else ids)
    story.read("p0", "A")
    story.read("p0", "B")


@breaks("whole")
def a_piece_is_not_marked(story: Story, wrong: bool) -> None:
    ids = story.record("t0", "s", "AB")
    story.destroy("t0")
    story.adopt("p0", ids[0], marked=not wrong)
    story.read("p0", "A")
    story.read("p0", "B")


@breaks("whole")
def a_piece_shows_before_its_mark(story: Story, wrong: bool) -> None:
    ids = story.record("t0", "s", "AB")
    story.destroy("t0")
    story.adopt("p0", ids[0])
    story.held["p1"] |= {ids[0]} if wrong else story.held["p0"]
    story.read("p1", "A")
    story.read("p1", "B")


@breaks("whole")
def a_mark_excuses_no_later_shift(story: Story, wrong: bool) -> None:
    (lost,) = story.record("t1", "lost")
    story.destroy("t1")
    story.adopt("p0", lost)
    a_plant_shows_half_a_shift(story, wrong)


@breaks("whole")
def a_trail_lacks_a_parent(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    story.record("t0", "u")
    story.call("p0", "trail", story.lane("t0", "A")[wrong:], query={"part": "A"})


@breaks("gaps")
def a_plant_admits_a_shift_after_a_gap(story: Story, wrong: bool) -> None:
    first, second = story.record("t0", "s", "A") + story.record("t0", "u", "B")
    story.held["p0"] |= {second if wrong else first}
    story.read("p0", "B")
    story.read("p0", "A")


@breaks("gaps")
def a_step_over_a_gap_is_not_marked(story: Story, wrong: bool) -> None:
    _, second = story.record("t0", "s", "A") + story.record("t0", "u", "B")
    story.destroy("t0")
    story.adopt("p0", second, marked=not wrong)
    story.read("p0", "B")
    story.read("p0", "A")


@breaks("pieces")
def a_plant_adopts_while_the_writer_has_its_disk(story: Story, wrong: bool) -> None:
    (run,) = story.record("t0", "s")
    story.destroy("t1" if wrong else "t0")
    story.adopt("p0", run)


@breaks("pieces")
def a_plant_adopts_what_the_writers_backup_has(story: Story, wrong: bool) -> None:
    before = story.now
    (run,) = story.record("t0", "s")
    story.destroy("t0", story.now + 0.001 if wrong else before)
    story.adopt("p0", run)


@breaks("pieces")
def a_plant_adopts_while_the_one_with_the_pack_is_merely_down(story: Story, wrong: bool) -> None:
    (run,) = story.record("t0", "s")
    story.give("t0", "p1")
    story.read("p1")
    story.destroy("t0")
    story.event("killed", node="p1")
    story.destroy("t1" if wrong else "p1")
    story.adopt("p0", run)


@breaks("pieces")
def a_reading_hides_that_it_has_a_piece(story: Story, wrong: bool) -> None:
    (run,) = story.record("t0", "s")
    story.destroy("t0")
    story.adopt("p0", run)
    story.read("p0", pieces=[] if wrong else [{"run": run}])


@breaks("pieces")
def a_plant_says_that_it_adopted_and_leaves_no_mark(story: Story, wrong: bool) -> None:
    (run,) = story.record("t0", "s")
    story.destroy("t0")
    story.adopt("p0", run, marked=not wrong)
    story.status("p0", adopted=1, adopted_parts=["A"])
