# A keyed call got 503 for good after damage

**Found by** the tester `starts`, a model.

**How it showed.** A sector took a tablet's sealed, unsent call. Each repeat under its key got 503, so a client that retries never delivered the crack.

**Cause.** The cut kept the key's memo and lost its patches.

**Fix.** [Parity](lost-sectors.md) restores the sector, and the repeat gets its ids. Past parity it gets 409, which says to sync and repeat, and then to
record what is still missing under a new key. The tablet cannot just save the call again, since a plant or its own shelf may have some of it.

**Test.** The tablet's sweep in the runtime's `sectors.rs`, and `a_repeat_of_a_call_whose_patches_damage_took_is_told_what_to_do` in `journal.rs`.

**Cost.** That of parity.
