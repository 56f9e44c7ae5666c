# `min_copies: 2` was refused beside a ready plant (a limit)

- **Found by:** A model that wrote a case for clones.
- **How it showed:** In a split, a hold was refused for a minute, though a second plant on its side was ready.
- **Cause:** That second plant had been down, so in a fleet of three the list of keepers had shrunk to the third. A list gives way only once its own keepers have the next, and the third was now cut off.
- **Fix:** None. Wiped, the plant would learn the short list from the third, and start without an order that only the second has. Keeping a dead plant in the list would stop each restart beside it.
- **Test:** `a_plant_whose_only_keeper_is_cut_off…` in the simulator shows the refusal, and that it ends by itself.
- **Cost:** Orders without `min_copies` go on with `copies: 1`.
