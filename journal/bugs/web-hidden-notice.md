# A notice was out of view

A model found it as a tester, in Chromium against real nodes. With the page scrolled to an assembly's components, all in view stayed green
after one was cracked.

**Cause.** The notice was at the top of the page.

**Fix.** Notices stick to the top of the window, and while a page is out of date nothing under them is green.

**Test.** "the notice of a change is in view, and gives the present status", in `crates/node/web/tests`.

**Cost.** None.
