# A copy of a former archive passed for a share that was not mounted

**Found by** a model, as a tester of [the earlier fix](copied-archive-ends-a-rebuilt-plants-doubt.md).

**How it showed.** The only share with a hold was not mounted, and its mount point was filled from a disk that had been an archive earlier. A rebuilt plant released the part.
`archive export` also passed without the hold if the mount point got the other share's files but for `id`.

**Cause.** A place that was listed at any address counted as in use, though the fleet had left that address long before. The export doubted a place with no id only if it had no era.

**Fix.** Such a place counts as in use only if it was listed with an era as late as the missing share's. Among several archives, one with no id fails `list` and `export`.

**Tests.** `cases/archive/copy_of_a_former_archive_passes_for_an_unmounted_share.py` and `export_takes_a_copy_with_no_id_for_its_share.py`.

**Cost.** A rebuilt plant that is given a lagging archive at a lost one's path needs `archive accept`.

**Later.** The copy still passed if no archive that was left saw an era made after the move. So being in use at another address [no longer counts](../accounting-for-an-archive.md).
