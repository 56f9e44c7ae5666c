# A past view showed a cracked component as sound

A model found it as a tester, in Chromium against real nodes. At an entry after the crack, the component was green.

**Cause.** A read at a basis gives components as the receipts under it saw them, and the page did not say so.

**Fix.** It says so, and shows them as "was released", in grey.

**Test.** "a past view says how old its components are, beside a graph that is current", in `crates/node/web/tests`.

**Cost.** None.
