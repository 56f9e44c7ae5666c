# Copies counted on the word of a wiped plant

**Found by** the tester `starts`, a model.

**How it showed.** A receipt said two copies while its keepers had only shelved the tick, and the one other plant with its cause had been wiped.

**Cause.** A plant's word that it had a suffix was never taken back.

**Fix.** When a link to a plant ends, a shelved tick counts as no copy until a plant that is still linked has confirmed all that the log had then.

**Test.** `cases/orders/copies_count_a_wiped_plants_word.py`.

**Cost.** For a second or two after a link ends, a receipt waits for a keeper to admit its tick.

**What else was tried.** Remembering which plant had each suffix would grow with the history.
