# A tablet's page vouched for a part that it had dropped

A model found it as a tester, in Chromium against real nodes. It said "nothing is open against it" of a part that a plant had put on hold.

**Cause.** The pages never looked at the work list.

**Fix.** The page and the search mark such a part, and never make it green. They also say when a tablet has no link to a plant, or a plant
is out of touch.

**Test.** "a tablet never shows green for a part that it does not follow", in `crates/node/web/tests`.

**Cost.** At a tablet, each check also fetches the work list.
