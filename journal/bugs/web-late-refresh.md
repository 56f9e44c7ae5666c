# A late answer passed for a new one

A model found it as a tester, in Chromium against real nodes. After a pause of 9 s, a held part stayed green for 25 s with no notice.

**Cause.** Any answer cleared the notice, and one slow answer earned the node a rest of five times as long.

**Fix.** An answer is as old as its question, and the notice shows while that age is over 8 s. Only two slow answers in a row earn a rest.

**Test.** "an answer that a pause has made old does not pass for a new one", in `crates/node/web/tests`.

**Cost.** The page of a part that takes seconds to read shows the notice between checks.
