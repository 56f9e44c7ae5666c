# A click removed the notice and kept the old graph

A model found it as a tester, in Chromium against real nodes. The graph lacked a crack that had come since the page was drawn.

**Cause.** The graph was drawn again only on the way back to the latest.

**Fix.** It is drawn again whenever the part has changed.

**Test.** "a past view says how old its components are, beside a graph that is current", in `crates/node/web/tests`.

**Cost.** None.
