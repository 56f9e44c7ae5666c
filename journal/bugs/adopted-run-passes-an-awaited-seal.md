# A release rested on a revoked writer's adopted run

**Found by** a model, as a lead from reading.

**How it showed.** A revocation trusted a seal that had not come. The plant had adopted a measurement from another branch of that writer, and released its part.

**Cause.** The release waited for the seal only if the run was in its writer's own pack. Adopted runs were searched by another loop.

**Fix.** Both loops go through one check.

**Test.** `nothing_is_released_on_what_may_not_lead_up_to_a_trusted_seal_that_has_not_come`, in the runtime's `revocation.rs`, now also adopts the run.

**Cost.** Such a release waits for that seal, or for a second revocation.
