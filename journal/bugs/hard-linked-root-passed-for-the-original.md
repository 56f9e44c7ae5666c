# A hard-linked copy of the fleet's folder passed for the original

- **Found by:** A model that tested [the stamp of the fleet's folder](first-plant-founded-a-second-fleet.md), which caused it.
- **How it showed:** A copy made with `cp -al` just after `init` was put back. It enrolled a founder, which released over the fleet's hold.
- **Cause:** The stamp was the inode and time of birth of a file, and a hard link shares both.
- **Fix:** The stamp is that of an empty folder, which cannot be linked.
- **Test:** `cases/members/hard_linked_copy_of_the_root_enrols_a_founder.py`.
- **Cost:** If that empty folder is deleted, the fleet's folder passes for a copy.
