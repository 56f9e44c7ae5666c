"""Stories in which a plant that starts answers too soon, or waits without cause."""

from .story import PLANTS, Story, breaks


def start_alone(story: Story, plant: str) -> None:
    story.event("operator", action="start alone", node=plant)


@breaks("empty")
def an_empty_plant_founds_a_fleet_while_the_others_are_down(story: Story, wrong: bool) -> None:
    for plant in PLANTS:
        story.event("killed", node=plant)
    story.destroy("p0")
    story.event("start", node="p0")
    story.status("p0", ready=wrong)
    story.event("start", node="p1")
    story.event("start", node="p2")


@breaks("empty")
def two_empty_plants_satisfy_each_other(story: Story, wrong: bool) -> None:
    story.event("fault", id="f", kind="reset", nodes=["p0", "p1"], others=["p2"])
    story.destroy("p0")
    story.destroy("p1")
    story.event("start", node="p0")
    story.status("p0", ready=wrong)
    story.event("healed", id="f")


@breaks("unaided")
def an_operator_has_to_start_a_fleet_that_has_a_disk(story: Story, wrong: bool) -> None:
    story.settle()
    for plant in PLANTS[wrong:]:
        story.destroy(plant)
    start_alone(story, "p1")


@breaks("unaided")
def an_operator_has_to_start_a_fleet_that_has_a_backup(story: Story, wrong: bool) -> None:
    for plant in PLANTS:
        story.destroy(plant, story.now if wrong and plant == "p0" else None)
    start_alone(story, "p1")


@breaks("unaided")
def a_backup_of_an_empty_plant_founds_nothing(story: Story, wrong: bool) -> None:
    for plant in PLANTS:
        story.destroy(plant)
    story.status("p0", ready=wrong)
    story.destroy("p0", story.now + 0.001)
    start_alone(story, "p1")


@breaks("unaided")
def over_half_of_the_plants_need_no_force(story: Story, wrong: bool) -> None:
    story.settle()
    for plant in PLANTS[1:]:
        story.destroy(plant, story.now)
        has_caught_up = wrong and plant == "p1"
        story.status(plant, counts=True, out_of_touch_with=[] if has_caught_up else ["its fleet"])
    story.event("operator", action="found the fleet again", node="p0")


def die_while_founding(story: Story, plant: str) -> None:
    story.status(plant, ready=False)
    story.event("killed", node=plant)
    story.event("start", node=plant)


@breaks("unaided")
def a_first_disk_that_was_ready_later_needs_no_operator(story: Story, wrong: bool) -> None:
    die_while_founding(story, "p0")
    story.status("p0", ready=wrong)
    for plant in PLANTS[1:]:
        story.destroy(plant)
    start_alone(story, "p1")


@breaks("unaided")
def a_first_disk_had_time_to_be_ready(story: Story, wrong: bool) -> None:
    story.now += 11 * wrong
    die_while_founding(story, "p0")
    for plant in PLANTS[1:]:
        story.destroy(plant)
    start_alone(story, "p1")


@breaks("unaided")
def a_new_fleet_needs_no_operator(story: Story, wrong: bool) -> None:
    for plant in PLANTS:
        die_while_founding(story, plant)
    if not wrong:
        story.destroy("p0")
    start_alone(story, "p1")


def stop(story: Story, plant: str) -> None:
    story.event("fault", id=plant, kind="kill", nodes=[plant], others=[])
    story.event("killed", node=plant)


@breaks("restart")
def one_dead_neighbour_keeps_a_plant_waiting(story: Story, wrong: bool) -> None:
    for plant in ["p1"] if wrong else ["p1", "p2"]:
        stop(story, plant)
    story.now += 1
    story.status("p0")
    story.now += 11
    story.status("p0", ready=False)


@breaks("restart")
def of_three_a_plant_may_wait_only_for_one_that_outlived_it(story: Story, wrong: bool) -> None:
    story.status("p0")
    stop(story, "p1")
    story.now += 1
    story.status("p0", ready=wrong)
    story.now += 11
    story.status("p0", ready=False)


@breaks("restart")
def a_plant_may_wait_for_a_dead_one_only_if_another_has_lost_its_disk(story: Story, wrong: bool) -> None:
    stop(story, "p1")
    story.now += 1
    story.status("p0")
    story.destroy("t0" if wrong else "p2")
    story.now += 11
    story.status("p0", ready=False)


def wait_beside_a_restarted_keeper(story: Story, dead: str = "p1", restarted: str = "p2", met: bool = False) -> None:
    """Of four plants, p1 dies. p2 and a tablet restart. p0 says that it waits for `dead`, since `restarted` did."""
    story.add_plant("p3")
    story.settle()
    stop(story, "p1")
    story.status("p0")
    for node in ("p2", "t0"):
        story.event("start", node=node)
    story.now += 6
    if met:
        story.status("p0")
    story.now += 11
    reason = f"waiting for its keeper {dead}, since {restarted} restarted too and may have an old disk"
    story.status("p0", ready=False, waiting_for=reason)


@breaks("restart")
def of_four_a_plant_may_wait_only_until_it_has_met_a_keeper_that_restarted(story: Story, wrong: bool) -> None:
    wait_beside_a_restarted_keeper(story, met=wrong)


@breaks("restart")
def of_four_a_plant_may_blame_only_a_keeper_that_restarted(story: Story, wrong: bool) -> None:
    wait_beside_a_restarted_keeper(story, restarted="p3" if wrong else "p2")


@breaks("restart")
def of_four_a_plant_may_wait_only_for_the_keeper_that_is_dead(story: Story, wrong: bool) -> None:
    wait_beside_a_restarted_keeper(story, dead="p3" if wrong else "p1")


@breaks("restart")
def of_four_a_plant_may_not_blame_a_tablet(story: Story, wrong: bool) -> None:
    wait_beside_a_restarted_keeper(story, restarted="t0" if wrong else "p2")
