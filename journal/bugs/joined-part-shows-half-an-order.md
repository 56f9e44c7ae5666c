# A colleague's patch made half of an order pass for current

**Found by** a model that tested `b026280d`.

**How it showed.** One order held two parts. The second joined an offline tablet's list, and a colleague's value arrived. It read `in-work` with `stale: false`.

**Cause.** Another writer's run ended the withholding, in trust of a warning that was never given.

**Fix.** The part is stale until a plant has served it, under [one rule](../what-a-tablet-shows.md).

**Test.** `showing::a_carried_shift_does_not_make_a_joined_part_current` in the simulator.

**Cost.** None.
