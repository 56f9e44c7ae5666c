# A carrier asked the last plant for an assurance at every sync

**Found by** the simulator, as `leaving` 128 and others. A model traced it.

**How it showed.** A fleet was left with one plant. Each empty sync of a tablet that carried a shift then took two round trips, where P7 allows one.

**Cause.** The plant remembered that a second plant had the shift, also after that plant was retired or revoked. So it called the shift safe, and the carrier asked for an assurance that the plant could not give.

**Fix.** When a plant leaves on whose word any seal was called safe, the plant forgets which seals are safe, as it does at a restart. It asks another plant when a tablet next offers one.

**Test.** `a_carrier_asks_for_no_assurance_that_the_last_plant_cannot_give`, in the simulator's `in_touch/handover.rs`.

**Cost.** After a plant has left, a carrier may need one more sync before it drops a shift.
