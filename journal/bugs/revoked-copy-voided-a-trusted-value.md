# A revocation voided a trusted tablet's value

**Found by** a tester, a model.

**How it showed.** A lost tablet and its replacement loaded one timed file. When the lost shift turned up, the revocation struck both copies, and a good part read `escape`.

**Cause.** Copies share a void by id.

**Fix.** Under laws 5, a revocation's void does not strike a value while another writer's copy, which no void lists, says the same and saw as much. The revoked copy then adds nothing to the trusted one.

The first fix had the plant leave such a value out of its void. That did nothing for a trusted copy that came later. A second set the revoked copy apart from the others, which made `--replace` withdraw unchanged rows, and
was undone. This rule changes no set of copies. It takes the first fix's place, since a value that was never voided would vouch for the trusted copy once that tablet is revoked too.

**Test.** `loading::other_tablets` on revocations, the verifier's `test_revoked_copies.py`, and two cases in `cases/reloads/`.

**Cost.** The trail shows a void of a value that still counts.

**What stays.** The value stays void if the revoked copy was read in another zone. It must then be measured again, or loaded with `--again`.
[A later fix](trusted-copy-that-saw-less-was-void.md) dropped the demand that the trusted copy saw as much.
