# A sector that failed with EIO was never taken for damage

**Found by** the tester `disk`, a model.

**How it showed.** A node exited at every start, or a pack answered 503 for good, with sound peers in reach.

**Cause.** Only a failed checksum counted as damage. An error of the read was passed up.

**Fix.** Such a sector reads as zeros, in the logs, their notes and the small files, and is then [restored](lost-sectors.md). A page that cannot be
read is written whole. A file of several pages that can be read at neither end is still an error, so that a disk which fails for a while costs
nothing.

**Test.** The sweeps in the runtime's `sectors.rs`, the store's `parity.rs`, and the script in `cases/disk`.

**Cost.** That of parity.
