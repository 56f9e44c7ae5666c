# A mount point that `mend` had filled passed for its share

A model found it as a tester. One share had the only copy of a hold, and was not mounted. `archive mend` filled the empty folder from the other archive.
A plant that was then rebuilt took the folder for the share, and released the held part.

**Cause.** `mend` gave any filled place an id, and a plant takes a place with an id at its word.

**Fix.** Plants and `mend` list in each archive the addresses of all. A place that is filled at a listed address is marked as a stand-in. It counts as a copy,
but a rebuilt plant doubts it as it does an empty folder. A plant that has all history takes the mark away, and so does the new `archive accept`.

`mend` could have demanded an option for each empty place. That would have broken the replacement of a share under running plants, which is safe.
Marking every filled place would have added a step to a rebuild into a new folder, whose path no share ever had.

**Tests.** The simulator's `a_mount_point_that_was_filled_does_not_pass_for_its_share`, and `cases/archive/mend_fills_a_bare_mount_point.py`.

**Cost.** Two small reads of each place for each era. After the loss of all plants and of a share, a new share at the same path needs `accept`.
A tester then showed that archives of `b026280d` list no address. So with no list, any filled place is a stand-in, and plants list their empty folders too.
A mount point at a path that no plant was ever given is still taken for a new archive.
