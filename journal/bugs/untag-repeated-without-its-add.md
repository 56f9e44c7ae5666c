# An `untag` that was repeated without its add brought the tag back

**Found by** a tester, a model.

**How it showed.** The call had its own `at`, and was repeated at a tablet that was restored from before the tag.

**Cause.** The copies tied on `at`, so they listed only what both did.

**Fix.** The call mark has the folder's generation and, for a call with an `untag`, the tablet's time. The copy that was saved first decides.

**Test.** `an_untag_with_its_own_date_removes_what_its_first_copy_did`.

**Cost.** Two lives no longer give such a call the same ids. Between clones of one generation, their clocks decide.

**What did not work.** The union of the lists would let a repeat remove a tag that was added later.
