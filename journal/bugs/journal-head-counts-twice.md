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

In an earlier release's journal, a match by bytes is ruled out in four ways: at a run's first entry, if the run's start is too long for the lost bytes, after a lost batch whose remains
show the header of an unsealed run, and after one that ends with a patch or a photo that the log lacks. That end is believed only within the sector of a sound commit, or in the one before if that is neither blank nor noise, and only if the log has lost nothing.
It costs one reading of the log. `twin_of_a_sealed_patch_is_dropped` and `short_twin_of_a_sealed_run_is_dropped` guard these rules, and
`sealed_patches_with_no_prints_count_once_however_their_lost_batch_ends` guards against going too far.

Two faults stay open there, each with a script in `cases/disk/`:

- `twin_after_a_batch_with_no_ends_is_dropped`. In one history, the lost batch had the start of a sealed run and other sealed patches, and the count after it ends that run. In the other, the batch
  began a new run, and the count is a new one with the same stated time. The log, the count's bytes and the size of the gap can be the same in both. The commits' digests differ, but they cover the
  lost bytes. The tablet cannot wait, since nothing more will arrive. It drops the count, because those releases left sealed records in nearly every journal, and a twin needs the same millisecond.
  A batch that ends with a key's memo is treated in the same way. The size of the gap was thought of as a sign, but only a tablet with almost no history cannot explain it.
- `earlier_journal_loses_a_withdrawals_target`. In one history, the target is the measurement that is left. In the other, it is one in the lost batch, or another tablet's that this one does not hold.
  They differ only in an id that is a hash over the lost bytes. A guess would withdraw the wrong value, and leave the right one standing. So the part waits: its flag stops a release until a person decides.
