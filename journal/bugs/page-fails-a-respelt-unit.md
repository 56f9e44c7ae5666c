# A part's page failed a good value for the spelling of its unit

**Found by** a tester, a model.

**How it showed.** The plan had `deg` and the value `°`. The part was released, but its page showed the row in red as "Wrong unit".

**Cause.** The page compared the two texts itself, and did not follow when laws 3 took some spellings for one unit.

**Fix.** The page takes the reading's word: the result of the last value, and what its open finding breaks. It has no list of units.

**Test.** "limits are exact, and a failure is not hidden by a later pass" in `pages.test.js`, which failed before.

**Cost.** A failed value whose unit is spelt otherwise reads only "Failed" once its finding is closed, since the reading no longer says why.
