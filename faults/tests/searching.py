"""Stories in which a frontier, a page, a filter or `uses` gives a wrong answer."""

from checker.record import Json, Record

from .story import Story, breaks, reading_of

AT_FRONTIER = {"part": "A", "frontier": {"history_hash": "f"}}


@breaks("framed")
def a_read_at_a_frontier_shows_a_later_order(story: Story, wrong: bool) -> None:
    story.order("p0", "early")
    story.call("p0", "frontier", {"history_hash": "f"})
    then = story.lane("p0", "A")
    story.order("p0", "late")
    story.call("p0", "framed", reading_of(story.lane("p0", "A") if wrong else then), body=AT_FRONTIER)


@breaks("framed")
def a_frontier_leaves_out_an_answered_order(story: Story, wrong: bool) -> None:
    story.order("p0", "early")
    then = story.lane("p0", "A")
    story.order("p0", "late")
    story.call("p0", "frontier", {"history_hash": "f"})
    story.call("p0", "framed", reading_of(then if wrong else story.lane("p0", "A")), body=AT_FRONTIER)


def ask_last(story: Story, verb: str, query: Json, answer: Json | list[Json]) -> Record:
    story.finish()
    story.call("p0", verb, answer, query=query)
    return Record(story.events)


@breaks("searched")
def a_page_skips_a_line(story: Story, wrong: bool) -> Record:
    story.order("p0", "o")
    return ask_last(story, "page", {"part": "A"}, story.lane("p0", "A")[wrong:])


@breaks("searched")
def a_filter_misses_a_part(story: Story, wrong: bool) -> Record:
    story.record("t0", "s", "AB")
    return ask_last(story, "search", {"writer": "t0"}, {"parts": [{"part": "A"}, {"part": "B"}][wrong:]})


@breaks("searched")
def uses_names_an_assembly_that_the_reading_does_not(story: Story, wrong: bool) -> Record:
    story.order("p0", "o")
    row = {"part": "A", "status": "in-work", "installed_in": ["B"] if wrong else []}
    return ask_last(story, "uses", {"part": "A"}, {"parts": [row]})
