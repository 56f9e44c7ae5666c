# A lost manifest kept any new archive from becoming a copy

**Found by** a model, as a tester.

**How it showed.** An old era's manifest was sound nowhere. `mend --accept-loss` left out that era's other objects, and never made the new folder a copy.

**Cause.** Only the manifest names an era's objects, and its loss did not count as one that can be accepted.

**Fix.** It counts as one. `mend` then lists the places' objects, and copies those that some place lacks.

**Test.** `cases/archive/lost_manifest_bars_a_new_archive.py`.

**Cost.** One more read of each manifest, and a listing after such a loss. The loss of a rival line's manifest still cannot be accepted.
