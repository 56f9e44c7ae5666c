# A slow clock kept a value that only a revoked plant's end allowed

**Found by** a tester, a model.

**How it showed.** Two plants ended one recall, and the trusted one later but with the earlier date. A value from between them counted after the revocation.

**Cause.** The remedy compared the two plants' clocks, since a value named only the recall.

**Fix.** A value also lists a mark for each `end-recall` that it follows. The remedy is a recall that is named by the trusted end's mark, and must be seen.

**Test.** `no_clock_keeps_a_value_that_followed_only_a_revoked_plants_end`.

**Cost.** 32 more bytes in a run for each past end of its gauge. A value whose tablet had heard only of the revoked end is void. A trusted end of laws 2 still goes by its date.
