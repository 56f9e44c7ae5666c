# A full plant could not drop what was archived

**Found by** a model that tested b026280d.

**How it showed.** Holds used up a plant's reserve while an archive was away. With the archive back, the plant still answered 507, also after a restart.

**Cause.** A drop writes an amendment and a floor's file before it removes anything, and holds could take the last byte.

**Fix.** A plant with archives keeps a second share in its reserve, and gives that up only for as long as a drop takes.

**Test.** `a_plant_whose_holds_have_filled_its_disk_can_still_drop`, in the runtime's `floor.rs`.

**Cost.** 16 MiB of disk, or a 32nd of a small one. At a start that share is taken first, so a plant that is upgraded with a full disk may have no room for holds until it has dropped.
