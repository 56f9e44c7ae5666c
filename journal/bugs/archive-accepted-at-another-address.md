# A rebuilt plant waits for an archive that was accepted at another address

**Found by** a model, in a sweep of the simulator (`eras` 1190 and 1269).

**How it showed.** A rebuilt plant read no part and asked for `archive accept`, though the simulator's operator had run that. No answer was wrong.

**Cause.** In both runs, rot destroyed an archive's `id`, and the operator gave it a new one. The operator reaches each archive at the address `in memory`, and the plants at `archive-0` and so on. So the plants' address still listed the lost id, as it would if that share were not mounted.
In 1190 the new id was listed only at the operator's address, which the next `accept` gave to the other archive. In 1269 the plant had two paths to the archive, and took them for a copy.
A real operator can cause the same by running `archive accept` with another path than the plant's.

**Fix.** The product has none. The plant cannot tell this from a share that is not mounted, so it should wait. The simulator's operator should accept at the waiting plant's addresses, which changes the runs of the theme `eras`.
In a trial, an `accept` at every plant's addresses after the last fault made both seeds pass. That was not kept, since it would also hide a plant that waits for no reason.

**Tests.** The first two in `crates/sim/tests/sim/open_seeds.rs`, which are marked as expected to fail.

**Cost.** None.
