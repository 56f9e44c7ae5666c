# Smaller faults of the pages

A model found it as a tester, in Chromium against real nodes. Errors stayed after their cause had gone, the notice of a pause always said 5
s, a cycle of three had no reason, and -0.05 was drawn as 0.05- beside Hebrew.

**Cause.** A failed load was never repeated, the time was a constant, the deep reading's `cycle` was not read, and a sign takes the
direction of the text before it.

**Fix.** Each check repeats a failed load. The notice gives the real age. The cycle is named under "Why". A negative value follows a
left-to-right mark.

**Test.** "an error goes when its cause does", "a cycle of three is given as the reason for a contest" and "a minus sign stays before its
number beside right-to-left text", in `crates/node/web/tests`.

**Cost.** None.
