# A void, a listing or an end misses a gauge's other spelling

Models that tested the recall of all spellings found these. Only the recall itself had been mended.

**A `void` of `G-7` left a value of `g-7`.** Under laws 5 the plain voids of each spelling strike the others. A rejection was the other option. It would
have missed values that arrive later, and made each void read the lane's patches. The laws use a form of their own, which leaves alone the scripts
that Unicode still adds to, so that Rust and Python agree whatever their tables. The fix's tester found the first ranges too narrow for Vietnamese and wide
letters, and that a voided value with a date in the future counted when it was sent again. Both are mended.

**`parts --gauge` and tables omitted what the recall had voided.** They now take any spelling.

**A spelling stayed recalled** if a plant of `b026280d` ended the recall. That end makes the recall exact, so the lane's void was no longer matched.
A void is now owed its recall's end in any spelling.

**`recall --end` exited 0** while a recall of another spelling stayed open. It now exits 3, and names that one.

Tests: `a_void_of_a_gauge_takes_its_other_spellings_until_they_are_measured_again`, the verifier's stories, and five cases in `cases/recalls/`.
