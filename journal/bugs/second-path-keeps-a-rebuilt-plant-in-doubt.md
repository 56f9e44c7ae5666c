# A second path to one archive kept a rebuilt plant in doubt for good

**Found by** the simulator, as `eras` 6. A model traced it.

**How it showed.** A plant had three `--archive` options, of which two led to one folder. Once wiped, it read and released no part, though every archive answered and had all eras. `archive accept` did not end that.

**Cause.** [An earlier fix](copied-archive-ends-a-rebuilt-plants-doubt.md) took any two places with one id for a share that is not mounted.

**Fix.** The archives list which place was last in use at each address. A place with another's id is suspect only if that last place is now nowhere, so `archive accept` ends the wait.
If nothing is listed for the address, the plant writes random bytes through one path and reads them through the other. A copy does not show them, and stays suspect.

**Tests.** The simulator's `a_rebuilt_plant_does_not_wait_for_a_second_path_to_one_place` and `a_rebuilt_plant_waits_for_a_twin_that_may_cover_a_share…`.

**Cost.** Such an archive gets one small object, `probe`. While a copy at an unlisted address is suspect, each round writes that again. `archive list` and `archive export` write nothing, so they refuse a second path that is not listed.
