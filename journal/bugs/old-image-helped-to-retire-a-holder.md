# An image helps to retire the plants with a hold (open)

- **Found by:** A model that tested [the first fix for images](image-counted-on-both-sides.md).
- **How it showed:** An image of a stopped plant was started in a split, while the plant ran on the other side. It made the majority for a plain `retire`, and its side then released over a hold.
- **Cause:** Nothing tells an image from a restart, though the plants beside it had seen a later start.
- **Tried:** Each plant saved a count of its starts, and then told it to the others. A start that heard of a higher count than its own was in doubt. The case passed with that.
  But the simulator's `a_part_stays_recent_though_its_last_order…` failed in that build, and there was no time to find out why, so the change was taken out.
  A second try failed that test too, at `touch_lanes`, and a marked test of budgets stopped failing. Neither is traced.
- **Test:** `cases/members/image_helps_to_retire_a_holder.py`, and `an_image_of_a_running_plant_helps_to_retire_no_holder` in the simulator. Both are marked as failing.
- **What no count mends:** An image that is taken as the split begins. It and its side have the bytes of a power cut at three plants of five, from which one returns. That one may wait for its dead
  keepers, and `retire` must end the wait. A refusal would leave only `--force`, which gives the same answer beside an image, and skips the handover where there is none.
