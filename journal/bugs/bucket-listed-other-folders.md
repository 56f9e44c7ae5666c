# A bucket listed the objects of other folders

**Found by** a test at SeaweedFS, in which `archive mend` ran for 17 minutes.

**Cause.** A listing from the start of a folder asked to start after the folder's own name. If SeaweedFS lacks that folder, it then lists all that follows in the bucket, and the names were believed.
So each of the 256 folders of photos seemed to hold every object of the next archive, and each was sought as a photo. It showed only when something sorted after the folder.

**Fix.** Such a listing names no start, and a key outside the folder is left out.

**Test.** `a_listing_has_only_the_names_in_its_folder`. The full-size runs at buckets came before this fix, and whether they paid for the bug is not known.
