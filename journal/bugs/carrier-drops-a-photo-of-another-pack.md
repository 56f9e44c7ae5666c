# A carrier let go of a photo that no plant had

**Found by** the simulator, once, at a commit that is gone. A model then scripted the ways below. It is not known which of them that seed took.

**How it showed.** A plant called a seal safe. The carrier let go of that parcel, and with it of a photo that the plant had never asked for.

**Cause.** A plant's word covers the photos that the packs cite, as of its question. A parcel could have others:

- Any photo that followed a pack with no runs in a log was taken for that of a repeated call, and was sent with that pack.
- A file's photo went with the nearest seal if its own was not there, or if sorting had moved the pack of a repeated call away from it.
- A second copy of a pack could bring its photo between the plant's question and its answer.

The photo of a repeated call also stopped at a whole-history tablet, and did not reach a plant that lacked the pack which cites it. And a photo that came after a plant had asked for it was not `unsent`.

**Fix.** A carrier puts each photo that its parcel does not cite into its log. A repeated call's photo is one that follows its pack in the same commit. It follows that pack on every link from a tablet, and in files and parcels.
A photo that comes later makes the plant's answer count for the packs only, also at a whole-history tablet.

**Test.** The simulator's `delivery/photos.rs`. Each of its tests failed before.

**Cost.** Such photos stay in a carrier's log. A tablet reads the first frame of each pack that it gives to a plant.

**Also tried, or left.** A photo inside the sealed pack would need none of this, but the format forbids it. Sealing the citing run again would show half of the earlier shift.
