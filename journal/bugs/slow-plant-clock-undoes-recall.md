# A slow clock at a plant undid a recall

**Found by** the tester `review`, a model.

**How it showed.** A recall was ended at a plant whose clock was an hour slow. A value from before the recall counted again, and its part was
released.

**Cause.** Once a recall had ended, only dates counted: a value was void if it was dated before the time in the end's receipt.

**Fix.** Under laws 3 a value counts only if its run lists the recall's id in `seen`, and a date can only void more. Every tablet follows the lane
`twinlaw/recalls`. It lists the id for a value that is taken just then, or whose date is after the moment when the tablet heard of the end, by its own
clock. A recall that was ended under laws 2 still goes by dates, since the values after it could not list it.

**Test.** `a_slow_clock_at_the_plant_brings_back_no_value_that_was_delivered_or_offline_or_in_a_file`, in the runtime's `gauges.rs`, and
`a_value_whose_writer_had_not_seen_the_end_stays_void_whatever_its_date`, in the laws' `recalls.rs`.

**Cost.** A good value is void if its tablet had not synced since the end, or if it is in a file that is dated before that sync. A new tablet hears of
all ends at its first sync. There is a new kind of step, 32 bytes in a run for each past recall of its gauges, and one more lane in every work list.

**What did not work.** Taking the later of the recall's start and end, or voiding what the plant held, was given up on paper: neither covers a value
that is offline at a tablet while one plant is slow throughout. Such a value and a good one from after the end can leave the same history. Giving
every tablet one more lane also made a busy plant refer tablets that follow no part, which a test of the simulator showed. They are not referred now.
