# A sync with a carrier cost the square of what it carried

**Found by** the tester `stress`, a model.

**How it showed.** A tablet took 16,000 carried ticks from another in ten times the time of 4,000, and 40,000 had not ended after 150 s.

**Cause.** For each parcel that came, the tablet copied every unread part of that writer into the link's next request.

**Fix.** It notes only the writer, and gathers the parts once, when it asks.

**Test.** `cases/limits/carried_history_takes_its_square.py`, which judges processor time and so is run by hand.

**Cost.** None.
