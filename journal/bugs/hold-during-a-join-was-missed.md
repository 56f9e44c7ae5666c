# New plants missed a hold that was taken while they fetched

- **Found by:** A model that tested the first handovers.
- **How it showed:** Four plants joined three over a slow line. The three answered a hold with `copies: 3` while every status listed three. The four then counted, and released the part.
- **Cause:** A joining plant fetched only what the others had held when they saved its join.
- **Fix:** The plant then *enters*. The others list it from that moment, and it counts once it has heard each of them again. See [handovers](../handovers.md).
- **Test:** `cases/members/hold_during_a_join_is_missed.py`, `plants_that_join_fetch_a_hold…` in the simulator, and the roster's model with late holds.
- **Cost:** A join takes two more round trips and two more saved notes. A plant that dies while entering must be retired before another joins.
