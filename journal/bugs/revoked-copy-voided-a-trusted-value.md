# A revocation voided a trusted tablet's value

**Found by** a tester, a model.

**How it showed.** A lost tablet and its replacement loaded one timed file. When the lost shift turned up, the revocation struck both copies, and a good part read `escape`.

**Cause.** Copies share a void by id.

**Fix.** The void leaves out a value that a trusted tablet has loaded too, if it says the same and claims to have seen no more. A law that spared all copies would let a revoked device's copy stand for them.

**Test.** `a_revocation_voids_only_the_rows_that_no_trusted_tablet_has_loaded`.

**Cost.** A plant reads the lane of each untrusted load.

**What stays.** A trusted copy that arrives after the void is still struck.
