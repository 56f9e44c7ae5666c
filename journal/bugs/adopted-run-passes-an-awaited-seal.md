# A release rested on a revoked writer's adopted run

**Found by** a model, as a lead from reading.

**How it showed.** A revocation trusted a seal that had not come. The plant had adopted a measurement from another branch of that writer, and released its part.

**Cause.** The release waited for the seal only if the run was in its writer's own pack. Adopted runs were searched by another loop.

**Fix.** Both loops go through one check.

**Test.** `nothing_is_released_on_what_may_not_lead_up_to_a_trusted_seal_that_has_not_come`, in the runtime's `revocation.rs`, now also adopts the run.

**Cost.** Such a release waits for that seal, or for a second revocation.

**Later.** A tester showed that this wait had no end if the awaited seal was itself adopted, and named alone by `--last-seal`. The seals before it are now found through the proofs of adopted runs.
The test is `cases/revoking/second_revoke_awaits_an_adopted_seal.py`. Across a pack of which no run was adopted, the operator must still name the seals on both sides.

Every release also waited if the revoked writer was a plant that had ever recalled a gauge. Now only an end of a recall does that, and it still stops them all.
The test is `no_release_waits_for_a_trusted_seal_that_could_change_nothing_for_it`.
