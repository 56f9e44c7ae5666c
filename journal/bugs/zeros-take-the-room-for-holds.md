# The zeros ahead of a log took a full plant's room for holds

Seed 40010400 of the simulator found it, just before `95f63311`. Every disk was full, and one plant never admitted another's hold.

**Cause.** A full plant admits other plants' ticks while half of its [reserve](../room-for-holds.md) is free. One small tick could write 128 KiB of [zeros](../zeros-ahead.md) ahead, or 1 MiB in a long log. Those counted as used, though later ticks would have fitted in them.

**Fix.** Zeros take at most a sixteenth of the free room.

**Test.** `filling::no_hold_takes_much_of_a_full_plants_reserve_for_the_zeros_ahead_of_its_log`.
