# A long status and later steps could not be read

A model found it as a tester, in Chromium against real nodes. "is escape" was cut off beside a long name or on a phone, and a fourth step
was only counted.

**Cause.** A status could not wrap, and only three steps were ever told.

**Fix.** A status wraps. The graph names the kinds of the further steps, and an order's own view lists them all.

**Test.** "a long status and every step can be read on a phone", in `crates/node/web/tests`.

**Cost.** None.
