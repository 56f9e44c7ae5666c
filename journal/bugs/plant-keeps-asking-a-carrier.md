# A plant keeps asking a connected carrier for a cause that is gone

**Open.** It costs traffic, against P7. It loses nothing, and no answer is wrong.

**Found by** the simulator, at seed 130146334 in the run at 1045e98: "traffic never dies down". The seed fails at 17f1268 too.

**How it showed.** A connected tablet carried a stranded shift, whose cause was on no disk. Its plant asked it for the same two lanes every 2 s, and got the same 27 kB each time.

**Cause.** `is_unasked` remembers that a tablet has given all it has only for a sync. On a standing link the plant asks again after `causes_again_ms`, with no back-off.
The answer is large if the tablet has an old part of the lane that the plant's locator is too sparse to rule out. The test shows that. In the seed it was inferred, since the plant shelved none of the answer.

**What was tried.** No change to the product: it was frozen for the final run.

**Test.** `causes::a_connected_carrier_of_a_suffix_whose_cause_is_on_no_disk_falls_quiet`, which is marked as expected to fail. The carrier sends 5,235 B/s, against 5 B/s without that shift.

**The check.** It is right, and was given no excuse. At 71ad06a the seed takes another course and passes, but the test still fails.
