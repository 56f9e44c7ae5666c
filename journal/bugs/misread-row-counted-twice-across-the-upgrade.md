# A misread row counted twice across the upgrade

**Who found it.** A model that tested the keeping of fields from titles, which brought this bug.

**How it showed.** Two tablets loaded one timed sheet while apart, one of them with b026280d. Its value counted twice.

**Cause.** The new reader finds a lot or a unit that the old one dropped, and both are in the row's mark.

**Fix.** Laws 5 [link such rows](../rows-read-in-two-ways.md) by their line, local time and value.

**Test.** `cases/upgrade/misread_row_counts_once.py`, and the verifier's `test_copies_of_a_row_have_one_local_time`.

**Cost.** None beyond that rule's.
