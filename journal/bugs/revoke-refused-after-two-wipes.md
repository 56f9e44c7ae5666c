# `revoke` was refused just after two plants were wiped

**Found by** the promises' checker, at seed 50015 of [the final check](../final-check.md).

**How it showed.** Two plants of five were cut off, wiped and started again. Less than a second after both were ready, a third was cut off, and a fourth was asked to revoke it.
After 5 s it refused, since it was not known to hold all that the two wiped plants held. The checker demands success there. It then took the plant for revoked, and so reported 36 entries that had no hold.

**Cause.** The logs of those runs do not say. The code had three ways to such a refusal, since a census asked each plant once. A plant whose link opened a moment later was never asked. A question was lost with its link, or
dropped by a plant that had yet to read its shelf. And an answer could name loose lanes that left their shelf before anyone had copied them.

**Fix.** A census asks each linked plant twice a second until it holds all of some answer. It logs what it lacked when it gives up.

**Test.** `a_census_hears_a_plant_whose_link_opens_while_it_waits` in the simulator. Seed 91003 of `eras-members` had refused two of three revocations of a plant. One later run, which was stopped before its checks, accepted all three.
