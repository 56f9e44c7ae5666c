# The fleet's page was quiet about damage and lost touch

A model found it as a tester, in Chromium against real nodes. Neither `recovery` nor `out_of_touch_with` was shown.

**Cause.** The page did not read those fields.

**Fix.** Each is a notice.

**Test.** "the fleet's page tells what a tablet lost of its journal", and "every page of a plant that is out of touch says so", in
`crates/node/web/tests`.

**Cost.** None.
