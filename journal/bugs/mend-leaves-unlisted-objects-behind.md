# `mend --accept-loss` left sound objects behind

**Found by** a model, as a tester of [the earlier fix](lost-manifest-bars-a-new-archive.md).

**How it showed.** The latest manifest had a flipped bit in the only archive. The new archives got none of that era's sound objects, so a plant that rested on that era could not read a part from them.
With a flipped bit in the manifest of a rival line, even one that had long been merged, no new archive became a copy at all.

**Cause.** `mend` listed the archive's objects only if a manifest before the last readable one was lost. A rival line that could not be listed was a problem that no option accepted.

**Fix.** `--accept-loss` accepts both, and then copies every object that any archive lists. A rival's certificate is copied unless its manifest is lost.

**Tests.** `cases/archive/accepted_loss_leaves_the_last_eras_sound_objects_behind.py` and `lost_manifest_of_a_merged_line_bars_a_new_archive.py`.

**Cost.** Such a `mend` lists all objects of each archive.
