# A retirement or a revocation let a release miss a hold

**Found by** a model that tested b026280d.

**How it showed.** Two plants of five left, and two that had never had a hold were then a majority. A retirement could also succeed just after a split, or be lost with one disk.

**Cause.** A plant stopped counting as soon as one disk said so, and a link that had yet to time out passed for an answer.

**Fix.** `retire` first needs answers from a majority. Each departure is then [a handover](../handovers.md).

**Test.** `retired_plants_count_until_those_that_stay_have_caught_up`, `revoked_plants_count_until_those_that_stay_have_caught_up` and `a_retirement_just_after_a_split_needs_answers_from_a_majority`

**Cost.** `retire` may answer 503 while the handover goes on. If over half of the plants are revoked, releases wait for `retire --force`.
