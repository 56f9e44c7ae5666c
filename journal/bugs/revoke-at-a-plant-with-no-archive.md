# `revoke` voided archived work at a plant with no `--archive`

**Found by** a model, as a tester of [the earlier fix](revoke-passes-over-unseen-eras.md).

**How it showed.** Three plants with archives were destroyed, and were retired at a survivor that had none. `revoke` passed there. An archived release lost its trust, and the part became an escape.

**Cause.** Only a plant with archives asked whether they might have more.

**Fix.** A plant with none notes which plants have said a word on eras. From then on, `revoke` there needs one of them in reach that lacks no era. A plant that has started again without archives is taken off that note.

**Tests.** `cases/archive/revoke_at_a_plant_with_no_archive.py`, and the simulator's `a_plant_with_no_archive_needs_the_word_of_one_that_has_it…`.

**Cost.** Otherwise such a plant needs `--archive`, `--last-seal` or `--allow-stale`. The status has the new field `unasked_archives`, and a plant's word on eras has one more flag.
A plant that has never met one with archives knows nothing of them.

**Later.** [One rule](../revoking-beside-archives.md) replaced this reasoning and its tests in the simulator.
