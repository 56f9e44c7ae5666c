# New plants replayed all of history once the last era's signers had left

**Found by** `benchmark/archive`, whose second plant was not ready after two minutes.

**How it showed.** A fleet was rebuilt from its archive, and its lost plants were retired. Each further plant then fetched all 10,000 eras through the first.

**Cause.** A newcomer trusts an era that three plants have signed, or all others. The first plant would not sign while too few others were able to, and they could not become able without its signature.
Two newcomers also waited for each other's.

**Fix.** A plant signs the era that it stands on, however few others can. A newcomer needs no signature from a starting plant that says it has no era.

**Test.** `a_fleet_is_rebuilt_with_new_plants_though_no_signer_of_its_last_era_is_left` fails without either half. Its first versions passed with no fix, since a small history is replayed in a moment.
