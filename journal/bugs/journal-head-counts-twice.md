# A gap in a tablet's journal counted patches twice, and lost withdrawals

The tester of disks, a model, found the first fault. A tablet of an earlier release lost the first sector of its journal, which still had sealed records.
The upgraded tablet gave the plant 750 patches for 450. Its guess was right that a new folder does the same, after a kill between a seal and the journal's reset.
The model that added parity saw the second fault by reading: after a lost batch, a withdrawal named nothing, and a plant released the part on the withdrawn value.

Both had one cause. An entry's id covers all of its run before it, so the entries after a gap got other ids, and nothing said what the old ones were.

Each record that continues a run now has the first 8 bytes of its entries' ids. By them, `tablet/pieces.rs` finds a sealed piece in the store, and makes corrections and untags
follow. An earlier release's journal has none. There a piece is found by its bytes, an untag by its tag, and a correction that names nothing flags the part, which stops its release.

The last four tests in the runtime's `wide_damage.rs` show it. Two failed before the fix, and two guard against dropping or renaming too much.

It costs 8 bytes of journal for each such patch, in a kind of record that earlier releases cannot read. My first fix went by bytes alone. That takes an unsealed patch for a
sealed one with the same content and time, which is why the ids are kept.

In an earlier release's journal, a second model then ruled out two kinds of false match: a run's first entry, and anything after a lost batch whose remains show the header of
an unsealed run. Two faults are open there, each with a script in `cases/disk/`:

- `short_twin_of_a_sealed_run_is_dropped`. If the header's own sector is lost, and all the run's later patches equal the end of a sealed run, times included, they are taken for
  sealed. Keeping them would count sealed patches twice, which is far likelier. This is new with the fix. A third model ruled out a run whose start is too long for the lost
  bytes, and `twin_of_a_sealed_patch_is_dropped` guards all three rules. Where the lost sector could hold that start, nothing that is left tells the two apart.
- `earlier_journal_loses_a_withdrawals_target`. The target's id is a hash over the lost bytes, so it cannot be worked out. To guess the only measurement that is left would
  withdraw a failing value whenever the real target was in the lost batch. So the part is flagged.
