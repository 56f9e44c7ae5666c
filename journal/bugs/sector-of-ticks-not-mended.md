# Only the last tick in a lost sector was mended

**Found by** the tester `disk`, a model.

**How it showed.** A running plant lost 4 KiB of small ticks. One was mended, and 21 parts answered 503 until a restart.

**Cause.** A damaged pack is named by the next seal of its chain, which was in the same sector.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Past parity, the last of the damaged packs in a row
is named, and each that is mended names the one before it.

**Test.** The sweeps in the runtime's `sectors.rs`, and `damaged_packs_in_a_row_are_mended_from_the_last_to_the_first` in the store's `damage.rs`.

**Cost.** That of parity.
