# A revocation that was thrown away took effect with the next decree

**Found by** a tester, a model.

**How it showed.** `revoke --output` wrote a file for a lost tablet. The tablet was found, nobody received the file, and the tablet worked on.
A later `revoke` of another device shut it out, voided all that it had measured since, and named only the other device.

**Cause.** The root's decrees are one chain, and each command hands on all of it. Nothing said that writing the file is final.

**Fix.** `revoke --output` says that it cannot be withdrawn. `revoke` and `schema` name each other device whose revocation they hand on to a plant that lacks it.
They refuse a new decree if that plant holds work of the device which the revocation does not trust.

**Test.** `cases/revoking/unused_revocation_rides_with_the_next.py` and `spare_folder_hides_an_unused_revocation.py`, which failed before.

**Cost.** One more command, for an operator who left a file unused.

**Also tried, or left.** The first draft broke `schema` at a plant of an earlier release, which cannot answer the question. The same tester found that, and `cases/upgrade/schema_fails_at_an_earlier_plant.py` shows it. Such a plant now gets the warning.
The second draft refused whenever a census of all plants found the revocation missing. That stopped a `revoke` after the only plant with an earlier one had burnt, which an existing test showed.
Another tester found that it gave way with one plant down, and that it took a seal of a spare folder for the missing one, by its number. Asking what would be lost needs no census.
The third draft compared the numbers of seals, and a third tester found that it missed the work of a restored tablet: `unused_revocation_voids_a_restored_tablets_work.py`.
The sealed revocation still cannot be taken back. The folder cannot know that no copy of the file exists, and a plant may act on any seal of the root.
