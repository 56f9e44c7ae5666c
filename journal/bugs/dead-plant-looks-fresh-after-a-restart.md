# A long-dead plant looked seconds behind after another's restart

A model noted it while fixing the status. An alert on `behind_s` would have cleared each time that the watching plant restarted.

**Cause.** Since when a plant had lacked history was kept only in memory.

**Fix.** A lack that has lasted 5 s is saved in a note, by the wall clock. A plant with a new disk still counts from its own start.

**Test.** `a_dead_plant_stays_as_far_behind_through_the_restarts_of_one_that_watches_it`.

**Cost.** One small write in 5 s at most, and only when a lasting lack begins, moves or ends.
