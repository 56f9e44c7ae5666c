"""Stories in which a reader is shown something wrong."""

import json

from .story import Story, basis_text, breaks, reading_of


@breaks("identical")
def one_basis_reads_in_two_ways(story: Story, wrong: bool) -> None:
    story.order("p0", "o")
    story.read("p0", status="released" if wrong else "in-work")


@breaks("basis")
def a_read_goes_beyond_the_basis_asked_for(story: Story, wrong: bool) -> None:
    story.record("t0", "s", "AA")
    story.read("t0", basis=basis_text(story.lane("t0", "A")[: 1 if wrong else 2]))


@breaks("basis")
def a_reading_counts_a_patch_beyond_its_basis(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    story.read("t0", counters={"n": "2" if wrong else "1"})
    story.record("t0", "u")


@breaks("basis")
def a_flagged_part_reads_as_good(story: Story, wrong: bool) -> None:
    story.record("t0", "s", kind="flag")
    story.read("t0", status="in-work" if wrong else "nonconforming")
    story.record("t0", "u")


@breaks("position")
def a_late_entry_is_placed_by_its_arrival(story: Story, wrong: bool) -> None:
    story.record("t0", "s", "AA")
    story.entries[story.record("t1", "late")[0]]["height"] = 3 if wrong else 1


@breaks("replayed")
def an_export_replays_to_other_bytes(story: Story, wrong: bool) -> None:
    story.record("t0", "s")
    reading = reading_of(story.lane("t0", "A")) | {"status": "held" if wrong else "in-work"}
    story.event("replay", node="t0", part="A", code=0, reading=json.dumps(reading), remarks="")


@breaks("replayed")
def an_export_is_refused(story: Story, wrong: bool) -> None:
    story.event("replay", node="t0", part="A", code=int(wrong), reading='{"basis": ""}', remarks="")


@breaks("deep")
def a_deep_read_hides_a_flagged_component(story: Story, wrong: bool) -> None:
    story.record("t0", "s", "A")
    story.record("t0", "u", "B", kind="flag")
    status = "in-work" if wrong else "nonconforming"
    parts = {"B": {"basis": basis_text(story.lane("t0", "B")), "status": status}}
    own = reading_of(story.lane("t0", "A")) | {"components": ["B"]}
    story.call("t0", "deep", {"reading": own, "parts": parts, "status": status}, query={"part": "A"})


@breaks("deep")
def a_plant_lacks_a_component_as_only_a_stale_tablet_may(story: Story, wrong: bool) -> None:
    story.record("t0", "s", "A")
    own = reading_of(story.lane("t0", "A")) | {"components": ["B"]}
    answer = {"reading": own, "parts": {"B": None}, "status": "in-work"}
    story.call("p0" if wrong else "t0", "deep", answer, query={"part": "A"})


@breaks("listed")
def a_listing_leaves_out_a_part(story: Story, wrong: bool) -> None:
    story.order("p0", "o")
    story.read("p0")
    rows = [] if wrong else [{"part": "A", "status": "in-work"}]
    story.call("p0", "parts", {"parts": rows, "frontier": "f", "next": None})


@breaks("listed")
def a_listing_has_the_lane_of_recalls_with_nothing_amiss(story: Story, wrong: bool) -> None:
    rows = [{"part": "twinlaw/recalls", "status": "in-work" if wrong else "nonconforming"}]
    story.call("p0", "parts", {"parts": rows, "frontier": "f", "next": None})


@breaks("listed")
def a_listing_hides_what_is_amiss_in_the_lane_of_recalls(story: Story, wrong: bool) -> None:
    reading = reading_of([]) | {"status": "nonconforming"}
    story.call("p0", "changes", {"changes": [{"part": "twinlaw/recalls", "basis": reading["basis"]}]})
    story.call("p0", "reading", reading, query={"part": "twinlaw/recalls"}, final=True)
    rows = [] if wrong else [{"part": "twinlaw/recalls", "status": "nonconforming"}]
    story.call("p0", "parts", {"parts": rows, "frontier": "f", "next": None}, final=True)


@breaks("listed")
def a_listing_has_an_old_status(story: Story, wrong: bool) -> None:
    story.record("t0", "s", kind="flag")
    rows = [{"part": "A", "status": "in-work" if wrong else "nonconforming"}]
    story.call("p0", "parts", {"parts": rows, "frontier": "f", "next": None}, final=True)


@breaks("photos")
def a_photo_may_vanish_only_with_its_disks(story: Story, wrong: bool) -> None:
    story.photograph("t0")
    story.sync("t0", "p0")
    story.give("p0", "p2")
    story.destroy("t0")
    story.destroy("p1" if wrong else "p0")
    story.call("p2", "photo", {"code": "no-such-photo"}, 404, query={"id": "f"})
