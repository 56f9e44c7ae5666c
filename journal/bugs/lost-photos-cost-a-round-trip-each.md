# Each writer with a lost photo cost a carrier's sync a round trip

Seed 40009192 of the simulator found it, just before `95f63311`. No answer was wrong.

**Cause.** A plant asked a tablet for one writer's photos at a time, and did so at each sync while they were lost.

**Fix.** A plant asks for all writers' photos in one question.

**Test.** `delivery::photos::a_plant_asks_a_carrier_once_for_the_lost_photos_of_all_its_writers`.
