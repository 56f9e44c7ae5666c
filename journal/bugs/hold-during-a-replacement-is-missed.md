# A replacement missed a hold that the old plant had just taken

- **Found by:** A model that tested the entering stage.
- **How it showed:** Against the manual, the old plant of five ran on. It was cut off with two others just after the replacement had heard those, and the three answered a hold with `copies: 3`. The replacement then counted, and its side released.
- **Cause:** A replacement makes the list no longer, so three plants with the old one still looked like a majority.
- **Fix:** The replacement's side cannot know of that hold, but the hold's side knows of the replacement. A plant that has saved that the replacement is entering no longer counts a copy at the old plant,
  and the old plant's status says `counts: false`. A hold is thus in the replacement's last fetch, or its receipt shows that it has no majority. With `min_copies: 3` it is refused.
- **Test:** `an_old_plant_adds_nothing_to_a_holds_majority…` in the simulator. It had taken `copies: 3` as given, and now demands fewer, and that `min_copies: 3` is refused.
- **Cost:** If the replacement dies just then, the old plant stays out until the replacement is retired. Its status says so.
- **A bug from this fix:** A tester found that a list of keepers could name both enrolments, and lost its quorum when the replacement died. A plant now chooses one of a name (`dead_replacement_leaves_a_plant_no_keepers.py`).
