"""A theme is a fleet, and the weights of the faults and aimed rounds that befall it."""

from dataclasses import dataclass, field
from functools import partial


@dataclass(frozen=True)
class Theme:
    plants: tuple[int, ...] = (4, 5, 6)
    tablets: int = 10
    sites: int = 1
    dial_out: int = 0
    plant_losses: tuple[int, ...] = (1, 1, 2)
    disk_trouble: float = 0.0
    troubles: tuple[str, ...] = ()  # Methods of `Nemesis` that take the place of the usual disk troubles.
    repeats_blind: bool = False  # Keyed calls are repeated on later disks, whether or not those show them.
    webbed: bool = False  # Tablets keep links to several plants and to each other, and switch to following all.
    named_keepers: bool = False  # Each plant names one to three with --keeper.
    power: bool = False  # Most kills are power losses.
    clocks: bool = False  # Wall clocks jump by whole hours, both ways.
    archives: bool = False  # Plants drop history into two folders, to stay within 32 MiB.
    buckets: bool = False  # The two archives are in S3.
    budgets: bool = False  # Tablets let go of history, to stay within 4 MiB.
    lots: bool = False  # Lots are made and recalled.
    dates: bool = False  # An auditor asks for exports as of earlier moments. No plant may be revoked.
    is_direct: bool = False  # Nodes dial each other past the proxies, so no link is cut or slowed.
    begins_old: bool = False  # The last release makes the fleet, and each node runs that until a round upgrades it.
    storms_harm_archives: bool = True
    drain_s: int = 0  # Each plant's --drain, if it has one.
    crowd: int = 0  # So many more tablets only write single patches, and shifts in a storm.
    linked_every: int = 1  # Of the crowd, one in so many is connected.
    trickle_s: float = 0.5  # The mean time between a tablet's single patches.
    shift_patches: int = 250  # In each shift of a storm.
    clients: int = 3  # At each plant, so many send plain orders, each in turn.
    order_rate: float = 150  # Plain orders a second.
    hosts: tuple[str, ...] = ()  # Each runs a share of the fleet, as `hosts.py` says.
    seconds: float = 40  # Of load and faults.
    awaited_reads: float = 0.5  # Of the reads whose callers give up, this share must still be answered in a minute.
    frayed: float = 0.25
    aimed: dict[str, float] = field(default_factory=dict)
    once: tuple[str, ...] = ()


ERAS = ("age", "dead_archives", "lose_a_floor", "long_absence")
MEMBERS = {"join": 0.3, "retire": 0.3, "replace": 0.3}
WITH_ERAS, WITH_BUDGETS = partial(Theme, archives=True, seconds=60), partial(Theme, budgets=True, seconds=50)
WITH_PHOTOS = partial(WITH_ERAS, plants=(4,), sites=2, budgets=True)
WITH_SOUND_ARCHIVES = partial(WITH_ERAS, storms_harm_archives=False, troubles=("slow_disk",))
WITH_SICK = partial(Theme, troubles=("slow_disk", "hang_disk"), disk_trouble=0.25, drain_s=3)
THEMES = {
    "mixed": Theme(aimed={"kill_during_import": 0.3, "harm_during_a_sync": 0.5}, once=("dead_neighbour",)),
    "lost-cause": Theme(dates=True, aimed={"lost_cause": 0.7, "carried_away": 0.4}),
    "restores": Theme(plant_losses=(2, 2, 3), aimed={"restores_across_a_split": 0.6}, once=("retire_in_doubt",)),
    "members": Theme(aimed=MEMBERS, once=("revoke_tablet", "revoke_tablet")),
    "counting": Theme(
        aimed={"join": 0.15, "retire": 0.3}, once=("go_on_alone", "join_beside_a_dead_plant", "retire_in_doubt")
    ),
    "site-loss": Theme(plants=(5, 6, 7), sites=3, aimed={"join": 0.15}, once=("destroy_site",) * 3),
    "site-power": Theme(
        plants=(8, 9),
        sites=2,
        power=True,
        plant_losses=(0, 1),
        aimed={"destroy_site": 0.4},
        once=("power_cut_with_no_link", "power_cut_with_a_dead_machine"),
    ),
    "sites": Theme(
        plants=(8, 9), sites=3, aimed={"kill_during_import": 0.2, "move": 0.2}, once=("destroy_site", "join")
    ),
    "clones": Theme(once=("clone_tablet", "clone_tablet", "clone_plant"), aimed={"lost_cause": 0.2}),
    "disks": Theme(plant_losses=(0, 1), disk_trouble=0.5, aimed={"kill_during_import": 0.2}),
    "brokers": Theme(plants=(5, 6), dial_out=2, once=("dead_neighbour",)),
    "long-split": Theme(once=("long_split", "long_pause")),
    "no-loss": Theme(plant_losses=(0,), sites=2, aimed={"dead_neighbour": 0.4, "join": 0.2, "move": 0.2}),
    "rollback": Theme(plants=(3, 4, 5), aimed={"lost_cause": 0.3}, once=("roll_back_all", "roll_back_all")),
    "stolen": Theme(plants=(5, 6), aimed={"lost_cause": 0.2}, once=("steal_plant", "revoke_tablet", "steal_plant")),
    "small": Theme(plants=(2, 3), plant_losses=(1,), aimed={"lost_cause": 0.4, "join": 0.15}),
    "three": Theme(plants=(3,), plant_losses=(1,), once=("flip_bits",)),
    "frayed": Theme(frayed=1, disk_trouble=0.15),
    "shift-change": Theme(plants=(6,), tablets=24, sites=2, plant_losses=(0, 1), once=("shift_change",) * 2),
    "sectors": Theme(plant_losses=(0, 0, 1), disk_trouble=0.6, troubles=("lose_sectors",)),
    "wide": Theme(plant_losses=(0,), disk_trouble=0.4, troubles=("wide_damage",), aimed={"lost_cause": 0.2}),
    "slow-disks": Theme(disk_trouble=0.5, troubles=("slow_disk",), aimed={"lost_cause": 0.3}),
    "failing-disks": Theme(plant_losses=(0, 1), disk_trouble=0.5, troubles=("failing_disk", "slow_disk")),
    "named-keepers": Theme(named_keepers=True, plant_losses=(1, 2, 3), aimed={"restores_across_a_split": 0.4}),
    "everything": Theme(
        webbed=True,
        repeats_blind=True,
        sites=2,
        disk_trouble=0.3,
        troubles=("slow_disk", "failing_disk", "lose_sectors"),
        aimed={"lost_cause": 0.4, "carried_away": 0.3, "restore_tablets": 0.3, "join": 0.15, "retire": 0.15},
    ),
    "again": Theme(repeats_blind=True, aimed={"restore_tablets": 1}, once=("clone_tablet",)),
    "doubts": Theme(repeats_blind=True, once=("doubts", "doubts")),
    "webbed": Theme(webbed=True, aimed={"lost_cause": 0.3, "carried_away": 0.3}),
    "webbed-no-loss": Theme(webbed=True, plant_losses=(0,), disk_trouble=0.2, troubles=("slow_disk",)),
    "power": Theme(power=True, plant_losses=(0,), aimed={"kill_during_import": 0.3, "flicker": 0.8, "join": 0.15}),
    "power-and-loss": Theme(power=True, aimed={"flicker": 0.6, "lost_cause": 0.4, "carried_away": 0.4, "retire": 0.2}),
    "eras": Theme(archives=True, seconds=90, aimed={"lost_cause": 0.2, "join": 0.1}, once=ERAS),
    "eras-short": WITH_ERAS(plants=(4,), once=("age", "lose_a_floor")),
    "eras-power": Theme(archives=True, seconds=90, power=True, plant_losses=(0, 1), aimed={"flicker": 0.5}, once=ERAS),
    "slow-archives": Theme(
        archives=True,
        seconds=90,
        disk_trouble=0.15,
        troubles=("slow_disk",),
        once=("age", "slow_archive", "replace_archive", "slow_archives"),
    ),
    "places": WITH_ERAS(
        plants=(4,),
        troubles=("slow_disk",),
        once=("age", *("strike_at_a_start", "strike_at_a_leap", "strike_at_a_drop") * 2),
    ),
    "buckets": Theme(archives=True, buckets=True, seconds=90, once=(*ERAS, "slow_archives")),
    "budgets": Theme(budgets=True, seconds=60, aimed={"carried_away": 0.3, "restore_tablets": 0.2}, once=("age",)),
    "budgets-power": Theme(budgets=True, seconds=60, power=True, aimed={"flicker": 0.6}, once=("age",)),
    "lots": Theme(dates=True, lots=True, aimed={"lost_cause": 0.2, "restores_across_a_split": 0.2}),
    "years": Theme(
        dates=True, archives=True, budgets=True, lots=True, seconds=90, sites=2, once=(*ERAS, "destroy_site")
    ),
    "clocks": Theme(clocks=True, aimed={"lost_cause": 0.3, "join": 0.15, "retire": 0.15}),
    "budgets-restores": WITH_BUDGETS(
        repeats_blind=True,
        aimed={"lost_cause": 0.4, "carried_away": 0.4, "restore_tablets": 0.5},
        once=("age", "clone_tablet", "restore_tablets"),
    ),
    "budgets-disks": WITH_BUDGETS(
        plant_losses=(0,), disk_trouble=0.6, troubles=("lose_sectors", "failing_disk", "slow_disk"), once=("age",)
    ),
    "budgets-members": WITH_BUDGETS(lots=True, aimed=MEMBERS, once=("age", "revoke_tablet", "roll_back_all")),
    "eras-members": WITH_ERAS(
        plants=(4,), lots=True, aimed=MEMBERS, once=("age", "revoke_tablet", "replace", "revoke_tablet")
    ),
    "eras-restores": WITH_ERAS(
        dates=True,
        plants=(4,),
        repeats_blind=True,
        aimed={"restores_across_a_split": 0.5, "restore_tablets": 0.5, "lost_cause": 0.3},
        once=("age", "roll_back_all", "clone_tablet"),
    ),
    "eras-clones": WITH_ERAS(
        plants=(5,), aimed={"lost_cause": 0.4}, once=("clone_tablet", "age", "clone_plant", "steal_plant")
    ),
    "eras-disks": WITH_ERAS(
        plants=(4,),
        seconds=70,
        plant_losses=(0,),
        disk_trouble=0.6,
        troubles=("lose_sectors", "failing_disk"),
        once=("age",),
    ),
    "years-disks": WITH_ERAS(plants=(4,), budgets=True, seconds=70, plant_losses=(0,), disk_trouble=0.6, once=("age",)),
    "photos": WITH_PHOTOS(once=("age", "lose_photo_holders", "restores_across_a_split", "rot_after_reading_back")),
    "photos-buckets": WITH_PHOTOS(buckets=True, once=("age", "lose_photo_holders", "restores_across_a_split")),
    "backlog": Theme(plants=(4, 5), sites=2, clients=16, order_rate=350, once=("backlog",)),
    "two-disks": Theme(once=("two_disks", "two_disks")),
    "hubs": Theme(
        dates=True, plants=(8, 10, 12), sites=3, order_rate=60, aimed={"at_hubs": 1}, once=("split_off_a_site",)
    ),
    "peak": Theme(plants=(8,), tablets=12, sites=2, shift_patches=20_000, seconds=25, once=("peak",)),
    "relays": Theme(plants=(20,), sites=2, shift_patches=5_000, order_rate=60, seconds=25, once=("peak",)),
    "flood": Theme(plants=(4, 8), crowd=170, linked_every=20, trickle_s=4, order_rate=60, once=("flood",)),
    "flood-clones": Theme(
        plants=(4,),
        crowd=100,
        linked_every=20,
        trickle_s=4,
        order_rate=60,
        once=("flood", "clone_tablet", "restore_tablets", "flood"),
    ),
    "crowd": Theme(plants=(3, 4), crowd=240, trickle_s=1.4, order_rate=60, once=("crowd", "crowd")),
    "sick": WITH_SICK(once=("hung_disk", "narrow_line", "rolling_restart")),
    "sick-sites": WITH_SICK(plants=(6, 8), sites=2, aimed={"hung_disk": 0.5}, once=("narrow_line", "rolling_restart")),
    "eras-sick": WITH_SICK(
        dates=True, archives=True, plants=(4,), once=("age", "hung_disk", "rolling_restart", "dead_archives")
    ),
    "writers": WITH_SOUND_ARCHIVES(plants=(4,), once=("garbled_writes", "one_writer")),
    "lost-side": WITH_SOUND_ARCHIVES(plants=(6,), once=("lose_a_side", "age")),
    "rolling": Theme(begins_old=True, plants=(5,), plant_losses=(0, 1), once=("roll", "roll", "finalise")),
    "eras-rolling": WITH_ERAS(begins_old=True, plants=(5,), plant_losses=(0, 1), once=("roll", "roll", "finalise")),
    "disaster": Theme(plants=(2, 3, 4), once=("lose_every_plant",)),
    "eras-disaster": WITH_SOUND_ARCHIVES(plants=(4,), once=("lose_every_plant", "age")),
    "direct": Theme(is_direct=True, dates=True, aimed={"paused_keepers": 1}),
}
