# `send --after` failed for a frontier below the floor

**Found by** a model, as a tester.

**How it showed.** With sound archives, `send --after` exited with `archive-stalled` if the plant had dropped the frontier's seals. A later try worked.

**Cause.** The look-up of those seals did not wait for the archive.

**Fix.** It fetches what it needs, as the rest of `send` does.

**Test.** `cases/archive/send_after_a_dropped_frontier_fails.py`.

**Cost.** None.
