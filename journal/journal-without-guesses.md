# Recovering a tablet's journal without guesses

**The problem.** An entry's id covers all of its run before it. The journals of 0.1.0 and 0.2.0-dev kept only the bytes of the patches that continue a run, so after a lost batch nothing
said which ids they had, or whether they were sealed. Recovery guessed, from the size of the gap, the first bytes of the lost records, and the last bytes before their commit. Four cases
showed it wrong: a count came twice with a backup, a twin of a sealed count was dropped, a withdrawal lost its target, and a key lost its ids.

**The rule.** Such patches get no new ids. They are attached as JSON Lines to a flag on their part, which stops its release, and a person records them again. So do the part's later runs, which build on them.
A key whose patches are all attached is dropped, so the call's repeat saves them. Three facts spare a patch that:

- A later run names the entry as its parent. That proves its id.
- A later run is in the store. A seal takes the whole journal, so the patch is sealed.
- The store has the patch's bytes, and more sealed bytes of that part than the journal can ever have held before the patch.

I had left the third out. The case `journal_head_counts_twice` then got a flag with 300 patches that were all in the trail. Release 0.1.0 left sealed records in nearly every journal, so that
would be the usual outcome, and would invite a person to record them twice. A log's positions count all that was ever written to it, which gives the bound. It assumes that this journal
carried the tablet's sealed runs. After a restore that is false, and a twin with the same content and millisecond could be dropped.

**Considered.** To move the later runs that have headers, and attach only the rest. A withdrawal among them would then name nothing, while its value waited in the attachment to be recorded again.

**The new journal.** Each batch begins with the seal that it follows, which costs 23 bytes. It answers the one question for which today's format still read the lost bytes: whether a gap hides a seal.
That matters only if the log has lost something too. Then patches that may have been delivered keep their ids and wait for their causes, and others are moved.
Without the record, a run between two gaps would wait for a parent that no node ever had (`a_gap_between_batches_that_follow_one_seal_leaves_no_patch_waiting_for_a_lost_one`).

**What went.** `tablet/remains.rs`, the search by bytes, the guessing of untags, the flag `lost-target`, and all that a gap told of its own bytes.
