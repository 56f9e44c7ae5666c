# The search stayed green

A model found it as a tester, in Chromium against real nodes. A part that was cracked stayed `released` in the list, with no notice after 75
s.

**Cause.** The search ran only when something was typed.

**Fix.** It is refreshed like the other pages, under the same notice.

**Test.** "the search follows its parts, and says when it cannot", in `crates/node/web/tests`.

**Cost.** An open search asks for one page of a listing and the status every 3 s.
