# A notice kept an old status

A model found it as a tester, in Chromium against real nodes. After a crack was disposed of and another flagged, the notice still said "is
now released".

**Cause.** When the part came back to what the page showed, the check returned without touching the notice.

**Fix.** Each check sets the notice or clears it.

**Test.** "the notice of a change is in view, and gives the present status", in `crates/node/web/tests`.

**Cost.** None.
