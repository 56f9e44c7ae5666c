# A sync ends with "the peer keeps forgetting the work list"

**Open.** One of 3,900 seeds of the simulator's theme `eras`, 400711, ended a sync between sound nodes with that refusal. No answer was wrong.

The seed passes since `1ff5ee14`, probably by chance. The cause is not fixed.
