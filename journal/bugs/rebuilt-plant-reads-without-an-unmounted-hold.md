# A rebuilt plant read a part without the hold that an unmounted share had

A model found it as a developer. Beside one archive that was behind and one empty folder, a rebuilt plant refused releases, but showed the held part as `in-work`.

**Cause.** Only releases asked about the plant's doubt. The doubt was also saved after the plant was ready, so a crash could lose it.

**Fix.** The replica holds the doubt, and refuses latest readings, listings, the feed, exports and work lists. The status says why. The doubt is saved before the plant is ready.
A tester then found that a tablet which follows all parts was still served, so its sync fails too.
Holds and shifts are still taken, which a plant that is not ready could not do.

**Test.** The simulator's `a_rebuilt_plant_reads_and_releases_nothing_until_an_empty_folder_has_been_mounted`.

**Cost.** Such a plant shows no part until the share is mounted or accepted.
