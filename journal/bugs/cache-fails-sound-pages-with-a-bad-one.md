# The system's cache failed sound pages together with a bad one

**Found by** a tester, a model, with a real ext4 over a device that had one bad sector.

**How it showed.** One sector of 512 bytes failed under a tablet's journal, and the tablet lost 205 acknowledged patches. Parity covers eight pages in a row.

**Cause.** Linux 6.16 and later cache ext4 files in large folios, and a folio is read whole or not at all. So up to 32 pages failed through the cache.
A second fault sat beside it. The direct read that asks whether the disk still answers took every error but `EIO` for "this file system has no direct reads", and
then asked the cache. A device reports `ETIMEDOUT`, `ENODATA` or `ENOLINK` to a direct read, and only the cache turns those into `EIO`. That cost a tablet 187 of 200 flags.

**Fix.** A file's own `read_at` repeats a failed read with `O_DIRECT`, so every caller gets it: logs, parity, small files and overlays. Only `EINVAL`, `EOPNOTSUPP` or a missing
`/proc` mean that there are no direct reads. Overlays and stand-ins had not passed the question on to the disk at all, and now do.

**Test.** `cases/disk/one_real_sector_defeats_the_parity.py` gets 3,000 of 3,000 flags. `read_outage_behind_the_cache_costs_patches.py` now fails its direct reads with `ETIMEDOUT`.

**Cost.** None until a read fails.
