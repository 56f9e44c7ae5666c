# A report's own revision stopped a good part

**Who found it.** A model that tested the keeping of fields from titles, which brought this bug.

**How it showed.** Under the title `Inspection Report - Rev 2`, no value met a plan of revision A.

**Cause.** The reader guessed that the revision was the part's.

**Fix.** Any other revision in the file wins. With none, the file is refused, since the other guess could release a part on the wrong drawing.

**Test.** `a_revision_that_may_be_the_reports_own_needs_another_or_the_users_word`.

**Cost.** Such a file needs `--ignore` with its title, or a label `Revision`.
