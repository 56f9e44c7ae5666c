# A backup undid a moved correction, and a removal of a tag

A tester, a model, found both. After damage to a journal, a restore brought back the lost batch. An old correction in it won over a later one, and a removed tag of 41 adds came back.

**Cause.** The laws used a move mark to find copies, but not to tell which patch came first. A moved fix has a lower height, and a moved add another nonce.

**Fix.** Under laws 3 a fix goes by its first height. A listed add removes those below it by first nonce and first height, and an add is removed if any copy is.

**Test.** The verifier's `test_a_moved_fix_goes_by_the_height_that_it_had` and `test_a_moved_add_speaks_for_those_that_were_below_it`, which compare both implementations.
The scripts `lost_correction_comes_back_and_wins` and `backup_revives_a_tag_of_many_adds`.

**Cost.** A later fix must list a moved one to be sure of replacing it. Tablets of an earlier release do not.

**What went wrong.** The first form forgot the adds when an `untag` was repeated. A random history of the verifier's showed it.

This fix missed keyed calls, and made a bug. [Both are mended](later-correction-loses-after-damage.md), except for tablets of an earlier release.
