# A backup doubles patches that got new ids (open)

**Found by** a tester of the operator's tools, a model.

**How it shows.** A journal loses a batch, and the patches after it are delivered under new ids. A backup from before the damage is restored, and delivers them under
their old ids. Each counts twice: `cases/disk/backup_doubles_patches_with_new_ids.py`.

**Cause.** An id covers the lost bytes, so the later patches cannot keep theirs, and no entry says that one patch stands for another.

**What was thought of.** No code was tried. The restored tablet cannot know what its other life did before it delivers. So the moved run would have to name the prints of
its old ids, and the laws and the verifier would have to count one of each pair. A journal of an earlier release has no prints.
