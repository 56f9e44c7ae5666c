# What a tablet shows

Each view decided for itself whether a lane was whole and current, and most forgot a case. Now `Withheld::showing` says
*current*, *stale* or *withheld*, and a seeded test compares every view with it.

## Two facts, not one

The first guess was to call a part stale until it is *settled*. But settled means that a list's lanes agree with each other, and
any node with the whole history can bring that about. A tablet that has been offline for a week would then make an old release
current. So the tablet writes down a second fact, `Served`: the parts that a plant has served since they joined. It shares the
file `work-list-joined`, so a change of the list costs no further sync. An earlier release's file, or none, counts as "none served", and so does a backup.

## What was tried and left

- **Withholding a joined part that has only other tablets' patches.** A colleague's run arrives as a fetched run, like a plant's, so
  the log does not tell them apart. Going by "has no order" would hide every new part that two offline inspectors share. It is stale instead.
- **A sync that fails for good once the plant has said that it cannot save.** The tablet's own shift is often what the plant lacks, so
  a sync that mended the lack still failed. The plant now takes its word back, and the tablet asks for its lanes again.
- **Going on asking a full plant.** A tablet that had turned to another plant handed the full one its lanes at each question: 16 copies in
  two minutes, where the limit is 10. It now asks that plant only while it has no other.
- **Starting the feed again at each change of the list.** An app that adds a part at each scan would fold every held part each time. The
  tablet remembers the parts that differ between its last 1,024 lists.

## Changed tests

Two tests of the commands expected a followed part to be current at a tablet that had never met a plant:
`a_tablet_says_when_it_reads_a_part_that_it_does_not_follow` and `each_part_shows_what_is_unsent_also_when_that_is_sealed_carried_or_off_the_list`.
Each now demands stale before the first sync with a plant, and current after it. The simulator's
`a_release_from_before_a_part_joined_the_list_counts_for_nothing_until_a_plant_is_met` expected a restored tablet's part to be current, and now demands the same.
`cases/upgrade/folders_read_the_same.py` now demands that an upgraded tablet's deep reading has its released component as not held. Readings and trails keep their bytes.

## Not done

A plant that is only cut off from the other plants still serves its tablets as a sound one does. A sync between two tablets can
succeed while a part stays withheld, since its purpose is to carry shifts.
