# The key of a dropped order was accepted for another part

A model found it as a tester. With sound archives, the key of a dropped hold was accepted for the release of another part, and nothing reported that.
A model also found, by reading, that a restart forgot which holds had been written without a check of their keys.

**Cause.** Only a part's lane told which era had an order. The holds that were still to be checked were listed only in memory.

**Fix.** A plant reads the keys of its latest dropped eras from their side tables, and keeps 8 bytes for each in memory. A key that is among them is looked up and refused.
At first it read them after the drop, and a tester got 45 of 46 keys through in that gap. It now reads them before.
Each of the plant's own ticks is also checked once more, from the log, and a note says how far that has come and what it found. That replaces the list in memory.

| also weighed | why not |
| --- | --- |
| Keys in the merged directories, and a look-up for each order | About 30 leaves of 32 KB for each order, and new parts would need the archive. Eras of `b026280d` would lack the rows. |
| A filter of all keys at each plant | It grows by 100 MB a day at the reference rate, and nothing at a plant may grow with the history's age. |

**Tests.** The simulator's `a_dropped_key_is_refused_on_another_part_or_else_reported_once_the_archive_is_back`, and `a_key_that_a_hold_took_again…`, which now has a restart.

**Cost.** Up to 64 MB of memory, and three times that for a moment at each drop. Each start reads the side tables again, 32 eras a round. An order costs one binary search, and its tick is decoded once more.

**Left.** Beyond 8 million dropped orders or 4,096 eras, a key is still refused only on its own parts. The simulator's `a_key_from_beyond_the_eras_that_a_plant_remembers…` shows that, and is expected to fail.

**Why that stays.** A plant's room is fixed, and the sets of keys that a fleet may have used are not. So two histories with different old keys leave a plant the same bytes, but for hashes that cannot be searched. Some key is used in one and new in the other, and needs another answer in each.
Only the archive tells them apart. Every new key looks like that, so a refusal or a wait would hit every order while the archives are away, and new parts must need no archive.
Asking only while an archive answers would cost about 1 MB of reads for each order, which is 4 GB a second at the reference rate.
