# A replacement can miss a hold that the old plant has just taken (open)

- **Found by:** A model that tested the entering stage.
- **How it showed:** Against the manual, the old plant of five ran on. It was cut off with two others just after the replacement had heard those, and the three answered a hold. The replacement then counted, and its side released.
- **Cause:** A replacement makes the list no longer, so three plants with the old one still look like a majority.
- **Fix:** None. The replacement's side has the same bytes as when the old plant is dead and the other two took no hold, and must then release. Another round only moves the moment.
- **Test:** `a_replacement_meets_a_hold…` in the simulator, which is marked as failing.
