# A plant denied a tick that it had not listed

**Found by** a model, as it scripted [a neighbouring bug](listed-tick-was-not-sent.md) and varied the timing.

**How it showed.** Plants adopted one lane of an order while a slow plant had the whole tick on its shelf. In a second case, a plant called a shift stranded while its cause was in a tick on another plant's shelf.

**Cause.** A plant may deny a pack on its shelf only if it has listed it, because the asker copies what is listed before it concludes. But the plant went by its last survey. A tick leaves the list
as soon as its writer is back in reach, and leaves the survey only when the next one ends. Also, a missing entry is put down to whoever built on it. The asker knew that about its own shelf, and the plant that answered did not.

**Fix.** Both sides use one rule. A suffix leaves doubt about its writer's packs unless it is in the survey and on the list. A shelved tick also leaves doubt about the entries of its parts.

**Tests.** `stranded::a_slow_plant_does_not_deny_a_tick_that_has_left_its_list`, and a second case in `a_shift_is_not_called_stranded_while_its_cause_is_in_a_tick_that_has_just_been_shelved`. Both failed without the fix.

**Cost.** An adoption may wait up to `stuck_from_plant_ms` for a tick of the same part on another plant's shelf.

**Guessed wrongly.** The first script took any `piece` for the bug. But a tick after a gap is marked also when it is adopted whole.
