# An earlier release's misread copy counted too, and met the plan

**Who found it.** Models that tested the new readers.

**How it showed.** A tablet of b026280d dropped a row's lot or revision, and an upgraded tablet loaded the same file while apart. The value counted twice. The copy with no revision let the part be released under another.

**Cause.** A row's fields go into its mark.

**Fix.** Under laws 5 the earlier row is [a copy of the fuller one](../rows-read-in-two-ways.md), which stands for both.

**Test.** `cases/upgrade/misread_row_counts_once.py` and `misread_copy_hides_no_revision.py`.

**Cost.** A lane with marked rows of both releases is not sifted. A misread flag still needs a disposition of its own.
