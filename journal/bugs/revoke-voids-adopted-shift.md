# Revoking a tablet voided its adopted shift

The tester of adoption, a model, found it. A plant had adopted a measurement whose pack was gone. When the tablet was revoked later, the measurement was voided, and its part read `escape`.

An adopted run is under no tip of its writer's chain, and the plants trusted only what was under the one tip. The decree now names the seal of each adopted run's proof, or the
run's last entry if it has no proof. The same goes for loose lanes that are still on the shelf. Entries that the tablet sealed again in a later life stay trusted.
`what_was_deferred_or_adopted_before_a_revocation_stays_trusted` and `a_run_that_is_named_by_its_last_entry_is_trusted_in_any_pack` show it.

A decree grows by 34 bytes for each adopted run that has no proof, and every node holds it.
