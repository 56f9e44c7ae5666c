# `revoke` was refused just after two plants were wiped (open)

**Found by** the promises' checker, at seed 50015 of [the final check](../final-check.md).

**How it showed.** Two plants of five were cut off, wiped and started again. Less than a second after both were ready, a third was cut off, and a fourth was asked to revoke it.
After 5 s it refused, since it was not known to hold all that the two wiped plants held. The checker demands success there. It then took the plant for revoked, and so reported 36 entries that had no hold.

**Cause.** Not found. Both plants were linked and ready. Their inventories may have named deferred history that did not arrive in 5 s, but the logs do not show that.

**Fix.** None was tried. The refusal changes nothing, and names `--last-seal` and `--allow-stale`.

**Test.** None. The seed fixes the faults and not their timing, and was not run again.
