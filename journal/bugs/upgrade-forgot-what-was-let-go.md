# An upgraded tablet could not read the names of the parts that it had let go of

**Found by** a tester, a model.

**How it showed.** After an upgrade from `b026280d`, every part off the list counted as let go. A cut-off plant's older lane passed for whole, so a cracked part read `released`.

**Cause.** An unreleased commit added a field to the pages of names with no version. A page that could not be decoded counted as lost.

**Fix.** A page starts with its version, and one with none is read in the earlier form. That commit's other stored forms, the memos of keys and the copy of the stump, already read the earlier ones.

**Test.** `names::tests::a_page_with_no_version_has_its_names_and_prints`.

**Cost.** None.
