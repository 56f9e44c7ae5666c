# A revocation that was thrown away took effect with the next decree

**Found by** a tester, a model.

**How it showed.** `revoke --output` wrote a file for a lost tablet. The tablet was found, nobody received the file, and the tablet worked on.
A later `revoke` of another device shut it out, voided all that it had measured since, and named only the other device.

**Cause.** The root's decrees are one chain, and each command hands on all of it. Nothing said that writing the file is final.

**Fix.** `revoke --output` says that it cannot be withdrawn. `revoke` and `schema` refuse a new decree while the fleet lacks an earlier revocation of another device, and name that device.
A plant that cannot speak for the fleet, a file and a repeat only warn: a wiped plant lacks every decree, and a revocation may be what ends its wait.

**Test.** `cases/operator/unused_revocation_rides_with_the_next.py`, which failed before.

**Cost.** One more command, for an operator who left a file unused.

**Also tried, or left.** The first draft broke `schema` at a plant of an earlier release, which cannot answer the question. The same tester found that, and `cases/upgrade/schema_fails_at_an_earlier_plant.py` shows it. Such a plant now gets the warning.
The sealed revocation still cannot be taken back. The folder cannot know that no copy of the file exists, and a plant may act on any seal of the root.
