# `revoke` distrusted work that only the archives had

A model found it as a tester. A site was destroyed, and its plants were retired and revoked at a survivor that had yet to merge their last eras. Their archived orders lost their trust for good, and a sound part became an escape. The same happened to a tablet's values at a rebuilt plant that waited for a share.

**Cause.** `revoke` asked only whether another plant might hold more.

**Fix.** The status has `archive.lacks`. It is set while the plant is in doubt, waits for an archive, or lacks an era of which no signer is in reach. `revoke` then refuses, and `frontier` marks its file as stale.

**Tests.** `cases/archive/revoke_in_doubt_voids_archived_work.py`, and the simulator's `a_survivor_says_that_it_lacks_eras_until_it_has_merged_them`.

**Cost.** Such a revocation waits for the merge, which took 28 s in the tester's run, or needs `--last-seal` or `--allow-stale`.

**Later.** A tester took the shares away, and the plant forgot what it lacked. It now remembers that until it restarts, which the simulator's test checks too. [A later fix](revoke-passes-over-unseen-eras.md) covers eras that it has not seen.
