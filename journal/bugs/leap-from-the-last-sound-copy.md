# A leap deleted the last sound copy

A model that tested `b026280d` found it. Objects had rotted in both archives and kept their sizes.

**Cause.** A leap looked only at sizes.

**Fix.** It reads and syncs each era that has its log, in places that have the certificate.

**Test.** `eras::a_plant_does_not_leap_from_the_last_sound_copy`. The simulator now checks bytes at each leap.

**Cost.** A plant with a full log reads about its disk budget from each place before it leaps. A wiped plant reads nothing more.
