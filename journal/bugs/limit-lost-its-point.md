# A limit lost its point

**Who found it.** A model that tested b026280d.

**How it showed.** `MAX.005` was read as 5. Generated requirements showed the same for `MIN.002 MAX.005`.

**Cause.** The patterns gave any point after `max` or `min` to the word.

**Fix.** A point that touches a word and digits is settled before any pattern is tried. If nothing settles it, as in `max.5`, the file is refused.

**Test.** `accounted.rs` in the tests of `twinlaw-files`.

**Cost.** `max.5` needs a space.
