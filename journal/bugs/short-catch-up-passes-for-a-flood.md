# After a split, a plant took a backlog's shifts for a flood

**Found by** the simulator's `mates_get_a_backlog_once_though_its_ticks_build_on_shifts_that_their_hub_gets_meanwhile`, once plants saved
their contacts. It failed on one seed of 20, where one plant fetched 148% of the log. A model traced it. It cost bytes and time, and no answer.

**Cause.** Only a sweep noted that a plant lags, and only while a long stream ran. The hub had little so far, and its first stream ended
after 27 ms, between two sweeps. So the plant spread the next shifts as news, counted them as a flood, and left all further shifts out of
its streams. The ticks on top of those came in vain, and came again.

**Fix.** A plant lags from the moment that it asks for a long stream.

**Test.** That test, unchanged.
