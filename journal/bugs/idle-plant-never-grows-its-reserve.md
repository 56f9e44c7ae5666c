# An idle or copied plant had no room for holds

- **Found by:** A model that tested [the growth of the reserve](reserve-stayed-small-after-a-full-start.md), and a model that reviewed it.
- **How it showed:** A plant started on a full disk, which then had room for 30 s in which no order came. Another plant's folder was moved
  with `cp --sparse=always`. Once their disks had filled, both plants lacked the fleet's holds.
- **Cause:** Only a commit looked whether the reserve could grow. And the plant took the length of the file `reserve` for its room,
  though the copy had no blocks.
- **Fix:** The reserve's size is what has blocks, and a reserve with holes is made anew. A plant whose reserve is short tries to grow it each second.
  A plant with a whole reserve starts no job for that.
- **Tests:** `a_reserve_with_holes_counts_only_its_blocks_and_gets_them_all_at_any_new_size` in the store, and
  `an_idle_plant_that_started_on_a_full_disk_gets_its_room_for_holds_too` in the simulator.
