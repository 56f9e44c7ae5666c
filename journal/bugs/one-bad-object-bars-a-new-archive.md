# One damaged object barred every new archive

A model found it as a tester. One archive was lost, and the other had a flipped bit. `mend` never made a second copy, so plants dropped no more.

**Cause.** A place gets a certificate only after all objects, and nothing could waive one that was sound nowhere.

**Fix.** `mend` goes on past such an object, copies what is left of it, and names it. With `--accept-loss` it then makes the place a copy. It does not by default, since an archive that was left off the command may have the object.

**Test.** `an_archive_is_listed_verified_mended_and_exported_from_with_no_node`. The fix costs nothing.
