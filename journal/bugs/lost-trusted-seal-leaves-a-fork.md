# A part was released on a fork of a revoked device

**Found by** a tester, a model, as a lead. A test of the runtime confirmed it.

**How it showed.** The plant held the revocation and a lower seal of another branch, but not the last trusted seal. It released a part on that branch's value.

**Cause.** Lower seals are left alone until the trusted one comes, and a release took that for trust.

**Fix.** The plant refuses such a release, and says what ends that: the pack, or a revocation that trusts less.

**Test.** `nothing_is_released_on_what_may_not_lead_up_to_a_trusted_seal_that_has_not_come`.

**Cost.** Until then it refuses every part with earlier entries of that device. A part that was released before the revocation reads as it did.

**What did not work.** Holds were given up on paper. They would stay on all those parts, although the pack is usually on its way.
