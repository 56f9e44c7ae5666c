# A slow clock at a plant let a file from before an order count

**Found by** an earlier fixer and a tester, both models.

**How it showed.** A file was dated between an order's receipt and its true time. It outlived a void, or was not held to the plan that its part was released under. It could also answer a rework.

**Cause.** The value's date was held only against the plant's clock.

**Fix.** A tablet notes by its own clock how far its log had come whenever orders arrive. A dated value follows an order only from then. That replaces the note of each recall's end.

**Test.** `a_dated_value_follows_a_void_a_rework_or_a_releases_end_only_from_when_its_tablet_heard_of_it`.

**Cost.** A good file is taken for an old one if it was measured before its tablet synced. A tablet writes its notes once for each admission with orders. After an upgrade, or a cut of its log, it hears of all orders anew.
