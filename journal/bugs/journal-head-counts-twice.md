# A gap in a tablet's journal counted patches twice, and lost withdrawals

The tester of disks, a model, found the first fault. A tablet of an earlier release lost the first sector of its journal, which still had sealed records.
The upgraded tablet gave the plant 750 patches for 450. Its guess was right that a new folder does the same, after a kill between a seal and the journal's reset.
The model that added parity saw the second fault by reading: after a lost batch, a withdrawal named nothing, and a plant released the part on the withdrawn value.

Both had one cause. An entry's id covers all of its run before it, so the entries after a gap got other ids, and nothing said what the old ones were.

Each record that continues a run now has the first 8 bytes of its entries' ids. By them, `tablet/pieces.rs` finds a sealed piece in the store, and makes corrections and untags
follow. An earlier release's journal has none.

The last four tests in the runtime's `wide_damage.rs` show it. Two failed before the fix, and two guard against dropping or renaming too much.

It costs 8 bytes of journal for each such patch, in a kind of record that earlier releases cannot read. My first fix went by bytes alone. That takes an unsealed patch for a
sealed one with the same content and time, which is why the ids are kept.

For an earlier release's journal, a match by bytes was then ruled out in four ways, by what was left of the lost batch. Two faults stayed: a twin of a sealed count was dropped, and a
withdrawal lost its target. [Those guesses are gone](../journal-without-guesses.md).
