# A backup or a snapshot doubled patches that got new ids

**Found by** a tester of the operator's tools, a model. A tester of disks found the form with a snapshot.

**How it showed.** A journal lost a batch, and the patches after it were delivered under new ids. A backup from before the damage was restored, and delivered them under
their old ids. Each counted twice. So did a delivered patch, if a snapshot hid its seal and damage then took its causes.

**Cause.** An id covers the lost bytes, so the later patches cannot keep theirs, and no entry said that one patch stands for another.

**Fix.** A moved run has a [move mark](../../spec/laws.md#repeated-calls), with the nonce and the height that it was first saved with. The journal keeps those in each record that
continues a run. Laws 3 then take both for copies, by the test that they had for keyed calls of laws 2. The schema is the same.

The run gets a new nonce, or an old `untag` would remove a later tag that now has a lower height. A moved fix lists the one that it replaces, or the old copy of that would win by its height.
A moved `untag` also lists the last add that kept the old nonce. A tester saw by reading that one of over 32 adds would else miss those.

**Test.** `moved_patches_mean_the_same_when_a_backup_from_any_time_brings_their_old_ids` in the runtime's `wide_damage.rs`, the test after it, and the scripts `backup_doubles_patches_with_new_ids` and
`snapshot_and_damage_count_twice`. The random histories on which both verifiers must agree have moved runs.

**Cost.** 34 bytes for each moved run, and for each record of the journal that continues a run. The trail shows both copies, and laws 1 and 2 count both.

**An earlier release's journal** has no heights, so what follows its lost batch can get no mark. Take the counts `a, b, c` with `b` lost, and a backup that has `a, b`.
A guess that the moved `c` has the height after `a` would take it for `b`, and lose a count. So such patches are [set aside](../journal-without-guesses.md).
