# A plant kept asking a connected carrier for a cause that is gone

It cost traffic, against P7. It lost nothing, and no answer was wrong.

**Found by** the simulator, at seed 130146334 in the run at 1045e98: "traffic never dies down". The seed fails at 17f1268 too.

**How it showed.** A connected tablet carried a stranded shift, whose cause was on no disk. Its plant asked it for the same two lanes every 2 s, and got the same 27 kB each time.

**Cause.** `is_unasked` remembers that a tablet has given all it has only for a sync. On a standing link the plant asks again after `causes_again_ms`, with no back-off.
The answer is large if the tablet has an old part of the lane that the plant's locator is too sparse to rule out. The test shows that. In the seed it was inferred, since the plant shelved none of the answer.

**Fix.** The rest doubles with each whole answer that has the same digest of loose lanes, up to 256 times. A failed answer or another digest starts it afresh, and a new link is asked at once.
Never asking again would do as well if a tablet always states what its log gains. The doubling does not rest on that, and costs one answer in 43 minutes.

**Test.** `causes::a_connected_carrier_of_a_suffix_whose_cause_is_on_no_disk_falls_quiet`. Without the fix the carrier sends 5,235 B/s, against 5 B/s without that shift.
