# A page was green for a part that was followed again offline

**Found by** a model that tested `b026280d`.

**How it showed.** A released part left the list, was held, and joined again. Its page said that nothing was open. A read that failed also lost the notice that the tablet was not level.

**Cause.** The pages knew only whether a part was followed, and drew their notice after the read.

**Fix.** They also go by `unsynced`, and draw the notice first.

**Test.** "a part that is followed again is not green until a plant has served it", in Chromium.

**Cost.** A page asks for the list before the reading, and not beside it.
