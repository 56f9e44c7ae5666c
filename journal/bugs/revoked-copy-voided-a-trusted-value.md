# A revocation voided a trusted tablet's value

**Found by** a tester, a model.

**How it showed.** A lost tablet and its replacement loaded one timed file. When the lost shift turned up, the revocation struck both copies, and a good part read `escape`.

**Cause.** Copies share a void by id.

**Fix.** The void leaves out a value that a trusted tablet has loaded too, if it says the same and claims to have seen no more. A law that spared all copies would let a revoked device's copy stand for them.

**Test.** `a_revocation_voids_only_the_rows_that_no_trusted_tablet_has_loaded`.

**Cost.** A plant reads the lane of each untrusted load.

## A trusted copy that comes after the void

No plant can take a void back, so this took a rule of laws 5. A copy that only revocations have voided is set apart: it stays void, and is no copy of the trusted ones. So it cannot stand for them, or lend them what it saw.
If a person has voided, corrected or withdrawn the row under the revoked copy's id, the copies stay together, since that person meant the row.
At first a tablet took the copy that was apart for a second row, so `--replace` withdrew unchanged rows. A tester, a model, found that. Loads now pass over such a copy.

**Test.** `a_trusted_copy_that_comes_after_a_revocation_counts_unless_a_person_has_struck_the_row`.

**Cost.** If the row fails, both copies need a disposition.
