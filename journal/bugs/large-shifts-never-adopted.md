# Large shifts between two lost orders were never adopted

**Found by** the tester `record`, a model.

**How it showed.** A plant took two orders on a part, with over 8 MiB of shifts between them, and was restored. The tablets gave everything
back. Nothing was adopted, every sync got 503, and the status awaited nobody.

**Cause.** The first order came with no proof, since the second vouches for it. So both orders and all the shifts between them had to be
adopted in one tick, but shifts were tried in batches of 8 MiB. A batch with nothing to adopt, or one that was too large, also ended the
search.

**Fix.** A tablet now gives every proof that it holds with its causes. The writer of a shift has a proof for what the shift builds on, so
the shift need not be adopted at all. Where only another tablet gives the lane, batches follow what rests on what, and never part suffixes
that rest on each other. The search goes on past an empty or oversized batch. If an adoption fails, or finds nothing to do, `awaits` says
so. Two caps that dropped things in silence went too: past 2 GiB or 200,000 names a plant forgot what it had yet to copy, and could then
take a pack for gone. The status also lists each writer before any second suffix of one.

**Test.** `shifts_that_can_only_be_adopted_together_are_adopted_whatever_their_size`,
`a_writer_gives_the_proofs_with_which_its_shift_need_not_be_adopted` and `a_long_stranded_chain_hides_no_other_writer_from_the_status`, in
the simulator's `adopting.rs`. No test reaches the two caps on copies.

**Cost.** Causes are larger by their proofs. An adoption may hold 1 GiB of runs in memory, where it was 512 MiB. Shifts that must go
together and pass that are still not adopted by themselves, since the format wants a run and its voucher in one tick. That takes a lane
which came only from tablets that wrote none of those shifts.
